package dev.fenceline.gateway.effects;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Quorums;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Brings the gateway's membership log up to date with a group's. */
final class MembershipBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private MembershipBarrier() {}

  /**
   * Completes once 5 replicas have answered. They include an honest one that has every change which
   * the group had applied, and it sends those before its status.
   */
  static CompletableFuture<Void> learnChanges(ClusterOperations operations, int group) {
    var barrier = new CompletableFuture<Void>();
    var answerCount = new AtomicInteger();
    var failureCount = new AtomicInteger();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      var _ =
          operations
              .readStatus(group, index, false, TIMEOUT)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null && answerCount.incrementAndGet() == Quorums.QUORUM) {
                      barrier.complete(null);
                    } else if (failure != null
                        && failureCount.incrementAndGet() > Quorums.MAX_FAULTY) {
                      barrier.completeExceptionally(
                          Problem.fromCode(
                              "UNAVAILABLE",
                              "group=%d has no quorum from this gateway, which may therefore lack a zone move or a new group"
                                  .formatted(group)));
                    }
                  });
    }
    return barrier;
  }
}
