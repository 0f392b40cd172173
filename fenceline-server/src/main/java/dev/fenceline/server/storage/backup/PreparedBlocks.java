package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Handles a log's prepared blocks: those with a certificate above its last commit proof. A leader
 * change may replace them, and a group that restarted with them would then fork below its cut.
 */
public final class PreparedBlocks {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private PreparedBlocks() {}

  /** Returns whether the log's prepared blocks are committed or replaced within {@code timeout}. */
  static boolean waitForCommit(Path logDirectory, Duration timeout)
      throws IOException, InterruptedException {
    LogSummary initial = LogSummary.readSummary(logDirectory);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (LogSummary current = initial;
        current.isAboveCommit(initial.certified());
        current = LogSummary.readSummary(logDirectory)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Removes the certificates of the prepared blocks from a private copy of a log. */
  public static void removeCertificates(Path logDirectory) throws IOException {
    LogSummary summary = LogSummary.readSummary(logDirectory);
    if (summary.hasPreparedBlocks()) {
      LogReader.rewriteCopy(logDirectory, record -> removeCertificate(summary, record));
    }
  }

  /** Returns what remains of one record of the log that {@code summary} describes. */
  public static Optional<ByteString> removeCertificate(LogSummary summary, ByteString bytes) {
    LogRecord record = LogSummary.parseRecord(bytes);
    if (summary.isAboveCommit(record.getPrepareCertificate().getBlock())) {
      return Optional.empty();
    }
    if (summary.isAboveCommit(record.getVoting().getLock())) {
      LogRecord.Builder lowered = record.toBuilder();
      lowered.getVotingBuilder().setLock(summary.committed());
      return Optional.of(lowered.build().toByteString());
    }
    return Optional.of(bytes);
  }
}
