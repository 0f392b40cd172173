package dev.fenceline.client.internal.query;

import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.GroupView;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HandoverRequest;

/** Asks a group's leader to hand over, and waits for a later epoch. */
final class HandoverCall extends PendingCall<Long> {
  private final class HandoverExchange extends PendingRequest {
    @Override
    protected void sendToReplica(int replicaIndex) {
      if (replicaIndex == Quorums.getLeaderIndex(epoch)) {
        Frame request =
            Frame.newBuilder().setHandover(HandoverRequest.newBuilder().setEpoch(epoch)).build();
        sessions.getSession(group).router.sendFrame(replicaIndex, request);
      }
    }
  }

  private final GroupSessions sessions;
  private final int group;
  private final long id;
  private long epoch = GroupView.UNKNOWN_EPOCH;

  HandoverCall(GroupSessions sessions, int group) {
    this.sessions = sessions;
    this.group = group;
    this.id = sessions.createMessageId();
  }

  @Override
  protected void onStart() {
    checkEpoch();
  }

  @Override
  protected void onTick(long nowNanos) {
    checkEpoch();
  }

  @Override
  protected void onFinish() {
    sessions.getSession(group).requests.removeRequest(id);
  }

  @Override
  protected String describeWait() {
    return epoch == GroupView.UNKNOWN_EPOCH
        ? "5 active replicas in group=" + group
        : "group=%d to leave epoch=%d".formatted(group, epoch);
  }

  private void checkEpoch() {
    GroupSession session = sessions.getSession(group);
    long currentEpoch = session.view.getEpoch();
    if (currentEpoch <= epoch) {
      return;
    }
    if (epoch != GroupView.UNKNOWN_EPOCH) {
      complete(currentEpoch);
    } else if (session.health.getActiveCount() >= Quorums.QUORUM) {
      epoch = currentEpoch;
      session.requests.sendRequest(id, new HandoverExchange());
    }
  }
}
