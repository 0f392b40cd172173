package dev.fenceline.consensus;

import dev.fenceline.protocol.wire.CommitProof;

/** Receives the events of consensus that need no answer. */
public interface ConsensusObserver {
  /** Tells the leader that the block which it proposed at {@code proposalNanos} is certified. */
  default void onBlockPrepared(long sequence, long proposalNanos) {}

  /** Called when the replica enters an epoch, and when {@link Consensus#isActive} changes. */
  void onStatusChanged();

  /** Reports a leader change and its cause, before the state changes. */
  default void onEnteringEpoch(long epoch, String cause) {}

  /** Reports a direct confirmation by a replica that seals its commit votes. */
  default void onConfirmationFallback(FallbackCause cause) {}

  /** Reports a verified proof that contradicts the block committed at its sequence. */
  void onConflictingProof(CommitProof proof);
}
