package dev.fenceline.server.replica;

import dev.fenceline.consensus.FallbackCause;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.OrderTimes;

/** Receives a replica's events on its scheduler thread. */
public interface ReplicaObserver {
  /** Called for each committed block in order, and again when a restart replays it. */
  default void onBlockCommitted(BlockResults results) {}

  /** Called at the leader for each batch that it has proposed and committed. */
  default void onBatchOrdered(OrderTimes times) {}

  /** Called once for each group that verified evidence shows to have forked. */
  default void onEvidence(Evidence evidence) {}

  default void onEnteringEpoch(long epoch, String cause) {}

  /** Called for each block that is confirmed directly although commit votes are sealed. */
  default void onConfirmationFallback(FallbackCause cause) {}
}
