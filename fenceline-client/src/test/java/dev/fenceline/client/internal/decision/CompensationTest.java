package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createFailure;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createReleased;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class CompensationTest extends ScriptedTestBase {
  private static final int[] ALL = {0, 1, 2, 3, 4, 5, 6};
  private static final String BERTH = ID.home() + "/berth";
  private static final Effect ACQUIRE = new Effect.AcquireLease(BERTH, 5, 20, "new");
  private static final Effect RELEASE = new Effect.ReleaseLease(BERTH, 5, "new");
  private static final DecisionId OTHER_ID = new DecisionId(ID.home(), ID.date(), "other");
  private static final Answer.Builder UNDECIDED =
      Answer.newBuilder().setOutcome(OutcomeAnswer.getDefaultInstance());

  @Test
  void keepsTheCompensationIdFreeWhenTheReversalIsInfeasible() {
    var command = new Effect.ExternalCommand(BERTH, "move");
    var compensation = startCompensation();
    answerApplied(
        createApplied(
                new Effect.ReleaseLease(BERTH, 0, "old"),
                ACQUIRE,
                command,
                new Effect.PostLedgerLine(BERTH, -30, 0, "fee"))
            .addReleasedLeaseEnds(10)
            .addAllLeaseOriginOffsets(List.of(30L, 0L)));
    Attempt attempt = releaseAttempt(2);
    home.answerReads(UNDECIDED, ALL);

    assertThat(attempt.getIsLast()).isFalse();
    assertThat(attempt.getDecision()).isEqualTo(ID.toCompensationId().toKey());
    assertThat(attempt.getFences(0).getLeaseOriginsList()).containsExactly(100L, 70L);
    Compensation result = getResult(compensation);
    assertThat(result.status()).isEqualTo(Compensation.Status.INFEASIBLE);
    assertThat(result.irreversibleCommands()).containsExactly(command);
    assertThat(result.reversingEffects())
        .containsExactly(
            new Effect.PostLedgerLine(BERTH, 30, Effect.PostLedgerLine.NO_MINIMUM, "fee"),
            RELEASE,
            new Effect.AcquireLease(BERTH, 0, 10, "old"));
    assertThat(result.failure().orElseThrow().effectIndex()).isEqualTo(2);
  }

  @Test
  void abortsACompensationWithAnImplicitDateOnTheDateOfItsOriginal() {
    var implicitId =
        new DecisionId(
            ID.home(), 86_400, ID.name(), /* isCompensation= */ true, /* isDateImplicit= */ true);
    var outcome = client.abort(implicitId);
    Verdict.Builder redirection = Verdict.newBuilder();
    redirection
        .getReleaseBuilder()
        .setReason(ReleaseReason.DECIDED_ON_OTHER_DATE)
        .setDecidedDate(ID.date());
    answerAbort(implicitId, redirection);

    Verdict.Builder aborted = Verdict.newBuilder();
    aborted.getOutcomeBuilder().setKind(OutcomeKind.ABORTED);
    answerAbort(ID.toCompensationId(), aborted);

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Aborted.class);
    assertThat(getResult(outcome).decision()).isEqualTo(ID.toCompensationId());
  }

  private void answerAbort(DecisionId expectedId, Verdict.Builder verdict) {
    var batch = home.takeBatch();
    var abort = batch.requests().get(0).request().getAbort();
    assertThat(abort.getDecision()).isEqualTo(expectedId.toKey());
    verdict.setDecision(abort.getDecision()).setAttemptId(Digests.encodeAbortId(abort.getNonce()));
    home.reply(0, home.certify(batch, Result.newBuilder().setVerdict(verdict).build()));
  }

  @Test
  void reportsReversedIfAConcurrentCallMadeTheReversalInfeasible() {
    var compensation = startInfeasibleCompensation();
    answerCommitted();
    Candidate reversal =
        Candidate.newBuilder()
            .addParts(Restores.describePart(0, createApplied(RELEASE).getPart()))
            .build();
    home.answerBatch(
        lookup -> {
          Result.Builder result = ScriptedCluster.createCommitted(lookup, 0).toBuilder();
          result
              .getVerdictBuilder()
              .getOutcomeBuilder()
              .setBranchId(Digests.computeBranchId(ID.toCompensationId().toKey(), reversal));
          return result.build();
        });
    assertThat(getResult(compensation).status()).isEqualTo(Compensation.Status.REVERSED);
  }

  @Test
  void reportsUnknownIfTheHomeDoesNotConfirmTheInfeasibility() {
    var compensation = startInfeasibleCompensation();
    cluster.scheduler.advance(Timing.toNanos(11_000));
    assertThat(getResult(compensation).status()).isEqualTo(Compensation.Status.UNKNOWN);
  }

  @Test
  void reversesNothingOfAPartWhoseRemainderIsLost() {
    var compensation = startCompensation();
    home.answerReads(
        Answer.newBuilder()
            .setAppliedEffects(
                AppliedEffectsAnswer.newBuilder()
                    .addApplied(createApplied(ACQUIRE))
                    .setIsRemainderMissing(true)),
        ALL);
    assertThat(getFailureCode(compensation)).isEqualTo(FencelineException.Code.EFFECTS_LOST);
  }

  @Test
  void failsIfARestoreHasLostTheReversalOfMovedEffects() {
    var compensation = startCompensation();
    var missing = AppliedEffectsAnswer.newBuilder().setIsRemainderMissing(true);
    home.answerReads(
        Answer.newBuilder()
            .setAppliedEffects(missing.clone().setMovedEffects(createApplied(ACQUIRE))),
        ALL);

    home.answerReads(Answer.newBuilder().setAppliedEffects(missing), ALL);

    assertThat(getFailureCode(compensation)).isEqualTo(FencelineException.Code.EFFECTS_LOST);
  }

  @Test
  void failsIfAGroupHasNoRecordOfItsPart() {
    var compensation = startCompensation();
    home.answerReads(
        Answer.newBuilder().setAppliedEffects(AppliedEffectsAnswer.getDefaultInstance()), ALL);
    assertThat(getFailureCode(compensation)).isEqualTo(FencelineException.Code.UNAVAILABLE);
  }

  @Test
  void namesOriginZeroForAVersion1LeaseThatWasNeverReleased() {
    startVersion1Compensation();
    answerHistory(false, OTHER_ID, new Effect.ReleaseLease(BERTH, 20, "new"));
    assertThat(releaseAttempt(0).getFences(0).getLeaseOriginsList()).containsExactly(0L);
  }

  @Test
  void namesNoValidOriginForAVersion1LeaseThatWasReplaced() {
    startVersion1Compensation();
    answerHistory(false, OTHER_ID, RELEASE, ACQUIRE);
    assertThat(releaseAttempt(0).getFences(0).getLeaseOriginsList()).containsExactly(-1L);
  }

  @Test
  void namesTheNewOriginOfARestoredVersion1Lease() {
    startVersion1Compensation();
    answerHistory(true, OTHER_ID, RELEASE);
    answerHistory(false, OTHER_ID.toCompensationId(), ACQUIRE);
    answerApplied(createApplied(ACQUIRE).setCommitTimestamp(300).addLeaseOriginOffsets(0));
    assertThat(releaseAttempt(0).getFences(0).getLeaseOriginsList()).containsExactly(300L);
  }

  private CompletableFuture<Compensation> startCompensation() {
    var compensation = client.compensate(ID);
    answerCommitted();
    return compensation;
  }

  private CompletableFuture<Compensation> startInfeasibleCompensation() {
    var compensation = startCompensation();
    answerApplied(createApplied(ACQUIRE).addLeaseOriginOffsets(0));
    releaseAttempt(0);
    return compensation;
  }

  private void startVersion1Compensation() {
    assertThat(startCompensation()).isNotDone();
    answerApplied(createApplied(ACQUIRE));
    home.answerReads(UNDECIDED, ALL);
  }

  /** Answers any read of the compensation's outcome, and then finds the attempt infeasible. */
  private Attempt releaseAttempt(int failingEffectIndex) {
    home.answerReads(UNDECIDED, ALL);
    home.acknowledge(QUORUM);
    return getAttempt(
            home.answerBatch(
                sent ->
                    createReleased(
                        sent,
                        ReleaseReason.CANDIDATES_EXHAUSTED,
                        createFailure(0, failingEffectIndex))))
        .attempt();
  }

  private void answerCommitted() {
    Answer.Builder answer = Answer.newBuilder();
    answer
        .getOutcomeBuilder()
        .getOutcomeBuilder()
        .setKind(OutcomeKind.COMMITTED)
        .setAttemptId(ByteString.copyFromUtf8("attempt"))
        .getBranchBuilder()
        .addPartsBuilder();
    home.answerReads(answer, ALL);
  }

  private void answerApplied(Applied.Builder applied) {
    home.answerReads(
        Answer.newBuilder()
            .setAppliedEffects(AppliedEffectsAnswer.newBuilder().addApplied(applied)),
        ALL);
  }

  private void answerHistory(boolean hasMore, DecisionId decision, Effect... effects) {
    HistoryAnswer.Builder page = HistoryAnswer.newBuilder().setHasMore(hasMore);
    page.addRecordsBuilder()
        .setDecision(decision.toKey())
        .setBranchId(ByteString.copyFrom(new byte[Digests.SIZE]))
        .setEffects(createApplied(effects).getPart());
    home.answerReads(Answer.newBuilder().setHistory(page), ALL);
  }

  private static Applied.Builder createApplied(Effect... effects) {
    return Applied.newBuilder()
        .setCommitTimestamp(100)
        .setPart(ByteString.copyFrom(PartCodec.encodePart(List.of(effects))))
        .addAllVersions(Collections.nCopies(effects.length, 2L));
  }
}
