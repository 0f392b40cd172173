package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createFailure;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.Speculation;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.PartHint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

final class SpeculationTest extends ScriptedTestBase {
  private final List<DecisionListener.Rerun> reruns = new ArrayList<>();

  @Test
  void ignoresTheHintsOfTwoLiars() {
    var speculations = client.launch(ID, List.of(createBranch("a", 0))).awaitSpeculations();
    home.answerLaunches(
        index ->
            PartHint.newBuilder().setFailure(createFailure(0, 0)).setRivalHoldCount(999).build(),
        0,
        1);
    home.answerLaunches(index -> PartHint.newBuilder().setRivalHoldCount(4).build(), 2, 3);
    assertThat(speculations).isNotDone();
    home.answerLaunches(index -> PartHint.newBuilder().setRivalHoldCount(4).build(), 4);
    Speculation speculation = getResult(speculations).get(0);
    assertThat(speculation.isFeasible()).isTrue();
    assertThat(speculation.rivalHoldCount()).isEqualTo(4);
    assertThat(speculation.epochs()).isEqualTo(Map.of(0, 0L));
    assertThat(remote.isUsed).isFalse();
  }

  @Test
  void reportsTheFailingEffectByItsIndexInTheBranch() {
    Branch branch = createBranch("a", 1, 0, 0, 1);
    var speculations = client.launch(ID, List.of(branch)).awaitSpeculations();
    home.acknowledge(QUORUM);
    remote.answerLaunches(
        index -> PartHint.newBuilder().setFailure(createFailure(1, 1)).build(), QUORUM);
    Infeasibility failure = getResult(speculations).get(0).failure().orElseThrow();
    assertThat(failure.effectIndex()).isEqualTo(3);
    assertThat(failure.effect()).isEqualTo(branch.effects().get(3));
  }

  @Test
  void startsNoAttemptWithoutFiveAcknowledgementsOfOneEpoch() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0)));
    home.acknowledge(0, 1, 2, 3);
    home.answerLaunches((launch, answer) -> answer.setIsBarrierPending(true), 4);
    home.epoch = 7;
    home.acknowledge(5, 6);
    assertThat(home.takeBatches(0)).isEmpty();
    cluster.scheduler.advance(10_100);
    assertThat(((Outcome.Unknown) getResult(outcome)).reason())
        .contains("acknowledgements from group=0");
  }

  @Test
  void sendsTheFirstLaunchAtOnceAndBatchesTheNextUntilAChoice() {
    client.launch(ID, List.of(createBranch("a", 0)));
    assertThat(home.takeFrames(3, Frame.KindCase.LAUNCH)).hasSize(1);
    client.launch(new DecisionId("T01/g0", 0, "second"), List.of(createBranch("a", 0)));
    Decision third =
        client.launch(new DecisionId("T01/g0", 0, "third"), List.of(createBranch("a", 0)));
    assertThat(home.takeFrames(3, Frame.KindCase.LAUNCH)).isEmpty();
    assertThat(third.commit()).isNotDone();
    Frame frame = home.takeFrames(3, Frame.KindCase.LAUNCH).get(0);
    assertThat(frame.getLaunch().getLaunchesCount()).isEqualTo(2);
    assertThat(home.takeFrames(6, Frame.KindCase.LAUNCH).get(1)).isSameAs(frame);
  }

  @Test
  void rerunsAfterThreeNoticesButNotAfterTwo() {
    client.launch(ID, List.of(createBranch("a", 0)), reruns::add);
    home.acknowledge(0, 1, 2, 3, 4, 5, 6);
    home.announceEpoch(1, 5, 6);
    cluster.scheduler.advance(100);
    assertThat(home.takeFrames(0, Frame.KindCase.LAUNCH)).isEmpty();
    home.announceEpoch(1, 4);
    cluster.scheduler.advance(100);
    home.epoch = 1;
    home.acknowledge(QUORUM);
    assertThat(reruns).hasSize(1);
    assertThat(reruns.get(0).cause()).isEqualTo(DecisionListener.RerunCause.EPOCH_CHANGED);
    assertThat(reruns.get(0).speculations().get(0).epochs()).isEqualTo(Map.of(0, 1L));
  }

  @Test
  void spreadsRerunsOverTimeAndRunsAChosenDecisionFirst() {
    Decision last = null;
    for (int index = 0; index < 500; index++) {
      last =
          client.launch(
              new DecisionId("T01/g0", 0, "call-" + index), List.of(createBranch("a", 0)));
    }
    home.acknowledge(QUORUM);
    home.epoch = 1;
    home.announceEpoch(1, QUORUM);
    assertThat(last.commit()).isNotDone();
    assertThat(countLaunches()).isEqualTo(1);
    cluster.scheduler.advance(100);
    assertThat(countLaunches()).isBetween(1, 100);
  }

  @Test
  void sendsFurtherRerunsOnlyAsTheNewEpochAnswers() {
    for (int index = 0; index < 30; index++) {
      client.launch(new DecisionId("T01/g0", 0, "call-" + index), List.of(createBranch("a", 0)));
    }
    home.acknowledge(QUORUM);
    home.epoch = 1;
    home.announceEpoch(1, QUORUM);
    home.takeFrames(6, Frame.KindCase.LAUNCH);
    List<Integer> launchCounts = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      cluster.scheduler.advance(200);
      launchCounts.add(
          home.takeFrames(6, Frame.KindCase.LAUNCH).stream()
              .mapToInt(frame -> frame.getLaunch().getLaunchesCount())
              .sum());
      home.acknowledge(QUORUM);
    }
    assertThat(launchCounts).containsExactly(4, 8, 16);
  }

  @Test
  void rerunsBeforeTheProvisionalEffectsExpire() {
    client.launch(ID, List.of(createBranch("a", 0)), reruns::add);
    home.acknowledge(QUORUM);
    cluster.scheduler.advance(Setting.PROVISIONAL_TTL_MS.getDefaultValue() - 1000);
    home.acknowledge(QUORUM);
    assertThat(reruns)
        .extracting(DecisionListener.Rerun::cause)
        .containsExactly(DecisionListener.RerunCause.EXPIRED);
  }

  @Test
  void resendsALaunchToAReplicaThatConnects() {
    home.replicas.get(4).isConnected = false;
    var speculations = client.launch(ID, List.of(createBranch("a", 0))).awaitSpeculations();
    home.acknowledge(0, 1, 2, 3);
    home.replicas.get(4).isConnected = true;
    home.announceEpoch(0, 4);
    home.acknowledge(4);
    assertThat(getResult(speculations)).hasSize(1);
  }

  @Test
  void believesThreeRefusalsButNotTwo() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0)));
    BiConsumer<Launch, LaunchAnswer.Builder> refuse =
        (launch, answer) -> answer.getRefusalBuilder().setCode(ErrorCode.RESOURCE_EXHAUSTED);
    home.answerLaunches(refuse, 0, 1);
    assertThat(outcome).isNotDone();
    home.answerLaunches(refuse, 2);
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void commitsAnAddedBranchAndWithdrawsARemovedOne() {
    Decision decision = client.launch(ID, List.of(createBranch("a", 0)));
    home.acknowledge(QUORUM);
    BranchId removed = decision.getBranchIds().get(0);
    BranchId added = decision.addBranch(createBranch("b", 0));
    decision.withdrawBranch(removed);
    cluster.scheduler.advance(300);
    assertThat(home.takeFrames(6, Frame.KindCase.LAUNCH))
        .map(frame -> frame.getLaunch().getWithdrawnBranchIds())
        .filteredOn(ids -> !ids.isEmpty())
        .containsExactly(removed.bytes());
    home.acknowledge(QUORUM);
    assertThat(decision.commit()).isNotDone();
    assertThat(getAttempt(home.takeBatch()).branchIds()).containsExactly(added.bytes());
  }

  @Test
  void sendsNothingAndStopsItsTimerAfterAbandon() {
    Decision decision = client.launch(ID, List.of(createBranch("a", 0)));
    home.acknowledge(QUORUM);
    decision.abandon();
    cluster.scheduler.advance(60_000);
    assertThat(home.replicas.get(0).frames).isEmpty();
    assertThat(cluster.scheduler.isIdle()).isTrue();
  }

  @Test
  void sendsBranchesOnlyAfterTheChoiceWithoutSpeculation() {
    startCluster(getOptions().withSpeculationEnabled(false));
    Decision decision = client.launch(ID, List.of(createBranch("a", 0)));
    assertThat(countLaunches()).isZero();
    assertThat(decision.commit()).isNotDone();
    assertThat(countLaunches()).isEqualTo(1);
  }

  @Test
  void refusesInvalidInputAndExcessWorkAtOnce() {
    startCluster(getOptions().withMaxDecisionCount(1));
    List<Branch> valid = List.of(createBranch("a", 0));
    assertThatThrownBy(() -> client.launch(ID, List.of())).hasMessageContaining("branch count=0");
    assertThatThrownBy(() -> client.launch(new DecisionId("T01/g0", 5, "x"), valid))
        .hasMessageContaining("date=5");
    assertThatThrownBy(() -> client.launch(new DecisionId("T09/g0", 0, "x"), valid))
        .hasMessageContaining("unknown terminal");
    assertThatThrownBy(
            () -> client.launch(ID, List.of(Branch.of(new Effect.ExpectVersion("T02/g0/a", 0)))))
        .hasMessageContaining("PERMISSION_DENIED");
    Decision first = client.launch(ID, valid);
    assertThatThrownBy(() -> client.launch(ID, valid))
        .isInstanceOfSatisfying(
            FencelineException.class, failure -> assertThat(failure.isRetryable()).isTrue());
    first.close();
    cluster.scheduler.advance(0);
    assertThat(client.launch(ID, valid).getBranchIds()).isEqualTo(first.getBranchIds());
  }

  @Test
  void refusesOnlyTheDecisionsThatNeedAStalledGroupUntilItAnswers() {
    for (int index = 0; index < 100; index++) {
      client.launch(new DecisionId("T01/g1", 0, "call-" + index), List.of(createBranch("a", 1)));
    }
    cluster.scheduler.advance(1400);
    assertThat(client.launch(ID, List.of(createBranch("a", 1))).getBranchIds()).hasSize(1);
    cluster.scheduler.advance(500);
    assertThatThrownBy(() -> client.launch(ID, List.of(createBranch("a", 1))))
        .hasMessageContaining("group=1 is overloaded");
    assertThat(
            client.launch(ID, List.of(createBranch("a", 0), createBranch("b", 1))).getBranchIds())
        .hasSize(2);
    remote.acknowledge(QUORUM);
    cluster.scheduler.advance(20);
    assertThat(client.launch(ID, List.of(createBranch("a", 1))).getBranchIds()).hasSize(1);
  }

  @Test
  void limitsLaunchesAfterARefusalByAFastGroup() {
    refuseOneLaunch();
    assertThatThrownBy(() -> launchDecisions("excess-", 100))
        .hasMessageContaining("refused launches of this coordinator as excess");
  }

  @Test
  void removesTheLimitSoonAfterTheLastRefusal() {
    refuseOneLaunch();
    cluster.scheduler.advance(3100);
    assertThat(cluster.scheduler.isIdle()).isTrue();
    launchDecisions("next-", 2000);
    assertThat(countLaunches()).isEqualTo(2000);
  }

  @Test
  void addsAnEqualBranchOnceAndWithdrawsEveryCopy() {
    Branch repeated = createBranch("repeated", 0);
    Decision decision = client.launch(ID, List.of(repeated, repeated, createBranch("kept", 0)));
    List<BranchId> ids = decision.getBranchIds();

    assertThat(decision.addBranch(repeated)).isEqualTo(ids.get(0));
    assertThat(decision.getBranchIds()).isEqualTo(ids);
    decision.withdrawBranch(ids.get(1));

    var speculations = decision.awaitSpeculations();
    home.acknowledge(QUORUM);
    assertThat(decision.getBranchIds()).containsExactly(ids.get(2));
    assertThat(getResult(speculations))
        .extracting(Speculation::branchId)
        .containsExactly(ids.get(2));
  }

  private void refuseOneLaunch() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0)));
    home.answerLaunches(
        (launch, answer) -> answer.getRefusalBuilder().setCode(ErrorCode.RESOURCE_EXHAUSTED),
        QUORUM);
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.RESOURCE_EXHAUSTED);
  }

  private void launchDecisions(String namePrefix, int count) {
    for (int index = 0; index < count; index++) {
      client.launch(new DecisionId("T01/g0", 0, namePrefix + index), List.of(createBranch("a", 0)));
    }
  }

  private int countLaunches() {
    return home.takeFrames(0, Frame.KindCase.LAUNCH).stream()
        .mapToInt(frame -> frame.getLaunch().getLaunchesCount())
        .sum();
  }
}
