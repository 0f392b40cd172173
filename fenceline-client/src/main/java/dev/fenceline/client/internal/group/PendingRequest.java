package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;

/** An entry of the {@link RequestTable}: a batch, a frame of launches or a query. */
public abstract class PendingRequest {
  Route route = Route.DIRECT;
  long sentAtNanos;
  long timeoutNanos;

  /** On the relay, the sequence of its last frame. */
  long relaySequence;

  // These two are on the clock of Ticker.getResponsiveNanos.
  long addedAtNanos;
  long retryAtNanos;

  boolean hasTimedOut;

  public final Route getRoute() {
    return route;
  }

  public final boolean hasTimedOut() {
    return hasTimedOut;
  }

  protected final boolean hasMaxTimeout() {
    return timeoutNanos == Timing.MAX_TIMEOUT_NANOS;
  }

  /** Sends the request to all 7 replicas, unless that is already its route. */
  public final void switchToDirectRoute() {
    if (route != Route.DIRECT) {
      sendToAllReplicas();
    }
  }

  final void sendToAllReplicas() {
    route = Route.DIRECT;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      sendToReplica(index);
    }
  }

  /** Sends directly what the replica has not answered. */
  protected abstract void sendToReplica(int replicaIndex);

  /** Returns false once the table can drop the request. */
  protected boolean isPending() {
    return true;
  }

  /** Returns the request's share of the admission window. */
  protected int countUnanswered() {
    return 0;
  }

  /** Returns whether the request takes longer while the group's commits do. */
  protected boolean isPacedByCommits() {
    return route == Route.RELAY;
  }

  /** Returns false if a retransmission would only lengthen the replica's queue. */
  protected boolean mayBeLost(int replicaIndex) {
    return true;
  }

  /** {@code ageNanos} excludes the client's own lag. */
  protected void onTick(long ageNanos) {}

  /** Runs before each retransmission, while the request still has its previous route. */
  protected void onTimeout(long nowNanos) {}

  /** Receives a frame that names the request's id. A faulty replica may send any kind. */
  protected void onReply(int replicaIndex, Frame frame) {}

  protected void onConnectionChanged(int replicaIndex, boolean isConnected) {}

  /** Runs once the group is known to have forked. */
  protected void onDistrust(FencelineException failure) {}
}
