package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockPacingScenarioTest {
  private final List<Long> latenciesMs = new ArrayList<>();
  private int choiceCount;

  @ParameterizedTest
  @CsvSource({
    "V5, 0, 0, 75, 91",
    "V5, 9, 0, 75, 91",
    "V5, 30, 25, 75, 91",
    "V5, 20, 17, 37, 52",
    "V5, 20, 10, 25, 36",
    "V4, 90, 0, 75, 91"
  })
  void makesOneBlockInEachIntervalForTwoBusyCoordinators(
      ProtocolVersion version,
      int waitPercent,
      int idlePercent,
      long minBlockCount,
      long maxBlockCount) {
    SimulatedCluster cluster =
        new Scenario(ClusterPlan.createDefault(1).withInitialVersion(version)).cluster;
    cluster.getCoordinator(1).getHost().moveClock(2);
    cluster.getLeader(0).getHost().setCpuCounterRates(waitPercent, idlePercent, 0);
    scheduleDecisions(cluster, 2000, 4);
    cluster.runFor(Duration.ofSeconds(3));

    long firstBlockCount = cluster.getMonitor().getState().getBlockCount();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getMonitor().getState().getBlockCount() - firstBlockCount)
        .isBetween(minBlockCount, maxBlockCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 80})
  void commitsTheDesignLoadInTwoRoundTripsBetweenFourSites(long roundTripMs) {
    SimulatedCluster cluster = new Scenario(ClusterPlan.createDefault(2)).cluster;
    List<Principal> principals = cluster.listNodes().stream().map(Node::getPrincipal).toList();
    for (Principal source : principals) {
      List<Principal> remote =
          principals.stream().filter(other -> getSite(other) != getSite(source)).toList();
      cluster.getNetwork().delayLinks(List.of(source), remote, (roundTripMs - 1) * 500_000);
    }
    cluster.runFor(Duration.ofSeconds(10));
    scheduleDecisions(cluster, 400, 20);

    cluster.runFor(Duration.ofSeconds(36));

    assertThat(latenciesMs).hasSize(choiceCount).hasSizeGreaterThan(7000);
    latenciesMs.sort(null);
    assertThat(latenciesMs.get(choiceCount / 2)).isLessThan(roundTripMs * 7 / 3 + 5);
  }

  /** The coordinators are in the leaders' site. */
  private static int getSite(Principal principal) {
    return principal.role() == Principal.Role.REPLICA ? principal.index() % 4 : 0;
  }

  private void scheduleDecisions(SimulatedCluster cluster, int rate, int seconds) {
    DecisionSource source =
        new ProfileWorkload(cluster.getConfig(), ProfileOptions.createPort(rate, seconds, 1), "run")
            .openAllSources(0);
    for (PlannedDecision next = source.readDecision(); next != null; next = source.readDecision()) {
      PlannedDecision plan = next;
      if (plan.action() == PlannedDecision.Action.COMMIT) {
        choiceCount++;
        cluster.getQueue().schedule(plan.launchNanos(), () -> launchDecision(cluster, plan));
      }
    }
  }

  private void launchDecision(SimulatedCluster cluster, PlannedDecision plan) {
    FencelineClient client = cluster.getCoordinator(plan.coordinator()).getClient();
    Decision decision =
        client.launch(client.createDecisionId(plan.home(), plan.name()), plan.branches());
    cluster.getQueue().schedule(plan.thinkNanos(), () -> commitDecision(cluster, decision));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void commitDecision(SimulatedCluster cluster, Decision decision) {
    long startNanos = cluster.getQueue().getNowNanos();
    decision
        .commit(decision.getBranchIds(), Duration.ofSeconds(10), CertificateFormat.VOTES)
        .thenAccept(
            outcome -> {
              if (!(outcome instanceof Outcome.Unknown)) {
                latenciesMs.add((cluster.getQueue().getNowNanos() - startNanos) / 1_000_000);
              }
            });
  }
}
