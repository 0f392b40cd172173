package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Leaders that stay below every timeout, at 50 decisions a second. */
final class SlowLeaderScenarioTest {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  @ParameterizedTest
  @EnumSource(names = {"DELAY_BLOCKS", "DELAY_REQUESTS", "DELAY_DIRECT_REQUESTS"})
  void returnsToTwiceTheHealthyLatency(Behavior behavior) {
    Duration healthy = measureWorstLatency(new Scenario(ClusterPlan.createDefault(1)));
    Scenario scenario =
        new Scenario(
            ClusterPlan.createDefault(1)
                .withLiar(Principal.ofReplica(0, 0), FaultyBehavior.of(behavior)));
    runLoad(scenario, 900);
    assertThat(measureWorstLatency(scenario)).isLessThan(healthy.multipliedBy(2));
  }

  @Test
  void keepsHonestLeaderThatStallsForAThirdOfTheTime() {
    NetworkProfile network = new NetworkProfile(1_000_000, 500_000, 1, 5_000_000_000L, 4096);
    Scenario scenario =
        new Scenario(
            new ClusterPlan(
                1,
                2,
                Map.of(Setting.MAX_BLOCK_INTERVAL_US, 16_000L),
                network,
                2_000_000,
                Map.of(),
                Set.of()));
    SimulatedProcess leader = scenario.cluster.getLeader(0).getProcess();
    for (int cycle = 0; cycle < 100; cycle++) {
      runLoad(scenario, 10);
      leader.pause();
      runLoad(scenario, 5);
      leader.resume();
    }
    assertThat(scenario.cluster.getEpoch(0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 90", "true, 90"})
  void keepsHonestLeaderWhileACoordinatorAnnouncesFlushesThatItOmits(
      boolean isSentToLeader, int waitPercent) {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    scenario.cluster.getLeader(0).getHost().setCpuCounterRates(waitPercent, 0, 0);
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    for (int cycle = 0; cycle < 600; cycle++) {
      submitAbort(scenario, replicas.subList(0, 1), "announcing-" + cycle, 1_000_000);
      scenario.cluster.runFor(Duration.ofMillis(2));
      submitAbort(scenario, replicas.subList(isSentToLeader ? 0 : 1, 7), "timed-" + cycle, 0);
      scenario.cluster.runFor(Duration.ofMillis(29));
    }
    assertThat(scenario.cluster.getEpoch(0)).isZero();
  }

  private static void submitAbort(
      Scenario scenario, List<ReplicaNode> receivers, String name, int nextFlushUs) {
    Node sender = scenario.cluster.getCoordinator(0);
    Request.Builder request = Request.newBuilder();
    request.getAbortBuilder().setDecision(Scenario.createId(name).toKey());
    Keyring keyring = scenario.cluster.createKeyring(sender.getPrincipal());
    Submit.Builder submit =
        Submit.newBuilder()
            .setBatch(Batches.signBatch(keyring, 0, List.of(request.build())).batch())
            .setNextFlushUs(nextFlushUs);
    scenario.sendFrame(sender, receivers, Frame.newBuilder().setSubmit(submit).build());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static void runLoad(Scenario scenario, int decisionCount) {
    for (int count = 0; count < decisionCount; count++) {
      scenario.startCommand(0);
      scenario.cluster.runFor(INTERVAL);
    }
  }

  private static Duration measureWorstLatency(Scenario scenario) {
    List<Duration> latencies = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      scenario.cluster.runFor(INTERVAL);
      latencies.add(scenario.measureCommit(0));
    }
    return Collections.max(latencies);
  }
}
