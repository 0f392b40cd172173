package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 0 loses its quorum, and group 1 must go on. */
final class OutageScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void commitsDisjointLeaseBesideReservationInDoubt() {
    cluster.listReplicas(0).forEach(node -> node.getHost().moveClock(200));
    scenario.dropFrames((_, _, frame) -> frame.getCertifiedResults().getVerdictsCount() > 0);
    Outcome.Committed first =
        scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("a", 0, 1)));
    cluster.listReplicas(0).forEach(Node::kill);

    DecisionId id = new DecisionId(ClusterPlan.getZone(1), Scenario.createId("x").date(), "second");
    Branch branch = Branch.of(new Effect.AcquireLease(Scenario.getBerth(1), 10, 20, "b"));
    CompletableFuture<Outcome> second =
        cluster.getCoordinator(1).launch(id, List.of(branch)).commit(Duration.ofMillis(500));

    assertThat(scenario.awaitCommit(second).commitTimestamp())
        .isGreaterThan(first.commitTimestamp());
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesNothingForHomeWithoutQuorum(boolean isPaused) {
    Decision decision =
        cluster
            .getCoordinator(0)
            .getClient()
            .launch(Scenario.createId("call"), List.of(Scenario.createLease("a", 0, 1)));
    scenario.awaitResult(decision.awaitSpeculations());
    List<ReplicaNode> failed = cluster.listReplicas(0).subList(0, 3);
    failed.forEach(isPaused ? node -> node.getProcess().pause() : Node::kill);
    CompletableFuture<Outcome> unanswered = scenario.startCommand(0);
    cluster.runFor(Duration.ofMillis(isPaused ? 300 : 20));

    CompletableFuture<Outcome> call = decision.commit();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isZero();

    failed.forEach(isPaused ? node -> node.getProcess().resume() : Node::start);
    scenario.awaitCommit(call);
    scenario.awaitCommit(unanswered);
  }

  @Test
  void delaysOnlyTheDeliveryOnResourcesInDoubt() {
    OutageStudy study =
        new OutageStudy(
            1,
            OutageStudy.Failure.KILL_THREE,
            Duration.ofSeconds(5),
            Map.of(Setting.RESERVATION_QUOTA_BYTES, 320L << 10));

    assertThat(study.independentCount).isPositive();
    assertThat(study.delayedIndependentCount).isZero();
    assertThat(study.waitingResources).isNotEmpty().isSubsetOf(study.reservedResources);
  }
}
