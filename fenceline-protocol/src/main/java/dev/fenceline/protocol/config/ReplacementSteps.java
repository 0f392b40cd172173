package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The operator's two changes that replace a replica's key. Both derive from the statuses of the
 * group's replicas, by index, of which any 2 may be false.
 */
public final class ReplacementSteps {
  /** Far more epochs than a group can pass while its replicas learn of the change. */
  private static final long EPOCH_DISTANCE = 1_000_000;

  private static final long MIN_EPOCH_DISTANCE = 1_000;

  private ReplacementSteps() {}

  /**
   * Returns the change that gives {@code replica} the entry {@code member}. Its start epoch is at
   * most {@code nowMs}, because a restore restarts a group in the epoch that equals the time.
   *
   * @throws ConfigException if the group could not commit, or copy its history, without {@code
   *     replica}
   */
  public static MembershipChange.Builder createReplacement(
      ClusterConfig config,
      Principal replica,
      ClusterConfig.Member member,
      Map<Integer, ReplicaStatus> statuses,
      long nowMs) {
    Map<Integer, ReplicaStatus> others = selectActivePeers(replica, statuses);
    if (others.size() < Quorums.QUORUM) {
      throw new ConfigException(
          "only %d other replicas of group=%d are ACTIVE; %d must be before the key of %s is retired"
              .formatted(others.size(), replica.group(), Quorums.QUORUM, replica));
    }
    checkHistories(replica, others);
    if (others.values().stream().filter(ReplicaStatus::hasPendingRestore).count()
        >= Quorums.WEAK_QUORUM) {
      throw new ConfigException(
          "accept the restore of group=" + replica.group() + " before replacing a key");
    }
    long epoch =
        others.values().stream()
            .map(ReplicaStatus::getEpoch)
            .sorted(Comparator.reverseOrder())
            .toList()
            .get(Quorums.MAX_FAULTY);
    long maxEpoch = Math.min(nowMs, epoch + EPOCH_DISTANCE);
    if (maxEpoch < epoch + MIN_EPOCH_DISTANCE) {
      throw new ConfigException(
          "this host's clock, at %d ms, is behind epoch=%d of group=%d"
              .formatted(nowMs, epoch, replica.group()));
    }
    long leaderEpoch = epoch;
    while (!others.containsKey(Quorums.getLeaderIndex(leaderEpoch))) {
      leaderEpoch++;
    }
    MembershipChange.Builder change = MembershipChanges.createMemberChange(config, replica, member);
    change
        .getMemberBuilder()
        .setStartEpoch(maxEpoch - (maxEpoch - leaderEpoch) % Quorums.GROUP_SIZE);
    return change;
  }

  /**
   * Throws {@link ConfigException} while fewer than 5 of the other replicas have the whole history,
   * and some are fetching it. They may still need the copy of {@code replica}.
   */
  public static void checkHistories(Principal replica, Map<Integer, ReplicaStatus> statuses) {
    Map<Integer, ReplicaStatus> others = selectActivePeers(replica, statuses);
    List<Principal> incomplete =
        others.entrySet().stream()
            .filter(peer -> peer.getValue().getMissingHistoryBlockCount() != 0)
            .map(peer -> Principal.ofReplica(replica.group(), peer.getKey()))
            .toList();
    int completeCount = others.size() - incomplete.size();
    if (!incomplete.isEmpty() && completeCount < Quorums.QUORUM) {
      throw new ConfigException(
          "only %d other replicas of group=%d have the whole history, and %s are still fetching it; wait until %d are ready before replacing %s"
              .formatted(completeCount, replica.group(), incomplete, Quorums.QUORUM, replica));
    }
  }

  /**
   * Returns the change that completes {@code replacement}, once an honest replica reports its pin.
   */
  public static Optional<MembershipChange.Builder> createPin(
      KeyReplacement replacement, Map<Integer, ReplicaStatus> statuses) {
    List<ReceiptPin> pins =
        selectActivePeers(replacement.replica(), statuses).values().stream()
            .map(ReplicaStatus::getPin)
            .filter(pin -> pin.getStartEpoch() == replacement.startEpoch())
            .toList();
    return pins.stream()
        .filter(pin -> Collections.frequency(pins, pin) >= Quorums.WEAK_QUORUM)
        .findFirst()
        .map(pin -> MembershipChange.newBuilder().setPin(pin));
  }

  private static Map<Integer, ReplicaStatus> selectActivePeers(
      Principal replica, Map<Integer, ReplicaStatus> statuses) {
    Map<Integer, ReplicaStatus> peers = new TreeMap<>(statuses);
    peers.remove(replica.index());
    peers.values().removeIf(status -> status.getState() != ReplicaState.ACTIVE);
    return peers;
  }
}
