package dev.fenceline.gateway.status;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds stopped consumers in consecutive polls. Not thread-safe. */
final class ConsumerAlarms {
  /** A running consumer acknowledges new commits every 5 s. */
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(30);

  private record Subscription(Principal consumer, int group) {}

  /** The poll that first found an unacknowledged commit, and the last block with an effect then. */
  private record Backlog(long startNanos, long appliedSequence) {}

  private final Membership membership;
  private final Map<Subscription, Backlog> backlogs = new HashMap<>();
  private final Set<Integer> lateGroups = new HashSet<>();

  ConsumerAlarms(Membership membership) {
    this.membership = membership;
  }

  /** Takes each poll, by group. */
  List<String> updateAlarms(List<GroupReport> reports) {
    lateGroups.clear();
    ClusterConfig config = membership.getConfig();
    List<String> alarms = new ArrayList<>();
    List<Principal> ledgerShards = config.listLedgerShards();
    Set<Integer> visitedGroups = new HashSet<>();
    for (Principal consumer : config.getPrincipals(Principal.Role.CONSUMER)) {
      List<Integer> unansweredGroups = new ArrayList<>();
      List<Integer> stalledGroups = new ArrayList<>();
      for (int group : config.getMember(consumer).consumedGroups()) {
        GroupReport report = reports.get(group);
        // Only a group's first ledger shard gets status requests.
        if (ledgerShards.contains(consumer)
            && visitedGroups.add(group)
            && report.isLedgerSilent()) {
          unansweredGroups.add(group);
        } else if (checkStalled(consumer, report)) {
          stalledGroups.add(group);
          lateGroups.add(group);
        }
      }
      if (!unansweredGroups.isEmpty()) {
        alarms.add(
            "%s does not answer, so delivery may have stopped for the groups %s"
                .formatted(consumer, unansweredGroups));
      }
      if (!stalledGroups.isEmpty()) {
        alarms.add(
            "%s has not acknowledged new commits for over %d s in the groups %s"
                .formatted(consumer, ACKNOWLEDGEMENT_TIMEOUT.toSeconds(), stalledGroups));
      }
    }
    reports.forEach(report -> checkRemovedShard(report, alarms));
    return alarms;
  }

  /** An application's consumer runs no command, so its position says nothing about a shard's. */
  private void checkRemovedShard(GroupReport report, List<String> alarms) {
    long heldSequence =
        report.computeMedian(
            status -> status.hasHeldSequence() ? status.getHeldSequence() : Long.MAX_VALUE);
    if (heldSequence < report.computeMedian(ReplicaStatus::getLastAppliedSequence)) {
      lateGroups.add(report.group());
      alarms.add(
          "group=%d has no ledger shard, and its commits after sequence=%d are undelivered; give it one with `fenceline member edit --groups`"
              .formatted(report.group(), heldSequence));
    }
  }

  /** Returns the groups in which the last poll found overdue acknowledgements. */
  Set<Integer> getLateGroups() {
    return lateGroups;
  }

  private boolean checkStalled(Principal consumer, GroupReport report) {
    var subscription = new Subscription(consumer, report.group());
    if (!report.canOrderRequests()) {
      backlogs.remove(subscription);
      return false;
    }
    long sequence = report.getAcknowledgedSequence(consumer);
    Backlog backlog = backlogs.get(subscription);
    long appliedSequence = report.computeMedian(ReplicaStatus::getLastAppliedSequence);
    // A restore between two polls can have dropped the awaited block.
    if (backlog != null
        && sequence < backlog.appliedSequence()
        && backlog.appliedSequence() <= appliedSequence) {
      return report.timeNanos() - backlog.startNanos() > ACKNOWLEDGEMENT_TIMEOUT.toNanos();
    }
    backlogs.remove(subscription);

    if (sequence < appliedSequence) {
      backlogs.put(subscription, new Backlog(report.timeNanos(), appliedSequence));
    }
    return false;
  }
}
