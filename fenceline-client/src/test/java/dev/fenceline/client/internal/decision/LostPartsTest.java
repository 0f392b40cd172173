package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.query.BranchParts;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A branch has parts in groups 0 and 1, but its reconstructed outcome may list only the second. */
final class LostPartsTest extends ScriptedTestBase {
  private static final int[] ALL = {0, 1, 2, 3, 4, 5, 6};
  private static final Candidate BRANCH =
      Candidate.newBuilder()
          .addParts(Restores.describePart(0, encodePart(0)))
          .addParts(Restores.describePart(1, encodePart(1)))
          .build();
  private static final DecisionOutcome INCOMPLETE =
      DecisionOutcome.newBuilder()
          .setKind(OutcomeKind.COMMITTED)
          .setCommitTimestamp(100)
          .setBranchId(Digests.computeBranchId(ID.toKey(), BRANCH))
          .setBranch(BRANCH.toBuilder().removeParts(0))
          .build();
  private static final DecisionOutcome COMPLETE = INCOMPLETE.toBuilder().setBranch(BRANCH).build();
  private static final Answer EMPTY =
      Answer.newBuilder().setAppliedEffects(AppliedEffectsAnswer.getDefaultInstance()).build();
  private static final Answer LOST =
      Answer.newBuilder().setRefusal(Refusal.newBuilder().setCode(ErrorCode.EFFECTS_LOST)).build();
  private static final Answer PRUNED =
      Answer.newBuilder()
          .setRefusal(Refusal.newBuilder().setCode(ErrorCode.DATE_OUT_OF_RETENTION))
          .build();

  @Test
  void reversesAPartThatTheOutcomeDoesNotList() {
    var compensation = client.compensate(ID);
    answerOutcome(INCOMPLETE);
    answerParts(createApplied(0));
    home.answerReads(Answer.newBuilder().setOutcome(OutcomeAnswer.getDefaultInstance()), ALL);
    // The commit times out, and the result still lists what it would reverse.
    cluster.scheduler.advance(60_000);

    Compensation result = getResult(compensation);
    assertThat(result.reversingEffects())
        .extracting(Effect::resource)
        .containsExactly("T01/g0/account", "T01/g1/account");
  }

  @Test
  void confirmsAnIncompleteOutcomeOnceItsPartsMatchTheBranchId() {
    var applied = client.awaitApplied(readOutcome(INCOMPLETE));
    home.answerReads(createApplied(0).toBuilder(), ALL);
    remote.answerReads(createApplied(1).toBuilder(), ALL);
    cluster.groups.get(2).answerReads(LOST.toBuilder(), ALL);
    assertThat(applied).isCompleted();
  }

  @Test
  void confirmsNoBranchWithALostPart() {
    for (DecisionOutcome outcome : List.of(INCOMPLETE, COMPLETE)) {
      for (Answer homeAnswer : List.of(LOST, EMPTY)) {
        startCluster();
        var applied = client.awaitApplied(readOutcome(outcome));
        answerParts(homeAnswer);
        assertThat(getFailureCode(applied)).isEqualTo(FencelineException.Code.EFFECTS_LOST);
      }
    }
  }

  @Test
  void compensatesAnIncompleteOutcomeAfterAnUninvolvedGroupHasPrunedItsDate() {
    var compensation = compensateBesidePrunedGroup(EMPTY);
    assertThat(compensation).isNotCompletedExceptionally();

    home.answerReads(Answer.newBuilder().setOutcome(OutcomeAnswer.getDefaultInstance()), ALL);
    cluster.scheduler.advance(60_000);
    assertThat(getResult(compensation).reversingEffects())
        .extracting(Effect::resource)
        .containsExactly("T01/g1/account");
  }

  @Test
  void reversesNothingIfAGroupHasAlsoPrunedTheGuaranteedRetentionDate() {
    assertThat(getFailureCode(compensateBesidePrunedGroup(PRUNED)))
        .isEqualTo(FencelineException.Code.DATE_OUT_OF_RETENTION);
  }

  /** Group 2 refuses the first read, and gives {@code secondAnswer} to the one with the date. */
  private CompletableFuture<Compensation> compensateBesidePrunedGroup(Answer secondAnswer) {
    var compensation = client.compensate(ID);
    answerOutcome(INCOMPLETE);
    home.answerReads(LOST.toBuilder(), ALL);
    remote.answerReads(createApplied(1).toBuilder(), ALL);
    cluster.groups.get(2).answerReads(PRUNED.toBuilder(), ALL);
    home.answerReads(
        Answer.newBuilder()
            .setOutcome(
                OutcomeAnswer.newBuilder()
                    .setOutcome(INCOMPLETE)
                    .setGuaranteedRetentionDate(ID.date() + 86_400)),
        ALL);
    cluster.groups.get(2).answerReads(secondAnswer.toBuilder(), ALL);
    return compensation;
  }

  @Test
  void explainsALostPart() {
    assertThat(explainDecision(INCOMPLETE, LOST)).contains("A restore of group 0 has lost effects");
    assertThat(explainDecision(COMPLETE, EMPTY)).contains("A restore of group 0 has lost effects");
    assertThat(explainDecision(INCOMPLETE, EMPTY)).contains("in an unknown group");
    assertThat(explainDecision(INCOMPLETE, createApplied(0)))
        .contains("groups [0, 1]")
        .doesNotContain("lost");
  }

  @Test
  void takesAnEmptyAnswerForAnAbsentPartOnlyIfTheBranchIsKnown() {
    assertThat(findPart(COMPLETE, createApplied(0), 2)).isCompletedWithValue(OptionalInt.empty());
    assertThat(findPart(INCOMPLETE, createApplied(0), 2)).isCompletedWithValue(OptionalInt.empty());
    assertThat(findPart(COMPLETE, EMPTY, 1)).isCompletedWithValue(OptionalInt.of(1));
    assertThat(
            List.of(
                findPart(COMPLETE, EMPTY, 0),
                findPart(INCOMPLETE, EMPTY, 0),
                findPart(COMPLETE, EMPTY, 2)))
        .map(ScriptedTestBase::getFailureCode)
        .containsOnly(FencelineException.Code.EFFECTS_LOST);
  }

  private static CompletableFuture<OptionalInt> findPart(
      DecisionOutcome outcome, Answer homeAnswer, int group) {
    List<Answer> answers = List.of(homeAnswer, createApplied(1), EMPTY);
    return BranchParts.findPart(
        answers.size(),
        ID.toKey(),
        outcome,
        other -> CompletableFuture.completedFuture(answers.get(other).getAppliedEffects()),
        applied -> applied.getPart().equals(encodePart(group)));
  }

  private String explainDecision(DecisionOutcome outcome, Answer homeAnswer) {
    startCluster();
    var explanation = client.explainDecision(ID);
    certifyOutcome(outcome);
    answerParts(homeAnswer);
    return String.join(" ", getResult(explanation).reasons());
  }

  private Outcome.Committed readOutcome(DecisionOutcome outcome) {
    var read = client.readOutcome(ID);
    certifyOutcome(outcome);
    return (Outcome.Committed) getResult(read).orElseThrow();
  }

  private void certifyOutcome(DecisionOutcome outcome) {
    answerOutcome(outcome);
    home.answerBatch(
        lookup ->
            Result.newBuilder()
                .setVerdict(ScriptedCluster.startVerdict(lookup).setOutcome(outcome))
                .build());
  }

  private void answerOutcome(DecisionOutcome outcome) {
    home.answerReads(
        Answer.newBuilder().setOutcome(OutcomeAnswer.newBuilder().setOutcome(outcome)), ALL);
  }

  private void answerParts(Answer homeAnswer) {
    home.answerReads(homeAnswer.toBuilder(), ALL);
    remote.answerReads(createApplied(1).toBuilder(), ALL);
    cluster.groups.get(2).answerReads(EMPTY.toBuilder(), ALL);
  }

  private static Answer createApplied(int group) {
    Answer.Builder answer = Answer.newBuilder();
    answer
        .getAppliedEffectsBuilder()
        .addAppliedBuilder()
        .setCommitTimestamp(100)
        .setPart(encodePart(group))
        .addVersions(1);
    return answer.build();
  }

  private static ByteString encodePart(int group) {
    return ByteString.copyFrom(
        PartCodec.encodePart(
            List.of(new Effect.PostLedgerLine("T01/g" + group + "/account", 5, 0, ""))));
  }
}
