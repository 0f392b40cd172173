package dev.fenceline.gateway;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Connects one more terminal each second while no connected group has a quorum. */
@SuppressWarnings("FutureReturnValueIgnored")
final class TerminalConnector {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FencelineClient client;
  private final Principal coordinator;
  private final Scheduler scheduler;
  private final Set<String> connectedTerminals = new HashSet<>();

  /** {@code client} must complete its futures on the thread of {@code scheduler}. */
  TerminalConnector(FencelineClient client, Principal coordinator, Scheduler scheduler) {
    this.client = client;
    this.coordinator = coordinator;
    this.scheduler = scheduler;
  }

  /** Runs until the scheduler stops. A step that the client refuses is repeated by the next one. */
  void connectUntilReady() {
    scheduler.schedule(INTERVAL_NANOS, this::connectUntilReady);
    CompletableFuture.completedFuture(client.getOperations())
        .thenCompose(operations -> operations.countActiveReplicas())
        .thenAccept(
            countsByGroup -> {
              if (countsByGroup.values().stream().allMatch(count -> count < Quorums.QUORUM)) {
                connectNextTerminal();
              }
            });
  }

  private void connectNextTerminal() {
    client.getConfig().getMember(coordinator).grantedTerminals().stream()
        .filter(terminal -> !connectedTerminals.contains(terminal))
        .min(String::compareTo)
        .ifPresent(
            terminal -> {
              client.connect(List.of(terminal));
              connectedTerminals.add(terminal);
            });
  }
}
