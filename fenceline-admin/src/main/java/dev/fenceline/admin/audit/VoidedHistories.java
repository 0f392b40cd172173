package dev.fenceline.admin.audit;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.RestoreStart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the groups that run in a history whose new blocks another group refuses. The membership log
 * lacks the restores that a release before 0.2.0 has started.
 */
final class VoidedHistories {
  private record Report(int reportingGroup, int voidedGroup, long restartEpoch) {}

  private final Map<Report, Set<Principal>> replicasByReport = new LinkedHashMap<>();

  void addStatus(Principal replica, ReplicaStatus status) {
    for (RestoreStart start : status.getVoidedHistoriesList()) {
      replicasByReport
          .computeIfAbsent(
              new Report(replica.group(), start.getGroup(), start.getRestartEpoch()),
              _ -> new HashSet<>())
          .add(replica);
    }
  }

  /** Returns a line for each report that 3 replicas confirm, and that ends one of {@code heads}. */
  List<String> describeVoidedHeads(Map<Integer, Receipt> heads) {
    List<String> lines = new ArrayList<>();
    replicasByReport.forEach(
        (report, replicas) -> {
          Receipt head = heads.get(report.voidedGroup());
          if (replicas.size() >= Quorums.WEAK_QUORUM
              && head != null
              && head.getEpoch() < report.restartEpoch()) {
            lines.add(
                "group=%d refuses the new blocks of group=%d, which runs in epoch=%d, before its restore with restart_epoch=%d; see \"Giving up a restore\" in docs/restore.md"
                    .formatted(
                        report.reportingGroup(),
                        report.voidedGroup(),
                        head.getEpoch(),
                        report.restartEpoch()));
          }
        });
    return lines;
  }
}
