package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Explanation;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.Refusal;
import java.util.List;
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
        .contains("The outcome is unknown", "Group 0 has no quorum")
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

  private Explanation explainUndecided() {
    var explanation = client.explainDecision(ID);
    home.answerReads(
        Answer.newBuilder().setOutcome(OutcomeAnswer.getDefaultInstance()), 0, 1, 2, 3, 4, 5, 6);
    cluster.scheduler.advance(1_500);
    assertThat(getResult(explanation).isUnknown()).isFalse();
    return getResult(explanation);
  }
}
