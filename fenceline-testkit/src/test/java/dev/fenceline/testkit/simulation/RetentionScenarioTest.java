package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RetentionScenarioTest {
  private static final long HOUR_MS = 3_600_000;

  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETENTION_SECONDS, 20));
  private final SimulatedCluster cluster = scenario.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunesByElapsedTimeWhileAllClocksAreAhead(boolean isRestarted) {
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

  private boolean isFirstVersionPruned() {
    String resource = ClusterPlan.getZone(0) + "/crane";
    return scenario
        .awaitResult(cluster.getCoordinator(0).getClient().readHistory(resource, 1, 1))
        .isPruned();
  }
}
