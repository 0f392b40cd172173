package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The batches that no block of this leader holds, in one bounded queue per source. Blocks take from
 * the queues in turn, so a source that floods delays only itself.
 */
final class SourceQueues {
  /**
   * The queue of a member of this group has its own limit, which an honest follower never reaches.
   * Otherwise others could make the leader refuse forwarded batches, and so depose it.
   */
  static final int MAX_MEMBER_QUEUE_BYTES = 2 * RequestForwarder.MAX_FORWARDED_BYTES;

  private static final int MAX_QUEUE_BATCHES = 1024;

  /** One source's batches, oldest first. */
  private static final class SourceQueue {
    final LinkedHashSet<PendingBatch> batches = new LinkedHashSet<>();
    long byteCount;
    int requestCount;
    int proofCount;
  }

  private final int group;
  private final SharedCapacity<Principal> sharedBytes;

  /** Non-empty queues, in the order in which they are served. */
  private final LinkedHashMap<Principal, SourceQueue> queues = new LinkedHashMap<>();

  private OptionalLong lastBlockNanos = OptionalLong.empty();

  /** The batches of sources outside {@code group} count against them in {@code sharedBytes}. */
  SourceQueues(int group, SharedCapacity<Principal> sharedBytes) {
    this.group = group;
    this.sharedBytes = sharedBytes;
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  void clear() {
    queues.clear();
  }

  /**
   * Removes the batches of a block from the sources in turn, until {@code tryAdd} rejects one. It
   * skips a source that has used its {@link BlockProofBudget}.
   */
  void takeBatches(long nowNanos, Predicate<PendingBatch> tryAdd) {
    long waitNanos = 0;
    for (SourceQueue queue : queues.values()) {
      waitNanos = Math.max(waitNanos, nowNanos - queue.batches.getFirst().arrivalNanos);
    }
    if (lastBlockNanos.isPresent()) {
      waitNanos = Math.min(waitNanos, nowNanos - lastBlockNanos.getAsLong());
    }
    lastBlockNanos = OptionalLong.of(nowNanos);
    BlockProofBudget budget = new BlockProofBudget(group, waitNanos);
    for (Principal source; (source = findNextSource(budget)) != null; ) {
      PendingBatch next = Objects.requireNonNull(queues.get(source)).batches.getFirst();
      if (!tryAdd.test(next)) {
        return;
      }
      budget.addBatch(source, next);
      endTurn(source);
      dequeueBatch(next);
    }
  }

  private @Nullable Principal findNextSource(BlockProofBudget budget) {
    for (Map.Entry<Principal, SourceQueue> entry : queues.entrySet()) {
      if (budget.hasRoom(entry.getKey(), entry.getValue().batches.getFirst())) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Moves the non-empty queue of {@code source} behind all others. */
  void endTurn(Principal source) {
    queues.putLast(source, Objects.requireNonNull(queues.get(source)));
  }

  /** Counts those of the current epoch, because a follower selects others in each epoch. */
  int countQueuedProofs(Principal source) {
    SourceQueue queue = queues.get(source);
    return queue == null ? 0 : queue.proofCount;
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

  /** Throws if the batch's source is over its limits. */
  void checkCapacity(PendingBatch pending) throws RefusalException {
    SourceQueue queue = queues.get(pending.source);
    if (!hasRoom(pending.source)) {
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

  void enqueueBatch(PendingBatch pending, Principal source) {
    pending.queuedSources.add(source);
    SourceQueue queue = queues.computeIfAbsent(source, _ -> new SourceQueue());
    queue.batches.add(pending);
    addBytes(source, queue, pending.byteCount);
    queue.requestCount += pending.batch.requests().size();
    queue.proofCount += pending.isFromEarlierEpoch ? 0 : pending.proofCount;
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

  void dequeueBatch(PendingBatch pending) {
    for (Principal source : pending.queuedSources) {
      SourceQueue queue = Objects.requireNonNull(queues.get(source));
      queue.batches.remove(pending);
      addBytes(source, queue, -pending.byteCount);
      queue.requestCount -= pending.batch.requests().size();
      queue.proofCount -= pending.isFromEarlierEpoch ? 0 : pending.proofCount;
      if (queue.batches.isEmpty()) {
        queues.remove(source);
      }
    }
    pending.queuedSources.clear();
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
}
