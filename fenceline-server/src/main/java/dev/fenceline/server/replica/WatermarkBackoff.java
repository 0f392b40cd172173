package dev.fenceline.server.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the requests for a watermark that does not rise, as while its group's pruning is paused.
 * Each request stores a block in both groups.
 */
final class WatermarkBackoff {
  /** The interval is the time since the watermark last rose, divided by this. */
  private static final int INTERVAL_DIVISOR = 4;

  private static final long MAX_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final class Participant {
    long settledBeforeDate;
    long progressNanos;
    long requestNanos;

    Participant(long nowNanos) {
      progressNanos = nowNanos;
      requestNanos = nowNanos;
    }
  }

  private final Map<Integer, Participant> participants = new HashMap<>();

  /** Returns those of {@code awaitedGroups} whose request is due, and counts it as sent. */
  List<Integer> takeDueGroups(List<Integer> awaitedGroups, long nowNanos) {
    participants.keySet().retainAll(awaitedGroups);
    List<Integer> dueGroups = new ArrayList<>();
    for (int group : awaitedGroups) {
      Participant participant = participants.computeIfAbsent(group, _ -> new Participant(nowNanos));
      long intervalNanos =
          Math.min((nowNanos - participant.progressNanos) / INTERVAL_DIVISOR, MAX_INTERVAL_NANOS);
      if (nowNanos - participant.requestNanos >= intervalNanos) {
        participant.requestNanos = nowNanos;
        dueGroups.add(group);
      }
    }
    return dueGroups;
  }

  void recordWatermark(int group, long settledBeforeDate, long nowNanos) {
    Participant participant = participants.get(group);
    if (participant != null && settledBeforeDate > participant.settledBeforeDate) {
      participant.settledBeforeDate = settledBeforeDate;
      participant.progressNanos = nowNanos;
    }
  }
}
