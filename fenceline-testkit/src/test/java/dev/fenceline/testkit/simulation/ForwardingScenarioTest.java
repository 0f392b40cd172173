package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts that a home sends to its participants. Group 0 is the home. */
final class ForwardingScenarioTest {
  private static final Duration PROMPT_DURATION = Duration.ofMillis(60);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(3));
  private final SimulatedCluster cluster = scenario.cluster;
  private int decisionCount;

  @Test
  void settlesWithoutTheCoordinator() {
    commitLease();
    cluster.getCoordinator(0).kill();
    awaitApplied(PROMPT_DURATION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void settlesPromptlyWhenALeaderFailsWithTheVerdictInFlight(int group) {
    Runnable stopDropping = dropVerdicts(cluster.getLeader(0).getPrincipal());
    commitLease();
    cluster.getLeader(group).kill();
    stopDropping.run();
    cluster.runUntil(Scenario.TIMEOUT, "the epoch changes", () -> cluster.getEpoch(group) > 0);
    awaitApplied(PROMPT_DURATION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void bypassesALeaderThatWithholdsVerdicts(int group) {
    Principal leader = cluster.getLeader(group).getPrincipal();
    scenario.dropFrames(
        (sender, receiver, _) ->
            sender.isReplicaOf(0)
                && receiver.isReplicaOf(1)
                && (sender.equals(leader) || receiver.equals(leader)));
    for (int count = 0; count < 5; count++) {
      commitLease();
      awaitApplied(Duration.ofSeconds(2));
    }

    commitLease();
    awaitApplied(PROMPT_DURATION);
  }

  @Test
  void bypassesAParticipantLeaderThatIgnoresVerdicts() {
    Principal leader = cluster.getLeader(1).getPrincipal();
    scenario.dropFrames((sender, receiver, _) -> sender.isReplicaOf(0) && receiver.equals(leader));

    for (int count = 0; count < 5; count++) {
      commitLease();
      awaitApplied(Duration.ofMillis(1_750));
    }
  }

  @Test
  void deposesAParticipantsLeaderThatOrdersNoVerdict() {
    Principal leader = cluster.getLeader(1).getPrincipal();
    scenario.dropFrames(
        (sender, receiver, frame) ->
            receiver.equals(leader)
                && sender.role() == Principal.Role.REPLICA
                && (sender.group() == 0 || frame.hasSubmit()));
    commitLease();

    awaitApplied(Scenario.TIMEOUT);
    assertThat(cluster.getEpoch(1)).isEqualTo(1);
  }

  @Test
  void keepsAReservationThatLaterVerdictsOmit() {
    Runnable stopDropping = dropVerdicts(cluster.getLeader(0).getPrincipal());
    commitLease();
    stopDropping.run();
    commitLease();
    cluster.runFor(PROMPT_DURATION);

    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isEqualTo(1);
    assertThat(scenario.readHolders(1, 1)).hasSize(2);
  }

  @Test
  void ordersAClientsNextCommitAfterOneWhoseVerdictIsWithheld() {
    cluster.listReplicas(0).forEach(node -> node.getHost().moveClock(200));
    dropVerdicts(cluster.getLeader(0).getPrincipal());
    Decision next =
        cluster
            .getCoordinator(0)
            .getClient()
            .launch(
                new DecisionId(ClusterPlan.getZone(1), Scenario.createId("next").date(), "next"),
                List.of(Scenario.createLease("next", 1)));
    scenario.awaitResult(next.awaitSpeculations());

    long timestamp = commitLease().commitTimestamp();

    assertThat(scenario.awaitCommit(next.commit()).commitTimestamp()).isGreaterThan(timestamp);
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isEqualTo(1);
  }

  @Test
  void deposesAHomeLeaderThatNeverOrdersTheCommit() {
    Principal leader = cluster.getLeader(0).getPrincipal();
    scenario.dropFrames((_, receiver, frame) -> receiver.equals(leader) && frame.hasSubmit());

    commitLease();
    assertThat(cluster.getEpoch(0)).isEqualTo(1);
  }

  @Test
  void needsOneRetryForAnyClockLeadWhileVerdictsAreWithheld() {
    cluster.listReplicas(0).forEach(node -> node.getHost().moveClock(30_000));
    dropVerdicts(cluster.getLeader(0).getPrincipal());

    assertThat(commitLease().attemptCount()).isEqualTo(2);
  }

  private Runnable dropVerdicts(Principal source) {
    return scenario.dropFrames(
        (sender, _, frame) ->
            sender.equals(source) && frame.getCertifiedResults().getVerdictsCount() > 0);
  }

  /** Commits a lease of a new window in groups 0 and 1. */
  private Outcome.Committed commitLease() {
    long start = 10L * ++decisionCount;
    return scenario.awaitCommit(
        scenario.startCommit(
            0,
            "call-" + start,
            Branch.of(
                new Effect.AcquireLease(Scenario.getBerth(0), start, start + 10, "a"),
                new Effect.AcquireLease(Scenario.getBerth(1), start, start + 10, "a"))));
  }

  private void awaitApplied(Duration timeout) {
    cluster.runUntilClear(timeout, cluster.getMonitor().getState()::findUnappliedEffect);
  }
}
