package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.BinaryOperator;

/**
 * How far a replica's log reaches. Of two logs, the one with the higher certificate is more recent.
 *
 * @param epoch the last epoch that the replica entered
 * @param certified the rank of the highest certificate or commit proof
 * @param committed the rank of the highest commit proof
 * @param pendingRestore the unsigned restore that this proof declares, or the default instance
 * @param isSuspended whether the group has yet to resume after a restore, signed or not
 */
public record LogSummary(
    long epoch, BlockId certified, BlockId committed, Restore pendingRestore, boolean isSuspended) {
  public static final LogSummary EMPTY =
      new LogSummary(
          0,
          BlockId.getDefaultInstance(),
          BlockId.getDefaultInstance(),
          Restore.getDefaultInstance(),
          false);

  static final Comparator<BlockId> BY_RANK =
      Comparator.comparingLong(BlockId::getEpoch).thenComparingLong(BlockId::getSequence);
  public static final Comparator<LogSummary> BY_CERTIFICATE =
      Comparator.comparing(LogSummary::certified, BY_RANK);

  public static LogSummary readSummary(Path logDirectory) throws IOException {
    return readSummary(logDirectory, Long.MAX_VALUE);
  }

  /** The same, without the commit proofs above {@code maxSequence}. */
  static LogSummary readSummary(Path logDirectory, long maxSequence) throws IOException {
    LogSummary[] summary = {EMPTY};
    try (LogReader reader = new LogReader(logDirectory)) {
      reader.visitRecords(
          (_, record) -> {
            LogSummary next = summary[0].addRecord(record);
            summary[0] = next.committed.getSequence() <= maxSequence ? next : summary[0];
          });
    }
    return summary[0];
  }

  /** Returns whether a certified block has no commit proof. See {@link PreparedBlocks}. */
  public boolean hasPreparedBlocks() {
    return isAboveCommit(certified);
  }

  boolean isAboveCommit(BlockId block) {
    return BY_RANK.compare(block, committed) > 0;
  }

  public static LogRecord parseRecord(ByteString bytes) {
    try {
      return LogRecord.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new StorageException("parse a log record", exception);
    }
  }

  /** Returns the summary of the log that continues with the record {@code bytes}. */
  public LogSummary addRecord(ByteString bytes) {
    LogRecord record = parseRecord(bytes);
    BinaryOperator<BlockId> maximum = BinaryOperator.maxBy(BY_RANK);
    Receipt receipt = parseProvenReceipt(record);
    BlockId rank = createRank(receipt.getEpoch(), receipt.getSequence());
    BlockId proven = maximum.apply(committed, rank);
    Restore declared =
        Restores.awaitsAcceptance(receipt)
            ? Restores.getLastRestore(receipt)
            : Restore.getDefaultInstance();
    BlockId prepared =
        record.hasVoting()
            ? record.getVoting().getLock()
            : record.getPrepareCertificate().getBlock();
    return new LogSummary(
        Math.max(epoch, record.getVoting().getEpochProof().getEpoch()),
        maximum.apply(certified, maximum.apply(prepared, proven)),
        proven,
        isAboveCommit(rank) ? declared : pendingRestore,
        isAboveCommit(rank) ? receipt.getIsSuspended() : isSuspended);
  }

  static BlockId createRank(long epoch, long sequence) {
    return BlockId.newBuilder().setEpoch(epoch).setSequence(sequence).build();
  }

  private static Receipt parseProvenReceipt(LogRecord record) {
    if (!record.hasCommitProof()) {
      return Receipt.getDefaultInstance();
    }
    try {
      return Receipt.parseFrom(record.getCommitProof().getReceiptsList().getLast());
    } catch (InvalidProtocolBufferException exception) {
      throw new StorageException("parse a logged receipt", exception);
    }
  }
}
