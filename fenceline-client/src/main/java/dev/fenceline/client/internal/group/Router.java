package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import java.util.List;

/** Sends frames to one group's replicas: directly, to the leader, or through the leader. */
public final class Router {
  public static final int ALL_REPLICAS = (1 << Quorums.GROUP_SIZE) - 1;

  /** A larger frame fills its own packets, and would only cost the leader bandwidth. */
  public static final int MAX_RELAYED_BYTES = 60 << 10;

  private final Scheduler scheduler;
  private final List<Connection> connections;
  private final GroupView view;
  private final ReplicaHealth health;
  private final Relay relay;
  private final RelayPolicy policy;
  private int lastFollowerIndex;

  Router(
      Scheduler scheduler,
      List<Connection> connections,
      GroupView view,
      ReplicaHealth health,
      Relay relay,
      RelayPolicy policy) {
    this.scheduler = scheduler;
    this.connections = connections;
    this.view = view;
    this.health = health;
    this.relay = relay;
    this.policy = policy;
  }

  public boolean sendFrame(int replicaIndex, Frame frame) {
    return connections.get(replicaIndex).send(frame);
  }

  public void broadcastFrame(Frame frame) {
    multicastFrame(ALL_REPLICAS, frame);
  }

  public void multicastFrame(int recipientMask, Frame frame) {
    for (int mask = recipientMask; mask != 0; mask &= mask - 1) {
      sendFrame(Integer.numberOfTrailingZeros(mask), frame);
    }
  }

  public boolean isRelayAvailable() {
    int leaderIndex = view.getLeaderIndex();
    return policy.isEnabled
        && leaderIndex != GroupView.NO_REPLICA
        && isReliable(ReplicaHealth.Duty.RELAY, leaderIndex);
  }

  /** Returns whether {@code count} launches or reads may go directly, and if so counts them. */
  public boolean tryBypassRelay(int count) {
    return !isRelayAvailable() || policy.tryBypass(count);
  }

  /**
   * Sends {@code frame} through the leader, in the packets that carry commits and votes anyway. An
   * urgent one waits for no such packet, unless the client or the group is short of CPU time.
   * Returns false if the caller must send it to {@code recipientMask} directly.
   */
  public boolean relayFrame(int recipientMask, Frame frame, boolean isUrgent) {
    if (!isRelayAvailable() || frame.getSerializedSize() > MAX_RELAYED_BYTES || sendMissingKeys()) {
      return false;
    }
    Connection leader = connections.get(view.getLeaderIndex());
    boolean isFlushed =
        isUrgent && !policy.isSaturated() && health.getProcessingNanos() < Timing.SLOW_COMMIT_NANOS;
    if (isFlushed) {
      scheduler.execute(leader::flush);
    }
    // With send, it would overtake the deferred requests, whose sequences would then be too low.
    return leader.sendDeferred(relay.wrapRequest(recipientMask, frame, isFlushed));
  }

  /** Returns the mask of the next 3 followers in rotation for {@code duty}, or of all replicas. */
  public int selectFollowers(ReplicaHealth.Duty duty) {
    int leaderIndex = view.getLeaderIndex();
    int mask = 0;
    for (int step = 0; step < Quorums.GROUP_SIZE && leaderIndex != GroupView.NO_REPLICA; step++) {
      lastFollowerIndex = (lastFollowerIndex + 1) % Quorums.GROUP_SIZE;
      if (lastFollowerIndex != leaderIndex && isReliable(duty, lastFollowerIndex)) {
        mask |= 1 << lastFollowerIndex;
        if (Integer.bitCount(mask) == Quorums.WEAK_QUORUM) {
          return mask;
        }
      }
    }
    return ALL_REPLICAS;
  }

  long getLastRelaySequence() {
    return relay.getLastSequence();
  }

  /** Writes the leader's queued and deferred frames now. */
  void flushToLeader() {
    if (view.getLeaderIndex() != GroupView.NO_REPLICA) {
      connections.get(view.getLeaderIndex()).flush();
    }
  }

  Batches.Signed authenticateBatch(Principal sender, int group, Batches.Signed signed) {
    if (sender.role() != Principal.Role.COORDINATOR) {
      return signed;
    }
    sendMissingKeys();
    return relay.authenticateBatch(sender, group, signed);
  }

  private boolean isReliable(ReplicaHealth.Duty duty, int replicaIndex) {
    return health.isActive(replicaIndex) && !health.isSuspected(duty, replicaIndex);
  }

  /** Returns whether it sent a key, which a relayed frame could overtake. */
  private boolean sendMissingKeys() {
    boolean isKeySent = false;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      isKeySent |= health.isActive(index) && relay.sendMissingKey(index, connections.get(index));
    }
    return isKeySent;
  }
}
