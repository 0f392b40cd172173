package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.testkit.simulation.invariant.CommittedState;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Books, blocks, moves and cancels on one quay in each group. Each decision's windows have a length
 * of their own, which shows whose they are.
 */
final class ReplanningWorkload {
  private static final long SLOT_SECONDS = 1000;
  private static final int SLOT_COUNT = 6;

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final CommittedState state;
  private final List<String> quays = new ArrayList<>();

  /** The windows of the decision at index {@code i} are {@code i + 1} seconds long. */
  private final List<DecisionId> decisions = new ArrayList<>();

  private int skippedEffectCount;

  ReplanningWorkload(SimulatedCluster cluster, RandomSampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.state = cluster.getMonitor().getState();
    for (int group = 0; group < cluster.getPlan().groupCount(); group++) {
      quays.add(ClusterPlan.getZone(group) + "/quay");
    }
  }

  int getSkippedEffectCount() {
    return skippedEffectCount;
  }

  void scheduleOperations(int bookingCount, long durationNanos) {
    for (int index = 0; index < bookingCount; index++) {
      scheduleOperation(
          sampler.drawUniformNanos(durationNanos),
          coordinator -> startDecision(coordinator, List.of(), List.of()));
    }
  }

  /** Checks that no lease and no blocked window belongs to a compensated decision. */
  void checkFinalState() {
    for (String quay : quays) {
      List<TimeWindow> windows = new ArrayList<>(state.listBlockedWindows(quay));
      state
          .listLeases(quay)
          .forEach(lease -> windows.add(new TimeWindow(lease.start(), lease.end())));
      for (TimeWindow window : windows) {
        DecisionId owner = decisions.get((int) (window.end() - window.start()) - 1);
        DecisionOutcome compensation = state.findOutcome(owner.toCompensationId().toKey());
        if (compensation != null && compensation.getKind() == OutcomeKind.COMMITTED) {
          cluster.reportViolation(
              Violations.Invariant.COMPENSATION,
              "%s has %s of the compensated %s".formatted(quay, window, owner));
        }
      }
    }
  }

  /** Adds a window. {@code removals} remove that of the last of {@code predecessors}. */
  private void startDecision(
      ClientNode coordinator, List<DecisionId> predecessors, List<Effect> removals) {
    String home = ClusterPlan.getZone(sampler.drawIndex(quays.size()));
    DecisionId id = new DecisionId(home, Workload.getPlanDate(cluster), "plan-" + decisions.size());
    decisions.add(id);
    String quay = sampler.selectItem(quays);
    long start = sampler.drawIndex(SLOT_COUNT) * SLOT_SECONDS;
    long end = start + decisions.size();
    boolean isBlock = sampler.drawPercent(25);
    List<Effect> effects = new ArrayList<>(removals);
    effects.add(
        isBlock
            ? new Effect.BlockResource(quay, start, end)
            : new Effect.AcquireLease(quay, start, end, "vessel"));
    Effect removal =
        isBlock
            ? new Effect.UnblockResource(quay, start, end)
            : new Effect.ReleaseLease(quay, start, end, "vessel");
    List<DecisionId> chain = new ArrayList<>(predecessors);
    chain.add(id);
    MonitoredDecision decision = coordinator.launch(id, List.of(new Branch(effects)));
    var _ =
        decision
            .commit(Duration.ofSeconds(2), sampler.selectOne(CertificateFormat.values()))
            .whenComplete(
                (outcome, _) -> {
                  decision.getDecision().close();
                  if (outcome instanceof Outcome.Committed) {
                    continueChain(chain, removal);
                  }
                });
  }

  /** Moves the booking, or cancels its decisions concurrently, and sometimes both. */
  private void continueChain(List<DecisionId> chain, Effect removal) {
    boolean isMoved = chain.size() < 3 && sampler.drawPercent(chain.size() == 1 ? 90 : 30);
    if (isMoved) {
      scheduleSoon(coordinator -> startDecision(coordinator, chain, List.of(removal)));
    }
    if (!isMoved || sampler.drawPercent(15)) {
      chain.forEach(id -> scheduleSoon(coordinator -> startCompensation(coordinator, id)));
    }
    scheduleSoon(this::startRead);
  }

  private void startCompensation(ClientNode coordinator, DecisionId id) {
    if (!coordinator.isFaulty()) {
      var _ =
          coordinator.checkResult(
              sampler.drawPercent(80)
                  ? coordinator.getClient().compensateRemainder(id)
                  : coordinator.getClient().compensate(id),
              compensation -> {
                skippedEffectCount += compensation.skippedEffects().size();
                compensation.outcome().ifPresent(coordinator::checkOutcome);
              });
    }
  }

  private void startRead(ClientNode coordinator) {
    var _ =
        sampler.drawPercent(70)
            ? coordinator.readResource(sampler.selectItem(quays))
            : coordinator.readSnapshot(ResourceSelection.ofResources(quays), PageRequest.MAX_LIMIT);
  }

  private void scheduleSoon(Consumer<ClientNode> operation) {
    scheduleOperation(sampler.drawNanos(0.1, 50), operation);
  }

  private void scheduleOperation(long delayNanos, Consumer<ClientNode> operation) {
    cluster
        .getQueue()
        .schedule(delayNanos, () -> Workload.runOnCoordinator(cluster, sampler, operation));
  }
}
