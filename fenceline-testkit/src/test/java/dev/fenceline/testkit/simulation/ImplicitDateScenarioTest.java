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
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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
  @CsvSource({"0, 0, VERDICT", "1, 0, VERDICT", "1, 1, VERDICT", "1, 0, VOTES", "1, 1, VOTES"})
  void returnsTheFirstDecisionWhileDisksAreNearlyFull(
      int feeGroup, int fullGroup, CertificateFormat format) {
    List<Branch> branches = List.of(createFee(feeGroup, 5));
    scenario.awaitCommit(primary.commit(earlier, branches));
    scenario.cluster.listReplicas(fullGroup).forEach(node -> node.getStore().setNearlyFull(true));

    assertThat(scenario.awaitCommit(startCommit(later, branches, format)).decision())
        .isEqualTo(earlier);

    DecisionId undecided = standby.createDecisionId(ClusterPlan.getZone(0), "undecided");
    assertThat(awaitFailureCode(scenario, startCommit(undecided, branches, format)))
        .isEqualTo(FencelineException.Code.DISK_FULL);
  }

  /** Group 1 never learns a verdict, so the first commit's reservation fills the quota there. */
  @ParameterizedTest
  @EnumSource(CertificateFormat.class)
  void returnsTheFirstDecisionWhileAParticipantsQuotaIsExceeded(CertificateFormat format) {
    Scenario limited =
        new Scenario(
            ClusterPlan.createDefault(2)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, 1)
                .withSetting(Setting.RESERVATION_QUOTA_BYTES, 1 << 10));
    FencelineClient client = limited.cluster.getCoordinator(0).getClient();
    limited.dropFrames((sender, receiver, _) -> receiver.isReplicaOf(1) && sender.isReplicaOf(0));
    List<Branch> branches =
        List.of(Branch.of(new Effect.PostLedgerLine(Scenario.getBerth(1), 5, 0, "x".repeat(800))));
    Function<String, CompletableFuture<Outcome>> commit =
        name -> {
          limited.cluster.runFor(Duration.ofSeconds(1));
          Decision launch =
              client.launch(client.createDecisionId(ClusterPlan.getZone(0), name), branches);
          return launch.commit(launch.getBranchIds(), Duration.ofSeconds(2), format);
        };
    DecisionId expected = limited.awaitCommit(commit.apply("fee")).decision();

    assertThat(limited.awaitCommit(commit.apply("fee")).decision()).isEqualTo(expected);
    assertThat(awaitFailureCode(limited, commit.apply("undecided")))
        .isEqualTo(FencelineException.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void explainsALaunchAndAReservationOfAnEarlierDate() {
    scenario.dropFrames(
        (_, _, frame) ->
            Scenario.listRequests(frame).stream()
                .anyMatch(request -> request.hasCommit() || request.hasResolve()));
    var call = primary.commit(earlier, List.of(createFee(1, 5)));
    scenario.cluster.runFor(Duration.ofSeconds(1));

    assertThat(scenario.awaitResult(primary.explainDecision(later)).reasons())
        .anyMatch(reason -> reason.startsWith("This client's commit is waiting"));
    assertThat(scenario.awaitResult(standby.explainDecision(later)).reasons())
        .startsWith("The decision has no outcome yet.")
        .anyMatch(reason -> reason.contains("this decision has reserved"));
    assertThat(
            scenario.awaitResult(primary.explainDecision(later.withDate(later.date()))).reasons())
        .anyMatch(reason -> reason.startsWith("Nothing is recorded"));
    assertThat(call).isNotDone();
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

  private static FencelineException.Code awaitFailureCode(
      Scenario scenario, CompletableFuture<Outcome> call) {
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    assertThat(call).isCompletedExceptionally();
    return ((FencelineException) call.exceptionNow()).getCode();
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
