package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RetentionScenarioTest {
  private static final long HOUR_MS = 3_600_000;

  private Scenario scenario =
      new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETENTION_SECONDS, 20));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunesByElapsedTimeWhileAllClocksAreAhead(boolean isRestarted) {
    SimulatedCluster cluster = scenario.cluster;
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    if (isRestarted) {
      cluster.listReplicas(0).forEach(Node::kill);
    }
    cluster.listReplicas(0).forEach(node -> node.getHost().moveClock(HOUR_MS));
    if (isRestarted) {
      cluster.listReplicas(0).forEach(Node::start);
    }

    scenario.commitCommands(0, 10, Duration.ofSeconds(1));
    assertThat(isFirstVersionPruned()).isFalse();

    scenario.commitCommands(0, 15, Duration.ofSeconds(1));
    assertThat(isFirstVersionPruned()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A replica's time catches up with its wall clock by 1 s in 8",
      withExceptions = AssertionError.class)
  void keepsTheWholeRetentionWhileAllClocksStayAhead() {
    scenario =
        new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETENTION_SECONDS, 320));
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    scenario.cluster.listReplicas(0).forEach(node -> node.getHost().moveClock(HOUR_MS));

    scenario.commitCommands(0, 62, Duration.ofSeconds(5));

    assertThat(isFirstVersionPruned()).isFalse();
  }

  /**
   * The idle periods add up to more than the threshold, and each restart starts from a past time.
   */
  @Test
  void keepsPruningWhenThreeReplicasRestartAfterEachIdlePeriod() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1).withSetting(Setting.CLOCK_JUMP_THRESHOLD_SECONDS, 320));
    for (int period = 0; period < 3; period++) {
      scenario.commitCommands(0, 5, Duration.ofSeconds(1));
      scenario.cluster.runFor(Duration.ofSeconds(200));
      for (ReplicaNode replica : scenario.cluster.listReplicas(0).subList(1, 4)) {
        replica.kill();
        replica.start();
      }
    }
    scenario.commitCommands(0, 5, Duration.ofSeconds(1));

    assertThat(scenario.cluster.getLeader(0).getStatus().getPruningPausedAtSequence()).isZero();
  }

  private boolean isFirstVersionPruned() {
    String resource = ClusterPlan.getZone(0) + "/crane";
    return scenario
        .awaitResult(scenario.cluster.getCoordinator(0).getClient().readHistory(resource, 1, 1))
        .isPruned();
  }
}
