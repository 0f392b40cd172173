package dev.fenceline.client.internal.query;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.OrderedCall;
import dev.fenceline.client.internal.group.ZoneMoveCall;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ResumePruningRequest;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Implements the calls for operators, consumers and tools. */
public final class Operations implements ClusterOperations {
  private final Environment environment;
  private final Dispatcher dispatcher;
  private final GroupSessions sessions;
  private final ZoneRouter router;

  private final Principal principal;
  private final AtomicLong unmatchedAnswerBytes = new AtomicLong();

  public Operations(
      Environment environment, Dispatcher dispatcher, GroupSessions sessions, ZoneRouter router) {
    this.router = router;
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.sessions = sessions;

    this.principal = environment.keyring().getPrincipal();
  }

  /** Completes once 5 replicas are active in each group of {@code terminals}. */
  public CompletableFuture<Void> connectTerminals(Collection<String> terminals) {
    Set<Integer> groups = new TreeSet<>();
    for (String name : terminals) {
      groups.addAll(environment.config().getShardMap().listGroups(name));
    }
    return CompletableFuture.allOf(dispatcher.startWait(new ConnectCall(sessions, groups)));
  }

  @Override
  public CompletableFuture<ReplicaStatus> readStatus(
      int group, int replicaIndex, boolean includeDetails, Duration timeout) {
    Principal replica = Principal.ofReplica(group, replicaIndex);
    environment.config().getMember(replica);
    return dispatcher.startWait(
        new StatusCall(environment, sessions, replica, includeDetails), timeout);
  }

  @Override
  public CompletableFuture<Map<Integer, Integer>> countActiveReplicas() {
    return CompletableFuture.supplyAsync(sessions::countActiveReplicas, dispatcher::execute);
  }

  @Override
  public CompletableFuture<Long> requestHandover(int group) {
    checkAccess(group, Principal.Role.OPERATOR);
    return dispatcher.startCall(new HandoverCall(sessions, group));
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
    return dispatcher.startCall(new RestoreCall(sessions, group, step));
  }

  @Override
  public CompletableFuture<Certificate> submitZoneMoveStep(int group, ZoneMoveRequest step) {
    checkGroup(group);
    return CompletableFuture.supplyAsync(sessions::createMessageId, dispatcher::execute)
        .thenCompose(
            nonce ->
                dispatcher.startCall(
                    new ZoneMoveCall(sessions, group, step.toBuilder().setNonce(nonce).build())));
  }

  @Override
  public CompletableFuture<QueryResult> runQuery(int group, Query query) {
    return dispatcher.createDeadline().runSteps(deadline -> runQuery(group, query, deadline));
  }

  @Override
  public CompletableFuture<QueryResult> runQueryAtOwner(String zoneOrResource, Query query) {
    return dispatcher
        .createDeadline()
        .runSteps(deadline -> runQueryAtOwner(zoneOrResource, query, deadline));
  }

  CompletableFuture<QueryResult> runQueryAtOwner(
      String zoneOrResource, Query query, CallDeadline deadline) {
    return router.runRouted(
        deadline, shardMap -> runQuery(shardMap.getGroup(zoneOrResource), query, deadline));
  }

  CompletableFuture<QueryResult> runQuery(int group, Query query, CallDeadline deadline) {
    return dispatcher.startStep(
        deadline, createRead(group, query, /* hasDefaultTimeout= */ deadline.isInFirstHalf()));
  }

  CompletableFuture<QueryResult> runQuery(
      int group, Query query, CallDeadline deadline, Duration timeout) {
    return dispatcher.startStep(
        deadline, createRead(group, query, /* hasDefaultTimeout= */ false), timeout);
  }

  CompletableFuture<Verdict> abortRepair(int group, DecisionKey original, CallDeadline deadline) {
    return CompletableFuture.supplyAsync(sessions::createMessageId, dispatcher::execute)
        .thenCompose(
            nonce ->
                dispatcher.startStep(
                    deadline, new RepairAbortCall(sessions, group, original, nonce)));
  }

  private QuorumRead createRead(int group, Query query, boolean hasDefaultTimeout) {
    checkGroup(group);
    return new QuorumRead(
        environment, sessions, unmatchedAnswerBytes, group, query, hasDefaultTimeout);
  }

  @Override
  public Runnable followConfig(Consumer<ClusterConfig> listener) {
    environment.membership().addListener(listener);
    listener.accept(environment.config());
    return () -> environment.membership().removeListener(listener);
  }

  @Override
  public void reportEvidence(Evidence evidence) {
    dispatcher.execute(() -> sessions.observeEvidence(evidence));
  }

  /** Distrusts the group of a fork that was verified when it was saved. */
  public void addSavedFork(Fork fork) {
    dispatcher.execute(() -> sessions.addSavedFork(fork));
  }

  private CompletableFuture<Void> submitRequest(int group, Request.Builder request) {
    return CompletableFuture.allOf(
        dispatcher.startCall(OrderedCall.createAcknowledged(sessions, group, request)));
  }

  private void checkAccess(int group, Principal.Role role) {
    checkGroup(group);
    if (principal.role() != role) {
      throw new FencelineException(
          FencelineException.Code.PERMISSION_DENIED,
          "the call needs the role %s; the client is %s".formatted(role, principal));
    }
  }

  private void checkGroup(int group) {
    if (group < 0 || group >= environment.config().groupCount()) {
      throw new IllegalArgumentException(
          "group=%d; expected 0 to %d".formatted(group, environment.config().groupCount() - 1));
    }
  }
}
