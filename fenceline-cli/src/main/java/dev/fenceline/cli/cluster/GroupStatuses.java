package dev.fenceline.cli.cluster;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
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

  public static long countApplied(Map<Integer, ReplicaStatus> statuses, int generation) {
    return statuses.values().stream()
        .filter(status -> status.getConfigGeneration() >= generation)
        .count();
  }
}
