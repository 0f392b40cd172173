package dev.fenceline.ledger;

import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.LedgerAssignment;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MemberEntry;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.RemovedShard;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a journal holds every command of its group. A group forgets the acknowledgements of
 * a consumer that it loses, so they cannot show that after a change of its shard.
 */
public final class GroupAssignments {
  private GroupAssignments() {}

  public static List<Principal> listShards(ClusterConfig config, int group) {
    return config.listLedgerShards().stream()
        .filter(shard -> config.getMember(shard).consumedGroups().contains(group))
        .toList();
  }

  /**
   * Returns false if a group without a shard is known never to have had one. The log omits the
   * members of the first cluster file, so a removed consumer that it has not added may be a shard.
   */
  public static boolean mayHaveHadShard(ClusterConfig config) {
    Set<Integer> applications = new HashSet<>();
    for (SignedChange signed : config.log().listChangesAfter(0)) {
      MembershipChange change = MembershipLog.parseChange(signed);
      MemberChange member = change.getMember();
      if (change.hasMember()
          && Principal.decode(member.getPrincipal()).role() == Principal.Role.CONSUMER) {
        if (member.hasEntry() && member.getEntry().getPort() == 0) {
          applications.add(member.getPrincipal());
        } else if (member.hasEntry() || !applications.contains(member.getPrincipal())) {
          return true;
        }
      }
    }
    return !config.listLedgerShards().isEmpty();
  }

  /**
   * Returns whether {@code consumer}, which has consumed {@code group}, may be a shard that an
   * unsigned edit of the cluster file has taken from it. If the file has no shard, the edit may
   * have removed only a port, so only a signed change shows that a consumer is an application.
   */
  public static boolean mayBeWithdrawnShard(ClusterConfig config, int group, Principal consumer) {
    boolean mayBeShard = true;
    for (SignedChange signed : config.log().listChangesAfter(0)) {
      MembershipChange change = MembershipLog.parseChange(signed);
      if (change.hasMember() && change.getMember().getPrincipal() == consumer.encode()) {
        mayBeShard = isShardOf(change.getMember().getEntry(), group);
      }
    }
    return mayBeShard
        && (config.listLedgerShards().isEmpty()
            || !GroupConfigs.listConsumers(config, group).contains(consumer.index()));
  }

  /**
   * Lists the changes of protocol version 4 that may have taken a shard from {@code group} without
   * a hold, since the last one that has added a shard. No group has recorded those. The log omits
   * the first cluster file, so a consumer that no earlier change names may have been such a shard.
   */
  public static List<RemovedShard> listUnmarkedRemovals(ClusterConfig config, int group) {
    List<RemovedShard> removals = new ArrayList<>();
    Map<Integer, Boolean> wasShardByPrincipal = new HashMap<>();
    for (SignedChange signed : config.log().listChangesAfter(0)) {
      MembershipChange change = MembershipLog.parseChange(signed);
      MemberChange member = change.getMember();
      Principal consumer = Principal.decode(member.getPrincipal());
      boolean isKeyReplacement = member.hasEntry() && !member.getRetiredPublicKey().isEmpty();
      if (!change.hasMember() || consumer.role() != Principal.Role.CONSUMER) {
        continue;
      }
      boolean isShard = isShardOf(member.getEntry(), group);
      Boolean wasShard = wasShardByPrincipal.put(member.getPrincipal(), isShard);
      boolean isApplication = member.hasEntry() && member.getEntry().getPort() == 0;
      if (isKeyReplacement) {
        continue;
      }
      if (isShard && !Boolean.TRUE.equals(wasShard)) {
        removals.clear();
      } else if (!isShard
          && Objects.requireNonNullElse(wasShard, !isApplication)
          && !member.getHoldsUndeliveredBlocks()
          && config.log().truncateTo(change.getGeneration()).getProtocolVersion()
              == ProtocolVersion.V4) {
        removals.add(
            RemovedShard.newBuilder()
                .setConsumer(consumer.index())
                .setGeneration(change.getGeneration())
                .build());
      }
    }
    return removals;
  }

  private static boolean isShardOf(MemberEntry entry, int group) {
    return entry.getPort() != 0 && entry.getGroupsList().contains(group);
  }

  static LedgerAssignment getAssignment(ClusterConfig config, Principal shard, int group) {
    LedgerAssignment.Builder assignment = LedgerAssignment.newBuilder().setConsumer(shard.index());
    for (SignedChange signed : config.log().listChangesAfter(0)) {
      MembershipChange change = MembershipLog.parseChange(signed);
      boolean hasGroup = isShardOf(change.getMember().getEntry(), group);
      boolean isOwn = change.getMember().getPrincipal() == shard.encode();
      // With claims, another shard is a standby, and takes nothing away.
      if (change.hasMember()
          && hasGroup != isOwn
          && (isOwn
              || !config
                  .log()
                  .truncateTo(change.getGeneration())
                  .getProtocolVersion()
                  .hasConsumerFailover())) {
        assignment.setGeneration(change.getGeneration());
      }
    }
    return assignment.build();
  }

  /**
   * Returns whether {@code state} names no shard, as those of an earlier release do not, although
   * {@code group} may have moved to {@code shard}. The log omits the first cluster file, so any
   * change of another consumer that lacks the group may have taken it away.
   */
  static boolean mayBeFromAnotherShard(
      ClusterConfig config, Principal shard, int group, GroupState state) {
    boolean isUnused =
        state.getPosition(group).getSequence() == 0 && state.getStatus().getRecoveriesCount() == 0;
    if (isUnused || state.findAssignment() != null) {
      return false;
    }
    boolean mayBeUnassigned = false;
    for (SignedChange signed : config.log().listChangesAfter(0)) {
      MembershipChange change = MembershipLog.parseChange(signed);
      MemberChange member = change.getMember();
      boolean isKeyReplacement = member.hasEntry() && !member.getRetiredPublicKey().isEmpty();
      if (!change.hasMember()
          || isKeyReplacement
          || Principal.decode(member.getPrincipal()).role() != Principal.Role.CONSUMER) {
        continue;
      }
      if (member.getPrincipal() == shard.encode()) {
        return mayBeUnassigned;
      }
      mayBeUnassigned |= !isShardOf(member.getEntry(), group);
    }
    return false;
  }

  /** Returns why {@code shard} must not continue from {@code state}, or null. */
  static @Nullable String describeConflict(
      ClusterConfig config, Principal shard, int group, GroupState state) {
    List<Principal> shards = listShards(config, group);
    boolean allowsStandbys = config.getProtocolVersion().hasConsumerFailover();
    if (allowsStandbys ? !shards.contains(shard) : shards.indexOf(shard) != 0) {
      return shards.contains(shard)
          ? "group=%d has the shards %s, and each would run its commands; remove it from one with `fenceline member edit --groups` or `member revoke`"
              .formatted(group, shards)
          : "group=%d is no longer assigned to %s".formatted(group, shard);
    }
    // An empty journal has none, and one of an earlier release can be from any generation.
    LedgerAssignment recorded = state.findAssignment();
    if (recorded != null && recorded.getConsumer() != shard.index()) {
      return "the journal of group=%d is that of consumer-%d"
          .formatted(group, recorded.getConsumer());
    }
    int generation = getAssignment(config, shard, group).getGeneration();
    return generation > (recorded == null ? 0 : recorded.getGeneration())
        ? "%s did not have group=%d at membership generation=%d, so its journal may lack commands that have run"
            .formatted(shard, group, generation)
        : null;
  }
}
