package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.FinalizeRequest;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of commits that span groups. Group 0 is the home. docs/known-failures.md lists them. */
final class CrossGroupScenarioTest {
  private static final long HOUR_MS = 3_600_000;

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<Scenario.HeldFrame> held = new ArrayList<>();

  private Runnable holdRequests(int coordinator, Predicate<Request> isHeld) {
    return scenario.holdFrames(
        held,
        (sender, _, frame) ->
            sender.equals(Principal.ofCoordinator(coordinator))
                && Scenario.listRequests(frame).stream().anyMatch(isHeld));
  }

  /** Starts a commit in both groups, and returns its first Submit that matches. */
  private Submit interceptRequest(int coordinator, Predicate<Request> isHeld) {
    held.clear();
    Runnable release = holdRequests(coordinator, isHeld);
    CompletableFuture<Outcome> call =
        scenario.startCommit(coordinator, "call", Scenario.createLease("a", 0, 1));
    cluster.runUntil(Scenario.TIMEOUT, "the request is sent", () -> !held.isEmpty());
    assertThat(call).isNotDone();
    cluster.getCoordinator(coordinator).kill();
    cluster.getCoordinator(coordinator).start();
    release.run();
    return held.getFirst().frame().getSubmit();
  }

  private int getReservationCount() {
    return cluster.getLeader(1).getStatus().getReservationCount();
  }

  @Test
  void refusesReserveThatArrivesAfterAbortAndRestart() {
    Submit reserve = interceptRequest(0, Request::hasReserve);
    assertThat(
            scenario.awaitResult(
                cluster.getCoordinator(1).getClient().abort(Scenario.createId("call"))))
        .isInstanceOf(Outcome.Aborted.class);
    cluster.listReplicas(1).forEach(Node::cutPower);
    cluster.listReplicas(1).forEach(Node::start);
    scenario.awaitSettlement();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(scenario.submitBatch(cluster.getCoordinator(0), 1, reserve).getVote().hasDeclined())
        .isTrue();
    assertThat(getReservationCount()).isZero();
    scenario.awaitCommit(scenario.startCommit(1, "next", Scenario.createLease("b", 0, 1)));
    assertThat(scenario.readHolders(1, 1)).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresDelayedSettlementOfEarlierAttempt(boolean isCommit) {
    Submit oldCommit = interceptRequest(0, Request::hasCommit);
    ByteString oldAttempt =
        Scenario.listRequests(Frame.newBuilder().setSubmit(oldCommit).build())
            .getFirst()
            .getCommit()
            .getAttempt();
    scenario.changeLeader(0);
    scenario.awaitSettlement();
    Submit newCommit = interceptRequest(1, Request::hasCommit);

    Request oldAbort =
        Request.newBuilder().setResolve(ResolveRequest.newBuilder().setAttempt(oldAttempt)).build();
    ClientNode sender = cluster.getCoordinator(0);
    Result oldResult =
        isCommit
            ? scenario.submitBatch(sender, 0, oldCommit)
            : scenario.submitRequest(sender, 0, oldAbort);
    assertThat(oldResult.getVerdict().hasRelease()).isTrue();
    scenario.submitRequest(
        sender,
        1,
        Request.newBuilder()
            .setFinalize(FinalizeRequest.newBuilder().setVerdict(scenario.getLastCertificate()))
            .build());
    assertThat(getReservationCount()).isEqualTo(1);

    Verdict verdict = scenario.submitBatch(cluster.getCoordinator(1), 0, newCommit).getVerdict();
    assertThat(verdict.getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);
    assertThat(verdict.getOutcome().getAttemptId())
        .isNotEqualTo(oldResult.getVerdict().getAttemptId());
    scenario.awaitSettlement();
  }

  @Test
  void appliesCommitInIsolatedParticipantBeforeRival() {
    scenario.dropFrames((_, _, frame) -> frame.hasCertifiedResults());
    scenario.awaitCommit(scenario.startCommit(0, "call", Scenario.createLease("original", 0, 1)));
    cluster.getCoordinator(0).cutPower();
    Runnable heal =
        cluster.getNetwork().partitionHosts(scenario.listPrincipals(0), scenario.listPrincipals(1));
    cluster.runFor(Duration.ofMinutes(2));
    scenario.changeLeader(1);
    DecisionId rivalId =
        new DecisionId(ClusterPlan.getZone(1), Scenario.createId("rival").date(), "rival");
    CompletableFuture<Outcome> rival =
        cluster
            .getCoordinator(1)
            .launch(rivalId, List.of(Scenario.createLease("rival", 1)))
            .commit(Duration.ofMinutes(1));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(rival).isNotDone();
    assertThat(getReservationCount()).isEqualTo(1);

    heal.run();
    assertThat(scenario.awaitResult(rival)).isInstanceOf(Outcome.Rejected.class);
    assertThat(scenario.readHolders(1, 0)).containsExactly("original");
    assertThat(scenario.readHolders(1, 1)).containsExactly("original");
    scenario.awaitSettlement();
  }

  @Test
  void commitsWhenRoundTripsExceedTheAttemptLifetime() {
    Scenario slow =
        new Scenario(ClusterPlan.createDefault(2).withSetting(Setting.ATTEMPT_LIFETIME_MS, 100));
    slow.cluster
        .getNetwork()
        .delayLinks(List.of(Principal.ofCoordinator(0)), slow.listPrincipals(1), 300_000_000);
    assertThat(
            slow.awaitCommit(slow.startCommit(0, "call", Scenario.createLease("a", 0, 1)))
                .attemptCount())
        .isGreaterThan(1);
  }

  @Test
  void releasesStrandedReservationOnTimeAfterBackwardClockJump() {
    interceptRequest(0, Request::hasCommit);
    cluster.runUntil(Scenario.TIMEOUT, "the attempt is reserved", () -> getReservationCount() == 1);
    cluster.listNodes().forEach(node -> node.getHost().moveClock(-HOUR_MS));
    cluster.runFor(Duration.ofMillis(Setting.ATTEMPT_LIFETIME_MS.getDefaultValue() / 2));
    assertThat(getReservationCount()).isEqualTo(1);
    scenario.awaitSettlement();
    assertThat(scenario.readHolders(1, 1)).isEmpty();
  }
}
