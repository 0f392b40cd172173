package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.PortMix;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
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

  private SimulatedCluster cluster;
  private int certifiedCount;
  private int failedCount;

  @Test
  void certifiesAtLeastHalfOfTheBaseRateDuringTheBurst() {
    assertThat(certifiedCount).isGreaterThan(BURST_SECONDS * BASE_RATE / 2);
  }

  @Test
  void certifiesNineTenthsOfTheAdmittedDecisions() {
    assertThat(failedCount).isLessThan(certifiedCount / 9);
  }

  @BeforeAll
  void runBurst() {
    var network = new NetworkProfile(200_000, 100_000, 1, 5_000_000_000L, 1 << 16);
    cluster =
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
    DecisionSource source =
        new ProfileWorkload(cluster.getConfig(), profile, "overload").openAllSources(0);
    for (PlannedDecision next = source.readDecision(); next != null; next = source.readDecision()) {
      PlannedDecision plan = next;
      cluster.getQueue().schedule(plan.launchNanos(), () -> launchDecision(plan));
    }
    cluster.runFor(Duration.ofSeconds(BURST_START_SECONDS));
    certifiedCount = 0;
    cluster.runFor(Duration.ofSeconds(BURST_SECONDS));
  }

  private void launchDecision(PlannedDecision plan) {
    FencelineClient client = cluster.getCoordinator(plan.coordinator()).getClient();
    try {
      Decision decision =
          client.launch(client.createDecisionId(plan.home(), plan.name()), plan.branches());
      cluster.getQueue().schedule(plan.thinkNanos(), () -> commitDecision(decision));
    } catch (FencelineException refusal) {
      if (refusal.getCode() != FencelineException.Code.RESOURCE_EXHAUSTED) {
        throw refusal;
      }
    }
  }

  private void commitDecision(Decision decision) {
    var _ =
        decision
            .commit(
                decision.getBranchIds(), ClientOptions.DEFAULTS.timeout(), CertificateFormat.VOTES)
            .whenComplete(
                (outcome, _) -> {
                  if (outcome instanceof Outcome.Certified) {
                    certifiedCount++;
                  } else {
                    failedCount++;
                  }
                });
  }
}
