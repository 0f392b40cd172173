package dev.fenceline.client.internal.decision;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ResumePruningRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Implements the calls for operators, consumers and tools. */
final class Operations implements ClusterOperations {
  private final Dispatcher dispatcher;
  private final ClientContext context;

  Operations(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.context = dispatcher.context;
  }

  @Override
  public CompletableFuture<ReplicaStatus> readStatus(
      int group, int replicaIndex, boolean includeDetails, Duration timeout) {
    Principal replica = Principal.ofReplica(group, replicaIndex);
    context.config.getMember(replica);
    return dispatcher.startWait(new StatusCall(context, replica, includeDetails, timeout));
  }

  @Override
  public CompletableFuture<Map<Integer, Integer>> countActiveReplicas() {
    return CompletableFuture.supplyAsync(context::countActiveReplicas, dispatcher::execute);
  }

  @Override
  public CompletableFuture<Long> requestHandover(int group) {
    checkAccess(group, Principal.Role.OPERATOR);
    return dispatcher.startCall(new HandoverCall(context, group));
  }

  @Override
  public CompletableFuture<Void> resumePruning(int group, long pausedAtSequence) {
    checkAccess(group, Principal.Role.OPERATOR);
    var request = ResumePruningRequest.newBuilder().setPausedAtSequence(pausedAtSequence);
    return submitRequest(group, Request.newBuilder().setResumePruning(request));
  }

  @Override
  public CompletableFuture<Certificate> submitRestoreStep(int group, RestoreRequest step) {
    checkAccess(group, Principal.Role.OPERATOR);
    return dispatcher.startCall(new RestoreCall(context, group, step));
  }

  @Override
  public CompletableFuture<QueryResult> runQuery(int group, Query query) {
    checkGroup(group);
    return dispatcher.startCall(new QuorumRead(context, group, query));
  }

  @Override
  public void reportEvidence(Evidence evidence) {
    dispatcher.execute(() -> context.forkDetector.observeEvidence(evidence));
  }

  private CompletableFuture<Void> submitRequest(int group, Request.Builder request) {
    return CompletableFuture.allOf(
        dispatcher.startCall(OrderedCall.createAcknowledged(context, group, request)));
  }

  private void checkAccess(int group, Principal.Role role) {
    checkGroup(group);
    if (context.principal.role() != role) {
      throw new FencelineException(
          FencelineException.Code.PERMISSION_DENIED,
          "the call needs the role %s; the client is %s".formatted(role, context.principal));
    }
  }

  private void checkGroup(int group) {
    if (group < 0 || group >= context.config.groupCount()) {
      throw new IllegalArgumentException(
          "group=%d; expected 0 to %d".formatted(group, context.config.groupCount() - 1));
    }
  }
}
