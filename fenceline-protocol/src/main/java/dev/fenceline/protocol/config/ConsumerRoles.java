package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MembershipChange;
import java.util.List;

/** Records in a group's configuration which consumers are ledger shards. */
final class ConsumerRoles {
  private ConsumerRoles() {}

  /** {@code ledgerShards} may also have consumers of other groups. */
  static void setRoles(GroupConfig.Builder config, List<Integer> ledgerShards) {
    List<Integer> ownShards =
        config.getConsumersList().stream().filter(ledgerShards::contains).toList();
    config
        .clearLedgerShards()
        .addAllLedgerShards(ownShards)
        .setHasHadApplication(ownShards.size() < config.getConsumersCount());
  }

  /**
   * Completes {@code config}, which the last change of {@code log} has made of {@code previous}.
   */
  static void inheritRoles(
      GroupConfig.Builder config, int group, GroupConfig previous, MembershipLog log) {
    boolean hasHadApplication = previous.getHasHadApplication();
    if (!GroupConfigs.getProtocolVersion(previous).replicatesConsumerRoles()) {
      List<MembershipChange> changes = log.streamChanges().toList();
      setRoles(config, changes.get(changes.size() - 1).getVersion().getLedgerShardsList());
      hasHadApplication =
          changes.stream()
              .anyMatch(
                  change -> change.hasMember() && mayShowApplication(change.getMember(), group));
    }
    config.setHasHadApplication(hasHadApplication || config.getHasHadApplication());
  }

  /** A revocation names neither the role nor the groups that the consumer had. */
  private static boolean mayShowApplication(MemberChange change, int group) {
    if (Principal.decode(change.getPrincipal()).role() != Principal.Role.CONSUMER) {
      return false;
    }
    return change.hasEntry()
        ? change.getEntry().getPort() == 0 && change.getEntry().getGroupsList().contains(group)
        : !change.getHoldsUndeliveredBlocks();
  }
}
