package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Rebase;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ConsumerAcknowledgement;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.WatermarkRequest;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RestoreTest {
  private static final String BERTH = "T01/z0/berth";
  private static final String ACCOUNT = "T01/z0/account";
  private static final String REMOTE_BERTH = "T01/z1/berth";
  private static final String REMOTE_ACCOUNT = "T01/z1/account";
  private static final Principal REMOTE_REPLICA = Principal.ofReplica(1, 0);

  private final TestCluster cluster = new TestCluster();

  @Test
  void refusesEveryRequestUntilTheOperatorResumesTheGroup() {
    cluster.commitEffects(postLine(ACCOUNT, 1));
    Attempt lost = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    DecisionOutcome outcome = cluster.commitAttempt(lost).getOutcome();
    TestRestore restore = new TestRestore(cluster, 0, 1);
    Attempt rival =
        cluster.createAttempt(lost.getDecision(), List.of(List.of(postLine(ACCOUNT, 5))));
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder().getQueryBuilder().setOutcome(lost.getDecision());
    TestGroup group = restore.group;
    assertThat(
            List.of(
                cluster.commitAttempt(rival),
                cluster.abortDecision(lost.getDecision()),
                cluster.resolveAttempt(REMOTE_REPLICA, lost),
                group.submitRequest(Principal.OPERATOR, read.build()),
                group.submitRequest(
                    REMOTE_REPLICA,
                    Request.newBuilder()
                        .setGetWatermark(WatermarkRequest.newBuilder().setHomeGroup(1))
                        .build()),
                group.submitRequest(
                    Principal.ofConsumer(0),
                    Request.newBuilder()
                        .setAcknowledge(ConsumerAcknowledgement.newBuilder().setSequence(2))
                        .build())))
        .extracting(Reply::getErrorCode)
        .containsOnly(ErrorCode.RESTORE_PENDING);
    assertThat(
            TestRestore.submitStep(group, restore.createStep().setResumeAfterTimestamp(0))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);

    restore.importEverything();
    assertThat(cluster.commitAttempt(rival).getOutcome()).isEqualTo(outcome);
    assertThat(cluster.commitEffects(acquireLease(BERTH, 5, 15)).getKind())
        .isEqualTo(OutcomeKind.REJECTED);
  }

  @Test
  void repeatsNoStepAndSkipsNoResult() {
    commitLines(3);
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.acceptRestore();
    restore.reinstateResults(1);
    assertThat(TestRestore.submitStep(restore.group, restore.createReinstatement(2)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    RestoreRequest.Builder misnumbered = restore.createReinstatement(2);
    misnumbered.getReinstateResultBuilder().setIndex(1);
    assertThat(TestRestore.submitStep(restore.group, misnumbered).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    restore.importEverything();
    assertThat(restore.group.appliedResults).isEqualTo(restore.lostResults);
    assertThat(restore.group.readResource(ACCOUNT).getBalance()).isEqualTo(3);
  }

  @Test
  void refusesImportsBeyondTheBlockBudgetAsRetryable() {
    commitLines(Limits.MAX_REQUESTS_PER_BATCH);
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.acceptRestore();
    Request[] requests =
        IntStream.range(0, Limits.MAX_REQUESTS_PER_BATCH)
            .mapToObj(
                index ->
                    Request.newBuilder().setRestore(restore.createReinstatement(index)).build())
            .toArray(Request[]::new);
    List<Reply> replies =
        restore.group.executeBlock(
            List.of(restore.group.createBatch(Principal.OPERATOR, requests)));
    assertThat(replies.getFirst().result().hasAcknowledged()).isTrue();
    assertThat(replies.getLast().getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    restore.importEverything();
    assertThat(restore.group.appliedResults).isEqualTo(restore.lostResults);
  }

  @Test
  void ignoresTheStepsOfAnEarlierRestore() {
    commitLines(1);
    TestRestore first = new TestRestore(cluster, 0, 0);
    first.importEverything();
    TestRestore second = new TestRestore(cluster, 0, first.group.blockResults.size());
    second.acceptRestore();
    assertThat(
            TestRestore.submitStep(second.group, first.createStep().setResumeAfterTimestamp(0))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(second.group.engine.getLastReceipt().getRestoresList()).hasSize(2);
  }

  @Test
  void refusesAReplayedAcknowledgementOfALostBlock() {
    commitLines(3);
    long lostEpoch = cluster.getGroup(0).engine.getLastReceipt().getEpoch();
    TestRestore restore = new TestRestore(cluster, 0, 1);
    restore.importEverything();
    assertThat(acknowledgeBlock(lostEpoch, 3).result().hasRefused()).isTrue();
    assertThat(acknowledgeBlock(lostEpoch, 1).result().hasAcknowledged()).isTrue();
    assertThat(acknowledgeBlock(restore.group.restartEpoch, 3).result().hasAcknowledged()).isTrue();
  }

  @Test
  void reportsAPartAsPresentOnlyIfTheWinningAttemptHasReservedIt() {
    Attempt loser = cluster.createAttempt(postLine(REMOTE_ACCOUNT, 1));
    Attempt winner =
        cluster.createAttempt(loser.getDecision(), List.of(List.of(postLine(REMOTE_ACCOUNT, 7))));
    cluster.reserveAttempt(1, loser);
    DecisionOutcome outcome =
        cluster.commitAttempt(winner, cluster.reserveAttempt(1, winner)).getOutcome();
    RestoreRequest.Builder inspection = RestoreRequest.newBuilder();
    inspection
        .getInspectBuilder()
        .addPartsBuilder()
        .setDecision(winner.getDecision())
        .setBranchId(outcome.getBranchId())
        .setCommitTimestamp(outcome.getCommitTimestamp())
        .setAttemptId(outcome.getAttemptId());
    TestGroup original = cluster.getGroup(1);
    assertThat(List.of(1, 2))
        .map(original::createRestored)
        .map(group -> TestRestore.submitStep(group, inspection).result().getRestore().getHasPart(0))
        .containsExactly(false, true);
  }

  @Test
  void voidsTheVoteOfALostReservation() {
    Attempt attempt = cluster.createAttempt(acquireLease(REMOTE_BERTH, 0, 10));
    Reply lostVote = cluster.reserveAttempt(1, attempt);
    TestRestore restore = new TestRestore(cluster, 1, 0);
    assertThat(cluster.reserveAttempt(1, attempt).getErrorCode())
        .isEqualTo(ErrorCode.RESTORE_PENDING);
    restore.voidLostBlocks(cluster.getGroup(0));
    assertThat(cluster.commitAttempt(attempt, lostVote).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @Test
  void releasesAReservationWhoseVerdictNobodySupplied() {
    Attempt attempt = cluster.createAttempt(acquireLease(REMOTE_BERTH, 0, 10));
    Reply lostVerdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.voidLostBlocks(cluster.getGroup(1));
    restore.acceptRestore();
    restore.resumeGroup();
    assertThat(cluster.finalizeVerdict(1, lostVerdict).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    cluster.finalizeVerdict(1, cluster.resolveAttempt(REMOTE_REPLICA, attempt));
    assertThat(cluster.getGroup(1).engine.getReservationCount()).isZero();
    assertThat(cluster.getGroup(1).appliedResults).isEmpty();
  }

  @Test
  void appliesAReservationOnceFromAReconstructedOutcome() {
    Attempt attempt = cluster.createAttempt(postLine(REMOTE_ACCOUNT, 7));
    DecisionOutcome lost =
        cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)).getOutcome();
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.acceptRestore();
    restore.importOutcome(
        attempt.getDecision(),
        lost.toBuilder().clearAttemptId().clearEpoch().clearSequence().build());
    restore.resumeGroup();
    Reply verdict = cluster.resolveAttempt(REMOTE_REPLICA, attempt);
    cluster.finalizeVerdict(1, verdict);
    assertThat(cluster.getGroup(1).readResource(REMOTE_ACCOUNT).getBalance()).isEqualTo(7);

    cluster.timeMs += 60_000;
    Attempt retry =
        cluster.createAttempt(attempt.getDecision(), List.of(List.of(postLine(REMOTE_ACCOUNT, 7))));
    assertThat(cluster.reserveAttempt(1, retry).listStatuses())
        .containsExactly(CandidateStatus.RESERVED);
    cluster.finalizeVerdict(1, verdict);
    assertThat(cluster.getGroup(1).readResource(REMOTE_ACCOUNT).getBalance()).isEqualTo(7);
  }

  @Test
  void listsACommitThatAnotherGroupHasOnlyQueued() {
    cluster.reserveAttempt(1, cluster.createAttempt(postLine(REMOTE_ACCOUNT, 1)));
    DecisionOutcome queued = cluster.commitRemotely(postLine(REMOTE_ACCOUNT, 2));
    RestoreAnswer answer =
        TestRestore.submitStep(
                cluster.getGroup(1),
                RestoreRequest.newBuilder().setInspect(RestoreInspection.getDefaultInstance()))
            .result()
            .getRestore();
    assertThat(cluster.getGroup(1).appliedResults).isEmpty();
    assertThat(answer.getQueuedPartsList())
        .extracting(WinnerPart::getBranchId)
        .containsExactly(queued.getBranchId());
    assertThat(answer.getReservationCount()).isEqualTo(1);
  }

  @Test
  void refusesACommitThatDependsOnAnUnknownOneAndAdvancesTheClock() {
    cluster.commitEffects(acquireLease(BERTH, 0, 10));
    long lostTimestamp = cluster.commitEffects(releaseLease(BERTH, 0)).getCommitTimestamp();
    cluster.timeMs -= 10_000;
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.acceptRestore();
    assertThat(
            TestRestore.submitStep(
                    restore.group,
                    restore.createStep().setCompleteCommit(restore.lostResults.get(1)))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    restore.runStep(restore.createStep().setResumeAfterTimestamp(lostTimestamp));
    assertThat(cluster.commitEffects(postLine(ACCOUNT, 1)).getCommitTimestamp())
        .isGreaterThan(lostTimestamp);
  }

  @Test
  void commitsNoPartOfADecisionWithAnotherOutcome() {
    commitLines(1);
    TestRestore restore = new TestRestore(cluster, 0, 0);
    Applied part = restore.lostResults.getFirst();
    restore.acceptRestore();
    restore.importOutcome(
        part.getDecision(), DecisionOutcome.newBuilder().setKind(OutcomeKind.ABORTED).build());
    restore.runStep(restore.createStep().setCompleteCommit(part));
    assertThat(restore.group.appliedResults).isEmpty();
  }

  @Test
  void refusesACommitWhoseExpectedVersionNoHolderHas() {
    cluster.commitEffects(postLine(ACCOUNT, 900));
    cluster.commitEffects(new Effect.ExpectVersion(ACCOUNT, 1), postLine(ACCOUNT, -900));
    cluster.commitEffects(new Effect.ExpectVersion(ACCOUNT, 2), acquireLease(BERTH, 0, 10));
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.acceptRestore();
    assertThat(List.of(1, 2, 0, 1, 2))
        .map(index -> restore.createStep().setCompleteCommit(restore.lostResults.get(index)))
        .map(step -> TestRestore.submitStep(restore.group, step).result().hasAcknowledged())
        .containsExactly(false, false, true, true, true);
    assertThat(restore.group.readResource(ACCOUNT).getBalance()).isZero();
  }

  @Test
  void commitsAPartWhoseExpectedVersionALaterResultHasPassed() {
    cluster.commitEffects(new Effect.ExpectVersion(ACCOUNT, 0), acquireLease(BERTH, 0, 10));
    cluster.commitEffects(postLine(ACCOUNT, 1));
    TestRestore restore = new TestRestore(cluster, 0, 0);
    Applied guarded = restore.lostResults.removeFirst();
    restore.acceptRestore();
    restore.reinstateResults(1);
    restore.runStep(restore.createStep().setCompleteCommit(guarded));
    assertThat(restore.group.readResource(BERTH).getLeasesList()).hasSize(1);
  }

  @Test
  void continuesAnImportFromABackupThatHoldsItsCompletedCommits() {
    cluster.getGroup(0).rules = RulesVersion.V3;
    commitLines(2);
    TestRestore first = new TestRestore(cluster, 0, 0);
    first.acceptRestore();
    first.reinstateResults(1);
    first.runStep(first.createStep().setCompleteCommit(first.lostResults.get(1)));
    int backupSequence = first.group.blockResults.size();
    assertThat(TestRestore.submitStep(first.group, first.createReinstatement(1)).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    first.resumeGroup();
    commitLines(1);

    TestRestore second = new TestRestore(cluster, 0, backupSequence);
    second.importEverything();
    assertThat(second.group.readResource(ACCOUNT).getBalance()).isEqualTo(3);
  }

  @Test
  void continuesAnImportFromABackupThatHoldsCommitsCompletedUnderVersion2() {
    cluster.getGroup(0).rules = RulesVersion.V2;
    commitLines(2);
    TestRestore first = new TestRestore(cluster, 0, 0);
    first.acceptRestore();
    first.reinstateResults(1);
    first.runStep(first.createStep().setCompleteCommit(first.lostResults.get(1)));
    int backupSequence = first.group.blockResults.size();
    first.resumeGroup();
    first.group.rules = RulesVersion.V3;
    commitLines(1);

    TestRestore second = new TestRestore(cluster, 0, backupSequence);
    // An acceptance finalizes the upgrade.
    second.group.rules = RulesVersion.V4;
    second.importEverything();
    assertThat(second.group.readResource(ACCOUNT).getBalance()).isEqualTo(3);
  }

  @Test
  void appliesNoReleasedReservationThatAReinstatedResultHasOvertaken() {
    Attempt released = cluster.createAttempt(acquireLease(REMOTE_BERTH, 0, 10));
    cluster.reserveAttempt(1, released);
    cluster.cancelAttempt(released);
    cluster.commitRemotely(acquireLease(REMOTE_BERTH, 5, 15));
    cluster.commitRemotely(releaseLease(REMOTE_BERTH, 5));
    Attempt winner = cluster.createRetry(released);
    DecisionOutcome lost =
        cluster.commitAttempt(winner, cluster.reserveAttempt(1, winner)).getOutcome();
    TestRestore participant = new TestRestore(cluster, 1, 1);
    participant.acceptRestore();
    participant.reinstateResults(1);
    participant.resumeGroup();
    TestRestore home = new TestRestore(cluster, 0, 0);
    home.acceptRestore();
    home.importOutcome(
        winner.getDecision(),
        lost.toBuilder().clearAttemptId().clearEpoch().clearSequence().build());
    home.resumeGroup();

    cluster.finalizeVerdict(1, cluster.resolveAttempt(REMOTE_REPLICA, released));
    assertThat(participant.group.readResource(REMOTE_BERTH).getLeasesList())
        .extracting(LeaseRecord::getStart)
        .containsExactly(5L);
    assertThat(participant.group.engine.getReservationCount()).isZero();
  }

  @Test
  void marksAPartWhoseRemainderIsNotImported() {
    Attempt blocker = cluster.createAttempt(postLine(REMOTE_ACCOUNT, 1));
    cluster.reserveAttempt(1, blocker);
    cluster.commitRemotely(acquireLease(REMOTE_BERTH, 0, 10), postLine(REMOTE_ACCOUNT, 2));
    TestRestore restore = new TestRestore(cluster, 1, 0);
    restore.acceptRestore();
    restore.reinstateResults(1);
    Applied partial = restore.lostResults.getFirst();
    restore.runStep(restore.createStep().setMarkMissingPart(partial.getDecision()));
    restore.resumeGroup();

    Request.Builder read = Request.newBuilder();
    read.getReadBuilder().getQueryBuilder().setAppliedEffects(partial.getDecision());
    AppliedEffectsAnswer answer =
        restore
            .group
            .submitRequest(Principal.OPERATOR, read.build())
            .result()
            .getRead()
            .getAnswer()
            .getAppliedEffects();
    assertThat(answer.getApplied(0).getVersionsList()).containsExactly(1L, 0L);
    assertThat(answer.getIsRemainderMissing()).isTrue();
  }

  @Test
  void redirectsAnImplicitDateToAnImportedOutcome() {
    Attempt lost = cluster.createAttempt(postLine(ACCOUNT, 1));
    long date = lost.getDecision().getDate();
    cluster.commitAttempt(lost);
    new TestRestore(cluster, 0, 0).importEverything();

    cluster.timeMs += 60_000;
    Attempt retry =
        cluster.createAttempt(
            lost.getDecision().toBuilder().setDate(date + 60).build(),
            List.of(List.of(postLine(ACCOUNT, 1))));
    Reply reply = cluster.commitAttempt(retry.toBuilder().setIsDateImplicit(true).build());
    assertThat(reply.result().getVerdict().getRelease().getDecidedDate()).isEqualTo(date);
    assertThat(cluster.getGroup(0).readResource(ACCOUNT).getBalance()).isEqualTo(1);
  }

  @Test
  void rebasesEachConsumerOntoItsNextVersionAcrossTwoRestores() throws Exception {
    commitLines(4);
    TestGroup original = cluster.getGroup(0);
    TestRestore first = new TestRestore(cluster, 0, 1);
    first.importEverything();
    commitLines(2);
    for (int keptSequence = 0; keptSequence < first.group.blockResults.size(); keptSequence++) {
      cluster.groups.set(0, first.group);
      TestRestore second = new TestRestore(cluster, 0, keptSequence);
      second.importEverything();
      commitLines(1);
      checkConsumers(original, second.group);
      checkConsumers(first.group, second.group);
    }
  }

  @Test
  void stopsAConsumerThatHoldsMoreThanTheImport() {
    commitLines(3);
    Receipt position = cluster.getGroup(0).engine.getLastReceipt();
    TestRestore restore = new TestRestore(cluster, 0, 0);
    restore.acceptRestore();
    restore.reinstateResults(2);
    restore.resumeGroup();
    assertThatThrownBy(() -> listVersionsAfter(position, restore.group))
        .isInstanceOf(Rebase.DivergenceException.class)
        .hasMessageContaining("does not cover this consumer's position");
  }

  /** The backup and the end of the record fall amid reservations and partly applied commits. */
  @ParameterizedTest
  @MethodSource("dev.fenceline.engine.SerializabilityTest#listSeeds")
  void matchesTheSerialModelAfterAnImport(long seed) {
    RandomWorkload workload = new RandomWorkload(seed);
    IntStream.range(0, 400).forEach(_ -> workload.runStep());
    TestCluster restored = workload.cluster;
    SplittableRandom random = new SplittableRandom(seed);
    TestRestore restore =
        new TestRestore(restored, 1, random.nextInt(restored.getGroup(1).blockResults.size()));
    int keptCount = restore.group.appliedResults.size();
    resolveReservations(restored, restore.group);
    int recordedCount = random.nextInt(restore.lostResults.size() + 1);
    restore.acceptRestore();
    restore.reinstateResults(recordedCount);
    assertThat(restore.group.appliedResults.stream().skip(keptCount))
        .containsExactlyElementsOf(restore.lostResults.subList(0, recordedCount));
    restore.importLostOutcomes();
    Map<Long, Applied.Builder> parts = new TreeMap<>();
    workload.outcomes.forEach(
        (decision, outcome) ->
            outcome.getBranch().getPartsList().stream()
                .filter(part -> part.getGroup() == 1)
                .forEach(
                    part ->
                        parts.put(
                            outcome.getCommitTimestamp(),
                            Applied.newBuilder()
                                .setDecision(decision)
                                .setBranchId(outcome.getBranchId())
                                .setCommitTimestamp(outcome.getCommitTimestamp())
                                .setPart(
                                    ByteString.copyFrom(
                                        restored.partsByDigest.get(part.getDigest()))))));
    parts.values().forEach(part -> restore.runStep(restore.createStep().setCompleteCommit(part)));
    restore.resumeGroup();

    restored.groups.forEach(group -> resolveReservations(restored, group));
    SerializabilityTest.checkWorkload(workload);
  }

  private static void resolveReservations(TestCluster restored, TestGroup group) {
    restored.timeMs += 60_000;
    for (StateMachine.Reservation reservation :
        group.engine.listReservations(restored.timeMs, 0, 1000)) {
      restored.finalizeVerdict(
          group.group,
          restored.resolveAttempt(
              Principal.ofReplica(group.group, 0), reservation.attempt().attempt()));
    }
  }

  private Reply acknowledgeBlock(long epoch, long sequence) {
    Request.Builder request = Request.newBuilder();
    request.getAcknowledgeBuilder().setEpoch(epoch).setSequence(sequence);
    return cluster.getGroup(0).submitRequest(Principal.ofConsumer(0), request.build());
  }

  private void commitLines(int commitCount) {
    IntStream.range(0, commitCount).forEach(_ -> cluster.commitEffects(postLine(ACCOUNT, 1)));
  }

  /** Checks that a consumer at any block of {@code history} gets the later versions, each once. */
  private void checkConsumers(TestGroup history, TestGroup restored) throws Exception {
    long version = 0;
    for (BlockResults block : history.blockResults) {
      version += listVersions(block.getResultsList()).size();
      assertThat(listVersionsAfter(TestRestore.parseReceipt(block), restored))
          .containsExactlyElementsOf(
              LongStream.rangeClosed(version + 1, restored.readResource(ACCOUNT).getVersion())
                  .boxed()
                  .toList());
    }
  }

  private List<Long> listVersionsAfter(Receipt position, TestGroup group)
      throws Rebase.DivergenceException {
    Restore loss =
        Restores.findLoss(
            group.engine.getLastReceipt(), position.getEpoch(), position.getSequence());
    Rebase rebase =
        loss == null
            ? null
            : new Rebase(
                cluster.config,
                new DigestKeyring(Principal.ofConsumer(0)),
                position.getEpoch(),
                position.getSequence());
    List<Long> versions = new ArrayList<>();
    int firstIndex = (int) (loss == null ? position.getSequence() : loss.getKeptSequence());
    for (BlockResults block : group.blockResults.subList(firstIndex, group.blockResults.size())) {
      int resultIndex =
          rebase == null
              ? 0
              : rebase.findFirstNewResult(TestRestore.parseReceipt(block), block.getResultsList());
      if (resultIndex != Rebase.NO_NEW_RESULT) {
        rebase = null;
        versions.addAll(
            listVersions(block.getResultsList().subList(resultIndex, block.getResultsCount())));
      }
    }
    return versions;
  }

  private static List<Long> listVersions(List<ByteString> results) {
    return results.stream()
        .map(bytes -> KeySpace.parseRow(Result.parser(), bytes.toByteArray()))
        .flatMap(result -> result.getApplied().getVersionsList().stream())
        .toList();
  }
}
