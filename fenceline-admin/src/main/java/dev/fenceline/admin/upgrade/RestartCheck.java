package dev.fenceline.admin.upgrade;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Whether one group can spare some of its replicas.
 *
 * @param statuses of the replicas that answer, by index
 */
public record RestartCheck(
    int group, Set<Integer> restartedIndexes, Map<Integer, ReplicaStatus> statuses) {
  /** Returns why the restart would leave more than {@code maxDownCount} replicas unready. */
  public Optional<String> findObstacle(int maxDownCount) {
    List<Principal> unready =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .filter(index -> !restartedIndexes.contains(index) && !isReady(index))
            .mapToObj(index -> Principal.ofReplica(group, index))
            .toList();
    int downCount = unready.size() + restartedIndexes.size();
    return downCount <= maxDownCount
        ? Optional.empty()
        : Optional.of(
            "group %d would lack %d replicas, and the limit is %d; not ready: %s"
                .formatted(group, downCount, maxDownCount, unready));
  }

  /** Uses the third highest epoch, which an honest replica has reached. */
  public boolean restartsLeader() {
    return statuses.values().stream()
        .map(ReplicaStatus::getEpoch)
        .sorted(Comparator.reverseOrder())
        .skip(Quorums.MAX_FAULTY)
        .limit(1)
        .anyMatch(epoch -> restartedIndexes.contains(Quorums.getLeaderIndex(epoch)));
  }

  private boolean isReady(int index) {
    ReplicaStatus status = statuses.get(index);
    return status != null && Readiness.isReady(status);
  }
}
