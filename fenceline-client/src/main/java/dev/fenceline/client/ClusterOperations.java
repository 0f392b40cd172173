package dev.fenceline.client;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Calls for operators, consumers and tools. Futures fail with {@link FencelineException}. */
public interface ClusterOperations {
  /** A group's answer, with a certificate if the read went through the log. */
  record QueryResult(Answer answer, Optional<Certificate> certificate) {}

  /** Returns one replica's own account. It fails as soon as a connection attempt fails. */
  CompletableFuture<ReplicaStatus> readStatus(
      int group, int replicaIndex, boolean includeDetails, Duration timeout);

  /** Returns the connected, active replicas of each group that the client has used, by group. */
  CompletableFuture<Map<Integer, Integer>> countActiveReplicas();

  /** As the operator, makes a group's leader hand over, and completes with the new epoch. */
  CompletableFuture<Long> requestHandover(int group);

  /** As the operator, resumes the pruning that a forward clock jump paused. */
  CompletableFuture<Void> resumePruning(int group, long pausedAtSequence);

  /** As the operator, orders one step of the acceptance of a restore, and certifies its reply. */
  CompletableFuture<Certificate> submitRestoreStep(int group, RestoreRequest step);

  /** Orders one step of a zone move, and returns the certificate of its {@code ZoneMoveStatus}. */
  CompletableFuture<Certificate> submitZoneMoveStep(int group, ZoneMoveRequest step);

  /** Sends {@code steps} together. The group usually executes them in this order. */
  default CompletableFuture<List<Certificate>> submitZoneMoveSteps(
      int group, List<ZoneMoveRequest> steps) {
    List<CompletableFuture<Certificate>> replies =
        steps.stream().map(step -> submitZoneMoveStep(group, step)).toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> replies.stream().map(CompletableFuture::join).toList());
  }

  /** Runs any query, with the guarantees of a read. */
  CompletableFuture<QueryResult> runQuery(int group, Query query);

  /** Like {@link #runQuery}, in the group that serves a zone or resource. It follows a move. */
  CompletableFuture<QueryResult> runQueryAtOwner(String zoneOrResource, Query query);

  /**
   * Passes the current configuration and each later one to {@code listener}, which must not block.
   * Concurrent calls can be out of order. Run the result to remove the listener.
   */
  Runnable followConfig(Consumer<ClusterConfig> listener);

  /** Distrusts the group that valid evidence names, and sends the evidence to its replicas. */
  void reportEvidence(Evidence evidence);
}
