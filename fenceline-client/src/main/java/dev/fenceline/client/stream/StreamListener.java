package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.List;

/** Receives one group's stream, on the scheduler's thread. */
public interface StreamListener {
  /**
   * Delivers the next blocks, in order. {@code position} names the last of them. If it throws, the
   * stream delivers them again.
   */
  void onBlocks(List<StreamBlock> blocks, StreamPosition position);

  /**
   * Reports once, before any block, that a subscription's position has passed its checks in the
   * history that began with {@code restartEpoch}.
   */
  default void onPositionVerified(long restartEpoch) {}

  /** Reports, maybe repeatedly, that the position is in the history of the group's head. */
  default void onPositionConfirmed() {}

  /** Reports a replica's answer that it votes together with a quorum. */
  default void onVotingReplica(int replicaIndex, ReplicaStatus status) {}

  /** Returns whether the next statuses should list the reservations that wait. */
  default boolean needsWaitingReservations() {
    return false;
  }

  /** Reports an acknowledgement of this consumer that this stream has not sent. */
  default void onForeignAcknowledgement() {}

  /** Reports the proven head and the stream's position periodically, also without a quorum. */
  default void onTick(long headSequence, long sequence) {}

  /** Reports the highest proven sequence, each time that 5 replicas have answered a poll. */
  default void onHead(long headSequence) {}

  /**
   * Reports why the stream has closed. The default passes it to the scheduler's failure handler.
   */
  default void onFailure(DeliveryException failure) {
    throw failure;
  }
}
