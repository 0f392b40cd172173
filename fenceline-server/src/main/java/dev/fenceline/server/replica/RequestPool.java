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
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.IncludedResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Batches that await ordering, in one bounded queue per source. Blocks take from the queues in
 * turn, so a source that floods delays only itself.
 */
final class RequestPool {
  /**
   * The queue of a member of this group has its own limit, which an honest follower never reaches.
   * Otherwise others could make the leader refuse forwarded batches, and so depose it.
   */
  static final int MAX_MEMBER_QUEUE_BYTES = 2 * RequestForwarder.MAX_FORWARDED_BYTES;

  /** Beyond {@code request_pool_bytes}, for sources that have nothing queued. */
  static final int RESERVE_BYTES = 4 << 20;

  /** The parser's limits bound a batch's objects by these, for each serialized byte and request. */
  private static final int PARSED_BYTES_PER_BYTE = 14;

  private static final int PARSED_BYTES_PER_REQUEST = 1024;

  /** The digest and the map entry of a supplied part. */
  private static final int SUPPLIED_PART_BYTES = 128;

  private static final int MAX_QUEUE_BATCHES = 1024;

  /** The leader refuses new work from a source whose oldest queued batch has waited this long. */
  private static final long MAX_QUEUE_DELAY_NANOS = 100_000_000;

  /** A shorter queue is never refused for its delay, which then comes from a stall. */
  private static final int MIN_REFUSED_QUEUE_REQUESTS = 128;

  /** The tag and length that precede a batch in a payload. */
  private static final int BATCH_OVERHEAD_BYTES = 8;

  /** One source's batches that no block of this leader holds, oldest first. */
  private static final class SourceQueue {
    final LinkedHashSet<PendingBatch> batches = new LinkedHashSet<>();
    long byteCount;
    int requestCount;
  }

  private final int group;
  private final ProvisionalStore provisional;
  private final ForwardedVotes votes;
  private final Map<ByteString, PendingBatch> batchesByDigest = new LinkedHashMap<>();

  /** Non-empty queues, in the order in which they are served. */
  private final LinkedHashMap<Principal, SourceQueue> queues = new LinkedHashMap<>();

  private final SharedCapacity<Principal> sharedBytes;
  private long epoch;
  private boolean hasUrgentBatch;

  RequestPool(ClusterConfig config, int group, ProvisionalStore provisional) {
    this.sharedBytes =
        new SharedCapacity<>(config.getSetting(Setting.REQUEST_POOL_BYTES), RESERVE_BYTES);
    this.group = group;
    this.votes = new ForwardedVotes(config, group, sharedBytes);
    this.provisional = provisional;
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

  /** Returns whether a queued batch should start a block. */
  boolean hasDueBatches() {
    for (SourceQueue queue : queues.values()) {
      for (PendingBatch pending : queue.batches) {
        if (!pending.isLingering) {
          return true;
        }
      }
    }
    return false;
  }

  void endLinger() {
    batchesByDigest.values().forEach(pending -> pending.isLingering = false);
  }

  boolean hasUrgentBatch() {
    return hasUrgentBatch;
  }

  /** Throws if the batch's source is over its limits. */
  void checkCapacity(PendingBatch pending, boolean isLeader) throws RefusalException {
    SourceQueue queue = queues.get(pending.source);
    boolean isDelayed =
        isLeader
            && queue != null
            && pending.source.role() != Principal.Role.REPLICA
            && queue.requestCount >= MIN_REFUSED_QUEUE_REQUESTS
            && pending.arrivalNanos - queue.batches.getFirst().arrivalNanos > MAX_QUEUE_DELAY_NANOS
            && pending.hasNewWork();
    if (isDelayed || !hasRoom(pending.source)) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          pending.source
              + " has "
              + (queue == null ? 0 : queue.requestCount)
              + " requests queued in group="
              + group
              + ", whose request pool holds "
              + sharedBytes.getTotalUsage()
              + " bytes");
    }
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
    enqueueBatch(pending, pending.source);
    hasUrgentBatch |= pending.isUrgent;
  }

  /** Like {@link #addBatch}, but holds a batch until the votes that it needs have arrived. */
  void addBatchAfterVotes(PendingBatch pending) {
    if (votes.awaitVotes(pending, epoch)) {
      batchesByDigest.put(pending.batch.digest(), pending);
      pending.isHeld = true;
      sharedBytes.addUsage(pending.source, pending.byteCount);
    } else {
      addBatch(pending);
    }
  }

  /** Stores a verified vote, and queues the batch whose last missing vote it is. */
  void addVote(
      Principal sender,
      ByteString attemptId,
      CertifiedResults header,
      IncludedResult included,
      long nowNanos) {
    PendingBatch pending = votes.addVote(sender, attemptId, header, included, nowNanos);
    if (pending != null && !votes.awaitVotes(pending, epoch)) {
      queueHeldBatch(pending, nowNanos);
    }
  }

  void queueExpiredBatches(long nowNanos) {
    votes.removeExpired(nowNanos).forEach(pending -> queueHeldBatch(pending, nowNanos));
  }

  /** Queues the batch if it is held, whichever votes it has. */
  void queueHeldBatch(PendingBatch pending, long nowNanos) {
    if (pending.isHeld) {
      dequeueBatch(pending);
      pending.arrivalNanos = nowNanos;
      addBatch(pending);
    }
  }

  /**
   * Puts a queued batch in the queue of a follower that has forwarded it, too. Otherwise a source
   * could have followers time the last batch of its long queue, and so depose the leader.
   */
  void addSource(PendingBatch pending, Principal follower) {

    if (!pending.queuedSources.isEmpty()
        && !pending.queuedSources.contains(follower)
        && hasRoom(follower)) {
      enqueueBatch(pending, follower);
    }
  }

  private boolean hasRoom(Principal source) {
    SourceQueue queue = queues.get(source);
    if (queue != null && queue.batches.size() >= MAX_QUEUE_BATCHES) {
      return false;
    }
    return source.isReplicaOf(group)
        ? queue == null || queue.byteCount < MAX_MEMBER_QUEUE_BYTES
        : sharedBytes.hasRoom(source);
  }

  private void addBytes(Principal source, SourceQueue queue, int byteCount) {
    queue.byteCount += byteCount;
    if (!source.isReplicaOf(group)) {
      sharedBytes.addUsage(source, byteCount);
    }
  }

  private void enqueueBatch(PendingBatch pending, Principal source) {
    pending.queuedSources.add(source);
    SourceQueue queue = queues.computeIfAbsent(source, _ -> new SourceQueue());
    queue.batches.add(pending);
    addBytes(source, queue, pending.byteCount);
    queue.requestCount += pending.batch.requests().size();
  }

  @Nullable PendingBatch removeBatch(ByteString digest) {
    PendingBatch pending = batchesByDigest.remove(digest);
    if (pending != null) {
      dequeueBatch(pending);
    }
    return pending;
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
    votes.clear();
    sharedBytes.clear();
  }

  /** Queues every batch again, proposed or not, and drops those that now lack parts. */
  void enterEpoch(long newEpoch, BiConsumer<PendingBatch, RefusalException> onDropped) {
    epoch = newEpoch;
    List<PendingBatch> retained = List.copyOf(batchesByDigest.values());
    clear();
    for (PendingBatch pending : retained) {
      try {
        pending.isForwarded = false;
        pending.isHeld = false;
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
  BlockContent takeContent(@Nullable GroupConfig config, long restartEpoch) {
    hasUrgentBatch = false;
    BlockPayload.Builder payload =
        BlockPayload.newBuilder()
            .setRulesVersion(RulesVersion.CURRENT.getCode())
            .setRestartEpoch(restartEpoch);
    if (config != null) {
      payload.setConfig(config);
    }
    List<ParsedBatch> batches = new ArrayList<>();
    List<byte[]> parts = new ArrayList<>();
    int byteCount = payload.build().getSerializedSize();
    int requestCount = 0;
    int batchByteCount = 0;
    while (!queues.isEmpty()) {
      SourceQueue queue = queues.firstEntry().getValue();
      PendingBatch pending = queue.batches.getFirst();
      byteCount += pending.blockByteCount;
      batchByteCount += pending.batch.signed().getSerializedSize();
      requestCount += pending.batch.requests().size();
      ParsedBatch voteBatch = votes.createVoteBatch(pending.batch, epoch);
      if (voteBatch != null) {
        byteCount += BATCH_OVERHEAD_BYTES + voteBatch.signed().getSerializedSize();
        batchByteCount += voteBatch.signed().getSerializedSize();
        requestCount += voteBatch.requests().size();
      }
      if (byteCount > Limits.MAX_BLOCK_BYTES
          || batchByteCount > BlockValidator.MAX_BATCH_BYTES_PER_BLOCK
          || requestCount > BlockValidator.MAX_REQUESTS_PER_BLOCK) {
        break;
      }
      queues.putLast(queues.firstEntry().getKey(), queue);
      dequeueBatch(pending);
      // Verdicts go first, so that the reservations which they end block no request of the block.
      batches.add(pending.batch.isSelfCertifying() ? 0 : batches.size(), pending.batch);
      parts.addAll(pending.parts);
      if (voteBatch != null) {
        batches.addFirst(voteBatch);
        votes.removeVotes(pending.batch, epoch);
      }
    }
    batches.forEach(batch -> payload.addBatches(batch.signed()));
    return new BlockContent(
        payload.build().toByteString(),
        () -> batches,
        parts,
        config,
        RulesVersion.CURRENT,
        restartEpoch);
  }

  /** Lists up to {@code depth} of each source's oldest queued batches, the first of each first. */
  List<PendingBatch> listOldestBatches(int depth) {
    List<Iterator<PendingBatch>> iterators =
        queues.values().stream().map(queue -> queue.batches.iterator()).toList();
    List<PendingBatch> oldest = new ArrayList<>();
    for (int rank = 0; rank < depth; rank++) {
      for (Iterator<PendingBatch> iterator : iterators) {
        if (iterator.hasNext()) {
          oldest.add(iterator.next());
        }
      }
    }
    return oldest;
  }

  private void dequeueBatch(PendingBatch pending) {
    if (pending.isHeld) {
      pending.isHeld = false;
      sharedBytes.addUsage(pending.source, -pending.byteCount);
      votes.stopWaiting(pending, epoch);
    }
    for (Principal source : pending.queuedSources) {
      SourceQueue queue = Objects.requireNonNull(queues.get(source));
      queue.batches.remove(pending);
      addBytes(source, queue, -pending.byteCount);
      queue.requestCount -= pending.batch.requests().size();
      if (queue.batches.isEmpty()) {
        queues.remove(source);
      }
    }
    pending.queuedSources.clear();
  }
}
