package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HandoverRequest;

/** Asks a group's leader to hand over, and waits for a later epoch. */
final class HandoverCall extends PendingCall<Long> {
  private static final long RESEND_NANOS = ClientContext.toNanos(500);

  private final int group;
  private long epoch = GroupLink.UNKNOWN_EPOCH;
  private long resendAtNanos;

  HandoverCall(ClientContext context, int group) {
    super(context, context.options.timeout());
    this.group = group;
  }

  @Override
  void onStart() {
    resendAtNanos = context.getNowNanos();
    onTick(resendAtNanos);
  }

  @Override
  void onTick(long nowNanos) {
    GroupLink link = context.getLink(group);
    if (epoch == GroupLink.UNKNOWN_EPOCH && link.getActiveCount() >= Quorums.QUORUM) {
      epoch = link.getEpoch();
    }
    if (epoch == GroupLink.UNKNOWN_EPOCH) {
      return;
    }
    if (link.getEpoch() > epoch) {
      complete(link.getEpoch());
    } else if (nowNanos - resendAtNanos >= 0) {
      Frame request =
          Frame.newBuilder().setHandover(HandoverRequest.newBuilder().setEpoch(epoch)).build();
      if (link.send(Quorums.getLeaderIndex(epoch), request)) {
        resendAtNanos = nowNanos + RESEND_NANOS;
      }
    }
  }

  @Override
  String describeWait() {
    return epoch == GroupLink.UNKNOWN_EPOCH
        ? "5 active replicas in group=" + group
        : "group=%d to leave epoch=%d".formatted(group, epoch);
  }
}
