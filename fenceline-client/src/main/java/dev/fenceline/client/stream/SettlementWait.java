package dev.fenceline.client.stream;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Measures for how long a group's oldest reservation or queued commit has stayed unsettled. Each
 * result needs 3 replicas, so 2 liars can neither cause nor hide one.
 */
final class SettlementWait {
  /**
   * A replica's latest report of an unsettled entry.
   *
   * @param firstNanos when the replica first reported {@code timestamp}
   */
  private record Report(
      long timestamp, long firstNanos, long lastNanos, OptionalInt awaitedGroup) {}

  private final Map<Integer, Report> reports = new TreeMap<>();

  void addStatus(int replicaIndex, ReplicaStatus status, long nowNanos) {
    long timestamp = status.getSettlement().getOldestUnsettledTimestamp();
    Report previous = reports.remove(replicaIndex);
    if (timestamp != 0) {
      long firstNanos =
          previous != null && previous.timestamp() == timestamp ? previous.firstNanos() : nowNanos;
      OptionalInt awaitedGroup =
          status.getWaitingReservationsCount() == 0
              ? OptionalInt.empty()
              : OptionalInt.of(status.getWaitingReservations(0).getAwaitedGroup());
      reports.put(replicaIndex, new Report(timestamp, firstNanos, nowNanos, awaitedGroup));
    }
  }

  void discardReportsBefore(long nanos) {
    reports.values().removeIf(report -> report.lastNanos() - nanos < 0);
  }

  long computeWaitNanos() {
    if (reports.size() < Quorums.WEAK_QUORUM) {
      return 0;
    }
    List<Long> waitNanos = new ArrayList<>();
    reports.values().forEach(report -> waitNanos.add(report.lastNanos() - report.firstNanos()));
    waitNanos.sort(Comparator.reverseOrder());
    return waitNanos.get(Quorums.WEAK_QUORUM - 1);
  }

  /** Returns the group for which the oldest reservation waits. */
  OptionalInt findAwaitedGroup() {
    Map<Integer, Integer> reportCounts = new TreeMap<>();
    for (Report report : reports.values()) {
      OptionalInt group = report.awaitedGroup();
      if (group.isPresent()
          && reportCounts.merge(group.getAsInt(), 1, Integer::sum) == Quorums.WEAK_QUORUM) {
        return group;
      }
    }
    return OptionalInt.empty();
  }
}
