package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the proofs that the leader puts in one block for each source outside its group, since
 * every follower verifies them before it votes. The excess stays queued: its sender gets no
 * acknowledgement, and would not repeat it. See journal/bug-core-80-follower-replays-proofs.md.
 */
final class BlockProofBudget {
  static final int PROOFS_PER_SOURCE = 32;

  /**
   * A block may also have one proof for each such interval of its wait, so that slow blocks keep up
   * with fast senders. It exceeds a proof's verification time, or each block would delay the next.
   */
  private static final long NANOS_PER_PROOF = 1_000_000;

  private final int group;
  private final long sharedLimit;
  private final Map<Principal, Integer> countsBySource = new HashMap<>();
  private int totalCount;

  /** {@code waitNanos} is the time since the previous block during which batches were queued. */
  BlockProofBudget(int group, long waitNanos) {
    this.group = group;
    this.sharedLimit = waitNanos / NANOS_PER_PROOF;
  }

  boolean hasRoom(Principal source, PendingBatch pending) {
    return !isLimited(source, pending)
        || totalCount < sharedLimit
        || countsBySource.getOrDefault(source, 0) < PROOFS_PER_SOURCE;
  }

  void addBatch(Principal source, PendingBatch pending) {
    if (isLimited(source, pending)) {
      totalCount += pending.proofCount;
      countsBySource.merge(source, pending.proofCount, Integer::sum);
    }
  }

  /** A member times what it forwards, so {@link ForwardedProofLimits} limits its queue instead. */
  private boolean isLimited(Principal source, PendingBatch pending) {
    return pending.proofCount > 0 && !source.isReplicaOf(group);
  }
}
