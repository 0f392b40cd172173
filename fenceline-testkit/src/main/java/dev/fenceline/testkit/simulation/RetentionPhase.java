package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.testkit.simulation.invariant.Violations;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets the retention pass, and then returns by name to commits whose leases outlast it. Liars keep
 * lying meanwhile.
 */
final class RetentionPhase {
  private static final int MAX_COMMIT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /**
   * Above the duration of any run, and below the end of a long lease of {@link BranchGenerator}.
   */
  private static final long MIN_LEASE_END =
      SimulatedProcess.START_WALL_CLOCK_MS / 1000 + Duration.ofDays(29).toSeconds();

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Duration timeout;

  RetentionPhase(SimulatedCluster cluster, Workload workload, Duration timeout) {
    this.cluster = cluster;
    this.workload = workload;
    this.timeout = timeout;
  }

  /** Returns the number of commits that it has checked. */
  int runPhase() {
    List<DecisionKey> commits =
        cluster.getMonitor().getState().listCommitsWithLeaseAfter(MIN_LEASE_END).stream()
            .limit(MAX_COMMIT_COUNT)
            .toList();
    if (!commits.isEmpty()) {
      passRetention();
      commits.forEach(this::checkCommit);
    }
    return commits.size();
  }

  /** A group prunes no decision during its first retention period, and only in blocks. */
  private void passRetention() {
    long durationSeconds = 2 * cluster.getConfig().getSetting(Setting.RETENTION_SECONDS) + 2;
    for (int second = 0; second < durationSeconds; second++) {
      for (int group = 0; group < cluster.getPlan().groupCount(); group++) {
        workload.startPursuedDecision(
            ClusterPlan.getZone(group), createCommand(ClusterPlan.getZone(group)));
      }
      cluster.runFor(Duration.ofSeconds(1));
    }
    cluster.runUntilClear(timeout, workload::findPendingDecision);
  }

  private void checkCommit(DecisionKey decision) {
    ClientNode coordinator = cluster.getCoordinator(0);
    FencelineClient client = coordinator.getClient();
    Supplier<DecisionId> id = () -> client.createDecisionId(decision.getHome(), decision.getName());
    Predicate<Outcome> isUnknown = Outcome.Unknown.class::isInstance;
    Predicate<Outcome> isOriginal = outcome -> outcome.decision().toKey().equals(decision);
    List<Branch> branches = List.of(createCommand(decision.getHome()));

    checkRetained(
        "a lookup",
        decision,
        awaitResult(() -> client.readOutcome(id.get()), _ -> false).filter(isOriginal).isPresent());
    checkRetained(
        "an abort",
        decision,
        isOriginal.test(awaitResult(() -> client.abort(id.get()), isUnknown)));
    checkRetained(
        "a commit",
        decision,
        isOriginal.test(awaitResult(() -> client.commit(id.get(), branches), isUnknown)));
    // The monitor fails a second outcome of the compensation, and effects that apply twice.
    for (int count = 0; count < 2; count++) {
      Compensation compensation =
          awaitResult(
              () -> client.compensate(id.get()),
              result -> result.status() == Compensation.Status.UNKNOWN);
      checkRetained(
          "a compensation", decision, compensation.status() != Compensation.Status.NOT_COMMITTED);
      compensation.outcome().ifPresent(coordinator::checkOutcome);
    }
  }

  private static Branch createCommand(String zone) {
    return Branch.of(new Effect.ExternalCommand(zone + "/gate", "open"));
  }

  private void checkRetained(String call, DecisionKey decision, boolean isFound) {
    cluster
        .getMonitor()
        .getViolations()
        .check(
            isFound,
            Violations.Invariant.RETENTION,
            "%s missed %s before the end of its lease",
            call,
            decision);
  }

  /**
   * Repeats {@code call} while its result is unknown or retryable, and throws any other failure.
   */
  private <T> T awaitResult(Supplier<CompletableFuture<T>> call, Predicate<? super T> isUnknown) {
    long deadlineNanos = cluster.getQueue().getNowNanos() + timeout.toNanos();
    while (cluster.getQueue().getNowNanos() < deadlineNanos) {
      CompletableFuture<T> result =
          CompletableFuture.completedFuture(call).thenCompose(Supplier::get);
      cluster.runUntil(timeout, "a call for a retained commit ends", result::isDone);
      boolean needsRetry =
          result.isCompletedExceptionally()
              ? result.exceptionNow() instanceof FencelineException refusal && refusal.isRetryable()
              : isUnknown.test(result.join());
      if (!needsRetry) {
        return result.join();
      }
      cluster.runFor(RETRY_DELAY);
    }
    throw new IllegalStateException("a call for a retained commit has no result after " + timeout);
  }
}
