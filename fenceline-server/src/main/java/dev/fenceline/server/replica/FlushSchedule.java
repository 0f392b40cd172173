package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds a leader's next block for the batches that busy clients have announced, so that the flushes
 * of several clients, and the requests between them, share one block. See journal/block-cost.md.
 */
final class FlushSchedule {
  /**
   * @param isRegular whether the sender has kept its previous announcement
   */
  private record Announcement(long dueNanos, boolean isRegular) {}

  private long intervalNanos;
  private final Map<Principal, Announcement> announcements = new HashMap<>();
  private boolean hasQueuedFlush;
  private long firstFlushNanos;
  private long lastBlockNanos;

  FlushSchedule(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  /** Records a batch whose sender will flush again after {@code delayNanos}. */
  void recordFlush(Principal sender, long delayNanos, long nowNanos) {
    Announcement previous = announcements.get(sender);
    boolean isRegular = previous != null && nowNanos - previous.dueNanos < intervalNanos / 2;
    announcements.put(
        sender, new Announcement(nowNanos + Math.min(delayNanos, 2 * intervalNanos), isRegular));
    if (!hasQueuedFlush) {
      hasQueuedFlush = true;
      firstFlushNanos = nowNanos;
    }
  }

  void setIntervalNanos(long nanos) {
    intervalNanos = nanos;
  }

  boolean hasQueuedFlush() {
    return hasQueuedFlush;
  }

  void recordBlock(long nowNanos) {
    hasQueuedFlush = false;
    lastBlockNanos = nowNanos;
    announcements.values().removeIf(entry -> nowNanos - entry.dueNanos > intervalNanos);
  }

  /**
   * Returns how long the queued requests wait. A flush waits for the regular flushes that are due
   * within a third of an interval, until they are a sixth of an interval late. Other requests wait
   * for any flush until it is half an interval late, and at most two intervals after the last
   * block.
   */
  long getWaitNanos(long nowNanos) {
    long waitNanos = 0;
    for (Announcement announcement : announcements.values()) {
      long dueInNanos = announcement.dueNanos - nowNanos;
      if (!hasQueuedFlush) {
        long limitNanos = lastBlockNanos - nowNanos + 2 * intervalNanos;
        waitNanos = Math.max(waitNanos, Math.min(dueInNanos + intervalNanos / 2, limitNanos));
      } else if (announcement.isRegular
          && announcement.dueNanos - firstFlushNanos < intervalNanos / 3) {
        waitNanos = Math.max(waitNanos, dueInNanos + intervalNanos / 6);
      }
    }
    return waitNanos;
  }
}
