package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Attempts on which the home, group 0, votes like a participant. */
final class ParallelAttemptTest {
  private static final Effect HOME_LEASE = acquireLease("T01/z0/berth", 0, 10);
  private static final Effect FIRST_LEASE = acquireLease("T01/z1/berth", 0, 10);
  private static final Effect SECOND_LEASE = acquireLease("T01/z2/berth", 0, 10);
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);

  private final TestCluster cluster = new TestCluster();

  @Test
  void recordsTheOutcomeWithTheLastVoteInAnyOrder() {
    Attempt attempt = createAttempt(List.of(HOME_LEASE, FIRST_LEASE, SECOND_LEASE));
    assertThat(forwardVote(cluster.reserveAttempt(1, attempt))).isEmpty();
    assertThat(cluster.commitAttempt(attempt).listStatuses())
        .containsExactly(CandidateStatus.RESERVED);
    Reply last = cluster.reserveAttempt(2, attempt);

    DecisionOutcome outcome = forwardVote(last).getFirst().getOutcome();
    assertThat(outcome.getCommitTimestamp()).isEqualTo(last.getVote().getProposedTimestamp());
    assertThat(cluster.getGroup(0).appliedResults).hasSize(1);
    assertThat(cluster.commitAttempt(attempt).getOutcome()).isEqualTo(outcome);
  }

  @Test
  void keepsCountedVotesAcrossRestarts() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE, SECOND_LEASE));
    cluster.commitAttempt(attempt);
    forwardVote(cluster.reserveAttempt(1, attempt));
    for (int index = 0; index < 30; index++) {
      cluster.getGroup(0).executeBlock(List.of());
    }
    assertThat(forwardVote(cluster.reserveAttempt(2, attempt))).hasSize(1);
  }

  @Test
  void ignoresAVoteWithAnInvalidPath() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE));
    cluster.commitAttempt(attempt);
    Reply vote = cluster.reserveAttempt(1, attempt);
    Certificate.Builder forged = vote.certificate().toBuilder();
    forged.getIncludedBuilder().setIndex(1);
    assertThat(forwardVote(new Reply(vote.result(), forged.build()))).isEmpty();
  }

  @Test
  void bindsTheNameOnEveryDateUntilTheVotesArrive() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE));
    Vote homeVote = cluster.commitAttempt(attempt).getVote();
    Reply vote = cluster.reserveAttempt(1, attempt);
    cluster.timeMs += 60_000;
    cluster.getGroup(0).epoch++;

    DecisionKey otherDate =
        attempt.getDecision().toBuilder().setDate(cluster.timeMs / 1000).build();
    for (DecisionKey decision : List.of(attempt.getDecision(), otherDate)) {
      Attempt rival = cluster.createAttempt(decision, List.of(List.of(HOME_LEASE)));
      assertThat(cluster.commitAttempt(rival).getReleaseReason())
          .isEqualTo(ReleaseReason.RIVAL_ATTEMPT);
      assertThat(cluster.abortDecision(decision).getReleaseReason())
          .isEqualTo(ReleaseReason.RIVAL_ATTEMPT);
    }
    assertThat(cluster.commitAttempt(attempt).getVote()).isEqualTo(homeVote);
    assertThat(cluster.resolveAttempt(COORDINATOR, attempt).getVote()).isEqualTo(homeVote);
    assertThat(
            cluster
                .resolveAttempt(Principal.ofReplica(1, 0), attempt)
                .result()
                .getVerdict()
                .getStateCase())
        .isEqualTo(Verdict.StateCase.STATE_NOT_SET);
    assertThat(forwardVote(vote).getFirst().getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void delaysOnlyTheOutcomeReadsThatTheBoundAttemptCanChange() throws RefusalException {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE));
    cluster.commitAttempt(attempt);
    DecisionKey bound = attempt.getDecision();
    DecisionKey earlier = bound.toBuilder().setDate(bound.getDate() - 1).build();

    assertThat(isOutcomeReadable(Query.newBuilder().setOutcome(bound))).isFalse();
    assertThat(isOutcomeReadable(Query.newBuilder().setOutcome(earlier).setIsDateImplicit(true)))
        .isFalse();
    assertThat(isOutcomeReadable(Query.newBuilder().setOutcome(earlier))).isTrue();
  }

  @Test
  void bindsNoDecisionToTheVoteOfAGroupOutsideTheCoordinatorsGrants() {
    DecisionKey decision = cluster.createDecision().toBuilder().setHome("T03/z0").build();
    Attempt attempt =
        createAttempt(List.of(FIRST_LEASE)).toBuilder()
            .setDecision(decision)
            .setCoordinator(3)
            .build();

    assertThat(cluster.commitAttempt(attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    assertThat(cluster.getGroup(0).engine.getReservationCount()).isZero();
  }

  @Test
  void forwardsNoResultOfAnAttemptThatNamesAnotherCoordinator() {
    Request resolve = TestCluster.createResolve(createAttempt(List.of(FIRST_LEASE)));
    TestGroup home = cluster.getGroup(0);
    home.submitRequest(Principal.ofCoordinator(1), resolve);
    assertThat(home.outboundResults).isEmpty();
    home.submitRequest(COORDINATOR, resolve);
    assertThat(home.outboundResults).hasSize(1);
  }

  @Test
  void countsTheVotesThatAnAttemptCollectsAgainstTheQuota() {
    int quotaBytes = 256 << 10;
    TestCluster limited =
        new TestCluster(Map.of(Setting.RESERVATION_QUOTA_BYTES, (long) quotaBytes), 1);
    List<List<Effect>> branches = Collections.nCopies(Limits.MAX_BRANCHES, List.of(FIRST_LEASE));
    Request[] commits = new Request[Limits.MAX_REQUESTS_PER_BATCH];
    for (int index = 0; index < commits.length; index++) {
      Attempt.Builder attempt =
          limited.createAttempt(limited.createDecision(), branches).toBuilder();
      commits[index] =
          TestCluster.createCommit(attempt.setIsParallel(true).build(), null, List.of());
    }
    TestGroup home = limited.getGroup(0);
    List<Reply> replies = home.executeBlock(List.of(home.createBatch(COORDINATOR, commits)));

    assertThat(commits.length * commits[0].getSerializedSize()).isLessThan(quotaBytes);
    assertThat(replies.getFirst().getVote().hasDeclined()).isFalse();
    assertThat(replies.get(commits.length - 1).getReleaseReason())
        .isEqualTo(ReleaseReason.QUOTA_EXCEEDED);
  }

  @Test
  void keepsAnInfeasibleVotePastTheExpiry() {
    cluster.commitRemotely(FIRST_LEASE);
    Attempt attempt = createAttempt(List.of(FIRST_LEASE), List.of(HOME_LEASE));
    Reply vote = cluster.reserveAttempt(1, attempt);
    assertThat(vote.listStatuses()).startsWith(CandidateStatus.INFEASIBLE);
    cluster.timeMs += 60_000;
    assertThat(resolveVote(Principal.ofReplica(0, 0), attempt).getVote()).isEqualTo(vote.getVote());
  }

  @Test
  void declinesForAReplicaOnlyAfterTheExpiry() {
    Attempt attempt = createAttempt(List.of(HOME_LEASE, FIRST_LEASE));
    cluster.commitAttempt(attempt);
    assertThat(resolveVote(Principal.ofReplica(0, 0), attempt).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.timeMs += 2000;
    assertThat(
            forwardVote(resolveVote(Principal.ofReplica(0, 0), attempt))
                .getFirst()
                .getReleaseReason())
        .isEqualTo(ReleaseReason.EXPIRED);
    assertThat(cluster.getGroup(0).engine.getReservationCount()).isZero();
  }

  @Test
  void neverVotesOnADeclinedAttemptWhoseDistantExpiryBecomesValid() {
    Attempt.Builder distant = createAttempt(List.of(FIRST_LEASE)).toBuilder();
    distant.getFencesBuilder(1).setExpiryMs(cluster.timeMs + 600_000);
    Attempt attempt = distant.build();
    assertThat(resolveVote(Principal.ofReplica(0, 0), attempt).result().hasRefused()).isTrue();
    assertThat(resolveVote(Principal.ofReplica(0, 1), attempt).result().hasRefused()).isTrue();
    assertThat(resolveVote(Principal.ofReplica(0, 2), attempt).getVote().hasDeclined()).isTrue();
    cluster.timeMs += 599_000;
    assertThat(cluster.reserveAttempt(1, attempt).getVote().hasDeclined()).isTrue();
  }

  @Test
  void commitsWhateverAGroupOfALowerRankVotes() {
    Attempt attempt = createAttempt(List.of(SECOND_LEASE), List.of(FIRST_LEASE));
    cluster.commitAttempt(attempt);
    assertThat(forwardVote(resolveVote(COORDINATOR, attempt))).isEmpty();
    assertThat(forwardVote(cluster.reserveAttempt(2, attempt)).getFirst().getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void acceptsACertificateOnlyWithEveryVoteThatTheWinnerNeeds() throws InvalidCertificateException {
    cluster.commitRemotely(FIRST_LEASE);
    Attempt attempt = createAttempt(List.of(FIRST_LEASE), List.of(SECOND_LEASE));
    Reply home = cluster.commitAttempt(attempt);
    Reply first = cluster.reserveAttempt(1, attempt);
    Reply second = cluster.reserveAttempt(2, attempt);
    Reply ofRetry = cluster.reserveAttempt(2, cluster.createRetry(attempt));
    forwardVote(first);
    assertThat(verifyVotes(attempt, List.of(home, first, second)))
        .isEqualTo(forwardVote(second).getFirst().getOutcome());

    for (List<Reply> votes :
        List.of(
            List.of(home, second),
            List.of(home, first),
            List.of(first, second),
            List.of(first, home, second),
            List.of(home, first, ofRetry),
            List.of(home, first, second, second))) {
      assertThatThrownBy(() -> verifyVotes(attempt, votes))
          .isInstanceOf(InvalidCertificateException.class);
    }
  }

  @Test
  void appliesTheReservedPartOfARestoredHomeWithTheImportedOutcome() {
    Attempt attempt = createAttempt(List.of(HOME_LEASE, FIRST_LEASE));
    long keptSequence = cluster.commitAttempt(attempt).getVote().getSequence();
    forwardVote(cluster.reserveAttempt(1, attempt));

    TestRestore restore = new TestRestore(cluster, 0, keptSequence);
    Reply inspection =
        restore.runStep(restore.createStep().setInspect(RestoreInspection.getDefaultInstance()));
    assertThat(inspection.result().getRestore().getBoundDecisionsList())
        .containsExactly(Restores.computeFingerprint(attempt.getDecision()));
    restore.acceptRestore();
    restore.importLostOutcomes();
    restore.resumeGroup();
    assertThat(restore.group.appliedResults).hasSize(1);
    assertThat(restore.group.engine.getReservationCount()).isZero();
  }

  @Test
  void discardsACountedVoteThatARestoreHasLost() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE, SECOND_LEASE));
    cluster.commitAttempt(attempt);
    forwardVote(cluster.reserveAttempt(1, attempt));
    TestRestore restore = new TestRestore(cluster, 1, 0);
    restore.voidLostBlocks(cluster.getGroup(0));
    restore.importEverything();

    assertThat(forwardVote(cluster.reserveAttempt(2, attempt))).isEmpty();
    assertThat(
            forwardVote(resolveVote(Principal.ofReplica(0, 0), attempt))
                .getFirst()
                .getReleaseReason())
        .isEqualTo(ReleaseReason.STALE_EPOCH);
  }

  @Test
  void appliesInAParticipantFromTheVotesAndKeepsItsVoteUntilTheVerdict() {
    Attempt attempt = createAttempt(List.of(HOME_LEASE, FIRST_LEASE));
    Reply vote = cluster.reserveAttempt(1, attempt);
    assertThat(forwardVote(1, cluster.commitAttempt(attempt))).isEmpty();
    assertThat(cluster.getGroup(1).appliedResults).hasSize(1);

    cluster.timeMs += 60_000;
    Reply repeated = resolveVote(Principal.ofReplica(0, 0), attempt);
    assertThat(repeated.getVote()).isEqualTo(vote.getVote());
    cluster.finalizeVerdict(1, forwardVote(repeated).getFirst());
    assertThat(cluster.getGroup(1).appliedResults).hasSize(1);
    assertThat(cluster.getGroup(1).engine.getReservationCount()).isZero();
  }

  @Test
  void ignoresInAParticipantTheDeclineOfAGroupThatHasForgottenTheCommit() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE, SECOND_LEASE));
    forwardVote(cluster.reserveAttempt(2, attempt));
    forwardVote(2, cluster.commitAttempt(attempt));
    Reply verdict = forwardVote(cluster.reserveAttempt(1, attempt)).getFirst();
    cluster.finalizeVerdict(1, verdict);
    cluster.timeMs += 60_000;

    Reply decline = cluster.reserveAttempt(1, attempt);
    assertThat(decline.getReleaseReason()).isEqualTo(ReleaseReason.EXPIRED);
    forwardVote(2, decline);
    cluster.finalizeVerdict(2, verdict);
    assertThat(cluster.getGroup(2).appliedResults).hasSize(1);
  }

  @Test
  void completesAnAttemptThatAParticipantHasAppliedWithALostVote()
      throws InvalidCertificateException {
    Attempt attempt = createAttempt(List.of(HOME_LEASE, FIRST_LEASE, SECOND_LEASE));
    List<Reply> votes =
        List.of(
            cluster.commitAttempt(attempt),
            cluster.reserveAttempt(1, attempt),
            cluster.reserveAttempt(2, attempt));
    votes.forEach(vote -> forwardVote(2, vote));
    TestRestore restore = new TestRestore(cluster, 1, 0);
    restore.voidLostBlocks(cluster.getGroup(2));

    Reply inspection =
        TestRestore.submitStep(
            cluster.getGroup(2),
            restore.createStep().setInspect(RestoreInspection.newBuilder().setHomeGroup(1)));
    Reply completion =
        TestRestore.submitStep(
            cluster.getGroup(0),
            restore
                .createStep()
                .setCompleteAttempt(inspection.result().getRestore().getVotedCommits(0)));
    assertThat(completion.getOutcome()).isEqualTo(verifyVotes(attempt, votes));
    assertThat(cluster.getGroup(0).appliedResults).hasSize(1);
  }

  @Test
  void reportsTwoOutcomesThatAParticipantHasCausedWithoutDisablingTheHome() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE));
    Certificate committed =
        VoteCertificates.createCertificate(
            attempt.toByteString(),
            cluster.commitAttempt(attempt).certificate(),
            List.of(cluster.reserveAttempt(1, attempt).certificate()));
    new TestRestore(cluster, 1, 0).importEverything();
    forwardVote(resolveVote(COORDINATOR, attempt));
    Certificate aborted = cluster.abortDecision(attempt.getDecision()).certificate();

    ForkDetector detector = compareOutcomes(committed, aborted);
    assertThat(detector.listUnattributedForks()).hasSize(1);
    assertThat(detector.listUnattributedForks().getFirst().listSuspectedGroups())
        .containsExactly(0, 1);
    assertThat(detector.listForks()).isEmpty();
  }

  @Test
  void findsNoForkIfARestoreKeptTheVoteAndLostTheOutcome() {
    Attempt attempt = createAttempt(List.of(FIRST_LEASE));
    long keptSequence = cluster.commitAttempt(attempt).getVote().getSequence();
    Reply lost = forwardVote(cluster.reserveAttempt(1, attempt)).getFirst();
    TestRestore restore = new TestRestore(cluster, 0, keptSequence);
    restore.acceptRestore();
    Reply reconstructed =
        restore.importOutcome(
            attempt.getDecision(),
            lost.getOutcome().toBuilder().clearAttemptId().clearSequence().clearIsVoted().build());

    assertThat(compareOutcomes(lost.certificate(), reconstructed.certificate()).listForks())
        .isEmpty();
  }

  private boolean isOutcomeReadable(Query.Builder query) throws RefusalException {
    return TestGroup.isCleared(
        cluster.getGroup(0).engine.createBarrier(COORDINATOR, query.build()));
  }

  private ForkDetector compareOutcomes(Certificate first, Certificate second) {
    ForkDetector detector = new ForkDetector(createVerifier(), _ -> {});
    for (Certificate certificate : List.of(first, second)) {
      detector.observeOutcome(
          certificate, VoteCertificates.parseAnyFormat(certificate).result().getVerdict());
    }
    return detector;
  }

  private CertificateVerifier createVerifier() {
    return new CertificateVerifier(cluster.config, new DigestKeyring(COORDINATOR));
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  private Attempt createAttempt(List<Effect>... branches) {
    return cluster.createAttempt(cluster.createDecision(), List.of(branches)).toBuilder()
        .setIsParallel(true)
        .build();
  }

  private Reply resolveVote(Principal sender, Attempt attempt) {
    return cluster.getGroup(1).submitRequest(sender, TestCluster.createResolve(attempt));
  }

  /** Returns the verdicts that the vote completes. */
  private List<Reply> forwardVote(Reply vote) {
    return forwardVote(0, vote);
  }

  private List<Reply> forwardVote(int group, Reply vote) {
    Request.Builder request = Request.newBuilder();
    request
        .getCertifiedResultsBuilder()
        .setProof(vote.certificate().getProof())
        .addVotes(vote.certificate().getIncluded());
    TestGroup recipient = cluster.getGroup(group);
    List<Reply> replies =
        recipient.executeBlock(
            List.of(recipient.createBatch(Principal.ofReplica(group, 0), request.build())));
    return replies.subList(1, replies.size());
  }

  private DecisionOutcome verifyVotes(Attempt attempt, List<Reply> votes)
      throws InvalidCertificateException {
    Certificate certificate =
        VoteCertificates.createCertificate(
            attempt.toByteString(),
            votes.getFirst().certificate(),
            votes.stream().skip(1).map(Reply::certificate).toList());
    return createVerifier().verifyAnyFormat(certificate).result().getVerdict().getOutcome();
  }
}
