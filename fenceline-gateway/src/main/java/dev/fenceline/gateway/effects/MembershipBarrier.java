package dev.fenceline.gateway.effects;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Brings the gateway's membership log up to date with a group's. It is thread-safe. */
final class MembershipBarrier {
  /** It is below a call's default timeout, whose error would not name the group. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final ClusterOperations operations;

  /** For each group with a running barrier, the callers that have arrived since its start. */
  private final Map<Integer, List<CompletableFuture<Void>>> nextCallers = new HashMap<>();

  MembershipBarrier(ClusterOperations operations) {
    this.operations = operations;
  }

  /**
   * Completes once the gateway has every change that {@code group} had applied before this call. A
   * group has one barrier at a time, and the calls during it share the next one, or its failure.
   */
  CompletableFuture<Void> learnChanges(int group) {
    var caller = new CompletableFuture<Void>();
    synchronized (this) {
      List<CompletableFuture<Void>> waiting = nextCallers.putIfAbsent(group, new ArrayList<>());
      if (waiting != null) {
        waiting.add(caller);
        return caller;
      }
    }
    runBarrier(group, List.of(caller));
    return caller;
  }

  private void runBarrier(int group, List<CompletableFuture<Void>> callers) {
    var _ =
        CompletableFuture.completedFuture(group)
            .thenCompose(this::readQuorum)
            .whenComplete(
                (_, failure) -> {
                  List<CompletableFuture<Void>> next =
                      takeNextCallers(group, /* mayContinue= */ failure == null);
                  if (failure != null) {
                    Stream.concat(callers.stream(), next.stream())
                        .forEach(caller -> caller.completeExceptionally(failure));
                    return;
                  }
                  if (!next.isEmpty()) {
                    runBarrier(group, next);
                  }
                  callers.forEach(caller -> caller.complete(null));
                });
  }

  private synchronized List<CompletableFuture<Void>> takeNextCallers(
      int group, boolean mayContinue) {
    List<CompletableFuture<Void>> next = Objects.requireNonNull(nextCallers.remove(group));
    if (mayContinue && !next.isEmpty()) {
      nextCallers.put(group, new ArrayList<>());
    }
    return next;
  }

  /**
   * Completes once 5 replicas have answered. They include an honest one that has every change which
   * the group had applied, and it sends those before its status.
   */
  private CompletableFuture<Void> readQuorum(int group) {
    var barrier = new CompletableFuture<Void>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    var answerCount = new AtomicInteger();
    var failureCount = new AtomicInteger();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      var _ =
          readStatus(Principal.ofReplica(group, index), deadlineNanos, barrier)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null && answerCount.incrementAndGet() == Quorums.QUORUM) {
                      barrier.complete(null);
                    } else if (failure != null
                        && failureCount.incrementAndGet() > Quorums.MAX_FAULTY) {
                      barrier.completeExceptionally(
                          Problem.fromCode(
                              "UNAVAILABLE",
                              "group=%d has no quorum from this gateway, which may therefore lack a zone move or a new group: %s"
                                  .formatted(
                                      group,
                                      Objects.requireNonNullElse(failure.getCause(), failure)
                                          .getMessage())));
                    }
                  });
    }
    return barrier;
  }

  /** A status request fails with its connection attempt, so it is repeated until the deadline. */
  private CompletableFuture<ReplicaStatus> readStatus(
      Principal replica, long deadlineNanos, Future<?> barrier) {
    Duration timeout = Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
    return operations
        .readStatus(replica.group(), replica.index(), false, timeout)
        .exceptionallyComposeAsync(
            failure ->
                barrier.isDone() || System.nanoTime() - deadlineNanos >= 0
                    ? CompletableFuture.failedFuture(failure)
                    : readStatus(replica, deadlineNanos, barrier),
            RETRY_EXECUTOR);
  }
}
