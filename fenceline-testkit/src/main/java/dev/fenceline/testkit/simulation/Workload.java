package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Random planners: commits, races, retries, aborts, abandoned decisions, reads, compensations. */
final class Workload {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long RETRY_STORM_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A decision that an honest coordinator pursues until it has an outcome. */
  private static final class Goal {
    final ClientNode coordinator;
    final DecisionId id;
    final List<Branch> branches;
    int clientId = -1;
    int callCount;

    Goal(ClientNode coordinator, DecisionId id, List<Branch> branches) {
      this.coordinator = coordinator;
      this.id = id;
      this.branches = branches;
    }
  }

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final BranchGenerator generator;
  private final Set<Goal> pendingGoals = new LinkedHashSet<>();
  private final List<DecisionId> decisions = new ArrayList<>();
  private final double maxThinkMs;
  private final int followUpPercent;

  /** This many first calls for a decision get a timeout of about one attempt. */
  private final int shortCallCount;

  private final int newBurstPercent;
  private final boolean hasRetryStorms;
  private int remainingFollowUpCount;
  private int completedReadCount;
  private int repeatedCallCount;

  Workload(SimulatedCluster cluster, RandomSampler sampler, SwarmProfile profile) {
    this.cluster = cluster;
    this.sampler = sampler;
    boolean isContended = profile == SwarmProfile.CONTENTION;
    generator =
        new BranchGenerator(
            sampler, cluster.getMonitor().getState(), cluster.getPlan().groupCount(), isContended);
    maxThinkMs = isContended ? 5 : sampler.selectOne(5, 100, 1_000);
    shortCallCount = isContended ? sampler.selectOne(1, 3) : sampler.selectOne(0, 0, 0, 2);
    newBurstPercent = isContended ? 5 : 30;
    hasRetryStorms = isContended && sampler.drawPercent(80);
    followUpPercent = sampler.selectOne(20, 60);
    for (int index = 0; index < cluster.getPlan().coordinatorCount(); index++) {
      ClientOptions.FallbackPolicy policy =
          sampler.selectOne(ClientOptions.FallbackPolicy.values());
      boolean isSpeculative = sampler.drawPercent(90);
      cluster
          .getCoordinator(index)
          .changeOptions(
              options -> options.withFallbackPolicy(policy).withSpeculationEnabled(isSpeculative));
    }
  }

  int getCompletedReadCount() {
    return completedReadCount;
  }

  int getRepeatedCallCount() {
    return repeatedCallCount;
  }

  /** Schedules operations in bursts, so that they overlap. */
  void scheduleOperations(int operationCount, long durationNanos) {
    remainingFollowUpCount = operationCount / 2;
    long burstStartNanos = 0;
    for (int index = 0; index < operationCount; index++) {
      burstStartNanos =
          sampler.drawPercent(newBurstPercent)
              ? sampler.drawUniformNanos(durationNanos)
              : burstStartNanos;
      cluster
          .getQueue()
          .schedule(
              Math.min(durationNanos, burstStartNanos + sampler.drawNanos(0.5, 100)),
              () -> runOnCoordinator(this::startOperation));
    }
  }

  private void runOnCoordinator(Consumer<ClientNode> action) {
    runOnCoordinator(cluster, sampler, action);
  }

  static void runOnCoordinator(
      SimulatedCluster cluster, RandomSampler sampler, Consumer<ClientNode> action) {
    ClientNode coordinator =
        cluster.getCoordinator(sampler.drawIndex(cluster.getPlan().coordinatorCount()));
    if (coordinator.isRunning()) {
      coordinator
          .getProcess()
          .execute(() -> runUnlessShed(() -> action.accept(coordinator), () -> {}));
    }
  }

  /** A client sheds new calls to a group that has stalled. */
  static void runUnlessShed(Runnable call, Runnable onShed) {
    try {
      call.run();
    } catch (FencelineException exception) {
      if (!exception.isRetryable()) {
        throw exception;
      }
      onShed.run();
    }
  }

  private void startOperation(ClientNode coordinator) {
    int kind = sampler.drawIndex(100);
    if (kind < 4) {
      startDependentDecisions(coordinator);
    } else if (kind < 70 || decisions.isEmpty()) {
      startDecision(coordinator, generator.drawBranches());
    } else if (kind < 85) {
      startRead(coordinator, generator.drawResource());
    } else if (kind < 90) {
      var _ = coordinator.readOutcome(sampler.selectItem(decisions));
    } else if (kind < 95) {
      driveDecision(coordinator, sampler.selectItem(decisions), generator.drawBranches());
    } else {
      var _ =
          coordinator.checkResult(
              coordinator.getClient().compensate(sampler.selectItem(decisions)),
              compensation -> compensation.outcome().ifPresent(coordinator::checkOutcome));
    }
  }

  /** Both are launched before the first commits, so no launch barrier orders them. */
  private void startDependentDecisions(ClientNode coordinator) {
    String zone = generator.drawZone();
    List<Branch> branches = List.of(Branch.of(new Effect.ExternalCommand(zone + "/gate", "open")));
    MonitoredDecision first = coordinator.launch(createDecisionId(generator.drawZone()), branches);
    MonitoredDecision second = coordinator.launch(createDecisionId(zone), branches);
    Duration timeout = Duration.ofSeconds(2);
    var _ =
        first
            .commit(timeout, drawFormat())
            .thenCompose(_ -> second.commit(timeout, drawFormat()))
            .whenComplete(
                (_, _) -> {
                  first.getDecision().close();
                  second.getDecision().close();
                });
  }

  private void startRead(ClientNode coordinator, String resource) {
    CompletableFuture<?> read =
        sampler.drawPercent(75)
            ? coordinator.readResource(resource)
            : coordinator.readHistory(resource, sampler.selectOne(3, 1_000));
    var _ = read.thenRun(() -> completedReadCount++);
  }

  /** A planner takes the date from its plan, so a wrong clock on its host does not change it. */
  static long getPlanDate(SimulatedCluster cluster) {
    long seconds =
        (SimulatedProcess.START_WALL_CLOCK_MS + cluster.getQueue().getNowNanos() / 1_000_000)
            / 1_000;
    return seconds - seconds % cluster.getConfig().getSetting(Setting.DATE_GRANULARITY_SECONDS);
  }

  private DecisionId createDecisionId(String home) {
    DecisionId id = new DecisionId(home, getPlanDate(cluster), "decision-" + decisions.size());
    decisions.add(id);
    return id;
  }

  private void startDecision(ClientNode coordinator, List<Branch> branches) {
    DecisionId id = createDecisionId(generator.drawZone());
    driveDecision(coordinator, id, branches);
    if (sampler.drawPercent(20)) {
      List<Branch> rivals = sampler.drawPercent(50) ? branches : generator.drawBranches();
      runOnCoordinator(standby -> driveDecision(standby, id, rivals));
    }
  }

  private void driveDecision(ClientNode coordinator, DecisionId id, List<Branch> branches) {
    long thinkNanos = sampler.drawPercent(25) ? 0 : sampler.drawNanos(1, maxThinkMs);
    int action = sampler.drawIndex(100);
    if (action < 85) {
      startGoal(new Goal(coordinator, id, branches), thinkNanos);
      return;
    }
    MonitoredDecision launched = coordinator.launch(id, branches);
    coordinator
        .getProcess()
        .schedule(
            thinkNanos,
            () -> {
              if (action < 93) {
                var _ = launched.abort();
              } else if (action < 97) {
                launched.getDecision().abandon();
              } else {
                launched.getDecision().close();
              }
            });
  }

  private void startGoal(Goal goal, long thinkNanos) {
    if (!goal.coordinator.isFaulty()) {
      pendingGoals.add(goal);
    }
    goal.clientId = goal.coordinator.getClientId();
    runUnlessShed(
        () -> {
          MonitoredDecision launched = goal.coordinator.launch(goal.id, goal.branches);
          if (goal.branches.size() > 1 && sampler.drawPercent(10)) {
            goal.coordinator.getProcess().schedule(thinkNanos / 2, launched::demoteBestBranch);
          }
          goal.coordinator.getProcess().schedule(thinkNanos, () -> commitGoal(goal, launched));
        },
        () -> restartGoalLater(goal));
  }

  private void restartGoalLater(Goal goal) {
    goal.coordinator.getProcess().schedule(RETRY_DELAY_NANOS, () -> startGoal(goal, 0));
  }

  /** In a retry storm all planners repeat their calls at the same time, and so contend again. */
  private long drawCallDelayNanos() {
    if (hasRetryStorms) {
      return RETRY_STORM_PERIOD_NANOS - cluster.getQueue().getNowNanos() % RETRY_STORM_PERIOD_NANOS;
    }
    return sampler.drawPercent(25) ? 0 : sampler.drawNanos(5, 200);
  }

  private CertificateFormat drawFormat() {
    return sampler.drawPercent(65) ? CertificateFormat.VOTES : CertificateFormat.VERDICT;
  }

  private void commitGoal(Goal goal, MonitoredDecision launched) {
    SimulatedProcess process = goal.coordinator.getProcess();
    repeatedCallCount += goal.callCount > 0 ? 1 : 0;
    long timeoutNanos =
        goal.callCount++ < shortCallCount
            ? sampler.drawNanos(10, 200)
            : sampler.drawNanos(100, 10_000);
    var _ =
        launched
            .commit(Duration.ofNanos(timeoutNanos), drawFormat())
            .whenComplete(
                (outcome, failure) ->
                    process.execute(() -> continueGoal(goal, launched, outcome, failure)));
  }

  private void continueGoal(
      Goal goal,
      MonitoredDecision launched,
      @Nullable Outcome outcome,
      @Nullable Throwable failure) {
    boolean isFinal =
        outcome instanceof Outcome.Certified
            || (failure != null
                && failure.getCause() instanceof FencelineException refusal
                && !refusal.isRetryable());
    if (isFinal || goal.coordinator.isFaulty()) {
      pendingGoals.remove(goal);
      launched.getDecision().close();
    } else if (outcome != null && sampler.drawPercent(70)) {
      goal.coordinator
          .getProcess()
          .schedule(drawCallDelayNanos(), () -> commitGoal(goal, launched));
    } else {
      launched.getDecision().close();
      restartGoalLater(goal);
    }
    if (outcome instanceof Outcome.Committed committed && committed.branchIndex().isPresent()) {
      if (sampler.drawPercent(10)) {
        goal.coordinator.awaitApplied(committed);
      }
      probeRealTimeOrder(launched.getBranches().get(committed.branchIndex().getAsInt()));
    }
  }

  /**
   * Right after a certificate, when other groups have not applied it, reads or writes its
   * resources.
   */
  private void probeRealTimeOrder(Branch winner) {
    if (remainingFollowUpCount == 0 || !sampler.drawPercent(followUpPercent)) {
      return;
    }
    remainingFollowUpCount--;
    String resource = sampler.selectItem(winner.effects()).resource();
    if (sampler.drawPercent(50)) {
      runOnCoordinator(reader -> startRead(reader, resource));
    } else {
      List<Branch> branches = List.of(Branch.of(generator.createCommand(resource)));
      runOnCoordinator(
          writer ->
              startGoal(new Goal(writer, createDecisionId(generator.drawZone()), branches), 0));
    }
  }

  /**
   * After the faults: each honest coordinator commits a new decision, and resumes half of those
   * that its crashes interrupted. The groups must settle the others without it.
   */
  void startFinalDecisions() {
    for (Goal goal : List.copyOf(pendingGoals)) {
      if (goal.clientId != goal.coordinator.getClientId()) {
        pendingGoals.remove(goal);
        if (sampler.drawPercent(50)) {
          startGoal(goal, 0);
        }
      }
    }
    for (int group = 0; group < cluster.getPlan().groupCount(); group++) {
      String zone = ClusterPlan.getZone(group);
      Branch branch =
          Branch.of(
              generator.createCommand(zone + "/crane-0"),
              generator.createCommand(generator.drawResource()));
      startPursuedDecision(zone, branch);
    }
  }

  void stopFollowUps() {
    remainingFollowUpCount = 0;
  }

  /** Coordinator 0 repeats its call until the decision has an outcome. */
  void startPursuedDecision(String home, Branch branch) {
    startGoal(new Goal(cluster.getCoordinator(0), createDecisionId(home), List.of(branch)), 0);
  }

  /** Coordinator 0 makes one call with the home last, and needs no outcome. */
  void startSingleCall(String home, Branch branch) {
    runUnlessShed(
        () -> {
          var _ =
              cluster
                  .getCoordinator(0)
                  .launch(createDecisionId(home), List.of(branch))
                  .commit(Duration.ofSeconds(10), CertificateFormat.VERDICT);
        },
        () -> {});
  }

  /** Reads a resource of the settled cluster. */
  CompletableFuture<ResourceState> startFinalRead() {
    return cluster.getCoordinator(0).readResource(generator.drawResource());
  }

  @Nullable String findPendingDecision() {
    return pendingGoals.stream()
        .findFirst()
        .map(goal -> goal.coordinator.getPrincipal() + " has no outcome for " + goal.id.name())
        .orElse(null);
  }
}
