package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the proofs of other groups that a peer can make this replica verify and order. An honest
 * peer's {@link RequestForwarder} stays below each limit, so no refusal deposes an honest leader.
 */
final class ForwardedProofLimits {
  /** The {@link Resolver} orders the results and the watermark of one reply together. */
  private static final int MAX_BATCH_PROOFS = 2;

  private static final int MAX_QUEUED_PROOFS = 2 * RequestForwarder.MAX_FORWARDED_PROOFS;

  /** An honest peer's proof is invalid only while the two replicas know different keys. */
  private static final int INVALID_PROOFS_PER_SECOND = 64;

  private static final int INVALID_PROOF_BURST = 256;

  private final Principal self;
  private final Scheduler scheduler;
  private final RequestPool pool;
  private final Map<Principal, TokenBucket> invalidProofBuckets = new HashMap<>();

  ForwardedProofLimits(Principal self, Scheduler scheduler, RequestPool pool) {
    this.self = self;
    this.scheduler = scheduler;
    this.pool = pool;
  }

  /** Throws if the batch's proofs must not be verified. */
  void checkBatch(PendingBatch pending) throws RefusalException {
    if (!isLimited(pending)) {
      return;
    }
    if (pending.proofCount > MAX_BATCH_PROOFS) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          "the batch has proof count="
              + pending.proofCount
              + "; expected at most "
              + MAX_BATCH_PROOFS);
    }
    if (pool.countQueuedProofs(pending.source) >= MAX_QUEUED_PROOFS
        || !getBucket(pending.source).hasTokens(1)) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED, pending.source + " has forwarded too many proofs");
    }
  }

  void recordInvalidProof(PendingBatch pending) {
    if (isLimited(pending)) {
      getBucket(pending.source).takeTokens(1);
    }
  }

  private boolean isLimited(PendingBatch pending) {
    return pending.proofCount > 0
        && pending.source.isReplicaOf(self.group())
        && !pending.source.equals(self);
  }

  private TokenBucket getBucket(Principal peer) {
    return invalidProofBuckets.computeIfAbsent(
        peer, _ -> new TokenBucket(scheduler, INVALID_PROOFS_PER_SECOND, INVALID_PROOF_BURST));
  }
}
