package dev.fenceline.protocol;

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

  /** Returns whether enough of a group's {@code statuses} refuse new commits to fail a call. */
  public static boolean isDiskFull(List<ReplicaStatus> statuses) {
    return statuses.stream().filter(ReplicaStatus::getIsDiskNearlyFull).count()
        >= Quorums.WEAK_QUORUM;
  }

  /** Lists the reasons for which 3 of a group's {@code statuses} say that it cannot commit. */
  public static List<String> listAlarms(int group, List<ReplicaStatus> statuses) {
    List<String> alarms = new ArrayList<>();
    long stalledCount = statuses.stream().filter(ReplicaStatus::getIsStalled).count();
    if (stalledCount >= Quorums.WEAK_QUORUM) {
      alarms.add(
          "group=%d has no working quorum (reported by %d replicas)"
              .formatted(group, stalledCount));
    }
    if (isDiskFull(statuses)) {
      alarms.add(
          "group=%d refuses new commits, because its disks are nearly full".formatted(group));
    }
    return alarms;
  }
}
