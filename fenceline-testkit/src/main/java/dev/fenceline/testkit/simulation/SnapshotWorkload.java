package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Transfers between wallets in all groups, and snapshots in which their balances sum to zero. */
final class SnapshotWorkload {
  private static final String WALLET = "/wallet-";
  private static final int WALLETS_PER_GROUP = 2;

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final List<String> wallets = new ArrayList<>();
  private int transferCount;

  SnapshotWorkload(SimulatedCluster cluster, RandomSampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    for (int group = 0; group < cluster.getPlan().groupCount(); group++) {
      for (int index = 0; index < WALLETS_PER_GROUP; index++) {
        wallets.add(ClusterPlan.getZone(group) + WALLET + index);
      }
    }
  }

  /** Schedules bursts of transfers, each with a snapshot. */
  void scheduleOperations(int burstCount, long durationNanos) {
    for (int burst = 0; burst < burstCount; burst++) {
      long startNanos = sampler.drawUniformNanos(durationNanos);
      for (Consumer<ClientNode> operation :
          List.<Consumer<ClientNode>>of(
              this::startTransfer, this::startTransfer, this::startSnapshot)) {
        cluster
            .getQueue()
            .schedule(
                Math.min(durationNanos, startNanos + sampler.drawNanos(0.1, 30)),
                () -> Workload.runOnCoordinator(cluster, sampler, operation));
      }
    }
  }

  /** Reads all wallets and every other resource. */
  CompletableFuture<List<ResourceState>> startFinalSnapshot() {
    return cluster
        .getCoordinator(0)
        .readSnapshot(ResourceSelection.ofPrefix(ClusterPlan.TERMINAL), PageRequest.MAX_LIMIT)
        .whenComplete((resources, _) -> checkSum(resources));
  }

  private void startTransfer(ClientNode coordinator) {
    List<String> pair = sampler.selectItems(wallets, 2);
    long amount = 1L + sampler.drawIndex(1000);
    long noMinimum = Effect.PostLedgerLine.NO_MINIMUM;
    String name = "transfer-" + transferCount++;
    String home = ClusterPlan.getZone(sampler.drawIndex(cluster.getPlan().groupCount()));
    MonitoredDecision transfer =
        coordinator.launch(
            new DecisionId(home, Workload.getPlanDate(cluster), name),
            List.of(
                Branch.of(
                    new Effect.PostLedgerLine(pair.getFirst(), -amount, noMinimum, name),
                    new Effect.PostLedgerLine(pair.getLast(), amount, noMinimum, name))));
    var _ =
        transfer
            .commit(Duration.ofSeconds(2), sampler.selectOne(CertificateFormat.values()))
            .whenComplete(
                (outcome, _) -> {
                  transfer.getDecision().close();
                  // The other groups have yet to apply a commit that has just returned.
                  if (outcome instanceof Outcome.Committed && sampler.drawPercent(30)) {
                    Workload.runOnCoordinator(cluster, sampler, this::startSnapshot);
                  }
                });
  }

  private void startSnapshot(ClientNode coordinator) {
    int kind = sampler.drawIndex(3);
    String zone = ClusterPlan.getZone(sampler.drawIndex(cluster.getPlan().groupCount()));
    ResourceSelection selection =
        kind == 0
            ? ResourceSelection.ofResources(wallets)
            : ResourceSelection.ofPrefix((kind == 1 ? ClusterPlan.TERMINAL : zone) + "/");
    var _ =
        coordinator
            .readSnapshot(selection, sampler.selectOne(1, 3, PageRequest.MAX_LIMIT))
            .thenAccept(
                resources ->
                    checkSum(kind == 2 || coordinator.altersQueries() ? List.of() : resources));
  }

  private void checkSum(@Nullable List<ResourceState> resources) {
    if (resources != null
        && resources.stream()
                .filter(resource -> resource.resource().contains(WALLET))
                .mapToLong(ResourceState::balance)
                .sum()
            != 0) {
      cluster.reportViolation(
          Violations.Invariant.SNAPSHOT, "the wallets do not sum to zero in " + resources);
    }
  }
}
