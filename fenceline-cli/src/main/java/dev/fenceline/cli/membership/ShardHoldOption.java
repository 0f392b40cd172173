package dev.fenceline.cli.membership;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.wire.MembershipChange;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that decides whether a group keeps its undelivered blocks when its shard leaves. */
final class ShardHoldOption {
  @Option(
      names = "--discard-undelivered",
      description =
          "Let each group that this ledger shard leaves prune the blocks that it has not delivered. Their commands may never run.")
  boolean discardsUndelivered;

  MembershipChange.Builder applyTo(ClusterConfig config, MembershipChange.Builder change) {
    Principal member = Principal.decode(change.getMember().getPrincipal());
    if (!config.listLedgerShards().contains(member)) {
      return change;
    }
    List<Integer> removedGroups =
        config.getMember(member).consumedGroups().stream()
            .filter(group -> !change.getMember().getEntry().getGroupsList().contains(group))
            .toList();
    if (discardsUndelivered) {
      return declareDiscard(config.getProtocolVersion(), change, !removedGroups.isEmpty());
    }
    if (config.getProtocolVersion().holdsUndeliveredBlocks()) {
      change.getMemberBuilder().setHoldsUndeliveredBlocks(!removedGroups.isEmpty());
      return change;
    }
    // A group without any consumer prunes nothing.
    for (int group : removedGroups) {
      if (GroupConfigs.listConsumers(config, group).size() > 1) {
        throw new ConfigException(
            "before protocol_version=4, group=%d could prune the commands that %s has not delivered. Run `fenceline cluster finalize-upgrade` first, or pass --discard-undelivered if that shard is current"
                .formatted(group, member));
      }
    }
    return change;
  }

  /**
   * Under version 4, only a hold shows a later restore that the shard has left. Version 3 has
   * neither.
   */
  private static MembershipChange.Builder declareDiscard(
      ProtocolVersion version, MembershipChange.Builder change, boolean leavesGroup) {
    if (version.usesEveryRestoreSource()) {
      change.getMemberBuilder().setDiscardsUndeliveredBlocks(leavesGroup);
    } else if (leavesGroup && version.holdsUndeliveredBlocks()) {
      throw new ConfigException(ProtocolVersion.V5.describeRequirement("--discard-undelivered"));
    }
    return change;
  }
}
