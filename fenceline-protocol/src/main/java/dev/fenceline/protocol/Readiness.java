package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;

/** What replicas' statuses say about their ability to commit. Every monitor uses these rules. */
public final class Readiness {
  private Readiness() {}

  /** Returns whether the replica votes, together with a quorum. */
  public static boolean isVoting(ReplicaStatus status) {
    return status.getState() == ReplicaState.ACTIVE && !status.getIsStalled();
  }

  /** Returns whether the replica votes, has its history and accepts new commits. */
  public static boolean isReady(ReplicaStatus status) {
    return isVoting(status)
        && status.getMissingHistoryBlockCount() == 0
        && !status.getIsDiskNearlyFull();
  }

  /**
   * Returns whether full disks keep a group from committing, alone or together with other faults.
   *
   * @param statuses the answers of the {@code askedCount} replicas that were asked
   */
  public static boolean isDiskFull(List<ReplicaStatus> statuses, int askedCount) {
    List<ReplicaStatus> full =
        statuses.stream().filter(ReplicaStatus::getIsDiskNearlyFull).toList();
    long faultCount = countNonVoting(statuses, askedCount);
    return full.size() >= Quorums.WEAK_QUORUM
        || (faultCount < Quorums.WEAK_QUORUM
            && faultCount + full.stream().filter(Readiness::isVoting).count()
                >= Quorums.WEAK_QUORUM);
  }

  /**
   * Lists the reasons for which a group cannot commit. A replica that was not asked counts as
   * ready.
   *
   * @param statuses the answers of the {@code askedCount} replicas that were asked
   */
  public static List<String> listAlarms(int group, List<ReplicaStatus> statuses, int askedCount) {
    List<String> alarms = new ArrayList<>();
    long faultCount = countNonVoting(statuses, askedCount);
    if (faultCount >= Quorums.WEAK_QUORUM) {
      int silentCount = askedCount - statuses.size();
      alarms.add(
          "group=%d has no working quorum: %d replicas do not answer, and %d answer but do not vote"
              .formatted(group, silentCount, faultCount - silentCount));
    }
    if (isDiskFull(statuses, askedCount)) {
      alarms.add(
          "group=%d refuses new commits, because its disks are nearly full".formatted(group));
    }
    if (statuses.stream().filter(ReplicaStatus::getIsDiskQuotaExceeded).count()
        >= Quorums.WEAK_QUORUM) {
      alarms.add(
          "group=%d refuses the new commits of a coordinator that has used its disk quota"
              .formatted(group));
    }
    return alarms;
  }

  /** Returns the sequence that {@code consumer} has acknowledged, or 0. */
  public static long getAcknowledgedSequence(ReplicaStatus status, Principal consumer) {
    return status.getConsumersList().stream()
        .filter(position -> position.getConsumer() == consumer.index())
        .mapToLong(ConsumerPosition::getAcknowledgedSequence)
        .findFirst()
        .orElse(0);
  }

  private static long countNonVoting(List<ReplicaStatus> statuses, int askedCount) {
    return askedCount - statuses.stream().filter(Readiness::isVoting).count();
  }
}
