package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The latency of cross-group commits, at 100 a second, while leaders fail, restart and slow down.
 */
final class FailoverScenarioTest {
  /** Below the client's shortest timeout, so no step of the recovery can have waited for one. */
  private static final Duration MAX_FAILOVER_LATENCY = Duration.ofMillis(70);

  private Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final List<CompletableFuture<Duration>> latencies = new ArrayList<>();
  private BiFunction<String, Branch, CompletableFuture<Outcome>> startCommit =
      (name, branch) -> scenario.startCommit(0, name, branch);
  private int decisionCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void waitsForNoTimeoutAfterLeaderIsKilled(int group) {
    runLoad(50);
    scenario.cluster.getLeader(group).kill();
    runLoad(50);
    assertThat(takeWorstLatency()).isLessThan(MAX_FAILOVER_LATENCY);
  }

  @Test
  void endsRollingRestartUnderPreferredLeaders() {
    for (int index = Quorums.GROUP_SIZE - 1; index >= 0; index--) {
      List<ReplicaNode> replicas =
          List.of(scenario.cluster.getReplica(0, index), scenario.cluster.getReplica(1, index));
      replicas.forEach(node -> node.getProcess().execute(node.getReplica()::startHandover));
      runLoad(5);
      replicas.forEach(Node::kill);
      runLoad(10);
      replicas.forEach(Node::start);
      runLoad(30);
    }
    assertThat(takeWorstLatency()).isLessThan(MAX_FAILOVER_LATENCY);
    scenario.cluster.runFor(Duration.ofMillis(33_500));
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(7);
    assertThat(scenario.cluster.getEpoch(1)).as("returns are staggered").isEqualTo(1);
    scenario.cluster.runFor(Duration.ofSeconds(2));
    assertThat(scenario.cluster.getEpoch(1)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5, false", "10, false", "0, true", "5, true", "10, true"})
  void leavesSlowLinkButIgnoresDelayBetweenSites(int siteDelayMs, boolean isParallel) {
    startCommit = isParallel ? scenario::startParallelCommit : scenario::startHomeLastCommit;
    List<Principal> members = scenario.listPrincipals(0);
    for (Principal source : members) {
      delayLinks(
          source,
          members.stream().filter(other -> other.index() / 2 != source.index() / 2).toList(),
          siteDelayMs);
    }
    scenario.cluster.runFor(Duration.ofSeconds(20));
    runSequentialLoad(100);
    Duration healthyMedian = getMedianLatency();
    Duration healthyWorst = takeWorstLatency();
    assertThat(scenario.cluster.getEpoch(0)).isZero();

    delayLinks(
        members.getFirst(),
        scenario.cluster.listNodes().stream().map(Node::getPrincipal).toList(),
        15);
    scenario.cluster.runFor(Duration.ofSeconds(10));
    runSequentialLoad(100);
    assertThat(getMedianLatency()).isLessThan(healthyMedian.multipliedBy(11).dividedBy(10));
    // One random delay in either group is a large part of a single round, but below the slow
    // link's.
    assertThat(takeWorstLatency())
        .isLessThan(
            isParallel ? healthyMedian.plusMillis(15) : healthyWorst.multipliedBy(5).dividedBy(4));
    scenario.cluster.runFor(Duration.ofSeconds(60));
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(1);
  }

  /** The client uses the relay, where the slow replica's replies arrive during later launches. */
  @Test
  void leavesSlowLinkWhileCommitsOverlap() {
    scenario.cluster.runFor(Duration.ofSeconds(20));
    runSteadyLoad();
    Duration healthyMedian = getMedianLatency();
    Duration healthyWorst = takeWorstLatency();

    delayLinks(
        Principal.ofReplica(0, 0),
        scenario.cluster.listNodes().stream().map(Node::getPrincipal).toList(),
        15);
    scenario.cluster.runFor(Duration.ofSeconds(10));
    runSteadyLoad();
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(1);
    assertThat(getMedianLatency()).isLessThan(healthyMedian.multipliedBy(11).dividedBy(10));
    assertThat(takeWorstLatency()).isLessThan(healthyWorst.multipliedBy(5).dividedBy(4));
  }

  @Test
  void givesLiarsThatSteerTheChoiceNoEpoch() {
    FaultyBehavior behavior = FaultyBehavior.of(Behavior.STEER_LEADER);
    scenario =
        new Scenario(
            ClusterPlan.createDefault(2)
                .withLiar(Principal.ofReplica(0, 3), behavior)
                .withLiar(Principal.ofReplica(0, 5), behavior));
    scenario.cluster.runFor(Duration.ofSeconds(40));
    runLoad(20);
    scenario.changeLeader(0);
    runLoad(20);
    assertThat(takeWorstLatency()).isLessThan(MAX_FAILOVER_LATENCY);
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(1);
  }

  /** A quorum of exactly 5 hides no follower's pause. */
  @Test
  void waitsForAFollowersPauseOnlyAfterTheLossOfASite() {
    runLoadWithAPausedFollower();
    assertThat(takeWorstLatency()).isLessThan(MAX_FAILOVER_LATENCY);

    scenario.cluster.listReplicas(0).subList(5, 7).forEach(Node::kill);
    runLoadWithAPausedFollower();
    assertThat(takeWorstLatency()).isGreaterThan(Duration.ofMillis(90));
  }

  /** Pauses one follower for 100 ms. */
  private void runLoadWithAPausedFollower() {
    runLoad(200);
    latencies.clear();
    scenario.cluster.getReplica(0, 3).getProcess().pause();
    runLoad(10);
    scenario.cluster.getReplica(0, 3).getProcess().resume();
    runLoad(10);
  }

  private void delayLinks(Principal source, List<Principal> destinations, int delayMs) {
    scenario
        .cluster
        .getNetwork()
        .delayLinks(List.of(source), destinations, Duration.ofMillis(delayMs).toNanos());
  }

  private void runLoad(int count) {
    for (int index = 0; index < count; index++) {
      String name = "failover-" + decisionCount++;
      long startNanos = scenario.cluster.getQueue().getNowNanos();
      Branch branch =
          Branch.of(
              new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane-" + index % 8, name),
              new Effect.ExternalCommand(ClusterPlan.getZone(1) + "/crane-" + index % 8, name));
      latencies.add(
          startCommit
              .apply(name, branch)
              .thenApply(
                  outcome -> {
                    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
                    return Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos);
                  }));
      scenario.cluster.runFor(Duration.ofMillis(10));
    }
  }

  /** Keeps only the latencies from after the client has switched to the relay. */
  private void runSteadyLoad() {
    runLoad(600);
    latencies.clear();
    runLoad(1_000);
  }

  private void runSequentialLoad(int count) {
    for (int index = 0; index < count; index++) {
      runLoad(1);
      scenario.awaitResult(latencies.getLast());
      scenario.cluster.runFor(Duration.ofMillis(50));
    }
  }

  private Duration getMedianLatency() {
    return latencies.stream()
        .map(scenario::awaitResult)
        .sorted()
        .toList()
        .get(latencies.size() / 2);
  }

  private Duration takeWorstLatency() {
    Duration worst = Collections.max(latencies.stream().map(scenario::awaitResult).toList());
    latencies.clear();
    return worst;
  }
}
