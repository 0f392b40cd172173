package dev.fenceline.gateway.effects;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Brings the gateway's membership log up to date with a group's. */
final class MembershipBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private MembershipBarrier() {}

  /**
   * Completes once 5 replicas have answered. They include an honest one that has every change which
   * the group had applied, and it sends those before its status.
   */
  static CompletableFuture<Void> learnChanges(ClusterOperations operations, int group) {
    var barrier = new CompletableFuture<Void>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    var answerCount = new AtomicInteger();
    var failureCount = new AtomicInteger();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      var _ =
          readStatus(operations, Principal.ofReplica(group, index), deadlineNanos, barrier)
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
  private static CompletableFuture<ReplicaStatus> readStatus(
      ClusterOperations operations, Principal replica, long deadlineNanos, Future<?> barrier) {
    Duration timeout = Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
    return operations
        .readStatus(replica.group(), replica.index(), false, timeout)
        .exceptionallyComposeAsync(
            failure ->
                barrier.isDone() || System.nanoTime() - deadlineNanos >= 0
                    ? CompletableFuture.failedFuture(failure)
                    : readStatus(operations, replica, deadlineNanos, barrier),
            RETRY_EXECUTOR);
  }
}
