package dev.fenceline.admin;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The statuses of one group's replicas, by index. */
public final class GroupStatuses {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private GroupStatuses() {}

  /** Completes with the status of each replica that is asked and answers. */
  public static CompletableFuture<Map<Integer, ReplicaStatus>> readStatuses(
      FencelineClient client, int group, Predicate<Principal> isAsked) {
    Map<Integer, ReplicaStatus> statuses = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            IntStream.range(0, Quorums.GROUP_SIZE)
                .filter(index -> isAsked.test(Principal.ofReplica(group, index)))
                .mapToObj(
                    index ->
                        client
                            .getOperations()
                            .readStatus(group, index, false, TIMEOUT)
                            .thenAccept(status -> statuses.put(index, status)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> statuses);
  }

  /**
   * Polls until 5 replicas have applied {@code generation}. Returns false after {@code timeout}
   * without progress, since a restored group can lack any number of changes.
   */
  public static boolean waitUntilApplied(
      Supplier<Map<Integer, ReplicaStatus>> statusReader,
      IntSupplier generation,
      Duration timeout,
      LongSupplier nanoClock) {
    long deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
    int appliedGeneration = 0;
    while (true) {
      Map<Integer, ReplicaStatus> statuses = statusReader.get();
      int targetGeneration = generation.getAsInt();
      if (countApplied(statuses, targetGeneration) >= Quorums.QUORUM) {
        return true;
      }
      while (countApplied(statuses, appliedGeneration + 1) >= Quorums.QUORUM) {
        appliedGeneration++;
        deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
      }
      if (nanoClock.getAsLong() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Waits until 5 replicas of {@code group} have applied every change that {@code client} knows.
   */
  public static void awaitMembership(FencelineClient client, int group, Duration timeout)
      throws IOException {
    if (!waitUntilApplied(
        () -> readStatuses(client, group, _ -> true).join(),
        () -> client.getConfig().getGeneration(),
        timeout,
        System::nanoTime)) {
      throw new IOException(
          "group=%d has not applied generation=%d of the membership yet; run this command again"
              .formatted(group, client.getConfig().getGeneration()));
    }
  }

  public static long countApplied(Map<Integer, ReplicaStatus> statuses, int generation) {
    return statuses.values().stream()
        .filter(status -> status.getConfigGeneration() >= generation)
        .count();
  }
}
