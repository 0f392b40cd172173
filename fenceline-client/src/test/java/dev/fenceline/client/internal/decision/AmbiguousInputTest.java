package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AmbiguousInputTest extends ScriptedTestBase {
  private static final String AMBIGUOUS_BERTH = "T01/g0/berth ";
  private static final DecisionId AMBIGUOUS_ID = new DecisionId("T01/g0", 0, "call\u00a01");
  private static final Branch AMBIGUOUS_RELEASE =
      Branch.of(new Effect.ReleaseLease(AMBIGUOUS_BERTH, 0, "holder"));
  private static final String HOMOGLYPH_BERTH = "T01/g0/b\u0435rth";
  private static final Branch HOMOGLYPH_RELEASE =
      Branch.of(new Effect.ReleaseLease(HOMOGLYPH_BERTH, 0, "holder"));
  private static final EffectFailure REMOTE_FAILURE =
      EffectFailure.newBuilder().setGroup(1).setReason(FailureReason.LEASE_NOT_HELD).build();
  private static final long MILLISECONDS = 1_896_048_000_000L;
  private static final TimeWindow MILLISECOND_WINDOW =
      new TimeWindow(MILLISECONDS, MILLISECONDS + 1);

  @Test
  void refusesEachCallThatWouldWriteAnAmbiguousName() {
    List<Branch> branches = List.of(createBranch("berth", 0));
    Branch ambiguous = createBranch("berth ", 0);
    assertRefused(() -> client.commit(ID, List.of(ambiguous)), "U+0020 at index 12");
    assertRefused(() -> client.launch(ID, List.of(ambiguous)), "U+0020 at index 12");
    assertRefused(() -> client.launch(ID, branches).addBranch(ambiguous), "U+0020 at index 12");
    assertRefused(() -> client.commit(AMBIGUOUS_ID, branches), "U+00A0 at index 4");
    assertRefused(() -> client.abort(AMBIGUOUS_ID), "U+00A0 at index 4");
    assertRefused(() -> client.abort(new DecisionId("T01/g0 ", 0, "call")), "U+0020 at index 6");
    assertRefused(
        () -> client.abort(new DecisionId("\ufeffT01/g0", 0, "call")), "U+FEFF at index 0");
  }

  @Test
  void reportsNoFreeWindowThatCannotBeLeased() {
    assertRefused(
        () -> client.findFreeWindows(AMBIGUOUS_BERTH, TimeWindow.ALL, Duration.ZERO), "U+0020");
    assertRefused(
        () -> client.findFreeWindows("T01/g0/berth", MILLISECOND_WINDOW, Duration.ZERO),
        "milliseconds");
    assertRefused(
        () ->
            client.findFreeWindows("T01/g0/berth", new TimeWindow(0, MILLISECONDS), Duration.ZERO),
        "to=");
    assertThat(client.findFreeWindows("T01/g0/berth", TimeWindow.ALL, Duration.ZERO)).isNotDone();
  }

  @Test
  void failsAnAmbiguousReadThatFindsNothing() {
    assertEmptyAnswerFails(client.readResource(AMBIGUOUS_BERTH), "U+0020");
    assertEmptyAnswerFails(client.readHistory(AMBIGUOUS_BERTH, 1, 10), "U+0020");
    assertEmptyAnswerFails(
        client.readResource("T01/g0/berth", MILLISECOND_WINDOW, 10), "milliseconds");
    assertEmptyAnswerFails(client.readOutcome(AMBIGUOUS_ID), "U+00A0");
    assertRefused(() -> client.readOutcome(ID.withDate(MILLISECONDS + 1)), "milliseconds");
    assertEmptyAnswerFails(client.explainDecision(AMBIGUOUS_ID), "U+00A0");
    assertEmptyAnswerFails(client.compensate(AMBIGUOUS_ID), "U+00A0");
  }

  @Test
  void readsAndReleasesAStoredAmbiguousLease() {
    var read = client.readResource(AMBIGUOUS_BERTH, MILLISECOND_WINDOW, 10);
    Answer.Builder answer = Answer.newBuilder();
    answer
        .getResourceBuilder()
        .setVersion(1)
        .addLeasesBuilder()
        .setStart(MILLISECONDS)
        .setEnd(MILLISECONDS + 1);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    assertThat(getResult(read).leases()).hasSize(1);
    assertThat(getResult(read).findWarning().orElseThrow()).contains("U+0020");

    var outcome =
        startCommit(Branch.of(new Effect.ReleaseLease(AMBIGUOUS_BERTH, MILLISECONDS, " holder")));
    home.answerBatch(attempt -> ScriptedCluster.createCommitted(attempt, 0));
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neitherRejectsNorFallsBackIfAnAmbiguousReleaseFindsNoLease(int branchCount) {
    Branch[] ranking = {AMBIGUOUS_RELEASE, createBranch("berth", 0)};
    var outcome = startCommit(Arrays.copyOf(ranking, branchCount));

    Attempt attempt = failCandidate(FailureReason.LEASE_NOT_HELD);
    assertThat(attempt.getCandidatesCount()).isOne();
    assertThat(attempt.getIsLast()).isFalse();
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.INVALID_ARGUMENT);
    assertThatThrownBy(outcome::join).hasMessageContaining("U+0020 at index 12");
  }

  @Test
  void rejectsABranchWithAnAmbiguousReleaseThatFailsForAnotherReason() {
    var outcome = startCommit(AMBIGUOUS_RELEASE);

    assertThat(failCandidate(FailureReason.LEASE_OVERLAP).getIsLast()).isFalse();
    answerLeaseRead("holder");
    assertThat(getAttempt(home.takeBatch()).attempt().getIsLast()).isTrue();
    assertThat(outcome).isNotDone();
  }

  @Test
  void returnsTheOutcomeToARepeatedCommitOfARemoteAmbiguousRelease() {
    var outcome = startRemoteRelease();
    assertThat(outcome).isNotDone();

    home.answerBatch(attempt -> ScriptedCluster.createCommitted(attempt, 0));

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void failsARemoteAmbiguousReleaseOnceTheHomeHasReleasedItsAttempt() {
    var outcome = startRemoteRelease();

    home.answerBatch(
        attempt ->
            ScriptedCluster.createReleased(
                attempt, ReleaseReason.CANDIDATES_EXHAUSTED, REMOTE_FAILURE));

    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesAnAmbiguousReleaseWhoseFailureAnotherEffectHides(int branchCount) {
    Branch[] ranking = {AMBIGUOUS_RELEASE, createBranch("berth", 0)};
    var outcome = startCommit(Arrays.copyOf(ranking, branchCount));

    failCandidate(FailureReason.LEASE_OVERLAP);
    assertThat(home.takeBatches(0)).isEmpty();
    answerLeaseRead("another holder");

    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.INVALID_ARGUMENT);
    assertThatThrownBy(outcome::join).hasMessageContaining("U+0020 at index 12");
  }

  @Test
  void failsAReadOfAMissingResourceWithAHomoglyph() {
    assertEmptyAnswerFails(client.readResource(HOMOGLYPH_BERTH), "U+0435");
    assertEmptyAnswerFails(client.readHistory(HOMOGLYPH_BERTH, 1, 10), "U+0435");
    assertEmptyAnswerFails(
        client.findFreeWindows(HOMOGLYPH_BERTH, TimeWindow.ALL, Duration.ZERO), "U+0435");

    var stored = client.findFreeWindows(HOMOGLYPH_BERTH, TimeWindow.ALL, Duration.ZERO);
    answerLeaseRead("holder");
    assertThat(stored).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neitherRejectsNorFallsBackIfAReleaseHasAMissingResourceWithAHomoglyph(int branchCount) {
    Branch[] ranking = {HOMOGLYPH_RELEASE, createBranch("berth", 0)};
    var outcome = startCommit(Arrays.copyOf(ranking, branchCount));

    Attempt attempt = failCandidate(FailureReason.LEASE_NOT_HELD);
    assertThat(attempt.getCandidatesCount()).isOne();
    assertThat(attempt.getIsLast()).isFalse();
    assertEmptyAnswerFails(outcome, "U+0435");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void continuesAfterAFailedReleaseOfAStoredResourceWithAHomoglyph(int branchCount) {
    Branch[] ranking = {HOMOGLYPH_RELEASE, createBranch("berth", 0)};
    var outcome = startCommit(Arrays.copyOf(ranking, branchCount));

    failCandidate(FailureReason.LEASE_NOT_HELD);
    answerLeaseRead("another holder");

    assertThat(getAttempt(home.takeBatch()).attempt().getIsLast()).isTrue();
    assertThat(outcome).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {HOMOGLYPH_BERTH, AMBIGUOUS_BERTH})
  void neitherRejectsNorFallsBackIfAnExpectedVersionHasAMissingAmbiguousResource(String resource) {
    var outcome =
        startCommit(Branch.of(new Effect.ExpectVersion(resource, 3)), createBranch("berth", 0));

    Attempt attempt = failCandidate(FailureReason.VERSION_MISMATCH);
    assertThat(attempt.getCandidatesCount()).isOne();
    assertThat(attempt.getIsLast()).isFalse();
    assertEmptyAnswerFails(outcome, "U+");
  }

  @ParameterizedTest
  @ValueSource(strings = {HOMOGLYPH_BERTH, AMBIGUOUS_BERTH})
  void continuesAfterAVersionMismatchOfAStoredAmbiguousResource(String resource) {
    var outcome = startCommit(Branch.of(new Effect.ExpectVersion(resource, 3)));

    failCandidate(FailureReason.VERSION_MISMATCH);
    answerLeaseRead("holder");

    assertThat(getAttempt(home.takeBatch()).attempt().getIsLast()).isTrue();
    assertThat(outcome).isNotDone();
  }

  @Test
  void failsALaterHistoryPageOnlyOfAMissingResourceWithAHomoglyph() {
    var missing = client.readHistory(HOMOGLYPH_BERTH, 2, 10);
    home.answerReads(
        Answer.newBuilder().setHistory(HistoryAnswer.getDefaultInstance()), 0, 1, 2, 3, 4, 5, 6);
    assertThat(missing).isNotDone();
    assertEmptyAnswerFails(missing, "U+0435");

    var stored = client.readHistory(HOMOGLYPH_BERTH, 2, 10);
    home.answerReads(
        Answer.newBuilder().setHistory(HistoryAnswer.getDefaultInstance()), 0, 1, 2, 3, 4, 5, 6);
    answerLeaseRead("holder");
    assertThat(getResult(stored).entries()).isEmpty();
  }

  private void answerLeaseRead(String holder) {
    Answer.Builder answer = Answer.newBuilder();
    answer.getResourceBuilder().setVersion(1).addLeasesBuilder().setEnd(10).setHolder(holder);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
  }

  /** Starts a commit whose participant votes that the lease is not held. */
  private CompletableFuture<Outcome> startRemoteRelease() {
    var outcome = startCommit(Branch.of(new Effect.ReleaseLease("T01/g1/berth ", 0, "holder")));
    remote.answerBatch(
        attempt -> {
          var vote = ScriptedCluster.createVote(attempt, CandidateStatus.INFEASIBLE).toBuilder();
          vote.getVoteBuilder().getCandidatesBuilder(0).setFailure(REMOTE_FAILURE);
          return vote.build();
        });
    return outcome;
  }

  private Attempt failCandidate(FailureReason reason) {
    EffectFailure failure = EffectFailure.newBuilder().setReason(reason).build();
    return getAttempt(
            home.answerBatch(
                sent ->
                    ScriptedCluster.createReleased(
                        sent, ReleaseReason.CANDIDATES_EXHAUSTED, failure)))
        .attempt();
  }

  private void assertEmptyAnswerFails(CompletableFuture<?> read, String expectedMessage) {
    home.answerReads(
        Answer.newBuilder().setOutcome(OutcomeAnswer.getDefaultInstance()), 0, 1, 2, 3, 4, 5, 6);
    assertThat(getFailureCode(read)).isEqualTo(FencelineException.Code.INVALID_ARGUMENT);
    assertThatThrownBy(read::join).hasMessageContaining(expectedMessage);
  }

  private static void assertRefused(ThrowingCallable call, String expectedMessage) {
    assertThatIllegalArgumentException().isThrownBy(call).withMessageContaining(expectedMessage);
  }
}
