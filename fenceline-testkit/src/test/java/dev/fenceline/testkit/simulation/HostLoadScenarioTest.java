package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.HostLoad;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader, replica 0, whose hypervisor withholds CPU time. */
final class HostLoadScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));

  private void recordLoad(int replicaIndex, int busyPercent, int stealPercent) {
    scenario
        .cluster
        .listReplicas(0)
        .get(replicaIndex)
        .getReplica()
        .recordHostLoad(
            HostLoad.newBuilder()
                .setBusyPercent(busyPercent)
                .setStealPercent(stealPercent)
                .build());
    scenario.commitCommands(0, 2, Duration.ofMillis(200));
  }

  @BeforeEach
  void passMinimumEpochAge() {
    scenario.cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void handsOverAfterTwoConsecutiveSamples() {
    recordLoad(1, 30, 1);
    recordLoad(0, 80, 25);
    recordLoad(0, 60, 2);
    recordLoad(0, 80, 25);
    assertThat(scenario.cluster.getEpoch(0)).isZero();
    recordLoad(0, 80, 25);
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(1);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the leader is busy but not starved, 100, 0, 30, 0",
    "the leader is overloaded, 100, 20, 65, 2",
    "the leader is nearly idle, 20, 25, 5, 0",
    "every follower is starved too, 80, 25, 35, 20"
  })
  void keepsTheLeadership(
      String reason,
      int busyPercent,
      int stealPercent,
      int followerBusyPercent,
      int followerStealPercent) {
    for (int index = 1; index < Quorums.GROUP_SIZE; index++) {
      recordLoad(index, followerBusyPercent, followerStealPercent);
    }
    for (int count = 0; count < 3; count++) {
      recordLoad(0, busyPercent, stealPercent);
    }
    assertThat(scenario.cluster.getEpoch(0)).as(reason).isZero();
  }
}
