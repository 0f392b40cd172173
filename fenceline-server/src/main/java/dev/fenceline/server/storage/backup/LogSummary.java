package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;

/**
 * How far a replica's log reaches. Of two logs, the one with the higher certificate is more recent.
 *
 * @param epoch the last epoch that the replica entered
 */
public record LogSummary(long epoch, long certifiedEpoch, long certifiedSequence) {
  public static final Comparator<LogSummary> BY_CERTIFICATE =
      Comparator.comparingLong(LogSummary::certifiedEpoch)
          .thenComparingLong(LogSummary::certifiedSequence);

  public static LogSummary readSummary(Path logDirectory) throws IOException {
    LogSummary[] summary = {new LogSummary(0, 0, 0)};
    try (LogReader reader = new LogReader(logDirectory)) {
      reader.visitRecords((_, record) -> summary[0] = summary[0].addRecord(record));
    }
    return summary[0];
  }

  private LogSummary addRecord(ByteString bytes) {
    try {
      LogRecord record = LogRecord.parseFrom(bytes);
      BlockId certified =
          record.hasVoting()
              ? record.getVoting().getLock()
              : record.getPrepareCertificate().getBlock();
      LogSummary added = new LogSummary(0, certified.getEpoch(), certified.getSequence());
      if (record.hasCommitProof()) {
        Receipt receipt = Receipt.parseFrom(record.getCommitProof().getReceiptsList().getLast());
        added = new LogSummary(0, receipt.getEpoch(), receipt.getSequence());
      }
      LogSummary higher = BY_CERTIFICATE.compare(added, this) > 0 ? added : this;
      return new LogSummary(
          Math.max(epoch, record.getVoting().getEpochProof().getEpoch()),
          higher.certifiedEpoch,
          higher.certifiedSequence);
    } catch (InvalidProtocolBufferException exception) {
      throw new StorageException("parse a log record", exception);
    }
  }
}
