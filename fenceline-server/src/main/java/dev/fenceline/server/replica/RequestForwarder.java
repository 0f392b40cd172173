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

  /**
   * A leader reads a forwarded batch before its sender's later votes, and serves the sources in
   * turn. So however slow it is, it orders the batch within about this many blocks.
   */
  private static final int EXPLAINED_BLOCK_COUNT = 5;

  /** Under load, a batch is forwarded only once this many blocks have committed without it. */
  private static final int HELD_BLOCK_COUNT = 2;

  /** The timers of a batch that is selected for the current leader. */
  static final class Forwarding {
    /** Whether so little was forwarded before it that its latency shows the leader's own delay. */
    private final boolean isLatencySample;

    private boolean isSent;

    /** The time and the committed sequence at the first copy, or until then at the selection. */
    private long firstNanos;

    private long firstSequence;
    private long lastNanos;

    /** The start of the timeout, which each explained block restarts. */
    private long timeoutStartNanos;

    private long explainedBlockCount;

    private Forwarding(boolean isLatencySample, long nowNanos, long sequence) {
      this.isLatencySample = isLatencySample;
      restartTimers(nowNanos, sequence);
    }

    private void restartTimers(long nowNanos, long sequence) {
      firstNanos = nowNanos;
      firstSequence = sequence;
      timeoutStartNanos = nowNanos;
      explainedBlockCount = 0;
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
          forwarding.restartTimers(now, chain.getCommittedSequence());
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
        pending.forwarding =
            new Forwarding(byteCount <= MAX_SAMPLED_BYTES, now, chain.getCommittedSequence());
        checkTimeout(pending, pending.forwarding, now);
      }
    }
  }

  void onBatchCommitted(PendingBatch pending, long sequence) {
    Forwarding forwarding = pending.forwarding;
    if (forwarding != null && forwarding.isLatencySample) {
      long latencyNanos = environment.scheduler().getMonotonicNanos() - forwarding.firstNanos;
      consensus.recordRequestLatency(latencyNanos);
      if (forwarding.isSent && sequence - forwarding.firstSequence > EXPLAINED_BLOCK_COUNT) {
        consensus.recordOvertakenRequest(pending.batch.sender(), latencyNanos);
      }
    }
  }

  private void checkTimeout(PendingBatch pending, Forwarding forwarding, long now) {
    // The block's own timer runs for a proposed batch.
    boolean isProposed = pending.proposedSequence > chain.getCommittedSequence();
    if (!forwarding.isSent) {
      if (!isHeld(pending, isProposed, now)) {
        forwarding.isSent = true;
        forwarding.restartTimers(now, chain.getCommittedSequence());
        forwarding.lastNanos = now;
        sendToLeader(pending);
      }
      return;
    }
    long blockCount = chain.getCommittedSequence() - forwarding.firstSequence;
    long timeoutNanos =
        blockCount > EXPLAINED_BLOCK_COUNT && !isProposed
            ? consensus.getOvertakenTimeoutNanos()
            : consensus.getRequestTimeoutNanos();
    if (Math.min(blockCount, EXPLAINED_BLOCK_COUNT) > forwarding.explainedBlockCount) {
      forwarding.explainedBlockCount = blockCount;
      forwarding.timeoutStartNanos = now;
    }
    if (!isProposed && now - forwarding.lastNanos > timeoutNanos / 2) {
      forwarding.lastNanos = now;
      sendToLeader(pending);
    }
    if (now - forwarding.timeoutStartNanos > timeoutNanos) {
      consensus.onRequestTimeout(
          "a forwarded batch of " + pending.batch.sender() + " is not committed");
    }
  }

  /** A client sends its batch to the leader too, so a copy would only add to the leader's load. */
  private boolean isHeld(PendingBatch pending, boolean isProposed, long now) {
    return consensus.isLoaded()
        && pending.source.role() == Principal.Role.COORDINATOR
        && (isProposed || chain.getCommittedSequence() - pending.arrivalSequence < HELD_BLOCK_COUNT)
        && now - pending.arrivalNanos < consensus.getRequestTimeoutNanos() / 2;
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
