package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.log.LogReader;
import dev.fenceline.server.storage.rocks.ReadOnlyState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the content of a copied state and log. The digests of a backup show only that its files
 * are unchanged, so they would also preserve damage that the source had.
 */
final class BackupVerifier {
  private final BlockId certified;
  private final Map<ByteString, ByteString> parentHashesByHash = new HashMap<>();
  private ByteString certifiedHash = ByteString.EMPTY;

  private BackupVerifier(BlockId certified) {
    this.certified = certified;
  }

  /**
   * Returns the summary of the log in {@code copy}.
   *
   * @param source names the copy's source in the error message
   * @param libraryDirectory where RocksDB's native library may be unpacked
   */
  static LogSummary verifyCopy(Path copy, String source, Path libraryDirectory) throws IOException {
    boolean hasCompleteHistory;
    LogSummary summary;
    try (var state =
        ReadOnlyState.openStoredRows(
            copy.resolve(DataDirectory.STATE_DIRECTORY), libraryDirectory)) {
      state.verifyChecksums();
      hasCompleteHistory = StoredHistory.isComplete(state);
      Path log = copy.resolve(DataDirectory.LOG_DIRECTORY);
      summary = LogSummary.readSummary(log);
      checkBlocks(log, state.readSequence(), summary.certified());
    } catch (IOException | StorageException exception) {
      throw new IOException(source + " is damaged: " + exception.getMessage(), exception);
    }
    if (!hasCompleteHistory) {
      throw new IncompleteReplicaException(
          source
              + " lacks history that its replica is still fetching; back up another replica, or try again later");
    }
    return summary;
  }

  /**
   * RocksDB takes a damaged end of its manifest for a torn write, and opens an older state. The log
   * also holds replaced blocks, so this follows the hashes from the highest certificate.
   */
  private static void checkBlocks(Path log, long stateSequence, BlockId certified)
      throws IOException {
    BackupVerifier chain = new BackupVerifier(certified);
    try (LogReader reader = new LogReader(log)) {
      if (!reader.visitRecords((_, record) -> chain.addRecord(LogSummary.parseRecord(record)))) {
        throw new IOException("a synced record of the log is missing or fails its checksum");
      }
    }
    ByteString hash = chain.certifiedHash;
    for (long sequence = certified.getSequence(); sequence > stateSequence; sequence--) {
      hash = chain.parentHashesByHash.get(hash);
      if (hash == null) {
        throw new IOException(
            "the state ends at sequence=%d, and the log lacks the certified block with sequence=%d"
                .formatted(stateSequence, sequence));
      }
    }
  }

  private void addRecord(LogRecord record) {
    try {
      if (record.hasBlock()) {
        BlockChain.LoggedBlock logged = BlockChain.parseBlock(record);
        parentHashesByHash.put(logged.hash(), logged.block().getParentHash());
      } else if (record.hasPrepareCertificate()) {
        BlockId block = record.getPrepareCertificate().getBlock();
        addCertificate(block.getEpoch(), block.getSequence(), block.getHash());
      } else if (record.hasCommitProof()) {
        Receipt receipt = Receipt.parseFrom(record.getCommitProof().getReceiptsList().getLast());
        addCertificate(receipt.getEpoch(), receipt.getSequence(), receipt.getBlockHash());
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new StorageException("parse a log record", exception);
    }
  }

  private void addCertificate(long epoch, long sequence, ByteString hash) {
    if (epoch == certified.getEpoch() && sequence == certified.getSequence()) {
      certifiedHash = hash;
    }
  }
}
