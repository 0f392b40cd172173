package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExpiryCapScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "CLOCK_TOLERANCE_MS, 60000, 40000, 0",
    "CLOCK_TOLERANCE_MS, 60000, 40000, 1",
    "MAX_ATTEMPT_LIFETIME_MS, 2000, 1800, 0"
  })
  void commitsUnderALeaderWhoseClockIsBehindWithinTheTolerance(
      Setting setting, long value, long skewMs, int group) {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(2).withSetting(setting, value));
    scenario.cluster.getLeader(group).getHost().moveClock(-skewMs);
    scenario.cluster.runFor(Duration.ofMillis(skewMs + 1000));

    scenario.awaitCommit(scenario.startCommit(0, "call", Scenario.createLease("vessel", 0, 1)));

    assertThat(scenario.cluster.getEpoch(group)).isZero();
  }
}
