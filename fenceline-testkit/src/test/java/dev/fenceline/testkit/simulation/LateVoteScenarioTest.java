package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions.FallbackPolicy;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The home, group 0, or the participant, group 1, is slow enough to vote first. */
final class LateVoteScenarioTest {
  private static final int NO_GROUP = -1;
  private static final Duration QUEUE_DELAY = Duration.ofMillis(300);

  private Scenario scenario = new Scenario(ClusterPlan.createDefault(2));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reservesNothingElsewhereWhileADebitIsQueued(int slowGroup) {
    delayRequests(slowGroup);
    checkThatTheSlowGroupVotesFirst(slowGroup, createDebits(NO_GROUP));
  }

  @Test
  @ExpectedToFail(
      value = "A group with a lease never votes first",
      withExceptions = AssertionError.class)
  void reservesNothingElsewhereWhileALeaseIsQueued() {
    delayRequests(1);
    checkThatTheSlowGroupVotesFirst(1, Scenario.createLease("holder", 0, 1));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1"})
  void rejectsAnOverdraftInEitherGroup(int slowGroup, int overdrawnGroup) {
    delayRequests(slowGroup);
    assertThat(
            scenario.awaitResult(
                scenario.startParallelCommit("call", createDebits(overdrawnGroup))))
        .isInstanceOf(Outcome.Rejected.class);
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void releasesTheFirstVoteOfADeadCoordinator(int slowGroup) {
    delayRequests(slowGroup);
    Map<Integer, Long> requestNanosByGroup = recordFirstRequests();
    var _ = scenario.startParallelCommit("call", createDebits(NO_GROUP));
    scenario.cluster.runUntil(
        Scenario.TIMEOUT, "a group is asked", () -> !requestNanosByGroup.isEmpty());
    scenario.dropFrames((_, receiver, _) -> receiver.equals(Principal.ofCoordinator(0)));
    scenario.cluster.runFor(QUEUE_DELAY.multipliedBy(2));
    scenario.cluster.getCoordinator(0).kill();
    assertThat(requestNanosByGroup).containsOnlyKeys(slowGroup);

    assertThat(
            scenario
                .awaitCommit(scenario.startCommit(1, "call", createDebits(NO_GROUP)))
                .isReplay())
        .isFalse();
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void needsOneAttemptOnceASlowSyncIsReported(int slowGroup) {
    scenario.cluster.listReplicas(slowGroup).forEach(node -> node.addSyncDelay(500_000_000));
    List<Integer> attemptCounts = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      attemptCounts.add(commitDebits("call-" + count).attemptCount());
    }
    assertThat(attemptCounts.subList(3, 8)).containsOnly(1);
  }

  @Test
  void defersNoVoteForASlowGroupThatOnlyAFallbackUses() {
    ClientNode coordinator = scenario.cluster.getCoordinator(0);
    coordinator.changeOptions(options -> options.withFallbackPolicy(FallbackPolicy.ALL));
    delayRequests(1);
    MonitoredDecision decision =
        coordinator.launch(
            Scenario.createId("call"),
            List.of(Branch.of(createDebit(0, NO_GROUP)), createDebits(NO_GROUP)));
    scenario.awaitResult(decision.getDecision().awaitSpeculations());

    var call = decision.commit(Scenario.TIMEOUT, CertificateFormat.VOTES);
    scenario.cluster.runFor(QUEUE_DELAY);

    assertThat(call.getNow(null)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void defersNoVoteUnderAVersionThatReportsNoSync() {
    scenario = new Scenario(ClusterPlan.createDefault(2).withInitialVersion(ProtocolVersion.V4));
    delayRequests(1);
    assertThat(measureDeferralNanos(1, createDebits(NO_GROUP))).isLessThan(QUEUE_DELAY.toNanos());
  }

  private void checkThatTheSlowGroupVotesFirst(int slowGroup, Branch branch) {
    assertThat(measureDeferralNanos(slowGroup, branch)).isGreaterThan(QUEUE_DELAY.toNanos());
  }

  /** Commits {@code branch}, and returns by how much the other group's request was later. */
  private long measureDeferralNanos(int slowGroup, Branch branch) {
    Map<Integer, Long> requestNanosByGroup = recordFirstRequests();
    scenario.awaitCommit(scenario.startParallelCommit("call", branch));
    return requestNanosByGroup.get(1 - slowGroup) - requestNanosByGroup.get(slowGroup);
  }

  /** Returns a map that receives the time of a coordinator's next batch to each group. */
  private Map<Integer, Long> recordFirstRequests() {
    Map<Integer, Long> requestNanosByGroup = new HashMap<>();
    scenario
        .cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, frame) -> {
              if (sender.role() == Principal.Role.COORDINATOR && frame.hasSubmit()) {
                requestNanosByGroup.putIfAbsent(
                    receiver.group(), scenario.cluster.getQueue().getNowNanos());
              }
              return true;
            });
    return requestNanosByGroup;
  }

  /** The delay stands for the group's queue. The client learns it from earlier commits. */
  private void delayRequests(int slowGroup) {
    scenario
        .cluster
        .getNetwork()
        .delayLinks(
            List.of(Principal.ofCoordinator(0)),
            scenario.listPrincipals(slowGroup),
            QUEUE_DELAY.toNanos());
    for (int count = 0; count < 4; count++) {
      commitDebits("earlier-" + count);
    }
    scenario.awaitSettlement();
  }

  private Outcome.Committed commitDebits(String name) {
    return scenario.awaitCommit(scenario.startParallelCommit(name, createDebits(NO_GROUP)));
  }

  private static Branch createDebits(int overdrawnGroup) {
    return Branch.of(createDebit(0, overdrawnGroup), createDebit(1, overdrawnGroup));
  }

  private static Effect createDebit(int group, int overdrawnGroup) {
    return new Effect.PostLedgerLine(
        ClusterPlan.getZone(group) + "/account", -1, group == overdrawnGroup ? 0 : -1000, "");
  }
}
