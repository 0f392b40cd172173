package dev.fenceline.engine.retention;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ConfirmedTimeState;
import java.util.Arrays;

/** The highest time that a quorum of the group's replicas has reported. */
final class ConfirmedTime {
  private final long[] reportedTimesMs = new long[Quorums.GROUP_SIZE];
  private long timeMs;

  ConfirmedTime(ConfirmedTimeState state) {
    timeMs = state.getTimeMs();
    for (int index = 0; index < state.getReportedTimesMsCount(); index++) {
      reportedTimesMs[index] = state.getReportedTimesMs(index);
    }
  }

  long getTimeMs() {
    return timeMs;
  }

  /** Returns the time above which a report of this replica counts. */
  long getReportedTimeMs(int replicaIndex) {
    return Math.max(timeMs, reportedTimesMs[replicaIndex]);
  }

  void resetTime(long newTimeMs) {
    timeMs = newTimeMs;
    Arrays.fill(reportedTimesMs, 0);
  }

  void addReport(int replicaIndex, long reportedTimeMs) {
    reportedTimesMs[replicaIndex] = Math.max(reportedTimesMs[replicaIndex], reportedTimeMs);
    long[] ascending = Arrays.stream(reportedTimesMs).sorted().toArray();
    timeMs = Math.max(timeMs, ascending[Quorums.GROUP_SIZE - Quorums.QUORUM]);
  }

  ConfirmedTimeState captureState() {
    ConfirmedTimeState.Builder state = ConfirmedTimeState.newBuilder().setTimeMs(timeMs);
    Arrays.stream(reportedTimesMs).forEach(state::addReportedTimesMs);
    return state.build();
  }
}
