package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.log.LogReader;
import dev.fenceline.server.storage.rocks.StateVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Checks the content of a copied state and log. The digests of a backup show only that its files
 * are unchanged, so they would also preserve damage that the source had.
 */
final class BackupVerifier {
  private BackupVerifier() {}

  /**
   * Returns the summary of the log in {@code copy}.
   *
   * @param source names the copy's source in the error message
   * @param libraryDirectory where RocksDB's native library may be unpacked
   */
  static LogSummary verifyCopy(Path copy, String source, Path libraryDirectory) throws IOException {
    StateVerifier.Summary state;
    LogSummary summary;
    try {
      state =
          StateVerifier.verifyState(copy.resolve(DataDirectory.STATE_DIRECTORY), libraryDirectory);
      Path log = copy.resolve(DataDirectory.LOG_DIRECTORY);
      summary = LogSummary.readSummary(log);
      checkBlocks(log, state.sequence(), summary.certified().getSequence());
    } catch (IOException | StorageException exception) {
      throw new IOException(source + " is damaged: " + exception.getMessage(), exception);
    }
    if (!state.hasCompleteHistory()) {
      throw new IOException(
          source
              + " lacks history that its replica is still fetching; back up another replica, or try again later");
    }
    return summary;
  }

  /** RocksDB takes a damaged end of its manifest for a torn write, and opens an older state. */
  private static void checkBlocks(Path log, long stateSequence, long certifiedSequence)
      throws IOException {
    Set<Long> blockSequences = new HashSet<>();
    try (LogReader reader = new LogReader(log)) {
      if (!reader.visitRecords((_, record) -> blockSequences.add(parseBlockSequence(record)))) {
        throw new IOException("a synced record of the log is missing or fails its checksum");
      }
    }
    for (long sequence = stateSequence + 1; sequence <= certifiedSequence; sequence++) {
      if (!blockSequences.contains(sequence)) {
        throw new IOException(
            "the state ends at sequence=%d, and the log lacks the certified block with sequence=%d"
                .formatted(stateSequence, sequence));
      }
    }
  }

  /** Returns 0 for a record that holds no block. */
  private static long parseBlockSequence(ByteString record) {
    try {
      return Block.parseFrom(LogRecord.parseFrom(record).getBlock().getBlock()).getSequence();
    } catch (InvalidProtocolBufferException exception) {
      throw new StorageException("parse a log record", exception);
    }
  }
}
