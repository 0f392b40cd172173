package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.InvalidPageException;
import dev.fenceline.client.stream.PageVerifier;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.StreamPage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies the blocks after a restore's cut that the external service has recorded. A
 * {@link SavedRecord} supplies the first ones.
 */
final class LedgerHistory {
  /**
   * The results of one block, or the applied effects of one entry that release 0.1.0 recorded.
   *
   * @param receipt the default instance if {@code receiptHash} is null
   * @param receiptHash null for an entry of release 0.1.0, which has no receipts
   * @param isLost false for a block of the group's new history
   * @param isContiguous false after a gap in the record; {@code results} then has only verdicts and
   *     the states of executors
   */
  record RecordedBlock(
      Receipt receipt,
      ResultOrigin origin,
      List<Result> results,
      @Nullable ByteString receiptHash,
      boolean isLost,
      boolean isContiguous) {
    boolean isCertified() {
      return receiptHash != null;
    }
  }

  /** Receives the blocks in order. */
  interface Visitor {
    void visitBlock(RecordedBlock block) throws IOException;
  }

  /** Receives each block's receipt hash before the {@link Visitor} receives the block. */
  private interface ReceiptVisitor {
    void visitReceipt(Receipt receipt, ByteString hash, boolean isExpired) throws IOException;
  }

  private final RecoveryAccess access;
  private final ShardRecords records;
  private final @Nullable SavedRecord saved;
  private CertificateVerifier verifier;
  private long restartEpoch;

  LedgerHistory(RecoveryAccess access, ShardRecords records, @Nullable SavedRecord saved) {
    this.saved = saved;
    this.records = records;
    this.access = access;
    this.verifier = access.getVerifier();
  }

  /**
   * Visits the blocks after the cut of the last restore in {@code head}. Throws at the first that
   * is unavailable, invalid or does not continue the kept ones, and at the end if the shard may
   * have delivered more than its record shows.
   */
  void visitBlocks(Receipt head, Visitor visitor) throws IOException {
    int group = head.getGroup();
    Restore restore = Restores.getLastRestore(head);
    if (saved != null) {
      restartEpoch = saved.end().getRestartEpoch();
      saved.visitBlocks(visitor);
      restore =
          restore.toBuilder()
              .setKeptSequence(saved.end().getKeptSequence())
              .setKeptReceiptHash(saved.end().getKeptReceiptHash())
              .build();
    }
    ShardRecords.ShardState longest = records.readLongestShard().orElse(null);
    if (longest == null) {
      return;
    }
    Receipt last = longest.lastReceipt();
    restartEpoch = Restores.getRestartEpoch(last);
    new RestoreLineage(access, head).checkReceipt(last);
    if (last.getSequence() > 0 && last.getEpoch() < Restores.getKeptRestartEpoch(head)) {
      // The shard has not followed an earlier restore, whose import the backup holds.
      longest.checkRecordComplete(head);
      return;
    }
    verifier = access.getRecordVerifier(head);
    LinkedReceipts linked = collectLinkedReceipts(group, restore);
    ReceiptVisitor checkLink =
        (receipt, hash, isExpired) -> {
          long sequence = receipt.getSequence();
          if (isExpired && !linked.isLinked(sequence, hash)) {
            throw new IncompleteRecordException(
                "its block with sequence="
                    + sequence
                    + " is from an expired key set, and leads to no pin. Run `fenceline certificate import-receipts` on the receipts"
                    + " directory in which the keys were replaced");
          }
        };
    readRecord(group, restore, checkLink, visitor);
    longest.checkRecordComplete(head);
  }

  /** Returns the restart epoch of the last block of the record that is being visited. */
  long getRestartEpoch() {
    return restartEpoch;
  }

  static ResultOrigin describeBlock(Receipt receipt) {
    return ResultOrigin.newBuilder()
        .setRestartEpoch(Restores.getRestartEpoch(receipt))
        .setEpoch(receipt.getEpoch())
        .setSequence(receipt.getSequence())
        .build();
  }

  /** Reads the record once in advance, if the group has an expired key set. */
  private LinkedReceipts collectLinkedReceipts(int group, Restore restore) throws IOException {
    MembershipLog log = verifier.getConfig().log();
    Set<ByteString> pinnedHashes = log.collectPinnedHashes(group);
    var linked = new LinkedReceipts();
    if (log.isKeySetExpired(group, 0)) {
      try {
        readRecord(
            group,
            restore,
            (receipt, hash, isExpired) ->
                linked.addReceipt(receipt, hash, isExpired, pinnedHashes.contains(hash)),
            _ -> {});
      } catch (IncompleteRecordException _) {
        // The second read fails at the same block, or at the first one that is not linked.
      }
    }
    // The record of a shard that was down ends before the pin.
    Optional<ByteString> unlinkedHead = linked.findUnlinkedHead();
    if (unlinkedHead.isPresent() && access.linksToPin(group, unlinkedHead.get())) {
      linked.linkHead();
    }
    return linked;
  }

  private void readRecord(
      int group, Restore restore, ReceiptVisitor receiptVisitor, Visitor visitor)
      throws IOException {
    Reader reader = new Reader(group, restore, receiptVisitor, visitor);
    LedgerRecordQuery.Builder query =
        LedgerRecordQuery.newBuilder()
            .setIncludeBlocks(true)
            .setFromSequence(restore.getKeptSequence() + 1);
    LedgerRecordPage page;
    do {
      page = records.readPage(query.build());
      if (page.getFirstRetainedSequence() > query.getFromSequence()) {
        reader.skipPrunedBlocks(page.getFirstRetainedSequence() - 1);
      }
      for (LedgerEntry entry : page.getEntriesList()) {
        reader.addEntry(entry);
      }
      query.setFromSequence(page.getNextSequence());
    } while (page.getHasMore());
    if (reader.prunedSequence > 0) {
      throw new IncompleteRecordException(
          "its record is pruned through sequence="
              + reader.prunedSequence
              + ", so later blocks supply only outcomes");
    }
    if (reader.pages.getUnprovenBlockCount() > 0) {
      throw new IncompleteRecordException(
          "no proof covers its blocks after sequence=" + reader.sequence);
    }
  }

  private final class Reader {
    private final Restore restore;
    private final ReceiptVisitor receiptVisitor;
    private final Visitor visitor;
    private final PageVerifier pages;
    private long sequence;
    private long prunedSequence;

    /** The receipt hash of block {@code sequence}; null after an entry without receipts. */
    private @Nullable ByteString receiptHash;

    Reader(int group, Restore restore, ReceiptVisitor receiptVisitor, Visitor visitor) {
      this.receiptVisitor = receiptVisitor;
      this.restore = restore;
      this.visitor = visitor;
      pages = new PageVerifier(verifier.withExpiredKeys(), group);
      sequence = restore.getKeptSequence();
      receiptHash = restore.getKeptReceiptHash();
    }

    void skipPrunedBlocks(long lastSequence) {
      sequence = lastSequence;
      prunedSequence = lastSequence;
      receiptHash = null;
    }

    void addEntry(LedgerEntry entry) throws IOException {
      long newBlockCount = entry.getSequence() - sequence - pages.getUnprovenBlockCount();
      if (newBlockCount <= 0) {
        return;
      }
      if (entry.getBlocksCount() == 0) {
        ResultOrigin origin =
            ResultOrigin.newBuilder()
                .setSequence(entry.getSequence())
                .setSequenceUncertainty(newBlockCount - 1)
                .setEpoch(restore.getRestartEpoch() - 1)
                .build();
        visitBlock(Receipt.getDefaultInstance(), origin, entry.getResultsList(), null, true);
        sequence = entry.getSequence();
        receiptHash = null;
        return;
      }
      int firstIndex = (int) Math.max(0, entry.getBlocksCount() - newBlockCount);
      StreamPage.Builder page =
          StreamPage.newBuilder()
              .addAllBlocks(entry.getBlocksList().subList(firstIndex, entry.getBlocksCount()));
      if (entry.hasProof()) {
        page.setProof(entry.getProof());
      }
      try {
        for (StreamBlock block : pages.addPage(page.build(), sequence)) {
          addProvenBlock(block, verifier.hasExpiredKeys(entry.getProof()));
        }
      } catch (InvalidPageException exception) {
        throw new IncompleteRecordException("its record is invalid: " + exception.getMessage());
      }
    }

    private void addProvenBlock(StreamBlock block, boolean isExpired) throws IOException {
      Receipt receipt = block.receipt();
      if (receiptHash != null && !receiptHash.equals(receipt.getParentReceiptHash())) {
        if (sequence == restore.getKeptSequence()) {
          throw RestoreLineage.createReplacedBlockFailure(receipt.getGroup(), sequence);
        }
        throw new IncompleteRecordException(
            "its block with sequence="
                + receipt.getSequence()
                + " does not descend from the last kept block");
      }
      sequence = receipt.getSequence();
      receiptHash = Digests.computeDigest(Digests.Domain.RECEIPT, block.receiptBytes());
      receiptVisitor.visitReceipt(receipt, receiptHash, isExpired);
      visitBlock(
          receipt,
          describeBlock(receipt),
          block.results(),
          receiptHash,
          Restores.isLost(restore, receipt.getEpoch(), sequence));
    }

    private void visitBlock(
        Receipt receipt,
        ResultOrigin origin,
        List<ByteString> results,
        @Nullable ByteString hash,
        boolean isLost)
        throws IOException {
      boolean isContiguous = prunedSequence == 0;
      List<Result> parsed =
          results.stream()
              .map(StreamBlock::parseResult)
              .filter(
                  result ->
                      isContiguous
                          || result.hasVerdict()
                          || RecordedExecutors.findState(result).isPresent())
              .toList();
      visitor.visitBlock(new RecordedBlock(receipt, origin, parsed, hash, isLost, isContiguous));
    }
  }
}
