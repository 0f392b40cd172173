package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The batches that this replica has verified and not yet seen committed, and their parts. */
final class RequestPool {
  /** Beyond {@code request_pool_bytes}, for sources that have nothing queued. */
  static final int RESERVE_BYTES = 4 << 20;

  /** The parser's limits bound a batch's objects by these, for each serialized byte and request. */
  private static final int PARSED_BYTES_PER_BYTE = 14;

  private static final int PARSED_BYTES_PER_REQUEST = 1024;

  /** The digest and the map entry of a supplied part. */
  private static final int SUPPLIED_PART_BYTES = 128;

  /** The tag and length that precede a batch in a payload. */
  private static final int BATCH_OVERHEAD_BYTES = 8;

  private final ProvisionalStore provisional;
  private final Map<ByteString, PendingBatch> batchesByDigest = new LinkedHashMap<>();
  private final SourceQueues queues;
  private final SharedCapacity<Principal> sharedBytes;
  private final FlushSchedule flushes;
  private long epoch;
  private boolean hasUrgentBatch;

  /** Whether the last block has left due batches behind. */
  private boolean isBlockFull;

  RequestPool(ClusterConfig config, int group, ProvisionalStore provisional) {
    this.sharedBytes =
        new SharedCapacity<>(config.getSetting(Setting.REQUEST_POOL_BYTES), RESERVE_BYTES);
    this.queues = new SourceQueues(group, sharedBytes);
    this.provisional = provisional;
    this.flushes = new FlushSchedule(config.getSetting(Setting.MAX_BLOCK_INTERVAL_US) * 1_000);
  }

  @Nullable PendingBatch findBatch(ByteString digest) {
    return batchesByDigest.get(digest);
  }

  boolean isEmpty() {
    return batchesByDigest.isEmpty();
  }

  boolean hasQueuedBatches() {
    return !queues.isEmpty();
  }

  boolean hasDueBatches() {
    return queues.hasDueBatches();
  }

  void endLinger() {
    batchesByDigest.values().forEach(pending -> pending.isLingering = false);
  }

  long getFlushWaitNanos(long nowNanos) {
    return hasUrgentBatch || isBlockFull ? 0 : flushes.getWaitNanos(nowNanos);
  }

  /** Records that the sender of a queued batch will flush again after {@code delayNanos}. */
  void recordFlush(PendingBatch pending, long delayNanos) {
    flushes.recordFlush(pending.source, delayNanos, pending.arrivalNanos);
  }

  void recordBlock(long intervalNanos, long nowNanos) {
    flushes.setIntervalNanos(intervalNanos);
    flushes.recordBlock(nowNanos);
    isBlockFull = hasDueBatches();
  }

  boolean hasUrgentBatch() {
    return hasUrgentBatch || flushes.hasQueuedFlush();
  }

  void checkCapacity(PendingBatch pending) throws RefusalException {
    queues.checkCapacity(pending);
  }

  /** Gathers the parts that the batch needs in the current epoch. */
  void attachParts(PendingBatch pending) throws RefusalException {
    byte[][] parts = findParts(pending.batch, pending.suppliedParts, epoch);
    int partByteCount = 0;
    for (byte[] part : parts) {
      if (part == null) {
        throw new RefusalException(
            ErrorCode.MISSING_PARTS, "a part is not in the provisional store of epoch=" + epoch);
      }
      partByteCount += part.length;
      if (partByteCount > Limits.MAX_BATCH_PART_BYTES) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT,
            "the batch's parts exceed " + Limits.MAX_BATCH_PART_BYTES + " bytes");
      }
    }
    pending.parts = Arrays.asList(parts);
    pending.blockByteCount =
        BATCH_OVERHEAD_BYTES + pending.batch.signed().getSerializedSize() + partByteCount;
    pending.byteCount =
        PARSED_BYTES_PER_BYTE * pending.batch.signed().getSerializedSize()
            + PARSED_BYTES_PER_REQUEST * pending.batch.requests().size()
            + partByteCount;
    for (byte[] part : pending.suppliedParts.values()) {
      pending.byteCount += SUPPLIED_PART_BYTES + part.length;
    }
  }

  /** Queues a batch whose signature is verified and whose parts are attached. */
  void addBatch(PendingBatch pending) {
    batchesByDigest.put(pending.batch.digest(), pending);
    pending.queuedSources.clear();
    queues.enqueueBatch(pending, pending.source);
    hasUrgentBatch |= pending.isUrgent;
  }

  void addSource(PendingBatch pending, Principal follower) {
    queues.addSource(pending, follower);
    hasUrgentBatch |= pending.queuedSources.contains(follower);
  }

  @Nullable PendingBatch removeBatch(ByteString digest) {
    PendingBatch pending = batchesByDigest.remove(digest);
    if (pending != null) {
      queues.dequeueBatch(pending);
    }
    return pending;
  }

  void recordProposal(Block block, List<ParsedBatch> batches) {
    for (ParsedBatch batch : batches) {
      PendingBatch pending = batchesByDigest.get(batch.digest());
      if (pending != null && pending.proposedSequence == 0 && block.getEpoch() == epoch) {
        pending.proposedSequence = block.getSequence();
      }
    }
  }

  void removeBatchesIf(Predicate<ParsedBatch> isRemoved) {
    List.copyOf(batchesByDigest.values()).stream()
        .map(pending -> pending.batch)
        .filter(isRemoved)
        .forEach(batch -> removeBatch(batch.digest()));
  }

  /** Drops every batch. Their senders submit them again. */
  void clear() {
    batchesByDigest.clear();
    queues.clear();
    sharedBytes.clear();
  }

  /** Queues every batch again, proposed or not, and drops those that expire or now lack parts. */
  void enterEpoch(long newEpoch, BiConsumer<PendingBatch, RefusalException> onDropped) {
    epoch = newEpoch;
    List<PendingBatch> retained =
        batchesByDigest.values().stream().filter(pending -> !pending.expiresWithEpoch()).toList();
    clear();
    for (PendingBatch pending : retained) {
      try {
        pending.forwarding = null;
        pending.proposedSequence = 0;
        pending.isFromEarlierEpoch = true;
        attachParts(pending);
        addBatch(pending);
      } catch (RefusalException exception) {
        onDropped.accept(pending, exception);
      }
    }
  }

  /**
   * Returns the parts that a block of {@code blockEpoch} needs for {@code batch}, with null for
   * those that are not local.
   */
  byte[][] findParts(ParsedBatch batch, long blockEpoch) {
    PendingBatch pending = batchesByDigest.get(batch.digest());
    return findParts(batch, pending == null ? Map.of() : pending.suppliedParts, blockEpoch);
  }

  private byte[][] findParts(
      ParsedBatch batch, Map<ByteString, byte[]> suppliedParts, long blockEpoch) {
    RequiredParts required = batch.listRequiredParts(blockEpoch);
    byte[][] parts = provisional.findParts(blockEpoch, batch.sender().index(), required);
    for (int index = 0; index < parts.length; index++) {
      if (parts[index] == null) {
        parts[index] = suppliedParts.get(required.getDigest(index));
      }
    }
    return parts;
  }

  /** Takes the batches of the next block. They stay findable until they commit. */
  BlockContent takeContent(@Nullable GroupConfig config, long restartEpoch, long nowNanos) {
    hasUrgentBatch = false;
    BlockPayload.Builder payload = startPayload(config, restartEpoch);
    List<ParsedBatch> batches = new ArrayList<>();
    List<byte[]> parts = new ArrayList<>();
    BlockSize size = new BlockSize();
    size.addBytes(payload.build().getSerializedSize());
    queues.takeBatches(
        nowNanos,
        pending -> {
          size.addBatch(pending.batch);
          size.addBytes(pending.blockByteCount);
          if (size.findExcess() != null) {
            return false;
          }
          // Verdicts go first, so that the reservations which they end block none of the requests.
          batches.add(pending.batch.isSelfCertifying() ? 0 : batches.size(), pending.batch);
          parts.addAll(pending.parts);
          return true;
        });
    batches.forEach(batch -> payload.addBatches(batch.signed()));
    return new BlockContent(
        payload.build().toByteString(),
        () -> batches,
        parts,
        config,
        RulesVersion.NAMED_IN_BLOCKS,
        restartEpoch);
  }

  static BlockContent createEmptyContent(@Nullable GroupConfig config, long restartEpoch) {
    return new BlockContent(
        startPayload(config, restartEpoch).build().toByteString(),
        List::of,
        List.of(),
        config,
        RulesVersion.NAMED_IN_BLOCKS,
        restartEpoch);
  }

  private static BlockPayload.Builder startPayload(
      @Nullable GroupConfig config, long restartEpoch) {
    BlockPayload.Builder payload =
        BlockPayload.newBuilder()
            .setRulesVersion(RulesVersion.NAMED_IN_BLOCKS.getCode())
            .setRestartEpoch(restartEpoch);
    if (config != null) {
      payload.setConfig(config);
    }
    return payload;
  }

  int countQueuedProofs(Principal source) {
    return queues.countQueuedProofs(source);
  }

  /** Lists the source of a queued batch last in {@link #listOldestBatches}. */
  void endTurn(PendingBatch pending) {
    queues.endTurn(pending.queuedSources.getFirst());
  }

  List<PendingBatch> listOldestBatches(int depth) {
    return queues.listOldestBatches(depth);
  }
}
