package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The date changes every second. Two coordinators create an id for one name on different dates. */
final class ImplicitDateScenarioTest {
  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(2).withSetting(Setting.DATE_GRANULARITY_SECONDS, 1));
  private final FencelineClient primary = scenario.cluster.getCoordinator(0).getClient();
  private final FencelineClient standby = scenario.cluster.getCoordinator(1).getClient();
  private final DecisionId earlier = createIdOnNextDate(primary);
  private final DecisionId later = createIdOnNextDate(standby);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void answersEveryCallWithTheFirstDecision(int group) {
    Branch fee = createFee(group, 5);
    Outcome.Committed first = scenario.awaitCommit(primary.commit(earlier, List.of(fee)));

    Decision retry = standby.launch(later, List.of(createFee(group, 6), fee));
    Outcome.Committed repeated = scenario.awaitCommit(retry.commit());
    assertThat(repeated.decision()).isEqualTo(earlier).isNotEqualTo(later);
    assertThat(repeated.branchIndex()).hasValue(1);
    assertThat(retry.getBranch(repeated.branchId())).isEqualTo(fee);
    var conflict =
        (Outcome.Conflict)
            scenario.awaitResult(standby.commit(later, List.of(createFee(group, 6))));
    for (Outcome outcome :
        List.of(
            repeated,
            conflict.winner(),
            scenario.awaitResult(standby.abort(later)),
            scenario.awaitResult(standby.readOutcome(later)).orElseThrow(),
            scenario.awaitResult(standby.explainDecision(later)).outcome().orElseThrow())) {
      assertThat(((Outcome.Committed) outcome).branchId()).isEqualTo(first.branchId());
    }
    assertThat(readBalance(group)).isEqualTo(5);

    for (DecisionId id : List.of(later, earlier)) {
      assertThat(scenario.awaitResult(standby.compensate(id)).status())
          .isEqualTo(Compensation.Status.REVERSED);
    }
    assertThat(readBalance(group)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "0,500", "1,500"})
  void commitsOnceIfTheEarlierDateRacesOrArrivesLast(int group, long delayMs) {
    List<Branch> branches = List.of(createFee(group, 5));
    var laterCall = standby.commit(later, branches);
    scenario.cluster.runFor(Duration.ofMillis(delayMs));
    assertThat(scenario.awaitCommit(primary.commit(earlier, branches)).decision())
        .isEqualTo(scenario.awaitCommit(laterCall).decision());
    assertThat(readBalance(group)).isEqualTo(5);
  }

  @Test
  void repeatsALeaseThatTheFirstCommitHasMadeInfeasible() {
    List<Branch> branches = List.of(Scenario.createLease("vessel", 1));
    scenario.awaitCommit(primary.commit(earlier, branches));
    assertThat(scenario.awaitCommit(standby.commit(later, branches)).decision()).isEqualTo(earlier);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, VERDICT", "1, 1, VERDICT", "1, 0, VOTES", "1, 1, VOTES"})
  void returnsTheFirstDecisionWhileDisksAreNearlyFull(
      int feeGroup, int fullGroup, CertificateFormat format) {
    List<Branch> branches = List.of(createFee(feeGroup, 5));
    scenario.awaitCommit(primary.commit(earlier, branches));
    scenario.cluster.listReplicas(fullGroup).forEach(node -> node.getStore().setNearlyFull(true));

    assertThat(scenario.awaitCommit(startCommit(later, branches, format)).decision())
        .isEqualTo(earlier);

    DecisionId undecided = standby.createDecisionId(ClusterPlan.getZone(0), "undecided");
    var call = startCommit(undecided, branches, format);
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    assertThat(((FencelineException) call.exceptionNow()).getCode())
        .isEqualTo(FencelineException.Code.DISK_FULL);
  }

  @Test
  void keepsAnAbortedNameAborted() {
    scenario.awaitResult(primary.abort(earlier));
    assertThat(scenario.awaitResult(standby.commit(later, List.of(createFee(1, 5)))))
        .isInstanceOf(Outcome.Aborted.class);
    assertThat(readBalance(1)).isZero();
  }

  @Test
  void keepsExplicitDatesDistinct() {
    for (DecisionId id : List.of(earlier, later.withDate(later.date()))) {
      scenario.awaitCommit(primary.commit(id, List.of(createFee(0, 5))));
    }
    assertThat(readBalance(0)).isEqualTo(10);
  }

  @Test
  void findsTheWinnerOfAnotherDateAfterAnAbort() {
    Branch fee = createFee(0, 5);
    scenario.awaitCommit(primary.commit(earlier, List.of(fee)));
    Decision retry = standby.launch(later, List.of(fee));

    assertThat(retry.getBranch(scenario.awaitCommit(retry.abort()).branchId())).isEqualTo(fee);
  }

  private CompletableFuture<Outcome> startCommit(
      DecisionId id, List<Branch> branches, CertificateFormat format) {
    Decision launch = standby.launch(id, branches);
    return launch.commit(launch.getBranchIds(), Duration.ofSeconds(10), format);
  }

  private DecisionId createIdOnNextDate(FencelineClient client) {
    scenario.cluster.runFor(Duration.ofSeconds(1));
    return client.createDecisionId(ClusterPlan.getZone(0), "fee");
  }

  private long readBalance(int group) {
    return scenario.awaitResult(primary.readResource(Scenario.getBerth(group))).balance();
  }

  private static Branch createFee(int group, long amount) {
    return Branch.of(new Effect.PostLedgerLine(Scenario.getBerth(group), amount, 0, "fee"));
  }
}
