package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.createCommit;
import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommitProtocolTest {
  private static final String HOME_BERTH = "T01/z0/berth";
  private static final String BERTH = "T01/z1/berth";
  private static final String ACCOUNT = "T01/z2/account";
  private static final Principal REPLICA = Principal.ofReplica(1, 0);

  private final TestCluster cluster = new TestCluster();
  private final TestGroup home = cluster.getGroup(0);
  private final TestGroup participant = cluster.getGroup(1);

  @Test
  void commitsFirstFeasibleCandidate() {
    cluster.commitEffects(acquireLease(HOME_BERTH, 0, 10));
    Attempt attempt =
        cluster.createAttempt(
            cluster.createDecision(),
            List.of(
                List.of(acquireLease(HOME_BERTH, 5, 15)),
                List.of(acquireLease(HOME_BERTH, 10, 20)),
                List.of(acquireLease(HOME_BERTH, 20, 30))));
    assertThat(cluster.commitAttempt(attempt).getOutcome().getCandidateIndex()).isEqualTo(1);
    assertThat(home.readResource(HOME_BERTH).getLeasesList())
        .extracting(LeaseRecord::getStart)
        .containsExactly(0L, 10L);
  }

  @Test
  void rejectsDecisionOnlyWithLastCandidates() {
    Attempt attempt = cluster.createAttempt(postLine(HOME_BERTH, 5), postLine(HOME_BERTH, -6, 0));
    assertThat(
            cluster.commitAttempt(attempt.toBuilder().setIsLast(false).build()).getReleaseReason())
        .isEqualTo(ReleaseReason.CANDIDATES_EXHAUSTED);
    DecisionOutcome outcome = cluster.commitAttempt(attempt).getOutcome();
    assertThat(outcome.getKind()).isEqualTo(OutcomeKind.REJECTED);
    assertThat(outcome.getFailuresList())
        .containsExactly(
            EffectFailure.newBuilder()
                .setEffectIndex(1)
                .setReason(FailureReason.BELOW_MINIMUM_BALANCE)
                .build());
    assertThat(home.readResource(HOME_BERTH).getVersion()).isZero();
  }

  @Test
  void answersRivalCommitsWithFirstOutcomeAcrossEpochs() {
    Attempt first = cluster.createAttempt(acquireLease(HOME_BERTH, 0, 10));
    Attempt rival =
        cluster.createAttempt(
            first.getDecision(), List.of(List.of(acquireLease(HOME_BERTH, 10, 20))));
    DecisionOutcome outcome = cluster.commitAttempt(first).getOutcome();
    home.epoch++;
    assertThat(cluster.commitAttempt(rival).getOutcome()).isEqualTo(outcome);
    assertThat(cluster.commitAttempt(first).getOutcome()).isEqualTo(outcome);
    assertThat(cluster.abortDecision(first.getDecision()).getOutcome()).isEqualTo(outcome);
    assertThat(home.appliedResults).hasSize(1);
  }

  @Test
  void fencesAttemptOfAnotherEpochForGood() {
    home.epoch = 2;
    participant.epoch = 2;
    Attempt attempt = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    for (long epoch : new long[] {1, 2}) {
      home.epoch = epoch;
      participant.epoch = epoch;
      assertThat(cluster.reserveAttempt(1, attempt).getReleaseReason())
          .isEqualTo(ReleaseReason.STALE_EPOCH);
      assertThat(cluster.commitAttempt(attempt).getReleaseReason())
          .isEqualTo(ReleaseReason.STALE_EPOCH);
    }
  }

  @Test
  void declinesReserveThatAbortHasOvertaken() {
    Attempt attempt = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.finalizeVerdict(1, cluster.abortDecision(attempt.getDecision()));
    assertThat(cluster.reserveAttempt(1, attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);
    assertThat(participant.engine.getReservationCount()).isZero();
    assertThat(cluster.commitRemotely(acquireLease(BERTH, 0, 10)).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void keepsNewAttemptWhenOldReleaseArrivesLate() {
    Attempt old = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Reply release = cluster.resolveAttempt(Principal.ofCoordinator(1), old);
    Attempt retry = cluster.createRetry(old);
    Reply vote = cluster.reserveAttempt(1, retry);
    cluster.finalizeVerdict(1, release);
    assertThat(cluster.reserveAttempt(1, old).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);
    assertThat(participant.engine.getReservationCount()).isEqualTo(1);
    cluster.finalizeVerdict(1, cluster.commitAttempt(retry, vote));
    assertThat(participant.readResource(BERTH).getVersion()).isEqualTo(1);
  }

  @Test
  void appliesOnceWhateverIsReplayed() {
    Attempt attempt = cluster.createAttempt(postLine(BERTH, 5));
    Reply vote = cluster.reserveAttempt(1, attempt);
    Reply verdict = cluster.commitAttempt(attempt, vote);
    for (long delayMs : new long[] {0, 0, 3_000, 60_000}) {
      cluster.timeMs += delayMs;
      cluster.finalizeVerdict(1, verdict);
      cluster.reserveAttempt(1, attempt);
      assertThat(cluster.commitAttempt(attempt, vote).result()).isEqualTo(verdict.result());
      assertThat(participant.engine.getReservationCount()).isZero();
    }
    assertThat(participant.readResource(BERTH).getBalance()).isEqualTo(5);
  }

  @Test
  void keepsReservationPastEveryTimeoutUntilVerdict() {
    Attempt attempt = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    cluster.timeMs += 3_600_000;
    participant.epoch++;
    assertThat(
            cluster
                .reserveAttempt(1, cluster.createAttempt(acquireLease(BERTH, 0, 10)))
                .listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);
    assertThat(participant.engine.listReservations(cluster.timeMs, 3_600_000, 10))
        .extracting(StateMachine.Reservation::resources)
        .containsExactly(List.of(BERTH));
    cluster.finalizeVerdict(1, cluster.resolveAttempt(REPLICA, attempt));
    assertThat(participant.readResource(BERTH).getLeasesCount()).isEqualTo(1);
  }

  @Test
  void letsReplicaReleaseLiveAttemptOnlyAfterExpiry() {
    Attempt attempt = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Reply vote = cluster.reserveAttempt(1, attempt);
    Reply undecided = cluster.resolveAttempt(REPLICA, attempt);
    assertThat(undecided.result().getVerdict().getStateCase())
        .isEqualTo(Verdict.StateCase.STATE_NOT_SET);
    assertThat(cluster.finalizeVerdict(1, undecided).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    cluster.timeMs += 2_000;
    assertThat(cluster.resolveAttempt(REPLICA, attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.EXPIRED);
    home.clockSkewMs = -3_600_000;
    assertThat(cluster.commitAttempt(attempt, vote).getReleaseReason())
        .isEqualTo(ReleaseReason.EXPIRED);
  }

  @Test
  void resolvesAttemptWhoseDateOnlyParticipantAccepts() {
    home.clockSkewMs = 8 * 86_400_000L;
    Attempt attempt = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Reply vote = cluster.reserveAttempt(1, attempt);
    assertThat(cluster.commitAttempt(attempt, vote).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    cluster.finalizeVerdict(1, cluster.resolveAttempt(REPLICA, attempt));
    assertThat(participant.engine.getReservationCount()).isZero();
  }

  @Test
  void commitsNowhereIfOnePartIsInvalid() {
    Attempt.Builder builder =
        cluster.createAttempt(postLine(HOME_BERTH, 1), postLine(BERTH, 1)).toBuilder();
    byte[] foreignPart = PartCodec.encodePart(List.of(postLine(BERTH, 1)));
    builder.getCandidatesBuilder(0).addParts(cluster.registerPart(2, foreignPart));
    Attempt attempt = builder.build();
    Reply verdict =
        cluster.commitAttempt(
            attempt, cluster.reserveAttempt(1, attempt), cluster.reserveAttempt(2, attempt));
    assertThat(Reason.fromRelease(verdict.result().getVerdict().getRelease()).formatText())
        .contains("not in group=2");
    cluster.finalizeVerdict(1, verdict);
    assertThat(participant.engine.getReservationCount()).isZero();
    assertThat(cluster.groups).allMatch(group -> group.appliedResults.isEmpty());
  }

  @Test
  void releasesAttemptWithMissingForeignOrForgedVote() {
    Attempt attempt = cluster.createAttempt(postLine(BERTH, 1), postLine(ACCOUNT, 1));
    Reply vote = cluster.reserveAttempt(1, attempt);
    assertThat(cluster.commitAttempt(attempt, vote).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);

    Attempt retry = cluster.createRetry(attempt);
    assertThat(
            cluster.commitAttempt(retry, vote, cluster.reserveAttempt(2, retry)).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);

    Attempt single = cluster.createAttempt(postLine(BERTH, 1));
    Reply genuine = cluster.reserveAttempt(1, single);
    Certificate.Builder forged = genuine.certificate().toBuilder();
    forged.getProofBuilder().removeSignatures(0);
    assertThat(
            cluster
                .commitAttempt(single, new Reply(genuine.result(), forged.build()))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @Test
  void reservesNothingForFenceWithoutPart() {
    Attempt attempt = cluster.createAttempt(postLine(HOME_BERTH, 1));
    assertThat(cluster.reserveAttempt(1, attempt).listStatuses())
        .containsExactly(CandidateStatus.NOT_INVOLVED);
    assertThat(participant.engine.getReservationCount()).isZero();
    assertThat(cluster.reserveAttempt(0, attempt).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void streamsPartWithoutWrites() {
    cluster.commitRemotely(new Effect.ExpectVersion(BERTH, 0));
    assertThat(participant.appliedResults)
        .extracting(Applied::getVersionsList)
        .containsExactly(List.of(0L));
    assertThat(participant.readResource(BERTH).getVersion()).isZero();
  }

  @Test
  void answersEveryCorruptedPartAndRequest() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] part =
        PartCodec.encodePart(
            List.of(
                acquireLease(HOME_BERTH, 0, 10),
                TestCluster.releaseLease(HOME_BERTH, 0),
                postLine(HOME_BERTH, 1)));
    Set<Result.KindCase> kinds = EnumSet.noneOf(Result.KindCase.class);
    for (int round = 0; round < 100; round++) {
      List<ParsedBatch> batches = new ArrayList<>();
      while (batches.size() < 30) {
        Attempt.Builder attempt = cluster.createAttempt(postLine(HOME_BERTH, 1)).toBuilder();
        attempt
            .getCandidatesBuilder(0)
            .setParts(0, cluster.registerPart(0, corruptByte(part, random)));
        byte[] request = createCommit(attempt.build(), null, List.of()).toByteArray();
        try {
          ParsedBatch batch =
              home.createBatch(
                  Principal.ofCoordinator(0),
                  Request.parseFrom(random.nextBoolean() ? request : corruptByte(request, random)));
          if (cluster.partsByDigest.keySet().containsAll(home.listPartDigests(batch))) {
            batches.add(batch);
          }
        } catch (InvalidProtocolBufferException | IllegalArgumentException expected) {
          // A replica refuses such a batch before it is ordered.
        }
      }
      List<Reply> replies = home.executeBlock(batches);
      assertThat(replies).hasSameSizeAs(batches);
      replies.forEach(reply -> kinds.add(reply.result().getKindCase()));
    }
    assertThat(kinds).contains(Result.KindCase.VERDICT, Result.KindCase.REFUSED);
  }

  @Test
  void enforcesGrantsAndSender() {
    Attempt attempt = cluster.createAttempt(postLine(HOME_BERTH, 1));
    Principal outsider = Principal.ofCoordinator(2);
    for (Reply reply :
        List.of(
            home.submitRequest(Principal.ofCoordinator(1), createCommit(attempt, null, List.of())),
            home.submitRequest(Principal.ofReplica(0, 0), createCommit(attempt, null, List.of())),
            home.submitRequest(outsider, TestCluster.createAbort(attempt.getDecision())),
            home.submitRequest(REPLICA, TestCluster.createAbort(attempt.getDecision())),
            cluster.resolveAttempt(outsider, attempt),
            cluster.reserveAttempt(1, attempt.toBuilder().setCoordinator(2).build()))) {
      assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
    Attempt.Builder ungranted = attempt.toBuilder().setCoordinator(2);
    ungranted.getDecisionBuilder().setHome("T02/z0");
    assertThat(
            Reason.fromRelease(
                    cluster.commitAttempt(ungranted.build()).result().getVerdict().getRelease())
                .formatText())
        .isEqualTo("coordinator-2 has no grant for terminal \"T01\"");
    assertThat(cluster.commitAttempt(attempt).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void compensatesOnlyCommittedDecisions() {
    Attempt original = cluster.createAttempt(postLine(HOME_BERTH, 5));
    Attempt reversal =
        cluster.createAttempt(
            original.getDecision().toBuilder().setIsCompensation(true).build(),
            List.of(List.of(postLine(HOME_BERTH, -5))));
    assertThat(cluster.commitAttempt(reversal).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    cluster.commitAttempt(original);
    cluster.commitAttempt(cluster.createRetry(reversal));
    cluster.commitAttempt(cluster.createRetry(reversal));
    assertThat(home.readResource(HOME_BERTH))
        .isEqualTo(ResourceAnswer.newBuilder().setVersion(2).build());
  }

  private static byte[] corruptByte(byte[] bytes, SplittableRandom random) {
    byte[] corrupted = bytes.clone();
    corrupted[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
    return corrupted;
  }
}
