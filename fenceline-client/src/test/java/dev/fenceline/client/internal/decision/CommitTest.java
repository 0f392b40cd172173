package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createCommitted;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createFailure;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createReleased;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createVote;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static dev.fenceline.protocol.wire.Request.KindCase.COMMIT;
import static dev.fenceline.protocol.wire.Request.KindCase.RESERVE;
import static dev.fenceline.protocol.wire.Request.KindCase.RESOLVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CommitTest extends ScriptedTestBase {
  @Test
  void commitsASingleGroupChoiceWithoutWaitingForOtherGroups() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0), createBranch("b", 0, 2)));
    home.acknowledge(QUORUM);
    ParsedAttempt attempt = getAttempt(home.answerBatch(sent -> createCommitted(sent, 0)));
    assertThat(attempt.attempt().getFencesCount()).isEqualTo(1);
    assertThat(attempt.attempt().getIsLast()).isFalse();
    assertThat(((Outcome.Committed) getResult(outcome)).branchIndex()).hasValue(0);
    assertThat(home.takeBatches(1)).isEmpty();
  }

  @Test
  void letsTheLogJudgeABranchThatAHintCallsInfeasible() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0), createBranch("b", 0)));
    home.answerLaunches(
        index -> PartHint.newBuilder().setFailure(createFailure(0, 0)).build(), QUORUM);
    home.answerBatch(attempt -> createCommitted(attempt, 0));
    assertThat(((Outcome.Committed) getResult(outcome)).branchIndex()).hasValue(0);
  }

  @Test
  void skipsTheReserveOfABranchThatFailsAtHomeUntilTheHintProvesStale() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0, 1), createBranch("b", 0)));
    Runnable answerLaunches =
        () -> {
          remote.acknowledge(QUORUM);
          home.answerLaunches(
              index -> PartHint.newBuilder().setFailure(createFailure(0, 0)).build(), QUORUM);
        };
    answerLaunches.run();
    assertThat(remote.takeBatches(0)).isEmpty();
    home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.INVALID_ATTEMPT));
    answerLaunches.run();
    assertThat(remote.takeBatches(0)).hasSize(1);
    assertThat(outcome).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 10_000})
  void returnsARejectionWhoseConflictInAnotherTerminalIsUnreadable(int timeoutMs) {
    startCluster(getOptions().withTimeout(Duration.ofMillis(timeoutMs)));
    var outcome = startCommit(Branch.of(new Effect.AcquireLease("T03/g0/a", 0, 10, "holder")));
    home.answerBatch(
        attempt -> {
          Verdict.Builder verdict = ScriptedCluster.startVerdict(attempt);
          verdict
              .getOutcomeBuilder()
              .setKind(OutcomeKind.REJECTED)
              .setAttemptId(attempt.id())
              .addFailures(createFailure(0, 0));
          return Result.newBuilder().setVerdict(verdict).build();
        });
    assertThat(outcome).isNotDone();

    cluster.scheduler.advance(1_100);
    assertThat(((Outcome.Rejected) getResult(outcome)).failures()).hasSize(1);
  }

  @Test
  void collectsTheFailuresOfAllAttemptsInARejection() {
    startCluster(getOptions().withFallbackPolicy(ClientOptions.FallbackPolicy.BEST_ONLY));
    var outcome = startCommit(createBranch("a", 0), createBranch("b", 0));
    home.answerBatch(
        attempt ->
            createReleased(attempt, ReleaseReason.CANDIDATES_EXHAUSTED, createFailure(0, 0)));
    ParsedBatch last =
        home.answerBatch(
            attempt -> {
              var rejection =
                  DecisionOutcome.newBuilder()
                      .setKind(OutcomeKind.REJECTED)
                      .setAttemptId(attempt.id())
                      .addFailures(createFailure(0, 0));
              return Result.newBuilder()
                  .setVerdict(ScriptedCluster.startVerdict(attempt).setOutcome(rejection))
                  .build();
            });
    assertThat(getAttempt(last).attempt().getIsLast()).isTrue();
    Outcome.Rejected rejected = (Outcome.Rejected) getResult(outcome);
    assertThat(rejected.failures())
        .extracting(failure -> failure.effect().resource())
        .containsExactly("T01/g0/a", "T01/g0/b");
    assertThat(rejected.attemptCount()).isEqualTo(2);
  }

  @Test
  void provesTheLastCommitTimestampToAParticipantUntilItsClockHasPassedIt() {
    var outcome = startCommit(createBranch("a", 0, 1));
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    home.answerBatch(attempt -> createCommitted(attempt, 0));
    long timestamp = ((Outcome.Committed) getResult(outcome)).commitTimestamp();

    assertThat(startCommit(new DecisionId("T01/g0", 0, "next"), createBranch("a", 1))).isNotDone();
    assertThat(remote.takeBatch().timestampProof().getTimestamp())
        .isPositive()
        .isEqualTo(timestamp);
    assertThat(startCommit(new DecisionId("T01/g0", 0, "third"), createBranch("a", 1))).isNotDone();
    cluster.scheduler.advance(10);
    ParsedBatch answered =
        remote.answerBatch(
            attempt -> {
              Result.Builder vote = createVote(attempt, CandidateStatus.RESERVED).toBuilder();
              vote.getVoteBuilder().setProposedTimestamp(timestamp + 1);
              return vote.build();
            });
    assertThat(answered.timestampProof().getTimestamp()).isEqualTo(timestamp);

    assertThat(startCommit(new DecisionId("T01/g0", 0, "fourth"), createBranch("a", 1)))
        .isNotDone();
    cluster.scheduler.advance(10);
    assertThat(remote.takeBatch().timestampProof().hasVerdict()).isFalse();
  }

  /** A verdict names its attempt and no batch, so it does not show that the proof was executed. */
  @Test
  void keepsTheTimestampProofWhenALeaderAnswersWithTheVerdictOfAnotherBatch() {
    startCluster(FORMAT_1_OPTIONS);
    var earlier =
        client.commit(new DecisionId("T01/g1", 0, "earlier"), List.of(createBranch("b", 1, 2)));
    cluster.groups.forEach(group -> group.acknowledge(QUORUM));
    var outcome = startCommit(createBranch("a", 0, 1));
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    home.answerBatch(attempt -> createCommitted(attempt, 0));
    long timestamp = ((Outcome.Committed) getResult(outcome)).commitTimestamp();

    // The leader drops this Commit, and orders the first one again, which has no timestamp proof.
    cluster.groups.get(2).answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    cluster.scheduler.advance(10);
    ParsedBatch dropped =
        remote.answerBatch(
            attempt -> {
              Result.Builder verdict = createCommitted(attempt, 0).toBuilder();
              verdict.getVerdictBuilder().getOutcomeBuilder().setCommitTimestamp(timestamp - 1);
              return verdict.build();
            });
    assertThat(dropped.timestampProof().getTimestamp()).isEqualTo(timestamp);
    assertThat(getResult(earlier)).isInstanceOf(Outcome.Committed.class);

    assertThat(startCommit(new DecisionId("T01/g1", 0, "next"), createBranch("a", 1))).isNotDone();
    cluster.scheduler.advance(10);
    assertThat(remote.takeBatch().timestampProof().getTimestamp()).isEqualTo(timestamp);
  }

  /** Both groups can have voted before the grant was withdrawn. */
  @Test
  void reportsUnknownWhenAWithdrawnGrantHidesTheVerdictOfASignedCommit() {
    startCluster(ClientOptions.DEFAULTS.withCertificateFormat(CertificateFormat.VOTES));
    var outcome = startCommit(createBranch("a", 0, 1));
    assertThat(listKinds(home.takeBatch())).containsExactly(COMMIT);
    refuseBatch(remote, ErrorCode.PERMISSION_DENIED);
    cluster.scheduler.advance(10);
    assertThat(listKinds(refuseBatch(home, ErrorCode.PERMISSION_DENIED))).containsExactly(RESOLVE);

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void reportsUnknownWhenAWithdrawnGrantHidesTheOutcomeOfAnAbort() {
    var outcome = client.abort(ID);
    refuseBatch(home, ErrorCode.PERMISSION_DENIED);

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void retriesABlockedBranchWithItsAgeProofInsteadOfALowerRank() {
    startCluster(FORMAT_1_OPTIONS);
    var outcome = startCommit(createBranch("a", 1), createBranch("b", 0));

    ParsedBatch first = remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.BLOCKED));
    cluster.scheduler.advance(20);
    ParsedBatch retry = remote.takeBatch();
    assertThat(listKinds(retry)).containsExactly(RESERVE);
    assertThat(retry.requests().get(0).request().getReserve().hasAgeProof()).isTrue();
    assertThat(getAttempt(retry).branchIds().get(0))
        .isEqualTo(getAttempt(first).branchIds().get(0));
    assertThat(home.takeBatches(0)).isEmpty();
    assertThat(outcome).isNotDone();
  }

  @Test
  void releasesTheReservationsOfAnAttemptThatAnotherParticipantBlocks() {
    startCluster(FORMAT_1_OPTIONS);
    var outcome = startCommit(createBranch("a", 1, 2));
    cluster.groups.get(2).acknowledge(QUORUM);
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    cluster.groups.get(2).answerBatch(attempt -> createVote(attempt, CandidateStatus.BLOCKED));
    cluster.scheduler.advance(10);
    assertThat(listKinds(remote.takeBatch())).containsExactly(RESERVE);
    ParsedBatch resolve =
        home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CANCELLED));
    assertThat(listKinds(resolve)).containsExactly(RESOLVE);

    assertThat(outcome).isNotDone();
  }

  @Test
  void takesTheAgeProofFromTheBlockedOneOfTwoVotesWithEqualProposals() {
    startCluster(FORMAT_1_OPTIONS);
    assertThat(startCommit(createBranch("a", 1, 2))).isNotDone();
    cluster.groups.get(2).acknowledge(QUORUM);
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    cluster.groups.get(2).answerBatch(attempt -> createVote(attempt, CandidateStatus.BLOCKED));
    cluster.scheduler.advance(10);
    Certificate ageProof = remote.takeBatch().requests().get(0).getAgeProof();
    assertThat(VoteCertificates.parseAnyFormat(ageProof).receipt().getGroup()).isEqualTo(2);
  }

  @Test
  void asksTheHomeGroupWhileAParticipantKeepsBlocking() {
    startCluster(FORMAT_1_OPTIONS);
    var outcome = startCommit(createBranch("a", 0, 1));
    for (int attemptNumber = 1; attemptNumber <= 6; attemptNumber++) {
      remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.BLOCKED));
      cluster.scheduler.advance(10);
    }
    ParsedBatch commit =
        home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CONTENDED));
    assertThat(commit.requests().get(0).request().getCommit().getVotesCount()).isEqualTo(1);
    assertThat(outcome).isNotDone();
  }

  @Test
  void reportsATimeoutAsUnknownAndReleasesTheReservations() {
    startCluster(FORMAT_1_OPTIONS);
    var outcome = client.commit(ID, List.of(createBranch("a", 1, 2)), Duration.ofMillis(100));
    cluster.groups.forEach(group -> group.acknowledge(QUORUM));
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    cluster.scheduler.advance(120);
    assertThat(((Outcome.Unknown) getResult(outcome)).reason()).contains("vote from group=2");
    assertThat(
            listKinds(
                home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CANCELLED))))
        .containsExactly(RESOLVE);
  }

  @Test
  void reportsATimeoutOfParallelVotesAsUnknownAndAsksTheHomeToResolveThem() {
    startCluster(ClientOptions.DEFAULTS);
    var outcome = client.commit(ID, List.of(createBranch("a", 1, 2)), Duration.ofMillis(100));
    cluster.groups.forEach(group -> group.acknowledge(QUORUM));
    assertThat(listKinds(home.takeBatch())).containsExactly(COMMIT);
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    cluster.scheduler.advance(120);
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Unknown.class);
    assertThat(home.takeBatches(0)).flatMap(ScriptedTestBase::listKinds).contains(RESOLVE);
  }

  @Test
  void refusesACommitWhoseAttemptsExceedAQuotaUntilTheDeadline() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0)), Duration.ofSeconds(1));
    home.acknowledge(QUORUM);
    int attemptCount = 0;
    for (; !outcome.isDone(); attemptCount++) {
      home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.QUOTA_EXCEEDED));
      cluster.scheduler.advance(60);
    }
    assertThat(attemptCount).isGreaterThan(10);
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void returnsARecordedOutcomeWhileAParticipantIsDown() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0, 1)));
    home.acknowledge(QUORUM);
    cluster.scheduler.advance(1600);

    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().getOutcomeBuilder().setKind(OutcomeKind.COMMITTED);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    home.answerBatch(lookup -> createCommitted(lookup, 0));

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Certified.class);
  }

  @ParameterizedTest
  @CsvSource({"400, false", "400, true", "1400, false", "2000, true"})
  void returnsARecordedOutcomeWithinAShortTimeout(long timeoutMs, boolean isLaunchAcknowledged) {
    var outcome = client.commit(ID, List.of(createBranch("a", 0, 1)), Duration.ofMillis(timeoutMs));
    home.acknowledge(QUORUM);
    if (isLaunchAcknowledged) {
      remote.acknowledge(QUORUM);
    }
    cluster.scheduler.advance(timeoutMs / 2);

    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().getOutcomeBuilder().setKind(OutcomeKind.COMMITTED);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    // In format 1, only the cancelled attempt names the participant.
    home.answerBatch(
        attempt ->
            attempt.findFence(1) == null || attempt.isParallel()
                ? createCommitted(attempt, 0)
                : createReleased(attempt, ReleaseReason.CANCELLED));

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Certified.class);
  }

  @Test
  void readsTheRecordedOutcomeAgainAfterThatReadTimesOut() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0, 1)), Duration.ofSeconds(22));
    home.acknowledge(QUORUM);
    cluster.scheduler.advance(12_000);
    home.acknowledge(QUORUM);
    cluster.scheduler.advance(2000);

    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().getOutcomeBuilder().setKind(OutcomeKind.COMMITTED);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    home.answerBatch(lookup -> createCommitted(lookup, 0));

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Certified.class);
  }

  @Test
  void returnsAnOutcomeThatIsRecordedAfterTheFirstRead() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0, 1)));
    home.acknowledge(QUORUM);
    cluster.scheduler.advance(1600);
    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().clear();
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    cluster.scheduler.advance(3100);

    answer.getOutcomeBuilder().getOutcomeBuilder().setKind(OutcomeKind.COMMITTED);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    home.answerBatch(lookup -> createCommitted(lookup, 0));

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Certified.class);
  }

  @Test
  void keepsWaitingForAParticipantIfNoOutcomeIsRecorded() {
    var outcome = client.commit(ID, List.of(createBranch("a", 0, 1)));
    home.acknowledge(QUORUM);
    cluster.scheduler.advance(1600);
    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().clear();
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    cluster.scheduler.advance(2000);
    assertThat(home.takeFrames(0, Frame.KindCase.READ)).isEmpty();

    remote.acknowledge(QUORUM);

    assertThat(listKinds(remote.takeBatch())).containsExactly(RESERVE);
    assertThat(outcome).isNotDone();
  }

  @ParameterizedTest
  @EnumSource(names = {"QUOTA_EXCEEDED", "INVALID_ATTEMPT"})
  void readsTheOutcomeOfAnImplicitDateBeforeAReleaseEndsTheCall(ReleaseReason reason) {
    var id = new DecisionId(ID.home(), 86_400, ID.name(), false, true);
    var outcome = client.commit(id, List.of(createBranch("a", 0)), Duration.ofSeconds(1));
    while (!outcome.isDone() && home.replicas.get(0).frames.stream().noneMatch(Frame::hasRead)) {
      home.acknowledge(QUORUM);
      home.answerBatch(attempt -> createReleased(attempt, reason));
      cluster.scheduler.advance(60);
    }
    assertThat(outcome).isNotDone();

    Answer.Builder answer = Answer.newBuilder();
    answer.getOutcomeBuilder().getOutcomeBuilder().setKind(OutcomeKind.COMMITTED);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);
    home.answerBatch(lookup -> createCommitted(lookup, 0));

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Certified.class);
    assertThat(getResult(outcome).decision()).isEqualTo(ID);
  }

  @ParameterizedTest
  @EnumSource(names = {"DATE_OUT_OF_RETENTION", "PERMISSION_DENIED"})
  void keepsAFinalRefusalOfAnImplicitDateThatAlsoRefusesTheRead(ErrorCode code) {
    var id = new DecisionId(ID.home(), ID.date(), ID.name(), false, true);
    var outcome = startCommit(id, createBranch("a", 0));
    refuseBatch(home, code);
    home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CANCELLED));

    Answer.Builder answer = Answer.newBuilder();
    answer.getRefusalBuilder().setCode(code);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);

    assertThat(outcome).isCompletedExceptionally();
    assertThat(getFailureCode(outcome).name()).isEqualTo(code.name());
  }

  /** The groups' clocks are equal, and only the home's leader is far behind. */
  @Test
  void shortensOnlyTheExpiryThatExceedsItsCap() {
    home.clockMs = 100_000;
    remote.clockMs = home.clockMs;
    var outcome = startCommit(createBranch("a", 0, 1));
    long maximumMs = home.clockMs - 1_000;
    for (int count = 0; count < 3 && !outcome.isDone(); count++) {
      ParsedBatch reserve =
          remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
      assertThat(getAttempt(reserve).findFence(1).getExpiryMs()).isGreaterThan(remote.clockMs);
      home.answerBatch(
          attempt -> {
            long expiryMs = attempt.findFence(0).getExpiryMs();
            if (expiryMs <= maximumMs) {
              return createCommitted(attempt, 0);
            }
            Result.Builder result =
                createReleased(attempt, ReleaseReason.INVALID_ATTEMPT).toBuilder();
            result
                .getVerdictBuilder()
                .getReleaseBuilder()
                .setMessage("expiry_ms=" + expiryMs + " exceeds the maximum " + maximumMs);
            return result.build();
          });
      cluster.scheduler.advance(60);
      home.acknowledge(QUORUM);
      remote.acknowledge(QUORUM);
    }

    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void movesToTheNewLeaderWithoutATimeout() {
    var outcome = startCommit(createBranch("a", 0));
    ParsedBatch sent = home.takeBatch();
    home.epoch = 1;
    home.announceEpoch(1, 1, 2, 3);
    home.acknowledge(1, 2, 3, 4, 5);
    assertThat(home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.STALE_EPOCH)))
        .isEqualTo(sent);
    assertThat(
            getAttempt(home.answerBatch(attempt -> createCommitted(attempt, 0)))
                .findFence(0)
                .getEpoch())
        .isEqualTo(1);
    assertThat(getResult(outcome).attemptCount()).isEqualTo(2);
  }

  @Test
  void sendsABatchOnlyToTheSuccessorOfAClosedLeaderAndRestartsItsTimeout() {
    assertThat(startCommit(createBranch("a", 0))).isNotDone();
    cluster.scheduler.advance(60);
    home.replicas.get(0).close();
    cluster.scheduler.advance(40);
    home.epoch = 1;
    home.announceEpoch(1, 2, 3, 4, 1, 5, 6);
    cluster.scheduler.advance(120);
    assertThat(home.takeFrames(1, Frame.KindCase.SUBMIT)).hasSize(1);
    assertThat(home.takeFrames(6, Frame.KindCase.SUBMIT)).isEmpty();
  }

  @Test
  void sendsThePartsToAllReplicasWhenTheLeadersConnectionCloses() {
    assertThat(startCommit(createBranch("a", 0))).isNotDone();
    assertThat(home.takeFrames(0, Frame.KindCase.SUBMIT).get(0).getSubmit().getPartsCount())
        .isZero();
    home.replicas.get(0).close();
    cluster.scheduler.advance(79);
    assertThat(home.takeFrames(6, Frame.KindCase.SUBMIT)).isEmpty();
    cluster.scheduler.advance(20);
    assertThat(home.takeFrames(6, Frame.KindCase.SUBMIT).get(0).getSubmit().getPartsCount())
        .isEqualTo(1);
  }

  @Test
  void resubmitsAResolveThatAFullDiskRefusedBesideNewWork() {
    var outcome = startCommit(createBranch("a", 0));
    refuseAdmission(
        home.takeBatch(),
        () -> assertThat(client.abort(new DecisionId("T01/g0", 0, "neighbor"))).isNotDone());
    ParsedBatch mixed = home.takeBatch();
    assertThat(listKinds(mixed)).hasSize(2).contains(RESOLVE);

    refuseAdmission(mixed, () -> {});

    assertThat(
            listKinds(
                home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CANCELLED))))
        .containsExactly(RESOLVE);
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.DISK_FULL);
  }

  @Test
  void resubmitsAResolveThatAFullDiskRefusedBesideACommitWithVotes() {
    startCluster(FORMAT_1_OPTIONS);
    var outcome = startCommit(createBranch("a", 1));
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    ParsedBatch commit = home.takeBatch();
    assertThat(startCommit(new DecisionId("T01/g0", 0, "neighbor"), createBranch("b", 1)))
        .isNotDone();
    ParsedBatch reserve = remote.takeBatch();
    Result vote = createVote(getAttempt(reserve), CandidateStatus.RESERVED);
    Frame reply = Frame.newBuilder().setSubmitReply(remote.certify(reserve, vote)).build();
    refuseAdmission(commit, () -> client.onFrame(remote.replicas.get(0), reply));
    ParsedBatch mixed = home.takeBatch();
    assertThat(listKinds(mixed)).containsExactlyInAnyOrder(COMMIT, RESOLVE);

    refuseAdmission(mixed, () -> {});

    List<ParsedBatch> batches = home.takeBatches(0);
    assertThat(batches).flatMap(ScriptedTestBase::listKinds).containsExactly(RESOLVE, RESOLVE);
    for (ParsedBatch batch : batches) {
      home.reply(
          0, home.certify(batch, createReleased(getAttempt(batch), ReleaseReason.CANCELLED)));
    }
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.DISK_FULL);
  }

  @Test
  void failsARefusedCommitOnlyOnceItIsReleased() {
    var outcome = startCommit(createBranch("a", 0));
    assertThat(listKinds(refuseBatch(home, ErrorCode.DISK_FULL))).containsExactly(COMMIT);
    assertThat(outcome).isNotDone();
    home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CANCELLED));
    assertThat(getFailureCode(outcome)).isEqualTo(FencelineException.Code.DISK_FULL);
  }

  @Test
  void broadcastsAQueuedBatchOfALoadedLeaderOnlyAtHalfOfTheAttemptLifetime() {
    List<ParsedBatch> batches = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
      for (int index = 0; index < (batchIndex == 0 ? 130 : 1); index++) {
        assertThat(client.abort(new DecisionId("T01/g0", 0, batchIndex + "-" + index))).isNotDone();
      }
      home.announceEpoch(0, QUORUM);
      cluster.scheduler.advance(8);
      batches.add(home.takeBatches(0).get(0));
    }
    home.takeBatches(3);

    for (ParsedBatch batch : batches.subList(1, 10)) {
      cluster.scheduler.advance(100);
      Result.Builder refusal = Result.newBuilder();
      refusal.getRefusedBuilder().setBatchDigest(batch.digest());
      home.reply(0, home.certify(batch, refusal.build()));
    }
    assertThat(home.takeBatches(3)).doesNotContain(batches.get(11));
    cluster.scheduler.advance(120);
    assertThat(home.takeBatches(3)).contains(batches.get(11));
  }

  @Test
  void splitsABurstIntoBatchesWithinTheLimits() {
    for (int index = 0; index < 600; index++) {
      assertThat(client.abort(new DecisionId("T01/g0", 0, "call-" + index))).isNotDone();
    }
    assertThat(home.takeBatches(0))
        .extracting(batch -> batch.requests().size())
        .containsExactly(256, 256, 88);
  }

  @Test
  void endsARunningCommitAsUnknownOnClose() {
    var outcome = startCommit(createBranch("a", 0));
    client.close();
    cluster.scheduler.advance(0);
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Unknown.class);
  }

  /** Runs {@code beforeLastRefusal} in the same flush as the third replica's {@code DISK_FULL}. */
  private void refuseAdmission(ParsedBatch batch, Runnable beforeLastRefusal) {
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getSubmitReplyBuilder()
        .setBatchDigest(batch.digest())
        .getRefusalBuilder()
        .setCode(ErrorCode.DISK_FULL);
    home.deliver(0, frame);
    home.deliver(1, frame);
    home.takeBatches(0); // The copies that the first refusal caused.
    beforeLastRefusal.run();
    client.onFrame(home.replicas.get(2), frame.build());
  }

  /** Certifies a refusal of the only request in the leader's batch. */
  private static ParsedBatch refuseBatch(ScriptedGroup group, ErrorCode code) {
    ParsedBatch batch = group.takeBatch();
    Result.Builder refused = Result.newBuilder();
    refused.getRefusedBuilder().setBatchDigest(batch.digest()).getRefusalBuilder().setCode(code);
    group.reply(0, group.certify(batch, refused.build()));
    return batch;
  }
}
