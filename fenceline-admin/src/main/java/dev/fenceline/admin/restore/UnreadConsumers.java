package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.wire.RemovedShard;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Names the consumers of a suspended group that may have lost blocks, and whose record is not read.
 */
final class UnreadConsumers {
  private UnreadConsumers() {}

  static void reportConsumers(RecoveryAccess access, CertifiedChain chain, RecoveryReport report)
      throws IOException {
    Inspection suspended = chain.head;
    ClusterConfig config = access.getVerifier().getConfig();
    GroupConfigs.listConsumers(config, suspended.getGroup()).stream()
        .map(Principal::ofConsumer)
        .filter(consumer -> !config.listLedgerShards().contains(consumer))
        .forEach(report::addApplicationConsumer);
    reportWithdrawnShards(access, suspended, report);
    for (RemovedShard removed : chain.listUncoveredShards()) {
      Principal shard = Principal.ofConsumer(removed.getConsumer());
      report.addIncomplete(
          RecoverySource.ofShard(shard),
          "membership generation=%d has removed this shard from group=%d, and neither the backup nor the record is known to reach that change, so the shard may have delivered more. Give the group to a new shard that has this one's group-%2$d directory"
              .formatted(removed.getGeneration(), suspended.getGroup()),
          Waiver.ofShard(suspended.getGroup(), shard));
    }
  }

  /** Reports each consumer that the cluster file has lost by an edit. */
  private static void reportWithdrawnShards(
      RecoveryAccess access, Inspection suspended, RecoveryReport report) throws IOException {
    ClusterConfig config = access.getVerifier().getConfig();
    Set<Principal> consumers = new LinkedHashSet<>();
    suspended.answer().getConsumersList().stream()
        .map(Principal::ofConsumer)
        .forEach(consumers::add);
    if (suspended.getRestore().getKeptSequence() == 0) {
      // A backup without blocks has no configuration, so the group has adopted the edited file's.
      access.listConsumersWithKeys().stream()
          .filter(consumer -> !config.members().containsKey(consumer))
          .forEach(consumers::add);
      if (config.listLedgerShards().isEmpty()) {
        report.addIncomplete(
            RecoverySource.LEDGER,
            "the cluster file has no shard, and the backup of group=%d has no block that shows whether it had one. Undo any edit of the file. If it never had one, nothing is lost"
                .formatted(suspended.getGroup()),
            Waiver.ofExternalService(suspended.getGroup()));
      }
    }
    for (Principal consumer : consumers) {
      if (GroupAssignments.mayBeWithdrawnShard(config, suspended.getGroup(), consumer)) {
        report.addIncomplete(
            RecoverySource.ofShard(consumer),
            "it may be a shard that has delivered lost blocks of group=%d, and whose entry, group or port an unsigned edit of the cluster file has removed. Undo the edit. If it was no shard, sign its entry with `fenceline member edit %s`"
                .formatted(suspended.getGroup(), consumer),
            Waiver.ofShard(suspended.getGroup(), consumer));
      }
    }
  }
}
