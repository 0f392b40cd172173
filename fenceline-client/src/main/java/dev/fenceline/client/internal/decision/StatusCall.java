package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import java.time.Duration;

/** Asks one replica for its status. */
final class StatusCall extends PendingCall<ReplicaStatus> {
  private final Principal replica;
  private final boolean includeDetails;
  private long id;

  StatusCall(ClientContext context, Principal replica, boolean includeDetails, Duration timeout) {
    super(context, timeout);
    this.replica = replica;
    this.includeDetails = includeDetails;
  }

  @Override
  void onStart() {
    id = context.createMessageId();
    context.getLink(replica.group()).statusCalls.put(id, this);
    onConnected(replica.index());
  }

  @Override
  void onFinish() {
    context.getLink(replica.group()).statusCalls.remove(id);
  }

  @Override
  String describeWait() {
    return "the status of " + replica;
  }

  void onConnected(int replicaIndex) {
    if (replicaIndex == replica.index()) {
      StatusRequest.Builder request =
          StatusRequest.newBuilder().setRequestId(id).setIncludeDetails(includeDetails);
      context
          .getLink(replica.group())
          .send(replicaIndex, Frame.newBuilder().setStatus(request).build());
    }
  }

  void onDisconnected(int replicaIndex) {
    if (replicaIndex == replica.index()) {
      fail(
          new FencelineException(
              FencelineException.Code.UNAVAILABLE, "no connection to " + replica));
    }
  }

  void onReply(int replicaIndex, ReplicaStatus status) {
    if (replicaIndex == replica.index()) {
      status.getEvidenceList().forEach(context.forkDetector::observeEvidence);
      complete(status);
    }
  }
}
