package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The results in a backup whose state is unusable, because an earlier restore has dropped its
 * checkpoint. Their receipts lead from the current restore point to the earlier one, whose hash is
 * in a signed plan, so they need no proof.
 *
 * @param start the current restore
 * @param end the earlier restore, which has kept more
 */
record SavedRecord(RecoveryAccess.SavedResults backup, Restore start, Restore end) {
  /** Returns the longest record in the operator's backups of which no plan has dropped a block. */
  static Optional<SavedRecord> findRecord(
      RecoveryAccess access, Receipt head, EarlierRecoveries earlier) throws IOException {
    Restore start = Restores.getLastRestore(head);
    List<Restore> ends =
        earlier.plans.stream()
            .flatMap(plan -> plan.getGroupsList().stream())
            .filter(plan -> plan.getGroup() == head.getGroup())
            .map(GroupPlan::getRestore)
            .filter(restore -> restore.getKeptSequence() > start.getKeptSequence())
            .sorted(Comparator.comparingLong(Restore::getKeptSequence).reversed())
            .toList();
    for (Restore end : ends) {
      for (RecoveryAccess.SavedResults backup : access.listBackups(head.getGroup())) {
        var record = new SavedRecord(backup, start, end);
        try {
          Receipt last = record.visitBlocks(_ -> {});
          if (!earlier.isDropped(
              head.getGroup(), Restores.getRestartEpoch(last), LedgerHistory.describeBlock(last))) {
            return Optional.of(record);
          }
        } catch (IncompleteRecordException _) {
          // RecoverySources reports the blocks that no source has.
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the last receipt. The visited blocks are verified only once this has returned. */
  Receipt visitBlocks(LedgerHistory.Visitor visitor) throws IOException {
    ByteString hash = start.getKeptReceiptHash();
    Receipt receipt = Receipt.getDefaultInstance();
    for (long sequence = start.getKeptSequence() + 1;
        sequence <= end.getKeptSequence();
        sequence++) {
      BlockResults block = backup.findResults(sequence);
      if (block == null) {
        throw new IncompleteRecordException("the backup has pruned sequence=" + sequence);
      }
      receipt = Receipt.parseFrom(block.getReceipt());
      if (!receipt.getParentReceiptHash().equals(hash)
          || !new MerkleTree(block.getResultsList()).getRoot().equals(receipt.getResultsRoot())) {
        throw new IncompleteRecordException("the backup has another block at sequence=" + sequence);
      }
      hash = Digests.computeDigest(Digests.Domain.RECEIPT, block.getReceipt());
      visitor.visitBlock(
          new LedgerHistory.RecordedBlock(
              receipt,
              LedgerHistory.describeBlock(receipt),
              block.getResultsList().stream().map(StreamBlock::parseResult).toList(),
              hash,
              /* isLost= */ true,
              /* isContiguous= */ true));
    }
    if (!hash.equals(end.getKeptReceiptHash())) {
      throw new IncompleteRecordException("the backup does not lead to the signed restore point");
    }
    return receipt;
  }
}
