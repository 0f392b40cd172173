package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.ConnectionFailures;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;

/** Asks one replica for its status. */
final class StatusCall extends PendingCall<ReplicaStatus> {
  private final class StatusExchange extends PendingRequest {
    @Override
    protected void sendToReplica(int replicaIndex) {
      if (replicaIndex == replica.index()) {
        StatusRequest.Builder request =
            StatusRequest.newBuilder().setRequestId(id).setIncludeDetails(includeDetails);
        getSession().router.sendFrame(replicaIndex, Frame.newBuilder().setStatus(request).build());
      }
    }

    @Override
    protected void onConnectionChanged(int replicaIndex, boolean isConnected) {
      if (isConnected) {
        sendToReplica(replicaIndex);
      } else if (replicaIndex == replica.index()) {
        var failures = ConnectionFailures.collectFailures(environment, replica.group());
        String causes = failures.preventsQuorum() ? ": " + failures.formatCauses() : "";
        fail(
            new FencelineException(
                FencelineException.Code.UNAVAILABLE, "no connection to " + replica + causes));
      }
    }

    @Override
    protected void onReply(int replicaIndex, Frame frame) {
      if (replicaIndex == replica.index() && frame.hasStatusReply()) {
        frame.getStatusReply().getEvidenceList().forEach(sessions::observeEvidence);
        complete(frame.getStatusReply());
      }
    }
  }

  private final Environment environment;
  private final GroupSessions sessions;
  private final Principal replica;
  private final boolean includeDetails;
  private final long id;

  StatusCall(
      Environment environment, GroupSessions sessions, Principal replica, boolean includeDetails) {
    this.environment = environment;
    this.sessions = sessions;
    this.replica = replica;
    this.includeDetails = includeDetails;
    this.id = sessions.createMessageId();
  }

  @Override
  protected void onStart() {
    getSession().requests.sendRequest(id, new StatusExchange());
  }

  @Override
  protected void onFinish() {
    getSession().requests.removeRequest(id);
  }

  @Override
  protected String describeWait() {
    return "the status of " + replica;
  }

  private GroupSession getSession() {
    return sessions.getSession(replica.group());
  }
}
