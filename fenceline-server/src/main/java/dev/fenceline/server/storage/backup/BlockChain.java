package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The blocks in the log of a backup, by their computed hashes. It includes replaced blocks. */
final class BlockChain {
  record LoggedBlock(Block block, ByteString hash, List<ByteString> attachments) {}

  private final Map<ByteString, LoggedBlock> blocksByHash = new HashMap<>();

  /** Adds the blocks above {@code sequence} from the log of {@code backup}. */
  void addBlocks(Path backup, long sequence) throws IOException {
    try (LogReader reader = new LogReader(backup.resolve(DataDirectory.LOG_DIRECTORY))) {
      reader.visitRecords(
          (_, bytes) -> {
            LogRecord record = LogSummary.parseRecord(bytes);
            LoggedBlock logged = record.hasBlock() ? parseBlock(record) : null;
            if (logged != null && logged.block().getSequence() > sequence) {
              blocksByHash.put(logged.hash(), logged);
            }
          });
    }
  }

  /** Throws {@link StorageException} if the record's digest, which a replica trusts, is wrong. */
  static LoggedBlock parseBlock(LogRecord record) {
    ByteString bytes = record.getBlock().getBlock();
    ByteString digest = ConsensusEncoding.computeBlockDigest(bytes);
    try {
      if (!digest.equals(record.getBlockDigest())) {
        throw new InvalidProtocolBufferException("block_digest is not the digest of the block");
      }
      Block block = Block.parseFrom(bytes);
      return new LoggedBlock(
          block,
          ConsensusEncoding.computeBlockHash(block.getParentHash(), digest),
          record.getBlock().getAttachmentsList());
    } catch (InvalidProtocolBufferException exception) {
      throw new StorageException("parse a logged block", exception);
    }
  }

  /** Lists the blocks after {@code ancestorHash} through {@code hash}; null if one is missing. */
  @Nullable List<LoggedBlock> findPath(ByteString ancestorHash, ByteString hash) {
    List<LoggedBlock> path = new ArrayList<>();
    for (ByteString next = hash; !next.equals(ancestorHash); ) {
      LoggedBlock logged = blocksByHash.get(next);
      if (logged == null) {
        return null;
      }
      path.add(logged);
      next = logged.block().getParentHash();
    }
    return path.reversed();
  }
}
