package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.testkit.simulation.DecisionLoad.Kind;
import dev.fenceline.testkit.simulation.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One group whose hosts report contention for their cores. */
final class CpuContentionScenarioTest {
  private static DecisionLoad startLoad(ProtocolVersion version, double rate, double seconds) {
    var load = new DecisionLoad(DecisionLoad.createPlan(1, 2).withInitialVersion(version), 1);
    load.addLoad(Kind.LOCAL, rate, 0, seconds);
    return load;
  }

  private static Host getHost(DecisionLoad load, int index) {
    return load.cluster.listReplicas(0).get(index).getHost();
  }

  private static int getLeaderIndex(DecisionLoad load) {
    return load.cluster.getLeader(0).getPrincipal().index();
  }

  private static long countBlocksInASecond(DecisionLoad load, double startSeconds) {
    load.runUntil(startSeconds);
    long firstCount = load.cluster.getMonitor().getState().getBlockCount();
    load.runUntil(startSeconds + 1);
    return load.cluster.getMonitor().getState().getBlockCount() - firstCount;
  }

  @Test
  void shortensTheIntervalOnlyOnceTheHostIsWellBelowItsThreshold() {
    DecisionLoad load = startLoad(ProtocolVersion.LATEST, 400, 16);
    getHost(load, 0).setCpuCounterRates(30, 10, 0);
    assertThat(countBlocksInASecond(load, 6)).isBetween(26L, 32L);
    getHost(load, 0).setCpuCounterRates(8, 42, 0);
    assertThat(countBlocksInASecond(load, 10)).isBetween(40L, 46L);
    getHost(load, 0).setCpuCounterRates(8, 50, 0);
    assertThat(countBlocksInASecond(load, 14)).isBetween(75L, 90L);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 150})
  void keepsALeaderWithTheLongestIntervalBesidePromptFollowers(int rate) {
    DecisionLoad load = startLoad(ProtocolVersion.LATEST, rate, 60);
    getHost(load, 0).setCpuCounterRates(90, 0, 0);
    load.runUntil(70);

    assertThat(load.listEpochCauses(0)).isEmpty();
    assertThat(load.listSamples(_ -> true)).allMatch(sample -> sample.getCommitSeconds() < 0.2);
  }

  @Test
  void movesTheLeadershipOffAStarvedHostUntilThatRecovers() {
    DecisionLoad load = startLoad(ProtocolVersion.LATEST, 3, 340);
    getHost(load, 0).setCpuCounterRates(0, 40, 30);
    load.runUntil(40);
    assertThat(load.listEpochCauses(0)).isEmpty();
    load.runUntil(70);
    assertThat(load.listEpochCauses(0))
        .contains("epoch=1: the hypervisor takes the leader's CPU time");

    getHost(load, 0).setCpuCounterRates(0, 70, 5);
    load.runUntil(200);
    assertThat(load.cluster.getEpoch(0)).isOne();

    getHost(load, 0).setCpuCounterRates(0, 70, 0);
    load.runUntil(350);
    assertThat(getLeaderIndex(load)).isZero();
    assertThat(load.listSamples(_ -> true)).allMatch(sample -> sample.getCommitSeconds() < 0.5);
  }

  @ParameterizedTest
  @CsvSource({
    // Below the threshold, a saturated host, peers that are hardly better, and an earlier version.
    "V5, 40, 17, 0",
    "V5, 5, 60, 0",
    "V5, 40, 30, 20",
    "V4, 40, 30, 0"
  })
  void keepsTheLeader(
      ProtocolVersion version, int idlePercent, int stolenPercent, int peersStolenPercent) {
    DecisionLoad load = startLoad(version, 3, 100);
    for (int index = 0; index < 7; index++) {
      getHost(load, index)
          .setCpuCounterRates(0, idlePercent, index == 0 ? stolenPercent : peersStolenPercent);
    }
    load.runUntil(100);

    assertThat(load.listEpochCauses(0)).isEmpty();
  }
}
