package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.workload.PortMix;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.RateSchedule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** 48 coordinators offer 600 decisions a second to two groups whose 14 replicas share one core. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class OverloadScenarioTest {
  private static final int SEED = 1;
  private static final int COORDINATOR_COUNT = 48;
  private static final int REPLICAS_PER_CORE = 14;
  private static final int BASE_RATE = 100;
  private static final int BURST_START_SECONDS = 2;
  private static final int BURST_FACTOR = 6;
  private static final int BURST_SECONDS = 18;

  private ProfileLoad load;

  @Test
  void certifiesTwiceTheBaseRateDuringTheBurst() {
    assertThat(load.certifiedCount).isGreaterThan(BURST_SECONDS * BASE_RATE * 2);
  }

  @Test
  void certifiesNineTenthsOfTheAdmittedDecisions() {
    assertThat(load.failedCount).isLessThan(load.certifiedCount / 9);
  }

  @BeforeAll
  void runBurst() {
    var network = new NetworkProfile(200_000, 100_000, 1, 5_000_000_000L, 1 << 16);
    var cluster =
        new SimulatedCluster(
            new ClusterPlan(2, COORDINATOR_COUNT, Map.of(), network, 700_000, Map.of(), Set.of()),
            SEED,
            null);
    cluster.runFor(Duration.ofSeconds(1));
    CpuModel.limitReplicas(cluster, REPLICAS_PER_CORE);
    var burst = new RateSchedule.Change(BURST_START_SECONDS, BURST_SECONDS, BURST_FACTOR);
    var profile =
        new ProfileOptions(
            BASE_RATE,
            BURST_START_SECONDS + BURST_SECONDS,
            SEED,
            new RateSchedule(burst, 1, List.of()),
            new ProfileOptions.MillisRange(500, 1500),
            Map.of(),
            ProfileOptions.HotBerthRole.MIXED,
            0,
            0,
            PortMix.DEFAULTS);
    load = new ProfileLoad(cluster);
    load.scheduleDecisions(profile, "overload");
    cluster.runFor(Duration.ofSeconds(BURST_START_SECONDS));
    load.certifiedCount = 0;
    cluster.runFor(Duration.ofSeconds(BURST_SECONDS));
  }
}
