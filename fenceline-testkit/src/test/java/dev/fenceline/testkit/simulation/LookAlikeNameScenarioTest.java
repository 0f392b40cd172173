package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.effect.Effect;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Clients accept a name with a Cyrillic letter in a Latin word, and replicas never create it. */
final class LookAlikeNameScenarioTest {
  private static final DecisionId ID = Scenario.createId("booking");
  private static final long DAY_SECONDS = 86_400;

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));

  static Stream<Arguments> listGroupsAndFormats() {
    return IntStream.of(0, 1)
        .boxed()
        .flatMap(
            group ->
                Stream.of(CertificateFormat.values()).map(format -> Arguments.of(group, format)));
  }

  @ParameterizedTest
  @MethodSource("listGroupsAndFormats")
  void answersARetryWithItsOutcomeAlthoughALosingBranchIsALookAlike(
      int group, CertificateFormat format) {
    Branch winner = Scenario.createLease("vessel", group);
    Outcome.Committed expected = scenario.awaitCommit(scenario.startCommit(0, ID.name(), winner));
    var nextDayId = new DecisionId(ID.home(), ID.date() + DAY_SECONDS, ID.name(), false, true);

    for (DecisionId id : List.of(ID, nextDayId)) {
      Decision retry = launchDecision(id, winner, createLookAlike(group));
      scenario.awaitResult(retry.awaitSpeculations());
      Outcome.Committed actual = scenario.awaitCommit(startCommit(retry, format));

      assertThat(actual.branchId()).isEqualTo(expected.branchId());
    }
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @MethodSource("listGroupsAndFormats")
  void refusesALookAlikeThatWouldWinAndLeavesItsDecisionOpen(int group, CertificateFormat format) {
    Branch fallback = Scenario.createLease("vessel", 0, 1);
    Decision decision = launchDecision(ID, createLookAlike(group), fallback);

    assertThatThrownBy(() -> scenario.awaitResult(startCommit(decision, format)))
        .hasMessageContaining("U+0435");
    scenario.awaitSettlement();
    assertThat(scenario.readHolders(0, 1)).isEmpty();
    scenario.awaitCommit(scenario.startCommit(0, ID.name(), fallback));
  }

  private static CompletableFuture<Outcome> startCommit(
      Decision decision, CertificateFormat format) {
    return decision.commit(decision.getBranchIds(), Scenario.TIMEOUT, format);
  }

  /** The monitor of calls models neither invalid input nor implicit dates. */
  private Decision launchDecision(DecisionId id, Branch... branches) {
    return scenario.cluster.getCoordinator(0).launch(id, List.of(branches)).getDecision();
  }

  private static Branch createLookAlike(int group) {
    return Branch.of(
        new Effect.AcquireLease(ClusterPlan.getZone(group) + "/b\u0435rth", 0, 10, "vessel"));
  }
}
