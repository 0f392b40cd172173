package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Typed records in the write-ahead log, and the index of the committed blocks that it retains. */
final class ConsensusLog {
  static final long NO_POSITION = Long.MIN_VALUE;

  /** A small block counts as this much against the retained size, which bounds the index. */
  private static final int MIN_RETAINED_BLOCK_BYTES = 8 << 10;

  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  /** Where a block's record is. */
  record Location(long position, int byteCount) {}

  /** A committed block. Its proofPosition is NO_POSITION if it has no proof of its own. */
  record IndexEntry(ByteString hash, ByteString digest, Location location, long proofPosition) {}

  private final WriteAheadLog log;
  private final VotingState state;
  private final long retainedByteLimit;
  private final SyncLatency syncLatency;
  private final NavigableMap<Long, IndexEntry> committedBlocks = new TreeMap<>();
  private long unsyncedByteCount;

  ConsensusLog(
      WriteAheadLog log, VotingState state, long retainedByteLimit, SyncLatency syncLatency) {
    this.syncLatency = syncLatency;
    this.log = log;
    this.state = state;
    this.retainedByteLimit = retainedByteLimit;
  }

  static BlockData createBlockData(HashedBlock hashed, Application.Content content) {
    return BlockData.newBuilder()
        .setBlock(hashed.bytes())
        .addAllAttachments(content.getAttachments())
        .build();
  }

  Location appendBlock(HashedBlock hashed, Application.Content content) {
    LogRecord record =
        LogRecord.newBuilder()
            .setBlock(createBlockData(hashed, content))
            .setBlockDigest(hashed.digest())
            .build();
    return new Location(appendRecord(record), record.getSerializedSize());
  }

  void appendVote(BlockId vote) {
    appendRecord(LogRecord.newBuilder().setPrepareVote(vote).build());
  }

  void appendVoteCeiling() {
    BlockId ceiling = state.getVoteCeiling().toBlockId(ByteString.EMPTY);
    appendRecord(LogRecord.newBuilder().setVoteCeiling(ceiling).build());
  }

  long appendCertificate(BlockCertificate certificate) {
    LogRecord.Builder record = LogRecord.newBuilder();
    switch (certificate) {
      case BlockCertificate.Prepared prepared -> record.setPrepareCertificate(prepared.message());
      case BlockCertificate.Committed committed -> record.setCommitProof(committed.message());
    }
    return appendRecord(record.build());
  }

  long appendVotingState() {
    return appendRecord(LogRecord.newBuilder().setVoting(state.toRecord()).build());
  }

  void sync(Runnable onDurable) {
    boolean hasRecords = unsyncedByteCount > 0;
    unsyncedByteCount = 0;
    log.sync(hasRecords ? syncLatency.measureSync(onDurable) : onDurable);
  }

  boolean hasOverdueSync() {
    return syncLatency.hasOverdueSync();
  }

  /** Measures a disk that was slow by repeating a record, so that an idle log sees it recover. */
  void refreshSyncLatency() {
    if (syncLatency.isStale()) {
      appendVoteCeiling();
      sync(() -> {});
    }
  }

  /** Bounds the write buffer of a replica that follows the chain without voting. */
  void syncIfLarge() {
    if (unsyncedByteCount > MAX_UNSYNCED_BYTES) {
      sync(() -> {});
    }
  }

  /** Returns null if the record is discarded or damaged. */
  @Nullable LogRecord readRecord(long position) {
    ByteString bytes = log.read(position);
    return bytes == null ? null : parseRecord(position, bytes);
  }

  static LogRecord parseRecord(long position, ByteString bytes) {
    try {
      return LogRecord.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("malformed log record at position=" + position, exception);
    }
  }

  void indexBlock(long sequence, IndexEntry entry) {
    committedBlocks.put(sequence, entry);
  }

  @Nullable IndexEntry getIndexEntry(long sequence) {
    return committedBlocks.get(sequence);
  }

  void clearIndex() {
    committedBlocks.clear();
  }

  /**
   * Discards the blocks up to {@code sequence}, except for a tail that lagging peers may need. The
   * voting state and {@code certificates} are written again first, so that they survive.
   */
  void truncateThrough(
      long sequence, Collection<ChainBlock> uncommitted, List<BlockCertificate> certificates) {
    long retainedByteCount = 0;
    for (var entry : committedBlocks.headMap(sequence, true).descendingMap().entrySet()) {
      retainedByteCount +=
          Math.max(entry.getValue().location().byteCount(), MIN_RETAINED_BLOCK_BYTES);
      if (retainedByteCount > retainedByteLimit) {
        committedBlocks.headMap(entry.getKey(), true).clear();
        break;
      }
    }
    long firstPosition = appendVotingState();
    certificates.forEach(this::appendCertificate);
    for (IndexEntry entry : committedBlocks.values()) {
      firstPosition = Math.min(firstPosition, entry.location().position());
    }
    for (ChainBlock block : uncommitted) {
      firstPosition = Math.min(firstPosition, block.getBody().location().position());
    }
    long discardPosition = firstPosition;
    sync(() -> log.discardBefore(discardPosition));
  }

  private long appendRecord(LogRecord record) {
    unsyncedByteCount += record.getSerializedSize();
    return log.append(record);
  }
}
