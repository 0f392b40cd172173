package dev.fenceline.cli.membership;

import dev.fenceline.protocol.Principal;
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
          "Let each group that this ledger shard leaves prune the blocks that it has not delivered. Their commands may never run, and accept-restore does not ask for this shard's record.")
  boolean discardsUndelivered;

  MembershipChange.Builder applyTo(ClusterConfig config, MembershipChange.Builder change) {
    Principal member = Principal.decode(change.getMember().getPrincipal());
    if (discardsUndelivered || !config.listLedgerShards().contains(member)) {
      return change;
    }
    List<Integer> removedGroups =
        config.getMember(member).consumedGroups().stream()
            .filter(group -> !change.getMember().getEntry().getGroupsList().contains(group))
            .toList();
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
}
