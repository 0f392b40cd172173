package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.protocol.Principal;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An executor whose updates the leader orders only if a follower forwards them. */
final class RefusedExecutorScenarioTest {
  private static final int COMMAND_COUNT = 30;

  @Test
  @ExpectedToFail(
      value = "Each update goes only to the leader for its first 700 ms, even after a refusal",
      withExceptions = AssertionError.class)
  void finishesABacklogPromptlyUnderALeaderThatRefusesClients() {
    ClusterPlan plan = ClusterPlan.createDefault(1);
    Duration honestDuration = measureBacklogDuration(plan);
    Duration faultyDuration =
        measureBacklogDuration(
            plan.withLiar(Principal.ofReplica(0, 0), FaultyBehavior.of(Behavior.REFUSE_CLIENTS)));

    assertThat(faultyDuration).isLessThan(honestDuration.multipliedBy(3).plusSeconds(3));
  }

  /** Returns the simulated time in which an executor runs a backlog, one claim at a time. */
  private static Duration measureBacklogDuration(ClusterPlan plan) {
    var scenario = new Scenario(plan, 1);
    SimulatedCluster cluster = scenario.cluster;
    var startCount = new AtomicInteger();
    var firstCompletion = new CompletableFuture<CommandResult>();
    var executor =
        new ExecutorNode(
            cluster,
            Principal.ofConsumer(1),
            ExecutorOptions.forSharedConsumer(1).withMaxClaimedCommands(1),
            (_, _) -> {
              startCount.incrementAndGet();
              return firstCompletion;
            });
    executor.start();
    cluster.runUntil(Scenario.TIMEOUT, "the executor is active", () -> executor.isActive(0));
    for (int index = 0; index < COMMAND_COUNT; index++) {
      var _ = scenario.awaitResult(scenario.startCommand(0));
    }

    long startNanos = cluster.getQueue().getNowNanos();
    firstCompletion.complete(CommandResult.ofExecuted("done"));
    cluster.runUntil(
        Simulation.PROGRESS_TIMEOUT,
        "every command has started",
        () -> startCount.get() == COMMAND_COUNT);
    return Duration.ofNanos(cluster.getQueue().getNowNanos() - startNanos);
  }
}
