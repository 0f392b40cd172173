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

  /** Below the leader's {@link ForwardedProofLimits}. The sources take turns within it. */
  static final int MAX_FORWARDED_PROOFS = 8;

  private static final int MAX_SAMPLED_BYTES = 64 << 10;
  private static final int MAX_FORWARDED_REQUESTS = BlockSize.MAX_REQUEST_COUNT;

  /** The timers of a batch that is forwarded to the current leader. */
  static final class Forwarding {
    /** Whether so little was forwarded before it that its latency shows the leader's own delay. */
    private final boolean isLatencySample;

    private long firstNanos;
    private long lastNanos;

    private Forwarding(boolean isLatencySample, long nowNanos) {
      this.isLatencySample = isLatencySample;
      firstNanos = nowNanos;
      lastNanos = nowNanos;
    }
  }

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
    int proofCount = 0;
    for (PendingBatch pending : oldest) {
      Forwarding forwarding = pending.forwarding;
      if (forwarding != null) {
        byteCount += pending.blockByteCount;
        memoryByteCount += pending.byteCount;
        requestCount += pending.batch.requests().size();
        proofCount += pending.proofCount;
        if (wasPaused) {
          forwarding.firstNanos = now;
        }
        checkTimeout(pending, forwarding, now);
      }
    }
    for (PendingBatch pending : oldest) {
      if (pending.forwarding == null
          && memoryByteCount < MAX_FORWARDED_BYTES
          && requestCount < MAX_FORWARDED_REQUESTS
          && (pending.proofCount == 0 || proofCount < MAX_FORWARDED_PROOFS)) {
        if (pending.proofCount > 0) {
          proofCount += pending.proofCount;
          pool.endTurn(pending);
        }
        byteCount += pending.blockByteCount;
        memoryByteCount += pending.byteCount;
        requestCount += pending.batch.requests().size();
        pending.forwarding = new Forwarding(byteCount <= MAX_SAMPLED_BYTES, now);
        sendToLeader(pending);
      }
    }
  }

  void onBatchCommitted(PendingBatch pending) {
    if (pending.forwarding != null && pending.forwarding.isLatencySample) {
      consensus.recordRequestLatency(
          environment.scheduler().getMonotonicNanos() - pending.forwarding.firstNanos);
    }
  }

  private void checkTimeout(PendingBatch pending, Forwarding forwarding, long now) {
    long timeoutNanos = consensus.getRequestTimeoutNanos();
    if (now - forwarding.lastNanos > timeoutNanos / 2) {
      forwarding.lastNanos = now;
      sendToLeader(pending);
    }
    if (now - forwarding.firstNanos > timeoutNanos) {
      consensus.onRequestTimeout(
          "a forwarded batch of " + pending.batch.sender() + " is not committed");
    }
  }

  private void sendToLeader(PendingBatch pending) {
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
