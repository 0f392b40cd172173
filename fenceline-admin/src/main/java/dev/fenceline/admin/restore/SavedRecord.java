package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.StatePage;
import dev.fenceline.protocol.wire.StateRecords;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.ZoneDecision;
import dev.fenceline.server.storage.backup.BackupState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a backup has up to the restore point of an earlier restore that has dropped its checkpoint.
 * Its receipts lead to that point, whose hash is in a signed plan, so they need no proof.
 *
 * @param start the current restore
 * @param end the earlier restore, which has kept more
 * @param state replaces the first blocks, if the backup has pruned them
 */
record SavedRecord(
    BackupState backup, Restore start, Restore end, BackupState.@Nullable Rewound state) {
  /** Returns the longest record in the operator's backups of which no plan has dropped a block. */
  static Optional<SavedRecord> findRecord(
      RecoveryAccess access, Receipt head, EarlierRecoveries earlier) throws IOException {
    Restore start = Restores.getLastRestore(head);
    List<GroupPlan> plans =
        earlier.plans.stream()
            .flatMap(plan -> plan.getGroupsList().stream())
            .filter(plan -> plan.getGroup() == head.getGroup())
            .filter(plan -> plan.getRestore().getKeptSequence() > start.getKeptSequence())
            .sorted(Comparator.comparingLong(plan -> -plan.getRestore().getKeptSequence()))
            .toList();
    for (GroupPlan plan : plans) {
      for (BackupState backup : access.listBackups(head.getGroup())) {
        long prunedSequence = backup.getPrunedSequence();
        boolean needsState =
            start.getKeptSequence() == 0
                && prunedSequence > 0
                && prunedSequence <= plan.getRestore().getKeptSequence();
        var record =
            new SavedRecord(
                backup,
                start,
                plan.getRestore(),
                needsState ? backup.rewindState(access.getVerifier(), plan) : null);
        try {
          ResultOrigin last = record.visitResults(_ -> {});
          if (!earlier.isDropped(head.getGroup(), last.getRestartEpoch(), last)) {
            return Optional.of(record);
          }
        } catch (IncompleteRecordException _) {
          // RecoverySources reports the blocks that no source has.
        }
      }
    }
    return Optional.empty();
  }

  /** Lists the outcomes and the parts in {@code page}, as the results that had recorded them. */
  static List<Result> listResults(StatePage page) {
    StateRecords records = parseRecords(page);
    List<Result> results = new ArrayList<>();
    for (ZoneDecision record : records.getCopied().getDecisionsList()) {
      if (record.hasOriginal()) {
        results.add(createVerdict(record.getDecision(), record.getOriginal()));
      }
      if (record.hasCompensation()) {
        results.add(
            createVerdict(
                Restores.getCompensation(record.getDecision()), record.getCompensation()));
      }
    }
    records.getPartsList().stream()
        .filter(part -> !part.getPart().isEmpty())
        .forEach(part -> results.add(Result.newBuilder().setApplied(part).build()));
    return results;
  }

  static StateRecords parseRecords(StatePage page) {
    try {
      return StateRecords.parseFrom(page.getRecords());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(
          "malformed state page: index=" + page.getIndex(), exception);
    }
  }

  private static Result createVerdict(DecisionKey decision, ZoneDecision.Outcome outcome) {
    return Result.newBuilder()
        .setVerdict(
            Verdict.newBuilder()
                .setDecision(decision)
                .setOutcome(outcome.getOutcome())
                .setIsLate(outcome.getIsLate()))
        .build();
  }

  /** Each page of {@link #state} is a block without a receipt. */
  void visitBlocks(LedgerHistory.Visitor visitor) throws IOException {
    if (state != null) {
      ResultOrigin origin = describeBase();
      state.visitPages(
          page -> {
            Result.Builder result = Result.newBuilder();
            result.getRestoreBuilder().setReinstatedState(page);
            visitor.visitBlock(
                new LedgerHistory.RecordedBlock(
                    Receipt.getDefaultInstance(),
                    origin,
                    List.of(result.build()),
                    /* receiptHash= */ null,
                    /* isLost= */ true,
                    /* isContiguous= */ true));
          });
    }
    visitResults(visitor);
  }

  private long getBaseSequence() {
    return state == null ? start.getKeptSequence() : state.getSequence();
  }

  /** The block before the first visited one may be pruned, so its successor bounds its epoch. */
  private ResultOrigin describeBase() throws IOException {
    return LedgerHistory.describeBlock(readReceipt(getBaseSequence() + 1)).toBuilder()
        .setSequence(getBaseSequence())
        .build();
  }

  private Receipt readReceipt(long sequence) throws IOException {
    return Receipt.parseFrom(readBlock(sequence).getReceipt());
  }

  private BlockResults readBlock(long sequence) throws IOException {
    BlockResults block = backup.findResults(sequence);
    if (block == null) {
      throw new IncompleteRecordException("the backup lacks sequence=" + sequence);
    }
    return block;
  }

  /** Returns the last block. The visited blocks are verified only once this has returned. */
  private ResultOrigin visitResults(LedgerHistory.Visitor visitor) throws IOException {
    ByteString hash =
        state == null
            ? start.getKeptReceiptHash()
            : readReceipt(getBaseSequence() + 1).getParentReceiptHash();
    ResultOrigin last = describeBase();
    for (long sequence = getBaseSequence() + 1; sequence <= end.getKeptSequence(); sequence++) {
      BlockResults block = readBlock(sequence);
      Receipt receipt = Receipt.parseFrom(block.getReceipt());
      last = LedgerHistory.describeBlock(receipt);
      if (!receipt.getParentReceiptHash().equals(hash)
          || !new MerkleTree(block.getResultsList()).getRoot().equals(receipt.getResultsRoot())) {
        throw new IncompleteRecordException("the backup has another block at sequence=" + sequence);
      }
      hash = Digests.computeDigest(Digests.Domain.RECEIPT, block.getReceipt());
      visitor.visitBlock(
          new LedgerHistory.RecordedBlock(
              receipt,
              last,
              block.getResultsList().stream().map(StreamBlock::parseResult).toList(),
              hash,
              /* isLost= */ true,
              /* isContiguous= */ true));
    }
    if (!hash.equals(end.getKeptReceiptHash())) {
      throw new IncompleteRecordException("the backup does not lead to the signed restore point");
    }
    return last;
  }
}
