package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DeliveryReport;
import dev.fenceline.protocol.wire.Frame;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Attempts on which all groups vote at once. Group 0 is the home. */
final class ParallelScenarioTest {
  private static final Duration PROMPT_DURATION = Duration.ofMillis(60);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(3));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void returnsTheVotesBeforeTheHomeHasSeenThemAndLaterTheSameOutcomeInFormat1()
      throws InvalidCertificateException {
    Runnable reconnectGroups = separateGroups();
    Outcome.Committed committed =
        scenario.awaitCommit(
            scenario.startParallelCommit("call", Scenario.createLease("a", 0, 1, 2)));
    var lookup = cluster.getCoordinator(1).getClient().readOutcome(committed.decision());
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(lookup).isNotDone();

    reconnectGroups.run();
    Certificate recorded = scenario.awaitResult(lookup).orElseThrow().certificate();
    var verifier =
        new CertificateVerifier(cluster.getConfig(), cluster.createKeyring(Principal.OPERATOR));
    assertThat(committed.certificate().getFormatVersion()).isEqualTo(2);
    assertThat(verifier.verifyAnyFormat(committed.certificate()).result().getVerdict().getOutcome())
        .isEqualTo(verifier.verifyCertificate(recorded).result().getVerdict().getOutcome());
  }

  @Test
  void keepsTheWinnerPastTheExpiryAndLeaderChangesAgainstAnAbortAndAStandby() {
    Runnable reconnectGroups = separateGroups();
    Outcome.Committed committed =
        scenario.awaitCommit(scenario.startParallelCommit("call", Scenario.createLease("a", 0, 1)));
    cluster.getCoordinator(0).kill();
    cluster.runFor(Duration.ofSeconds(5));
    scenario.changeLeader(0);
    scenario.changeLeader(1);
    var abort = cluster.getCoordinator(1).getClient().abort(committed.decision());
    var rival = scenario.startCommit(1, "call", Scenario.createLease("b", 2));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(abort).isNotDone();
    assertThat(rival).isNotDone();

    reconnectGroups.run();
    assertThat(scenario.awaitCommit(abort).branchId()).isEqualTo(committed.branchId());
    assertThat(scenario.awaitResult(rival)).isInstanceOf(Outcome.Conflict.class);
    scenario.awaitSettlement();
  }

  @Test
  @ExpectedToFail(
      value = "The participant's vote may have committed the attempt, and only it can tell",
      withExceptions = CompletionException.class)
  void answersALookupFromTheHomeGroupAloneWhileAnAttemptAwaitsAVote() {
    scenario.dropFrames((_, receiver, frame) -> receiver.group() == 1 && frame.hasSubmit());
    var _ = scenario.startParallelCommit("call", Scenario.createLease("a", 0, 1));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getLeader(0).getStatus().getReservationCount()).isOne();

    var lookup = cluster.getCoordinator(1).getClient().readOutcome(Scenario.createId("call"));

    cluster.runFor(Duration.ofSeconds(5));
    assertThat(lookup).isDone();
    if (lookup.isCompletedExceptionally()) {
      assertThat(lookup.exceptionNow()).hasMessageContaining("waiting for 5 answers from group=0");
    }
    assertThat(lookup.join()).isEmpty();
  }

  @Test
  void passesOverABranchThatAParticipantRejectsInTheSameRound() {
    scenario.awaitCommit(scenario.startCommit(0, "earlier", Scenario.createLease("x", 1)));
    scenario.awaitSettlement();
    separateGroups();
    Outcome.Committed committed =
        scenario.awaitCommit(
            scenario.startParallelCommit(
                "call", Scenario.createLease("a", 1), Scenario.createLease("a", 0)));
    assertThat(committed.branchIndex()).hasValue(1);
    assertThat(committed.attemptCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void releasesAnAttemptWhoseCoordinatorFailsBeforeItReachesEveryGroup(int group) {
    Principal coordinator = cluster.getCoordinator(0).getPrincipal();
    scenario.dropFrames(
        (sender, receiver, frame) ->
            sender.equals(coordinator) && receiver.group() == group && frame.hasSubmit());
    var _ = scenario.startParallelCommit("call", Scenario.createLease("a", 0, 1, 2));
    cluster.runFor(PROMPT_DURATION);
    assertThat(cluster.getLeader(1 - group).getStatus().getReservationCount()).isEqualTo(1);
    cluster.getCoordinator(0).kill();

    scenario.awaitCommit(scenario.startCommit(1, "call", Scenario.createLease("b", 0, 1, 2)));
    assertThat(scenario.readHolders(1, 2)).containsExactly("b");
    assertThat(cluster.getEpoch(0) + cluster.getEpoch(1)).isZero();
  }

  @Test
  void commitsOnTheHomesReservedResourceWhileAParticipantIsUnreachable() {
    scenario.dropFrames((_, receiver, frame) -> receiver.group() == 1 && frame.hasSubmit());
    var stalled = scenario.startParallelCommit("stalled", createCommands(0, 1));
    cluster.runFor(Duration.ofSeconds(1));

    var next = scenario.startParallelCommit("next", createCommands(0, 2));
    cluster.runFor(PROMPT_DURATION.multipliedBy(2));
    assertThat(next.getNow(null)).isInstanceOf(Outcome.Committed.class);
    assertThat(stalled).isNotDone();
    Outcome abort =
        scenario.awaitResult(
            cluster.getCoordinator(1).getClient().abort(Scenario.createId("stalled")));
    assertThat(((Outcome.Unknown) abort).reason()).contains("participants' votes");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ordersAClientsNextCommitAfterOneThatOnlyTheVotesProve(int laggingGroup) {
    cluster.listReplicas(1 - laggingGroup).forEach(node -> node.getHost().moveClock(200));
    separateGroups();
    DecisionId nextId =
        new DecisionId(ClusterPlan.getZone(laggingGroup), Scenario.createId("next").date(), "next");
    Decision next =
        cluster.getCoordinator(0).getClient().launch(nextId, List.of(createCommands(laggingGroup)));
    scenario.awaitResult(next.awaitSpeculations());

    long timestamp =
        scenario
            .awaitCommit(scenario.startParallelCommit("call", createCommands(0, 1)))
            .commitTimestamp();
    assertThat(scenario.awaitCommit(next.commit()).commitTimestamp()).isGreaterThan(timestamp);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void needsOneRetryForAnyClockLead(int leadingGroup) {
    cluster.listReplicas(leadingGroup).forEach(node -> node.getHost().moveClock(30_000));
    separateGroups();
    assertThat(
            scenario
                .awaitCommit(scenario.startParallelCommit("call", createCommands(0, 1)))
                .attemptCount())
        .isEqualTo(2);
  }

  @Test
  void settlesWithoutTheCoordinator() {
    scenario.awaitCommit(scenario.startParallelCommit("call", createCommands(0, 1, 2)));
    cluster.getCoordinator(0).kill();
    awaitApplied(PROMPT_DURATION);
  }

  @Test
  void ordersVotesWithoutTheLingerOfVerdicts() {
    Scenario lingering =
        new Scenario(ClusterPlan.createDefault(2).withSetting(Setting.FINALIZE_LINGER_MS, 400));
    lingering.awaitCommit(lingering.startParallelCommit("call", createCommands(0, 1)));
    lingering.cluster.runUntilClear(
        Duration.ofMillis(15), lingering.cluster.getMonitor().getState()::findUnappliedEffect);
  }

  @Test
  void bypassesALeaderThatWithholdsVotes() {
    Principal leader = cluster.getLeader(1).getPrincipal();
    scenario.dropFrames((sender, receiver, _) -> sender.equals(leader) && receiver.isReplicaOf(0));
    for (int index = 0; index < 5; index++) {
      scenario.awaitCommit(scenario.startParallelCommit("call-" + index, createCommands(0, 1)));
      awaitApplied(Duration.ofSeconds(2));
    }
    scenario.awaitCommit(scenario.startParallelCommit("last", createCommands(0, 1)));
    awaitApplied(PROMPT_DURATION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deposesALeaderThatWithholdsVerdictsOrVotes(int group) {
    Principal leader = cluster.getLeader(group).getPrincipal();
    scenario.dropFrames((sender, _, frame) -> sender.equals(leader) && frame.hasCertifiedResults());
    commitForTenSeconds(() -> {});
    assertThat(cluster.getEpoch(group)).isPositive();
    assertThat(cluster.getEpoch(1 - group)).isZero();
  }

  @Test
  void keepsALeaderThatTwoLiarsOfAnotherGroupAccuse() {
    Principal accused = cluster.getLeader(1).getPrincipal();
    List<ReplicaNode> home = cluster.listReplicas(0);
    Set<Principal> reporters = new HashSet<>();
    scenario.dropFrames(
        (sender, receiver, frame) -> {
          if (receiver.isReplicaOf(1) && frame.hasDeliveryReport()) {
            reporters.add(sender);
          }
          return sender.equals(accused) && receiver.index() < 2 && frame.hasCertifiedResults();
        });
    Frame accusation =
        Frame.newBuilder()
            .setDeliveryReport(
                DeliveryReport.newBuilder()
                    .setGroup(1)
                    .addAllSequences(Collections.nCopies(Quorums.GROUP_SIZE, 0L)))
            .build();

    commitForTenSeconds(
        () ->
            home.subList(0, 2)
                .forEach(liar -> scenario.sendFrame(liar, cluster.listReplicas(1), accusation)));
    assertThat(reporters).hasSize(Quorums.GROUP_SIZE);
    assertThat(cluster.getEpoch(1)).isZero();
  }

  private void commitForTenSeconds(Runnable afterEachCommit) {
    for (int index = 0; index < 100; index++) {
      scenario.awaitCommit(scenario.startParallelCommit("call-" + index, createCommands(0, 1)));
      afterEachCommit.run();
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private Runnable separateGroups() {
    return scenario.dropFrames(
        (sender, receiver, _) ->
            sender.role() == Principal.Role.REPLICA
                && receiver.role() == Principal.Role.REPLICA
                && sender.group() != receiver.group());
  }

  static Branch createCommands(int... groups) {
    return new Branch(
        Arrays.stream(groups)
            .<Effect>mapToObj(
                group -> new Effect.ExternalCommand(ClusterPlan.getZone(group) + "/gate", "open"))
            .toList());
  }

  private void awaitApplied(Duration timeout) {
    cluster.runUntilClear(timeout, cluster.getMonitor().getState()::findUnappliedEffect);
  }
}
