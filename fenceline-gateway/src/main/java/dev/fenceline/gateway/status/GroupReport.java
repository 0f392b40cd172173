package dev.fenceline.gateway.status;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One poll of one group. Replica reports have no proof, so each figure is the median of the active
 * replicas' figures, which 2 liars among 5 cannot move outside the honest range.
 *
 * @param replicas by index; empty for a replica that did not answer
 * @param isLedgerSilent the group has a ledger shard, which has sent neither a status nor a refusal
 */
record GroupReport(
    int group,
    long timeNanos,
    List<Optional<ReplicaStatus>> replicas,
    Optional<LedgerStatus> ledger,
    boolean isLedgerSilent) {
  enum Health {
    HEALTHY,
    DEGRADED,
    DELIVERY_STALLED,
    DISK_FULL,
    NO_QUORUM,
    RESTORE_PENDING,
    FORKED
  }

  private List<ReplicaStatus> listStatuses() {
    return replicas.stream().flatMap(Optional::stream).toList();
  }

  List<ReplicaStatus> listActive() {
    return listStatuses().stream()
        .filter(status -> status.getState() == ReplicaState.ACTIVE)
        .toList();
  }

  /** Returns nothing if no replica is active. */
  Optional<Long> findMedian(ToLongFunction<ReplicaStatus> figure) {
    return selectMedian(listActive().stream().mapToLong(figure));
  }

  /** Returns 0 if no replica is active. */
  long computeMedian(ToLongFunction<ReplicaStatus> figure) {
    return findMedian(figure).orElse(0L);
  }

  long getAcknowledgedSequence(Principal consumer) {
    return computeMedian(status -> Readiness.getAcknowledgedSequence(status, consumer));
  }

  int getLeaderIndex() {
    return Quorums.getLeaderIndex(computeMedian(ReplicaStatus::getEpoch));
  }

  /** Returns the leader's report, or else any active replica's. */
  ReplicaStatus selectDetails() {
    return replicas
        .get(getLeaderIndex())
        .or(() -> listActive().stream().findFirst())
        .orElse(ReplicaStatus.getDefaultInstance());
  }

  boolean isRestorePending() {
    return Restores.findPendingRestore(listStatuses()) != null;
  }

  Health getHealth(boolean isForked, boolean hasLateConsumer) {
    List<ReplicaStatus> active = listActive();
    if (isForked) {
      return Health.FORKED;
    }
    if (isRestorePending()) {
      return Health.RESTORE_PENDING;
    }
    if (active.stream().filter(Readiness::isVoting).count() < Quorums.QUORUM) {
      return Health.NO_QUORUM;
    }
    if (Readiness.isDiskFull(active, Quorums.GROUP_SIZE)) {
      return Health.DISK_FULL;
    }
    if (hasLateConsumer
        || isLedgerSilent
        || ledger.filter(status -> !status.getStreamError().isEmpty()).isPresent()) {
      return Health.DELIVERY_STALLED;
    }
    return active.stream().filter(Readiness::isReady).count() < Quorums.GROUP_SIZE
        ? Health.DEGRADED
        : Health.HEALTHY;
  }

  /**
   * Lists why the group cannot commit, and the faults that its ledger shard reports. A fork has its
   * own alarm.
   */
  List<String> listAlarms(boolean isForked) {
    List<String> alarms =
        new ArrayList<>(Readiness.listAlarms(group, listStatuses(), Quorums.GROUP_SIZE));
    if (isRestorePending()) {
      alarms.add(Restores.describeSuspension(group));
    }
    LedgerStatus shard = ledger.orElse(LedgerStatus.getDefaultInstance());
    if (shard.getViolationsCount() > 0) {
      alarms.add(
          "the external service skipped effects of group=%d: %s"
              .formatted(group, shard.getViolations(0)));
    }
    if (!shard.getStreamError().isEmpty() && !isForked) {
      alarms.add("delivery of group=%d waits: %s".formatted(group, shard.getStreamError()));
    }
    return alarms;
  }

  /** Returns whether too few replicas have answered for a quorum. */
  boolean lacksAnswers() {
    return listStatuses().size() < Quorums.QUORUM;
  }

  boolean canOrderRequests() {
    Health health = getHealth(/* isForked= */ false, /* hasLateConsumer= */ false);
    return health != Health.NO_QUORUM && health != Health.RESTORE_PENDING;
  }

  Optional<Long> computeCommitRate(GroupReport previous) {
    return countCommits(previous)
        .map(count -> Math.round(count * 1e9 / (timeNanos - previous.timeNanos)));
  }

  /** Returns the commits since {@code previous}, without the replicas that restarted. */
  Optional<Long> countCommits(GroupReport previous) {
    LongStream.Builder counts = LongStream.builder();
    for (int index = 0; index < replicas.size(); index++) {
      if (replicas.get(index).isPresent() && previous.replicas.get(index).isPresent()) {
        counts.add(
            replicas.get(index).orElseThrow().getCommittedDecisionCount()
                - previous.replicas.get(index).orElseThrow().getCommittedDecisionCount());
      }
    }
    return selectMedian(counts.build().filter(count -> count >= 0));
  }

  Stream<Evidence> streamEvidence() {
    return Stream.concat(
        replicas.stream()
            .flatMap(Optional::stream)
            .flatMap(status -> status.getEvidenceList().stream().limit(4)),
        ledger.filter(LedgerStatus::hasEvidence).map(LedgerStatus::getEvidence).stream());
  }

  private static Optional<Long> selectMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? Optional.empty() : Optional.of(sorted[(sorted.length - 1) / 2]);
  }
}
