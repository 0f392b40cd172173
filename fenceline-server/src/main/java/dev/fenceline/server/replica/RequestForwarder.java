package dev.fenceline.server.replica;

import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Submit;
import java.util.List;

/**
 * Forwards a follower's oldest batches to the leader, and suspects a leader that does not order
 * them. Few enough are forwarded at a time that an overloaded leader can still serve them all.
 */
final class RequestForwarder {
  private static final int MAX_BATCHES_PER_SOURCE = 4;

  /** In bytes of memory. The leader counts a forwarded part twice if it has a copy. */
  static final int MAX_FORWARDED_BYTES = 2 << 20;

  private static final int MAX_SAMPLED_BYTES = 64 << 10;
  private static final int MAX_FORWARDED_REQUESTS = BlockValidator.MAX_REQUESTS_PER_BLOCK;

  private final Environment environment;
  private final Consensus consensus;
  private final RequestPool pool;
  private final ExecutionChain chain;
  private long lastCallNanos;

  RequestForwarder(
      Environment environment, Consensus consensus, RequestPool pool, ExecutionChain chain) {
    this.environment = environment;
    this.consensus = consensus;
    this.pool = pool;
    this.chain = chain;
    this.lastCallNanos = environment.scheduler().getMonotonicNanos();
  }

  /** Call it when the pool or the epoch changes, and on each tick. */
  void forwardBatches() {
    long now = environment.scheduler().getMonotonicNanos();
    // After its own pause, a follower may not have read the blocks that hold the batches.
    boolean wasPaused = now - lastCallNanos > 3 * Replica.TICK_NANOS;
    lastCallNanos = now;
    if (!pool.hasQueuedBatches() || consensus.isLeader() || !consensus.isActive()) {
      return;
    }
    List<PendingBatch> oldest = pool.listOldestBatches(MAX_BATCHES_PER_SOURCE);
    long byteCount = 0;
    long memoryByteCount = 0;
    int requestCount = 0;
    for (PendingBatch pending : oldest) {
      if (pending.isForwarded) {
        byteCount += pending.blockByteCount;
        memoryByteCount += pending.byteCount;
        requestCount += pending.batch.requests().size();
        if (wasPaused) {
          pending.firstForwardNanos = now;
        }
        checkTimeout(pending, now);
      }
    }
    for (PendingBatch pending : oldest) {
      if (!pending.isForwarded
          && memoryByteCount < MAX_FORWARDED_BYTES
          && requestCount < MAX_FORWARDED_REQUESTS) {
        byteCount += pending.blockByteCount;
        memoryByteCount += pending.byteCount;
        requestCount += pending.batch.requests().size();
        pending.isForwarded = true;
        pending.isLatencySample = byteCount <= MAX_SAMPLED_BYTES;
        pending.firstForwardNanos = now;
        sendToLeader(pending, now);
      }
    }
  }

  void onBatchCommitted(PendingBatch pending) {
    if (pending.isForwarded && pending.isLatencySample) {
      consensus.recordRequestLatency(
          environment.scheduler().getMonotonicNanos() - pending.firstForwardNanos);
    }
  }

  private void checkTimeout(PendingBatch pending, long now) {
    long timeoutNanos = consensus.getRequestTimeoutNanos();
    if (now - pending.lastForwardNanos > timeoutNanos / 2) {
      sendToLeader(pending, now);
    }
    if (now - pending.firstForwardNanos > timeoutNanos) {
      consensus.suspectLeader(
          "a forwarded batch of " + pending.batch.sender() + " is not committed");
    }
  }

  private void sendToLeader(PendingBatch pending, long now) {
    pending.lastForwardNanos = now;
    Submit.Builder submit =
        Submit.newBuilder()
            .setBatch(pending.batch.signed())
            .setForwardedAtSequence(chain.getCommittedSequence() + 1);
    pending.parts.forEach(part -> submit.addParts(UnsafeByteOperations.unsafeWrap(part)));
    Principal leader =
        Principal.ofReplica(
            environment.keyring().getPrincipal().group(),
            Quorums.getLeaderIndex(consensus.getEpoch()));
    environment.network().getConnection(leader).send(Frame.newBuilder().setSubmit(submit).build());
  }
}
