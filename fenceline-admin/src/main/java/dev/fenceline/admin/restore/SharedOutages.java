package dev.fenceline.admin.restore;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.JournalOutages;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.OutageList;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;

/** Gives a suspended group with several ledger shards the outages of their longest journal. */
final class SharedOutages {
  private SharedOutages() {}

  /** Must precede the restore's signature, after which the journals' lengths are not comparable. */
  static void restoreOutages(RecoverySession session, CertifiedChain chain) throws IOException {
    Receipt head = chain.head.receipt();
    int shardCount =
        GroupAssignments.listShards(session.getConfig(), head.getGroup()).size()
            + chain.head.answer().getProgress().getRemovedShardsCount();
    if (shardCount < 2 || !Restores.awaitsAcceptance(head)) {
      return;
    }
    JournalOutages journal =
        chain
            .records
            .readLongestShard()
            .map(longest -> describeJournal(longest.status(), head))
            .orElse(JournalOutages.getDefaultInstance());
    session.runStep(head, RestoreRequest.newBuilder().setRestoreOutages(journal));
  }

  private static JournalOutages describeJournal(LedgerStatus status, Receipt head) {
    Position position = GroupState.parsePosition(head.getGroup(), status);
    JournalOutages.Builder journal =
        JournalOutages.newBuilder()
            .setIsAfterBackup(
                position.getEpoch() >= Restores.getKeptRestartEpoch(head)
                    && position.getSequence() > Restores.getLastRestore(head).getKeptSequence());
    OutageList outages = OutageList.newBuilder().addAllOutages(status.getOutagesList()).build();
    if (outages.getSerializedSize() <= Limits.MAX_OUTAGE_LIST_BYTES) {
      journal.setOutages(outages);
    }
    return journal.build();
  }
}
