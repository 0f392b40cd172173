package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.wire.GroupActivation;
import dev.fenceline.protocol.wire.GroupAddition;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MemberEntry;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the two changes that add a group. See docs/groups.md. */
public final class GroupAdditions {
  private GroupAdditions() {}

  /**
   * Returns the first change.
   *
   * @param members the group's replicas and, optionally, its ledger shard and a standby
   * @param consumers the indexes of the application consumers that gain the group
   */
  public static MembershipChange.Builder createAddition(
      ClusterConfig config, Map<Principal, Member> members, Collection<Integer> consumers) {
    GroupAddition.Builder addition =
        GroupAddition.newBuilder().setGroup(config.groupCount()).addAllConsumers(consumers);
    for (Principal principal :
        members.keySet().stream().sorted(Comparator.comparingInt(Principal::encode)).toList()) {
      MemberEntry entry =
          MembershipChanges.createEntry(Objects.requireNonNull(members.get(principal)));
      if (principal.role() == Principal.Role.REPLICA) {
        addition.addReplicas(entry);
      } else if (addition.hasLedgerShard()) {
        addition.getLedgerStandbyBuilder().setPrincipal(principal.encode()).setEntry(entry);
      } else {
        addition.getLedgerShardBuilder().setPrincipal(principal.encode()).setEntry(entry);
      }
    }
    return MembershipChange.newBuilder().setGroupAddition(addition);
  }

  /**
   * Lists the groups that may have issued a commit timestamp in the residue class of the last
   * group. A group without a zone issues none, and applies the addition before it gets one.
   */
  public static List<Integer> listCongruentGroups(ClusterConfig config) {
    int added = config.groupCount() - 1;
    return IntStream.range(0, added)
        .filter(group -> (added - group) % config.getOriginalGroupCount() == 0)
        .filter(config::isGroupUsed)
        .boxed()
        .toList();
  }

  /**
   * Returns the second change, or nothing until 5 replicas of each congruent group have applied the
   * log. The third highest of their timestamps lies between those of honest replicas, each of which
   * is at least the last one that its group issued with the earlier modulus.
   */
  public static Optional<MembershipChange.Builder> createActivation(
      ClusterConfig config, IntFunction<Map<Integer, ReplicaStatus>> readStatuses) {
    long floor = 0;
    for (int group : listCongruentGroups(config)) {
      long[] timestamps =
          readStatuses.apply(group).values().stream()
              .filter(status -> status.getConfigGeneration() >= config.getGeneration())
              .filter(status -> status.getState() == ReplicaState.ACTIVE)
              .filter(status -> !status.hasPendingRestore())
              .mapToLong(ReplicaStatus::getTimestamp)
              .sorted()
              .toArray();
      if (timestamps.length < Quorums.QUORUM) {
        return Optional.empty();
      }
      floor = Math.max(floor, timestamps[timestamps.length - Quorums.WEAK_QUORUM]);
    }
    return Optional.of(
        MembershipChange.newBuilder()
            .setGroupActivation(
                GroupActivation.newBuilder()
                    .setGroup(config.groupCount() - 1)
                    .setTimestampFloor(floor)));
  }

  static List<MemberChange> listShards(GroupAddition addition) {
    return Stream.of(addition.getLedgerShard(), addition.getLedgerStandby())
        .filter(shard -> !shard.equals(MemberChange.getDefaultInstance()))
        .toList();
  }

  /** Returns an index that no consumer has, and that no change has named. */
  public static int selectConsumerIndex(ClusterConfig config) {
    Stream<Principal> changed =
        config.log().listChangesAfter(0).stream()
            .map(signed -> MembershipLog.parseChange(signed).getMember().getPrincipal())
            .map(Principal::decode);
    return Stream.concat(config.members().keySet().stream(), changed)
        .filter(principal -> principal.role() == Principal.Role.CONSUMER)
        .mapToInt(principal -> principal.index() + 1)
        .max()
        .orElse(0);
  }
}
