package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Explanation;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ExplanationTest extends ScriptedTestBase {
  @Test
  void isUnknownWithoutAQuorum() {
    var explanation = client.explainDecision(ID);
    cluster.scheduler.advance(12_000);

    assertThat(getResult(explanation).isUnknown()).isTrue();
    assertThat(String.join(" ", getResult(explanation).reasons()))
        .contains("The outcome is unknown", "Group 0 has no quorum", "reach within 1500 ms")
        .doesNotContain("no outcome yet");
  }

  @ParameterizedTest
  @EnumSource(names = {"DATE_OUT_OF_RETENTION", "PERMISSION_DENIED"})
  void failsIfTheHomeGroupRefusesTheRead(ErrorCode code) {
    var explanation = client.explainDecision(ID);
    home.answerReads(
        Answer.newBuilder().setRefusal(Refusal.newBuilder().setCode(code)), 0, 1, 2, 3, 4, 5, 6);

    assertThat(getFailureCode(explanation).name()).isEqualTo(code.name());
  }

  @Test
  void distinguishesAnUnsubmittedDecisionFromAWaitingOne() {
    assertThat(explainUndecided().reasons().get(0))
        .startsWith(
            "Nothing is recorded for home \"T01/g0\", date 1970-01-01T00:00:00Z and name \"call-1\"");

    client.launch(ID, List.of(ScriptedCluster.createBranch("berth", 0)));
    assertThat(explainUndecided().reasons().get(0)).isEqualTo("The decision has no outcome yet.");
  }

  @Test
  void asksAParticipantOfAnotherTerminalAboutACommitThatLaunchesItsOwnBranches() {
    var effect = new Effect.AcquireLease("T01/g2/berth", 0, 10, "holder");
    var id = new DecisionId("T03/g0", 0, "call");
    assertThat(client.commit(id, List.of(Branch.of(effect)))).isNotDone();

    assertThat(explainUndecided(id).reasons())
        .anyMatch(reason -> reason.startsWith("Group 2 has no quorum"));
  }

  @Test
  void namesAGroupThatHasLostAllOrSomeEffects() {
    Answer.Builder lost =
        Answer.newBuilder().setRefusal(Refusal.newBuilder().setCode(ErrorCode.EFFECTS_LOST));
    Answer.Builder partial = Answer.newBuilder();
    partial.getAppliedEffectsBuilder().setIsRemainderMissing(true);
    for (Answer.Builder answer : List.of(lost, partial)) {
      startCluster();
      var explanation = startCommittedExplanation();
      home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
      assertThat(getResult(explanation).reasons().get(1))
          .startsWith("A restore of group 0 has lost effects");
    }
  }

  @Test
  void keepsTheOutcomeIfAGroupDoesNotConfirmItsEffects() {
    var explanation = startCommittedExplanation();
    cluster.scheduler.advance(2_000);
    assertThat(getResult(explanation).outcome()).isPresent();
    assertThat(getResult(explanation).reasons().get(1))
        .startsWith("Whether group 0 has applied its effects is unknown");
  }

  private CompletableFuture<Explanation> startCommittedExplanation() {
    var explanation = client.explainDecision(ID);
    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().getOutcomeBuilder().setKind(OutcomeKind.COMMITTED);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    home.answerBatch(lookup -> ScriptedCluster.createCommitted(lookup, 0));
    return explanation;
  }

  private Explanation explainUndecided() {
    return explainUndecided(ID);
  }

  private Explanation explainUndecided(DecisionId id) {
    var explanation = client.explainDecision(id);
    home.answerReads(
        Answer.newBuilder().setOutcome(OutcomeAnswer.getDefaultInstance()), 0, 1, 2, 3, 4, 5, 6);
    cluster.scheduler.advance(1_500);
    assertThat(getResult(explanation).isUnknown()).isFalse();
    return getResult(explanation);
  }
}
