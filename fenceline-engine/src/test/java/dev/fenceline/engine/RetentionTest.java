package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResumePruningRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetentionTest {
  private static final String HOME_ACCOUNT = "T01/z0/account";
  private static final String ACCOUNT = "T01/z1/account";
  private static final long HOUR_MS = 3_600_000;

  private final TestCluster cluster =
      new TestCluster(
          Map.of(
              Setting.RESOURCE_FLUSH_INTERVAL_MS,
              0L,
              Setting.RETENTION_SECONDS,
              60L,
              Setting.CLOCK_JUMP_THRESHOLD_SECONDS,
              600L),
          1);
  private final TestGroup home = cluster.getGroup(0);
  private final TestGroup participant = cluster.getGroup(1);

  @Test
  void prunesOnlyAcknowledgedBlocksAndNeverCommitsPrunedDecision() {
    Attempt attempt = cluster.createAttempt(postLine(HOME_ACCOUNT, 1));
    cluster.commitAttempt(attempt);
    advanceTime(100_000);
    assertThat(home.engine.getPrunedSequence()).isZero();
    assertThat(cluster.commitAttempt(attempt).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);

    home.acknowledgeBlocks(0);
    assertThat(home.engine.getPrunedSequence()).isEqualTo(1);
    assertThat(home.store.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 1))).isNull();
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
    Attempt retry =
        cluster.createAttempt(attempt.getDecision(), List.of(List.of(postLine(HOME_ACCOUNT, 1))));
    assertThat(cluster.commitAttempt(retry).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    assertThat(
            home.readAnswer(Query.newBuilder().setOutcome(attempt.getDecision()))
                .getRefusal()
                .getCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    assertThat(home.readResource(HOME_ACCOUNT).getBalance()).isEqualTo(1);
  }

  @Test
  void waitsForEveryConsumerAndPrunesNothingWithoutOne() {
    advanceTime(0);
    advanceTime(100_000);
    participant.acknowledgeBlocks(0);
    assertThat(participant.engine.getPrunedSequence()).isZero();
    participant.acknowledgeBlocks(1);
    assertThat(participant.engine.getPrunedSequence()).isEqualTo(1);
    assertThat(cluster.getGroup(2).acknowledgeBlocks(0).getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(cluster.getGroup(2).engine.getPrunedSequence()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A consumer that returns is promised every effect",
      withExceptions = AssertionError.class)
  void prunesBesideAConsumerThatIsGone() {
    assertPrunesWithin100Retentions(1);
  }

  @Test
  @ExpectedToFail(
      value = "The first consumer is promised every effect",
      withExceptions = AssertionError.class)
  void prunesWithoutAConsumer() {
    assertPrunesWithin100Retentions(2);
  }

  /** Group 1 has a second consumer that acknowledges nothing, and group 2 has no consumer. */
  private void assertPrunesWithin100Retentions(int group) {
    advanceTime(0);
    for (int count = 0; count < 100; count++) {
      advanceTime(60_000);
      participant.acknowledgeBlocks(0);
      home.acknowledgeBlocks(0);
    }
    requirePrunedBlocks();

    assertThat(cluster.getGroup(group).engine.getPrunedSequence()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "An ended lease is promised to stay, for reads and for conflicts with late bookings",
      withExceptions = AssertionError.class)
  void prunesALeaseThatEnded100RetentionsAgo() {
    cluster.commitEffects(acquireLease("T01/z0/berth", 0, cluster.timeMs / 1000));
    for (int count = 0; count < 100; count++) {
      advanceTime(60_000);
      home.acknowledgeBlocks(0);
    }
    requirePrunedBlocks();

    assertThat(home.store.countRows(KeySpace.LEASE_PAGE)).isZero();
  }

  @Test
  void keepsCommitUntilParticipantHasFinalizedIt() {
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    advanceTime(100_000);
    home.acknowledgeBlocks(0);
    cluster.reportWatermark();
    assertThat(home.engine.listAwaitedWatermarks()).containsExactly(1);

    cluster.finalizeVerdict(1, cluster.resolveAttempt(Principal.ofReplica(1, 0), attempt));
    assertThat(participant.readResource(ACCOUNT).getBalance()).isEqualTo(1);
    cluster.reportWatermark();
    assertThat(home.engine.listAwaitedWatermarks()).isEmpty();
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
  }

  @Test
  void keepsRowCountBoundedAndStartsHistoryAfterPrunedVersions() {
    for (int second = 0; second < 600; second++) {
      cluster.timeMs += 1000;
      cluster.commitEffects(postLine(HOME_ACCOUNT, 1));
      home.acknowledgeBlocks(0);
    }
    assertThat(home.store.countRows(KeySpace.HISTORY)).isLessThanOrEqualTo(2);
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isBetween(60L, 63L);
    assertThat(home.store.countRows(StateReader.OUTBOX_SPACE)).isBetween(118L, 124L);
    List<HistoryRecord> records = home.readHistory(HOME_ACCOUNT, 1, 1000).getRecordsList();
    assertThat(records).hasSizeBetween(59, 62);
    assertThat(records.getLast().getVersion()).isEqualTo(600);
    long prunedVersion = records.getFirst().getVersion() - 1;
    assertThat(home.readHistory(HOME_ACCOUNT, prunedVersion, 1).getPrunedVersion())
        .isEqualTo(prunedVersion);
    assertThat(home.readHistory(HOME_ACCOUNT, prunedVersion + 1, 1).getPrunedVersion()).isZero();
  }

  @Test
  void marksAWhollyPrunedHistoryExceptInTheResultsOfV1Blocks() {
    home.rules = RulesVersion.V1;
    cluster.commitEffects(postLine(HOME_ACCOUNT, 1));
    advanceTime(100_000);
    home.acknowledgeBlocks(0);
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder()
        .getQueryBuilder()
        .getHistoryBuilder()
        .setResource(HOME_ACCOUNT)
        .setFromVersion(1)
        .setLimit(9);
    HistoryAnswer expected = HistoryAnswer.newBuilder().setPrunedVersion(1).build();

    assertThat(home.readHistory(HOME_ACCOUNT, 1, 9)).isEqualTo(expected);
    assertThat(home.submitRequest(Principal.OPERATOR, read.build()).result().getRead().getAnswer())
        .isEqualTo(Answer.newBuilder().setHistory(HistoryAnswer.getDefaultInstance()).build());
    home.rules = RulesVersion.V2;
    assertThat(
            home.submitRequest(Principal.OPERATOR, read.build())
                .result()
                .getRead()
                .getAnswer()
                .getHistory())
        .isEqualTo(expected);
  }

  @Test
  void refusesDistantFutureDate() {
    DecisionKey decision = cluster.createDecision();
    assertThat(
            cluster
                .abortDecision(decision.toBuilder().setDate(decision.getDate() + 90_000).build())
                .getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
  }

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void pausesPruningAfterForwardJumpUntilOperatorResumes(RulesVersion rules) {
    home.rules = rules;
    advanceTime(0);
    home.clockSkewMs = HOUR_MS;
    assertThat(cluster.commitEffects(postLine(HOME_ACCOUNT, 1)).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    home.acknowledgeBlocks(0);
    assertThat(resumePruning(Principal.ofCoordinator(0), 2).getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    resumePruning(Principal.OPERATOR, 1);
    assertThat(home.engine.getPruningPausedAtSequence()).isEqualTo(2);
    assertThat(home.engine.getPrunedSequence()).isZero();
    resumePruning(Principal.OPERATOR, 2);
    assertThat(home.engine.getPruningPausedAtSequence()).isZero();
    if (rules == RulesVersion.V5) {
      home.clockSkewMs = 0;
      advanceTime(HOUR_MS + 59_000);
      assertThat(home.engine.getPrunedSequence()).isZero();
      advanceTime(1_000);
    }
    assertThat(home.engine.getPrunedSequence()).isEqualTo(1);
  }

  /** Each of the 2 corrections exceeds the retention. */
  @ParameterizedTest
  @ValueSource(longs = {0, 200_000})
  void findsACommitOfClocksThatWereBehindFromTheFirstBlockForOneRetention(long uptimeMs) {
    advanceTime(0);
    advanceTime(uptimeMs);
    DecisionKey.Builder decision = cluster.createDecision().toBuilder();
    long date = decision.getDate();
    List<List<Effect>> fee = List.of(List.of(postLine(HOME_ACCOUNT, 1)));
    assertThat(
            cluster
                .commitAttempt(cluster.createAttempt(decision.build(), fee))
                .getOutcome()
                .getKind())
        .isEqualTo(OutcomeKind.COMMITTED);

    for (int count = 0; count < 2; count++) {
      advanceTime(HOUR_MS);
      resumePruning(Principal.OPERATOR, home.engine.getPruningPausedAtSequence());
      advanceTime(25_000);
      home.acknowledgeBlocks(0);
    }

    Attempt retry = cluster.createAttempt(decision.setDate(cluster.timeMs / 1000).build(), fee);
    assertThat(
            cluster
                .commitAttempt(retry.toBuilder().setIsDateImplicit(true).build())
                .result()
                .getVerdict()
                .getRelease()
                .getDecidedDate())
        .isEqualTo(date);
    assertThat(home.readHistory(HOME_ACCOUNT, 1, 9).getRecordsList()).hasSize(1);
    advanceTime(100_000);
    home.acknowledgeBlocks(0);
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
    assertThat(KeySpace.loadEngineRow(home.store).getRetention().getResumptionsList()).isEmpty();
  }

  @Test
  void losesNothingToAJumpBelowTheThreshold() {
    advanceTime(0);
    advanceTime(100_000);
    Attempt attempt = cluster.createAttempt(postLine(HOME_ACCOUNT, 1));
    cluster.commitAttempt(attempt);
    advanceTime(50_000);
    home.clockSkewMs = 500_000;
    home.acknowledgeBlocks(0);
    home.acknowledgeBlocks(0);
    home.clockSkewMs = 0;

    Attempt retry =
        cluster.createAttempt(postLine(HOME_ACCOUNT, 1)).toBuilder()
            .setDecision(attempt.getDecision().toBuilder().setDate(cluster.timeMs / 1000))
            .setIsDateImplicit(true)
            .build();
    assertThat(cluster.commitAttempt(retry).getReleaseReason())
        .isEqualTo(ReleaseReason.DECIDED_ON_OTHER_DATE);
    assertThat(home.readHistory(HOME_ACCOUNT, 1, 9).getRecordsList()).hasSize(1);

    advanceTime(70_000);
    home.acknowledgeBlocks(0);
    assertThat(home.readHistory(HOME_ACCOUNT, 1, 9).getPrunedVersion()).isEqualTo(1);
  }

  @Test
  void pausesRetentionWhenStepsBelowTheThresholdAddUp() {
    advanceTime(0);
    for (int step = 1; step <= 9; step++) {
      home.clockSkewMs = step * 500_000L;
      home.acknowledgeBlocks(0);
      assertThat(home.engine.getPruningPausedAtSequence() != 0).isEqualTo(step > 1);
    }
    home.clockSkewMs = 0;

    assertThat(cluster.commitEffects(postLine(HOME_ACCOUNT, 1)).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    assertThat(home.engine.getPruningPausedAtSequence()).isZero();
  }

  @Test
  void confirmsOnlyTheTimeThatAQuorumReports() {
    advanceTime(0);
    long startMs = home.engine.getConfirmedTimeMs();
    home.reportsTime = false;
    advanceTime(100_000);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      assertThat(home.engine.getConfirmedTimeMs()).isEqualTo(startMs);
      assertThat(home.engine.findDueTimeReportMs(index, startMs + 5_000)).isPositive();
      home.executeBlock(List.of(home.createTimeReport(index, startMs + 5_000 + index)));
      assertThat(home.engine.findDueTimeReportMs(index, startMs + 5_000)).isZero();
    }
    assertThat(home.engine.getConfirmedTimeMs()).isEqualTo(startMs + 5_000);
  }

  /** A liar's negative duration must not raise the measured time above its report. */
  @ParameterizedTest
  @CsvSource({"0, 100000", "5000, 95000", "90000, 91429", "-1, 1"})
  void subtractsUnmeasuredTimeUpToASeventhOfTheRetention(long unmeasuredMs, long expectedMs) {
    long startMs = cluster.timeMs;
    advanceTime(0);
    home.reportsTime = false;
    advanceTime(100_000);
    Request.Builder report = Request.newBuilder();
    report
        .getAdvanceClockBuilder()
        .setReportedTimeMs(startMs + 100_000)
        .setUnmeasuredDurationMs(unmeasuredMs);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      home.submitRequest(Principal.ofReplica(0, index), report.build());
    }

    assertThat(home.engine.getRetentionTimeMs() - startMs).isEqualTo(expectedMs);
  }

  @Test
  @ExpectedToFail(
      value = "The date floor never falls, since outcomes below it may be pruned",
      withExceptions = AssertionError.class)
  void acceptsTheCurrentDateAfterClockStepsUnderVersion2() {
    home.rules = RulesVersion.V2;
    advanceTime(0);
    home.clockSkewMs = 500_000;
    advanceTime(0);
    home.clockSkewMs = 0;
    home.rules = RulesVersion.V3;

    assertThat(cluster.abortDecision(cluster.createDecision()).getOutcome().getKind())
        .isEqualTo(OutcomeKind.ABORTED);
  }

  @Test
  void keepsTheDateFloorOfVersion2AtTheUpgrade() {
    home.rules = RulesVersion.V2;
    home.reportsTime = false;
    DecisionKey decision = cluster.createDecision();
    advanceTime(0);
    advanceTime(100_000);
    home.rules = RulesVersion.V3;

    assertThat(cluster.abortDecision(decision).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
  }

  @Test
  void keepsCommittingAndExpiringAcrossClockJumps() {
    for (long skewMs : new long[] {0, HOUR_MS, -HOUR_MS}) {
      home.clockSkewMs = skewMs;
      assertThat(cluster.commitEffects(postLine(HOME_ACCOUNT, 1)).getKind())
          .isEqualTo(OutcomeKind.COMMITTED);
    }
    assertThat(home.engine.getPruningPausedAtSequence()).isZero();
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.timeMs += 1_900;
    Principal replica = Principal.ofReplica(1, 0);
    assertThat(cluster.resolveAttempt(replica, attempt).result().getVerdict().hasRelease())
        .isFalse();
    cluster.timeMs += 100;
    assertThat(cluster.resolveAttempt(replica, attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.EXPIRED);
  }

  @Test
  void acceptsCurrentDatesAfterWrongClockAtFirstBlock() {
    cluster.groups.forEach(group -> group.clockSkewMs = 1000 * HOUR_MS);
    advanceTime(0);
    advanceTime(30_000);
    home.acknowledgeBlocks(0);
    Reply earlyWatermark = cluster.requestWatermark();
    Attempt released = cluster.createAttempt(postLine(HOME_ACCOUNT, 5));
    assertThat(cluster.resolveAttempt(Principal.ofCoordinator(0), released).getReleaseReason())
        .isEqualTo(ReleaseReason.OUT_OF_RETENTION);

    cluster.groups.forEach(group -> group.clockSkewMs = 0);
    assertThat(cluster.commitAttempt(released).getReleaseReason()).isEqualTo(ReleaseReason.EXPIRED);
    assertThat(earlyWatermark.result().getWatermark().getSettledBeforeDate()).isZero();
    Attempt attempt = cluster.createAttempt(postLine(HOME_ACCOUNT, 1));
    assertThat(cluster.commitAttempt(attempt).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    cluster.commitAttempt(cluster.createRetry(attempt));
    assertThat(home.readResource(HOME_ACCOUNT).getBalance()).isEqualTo(1);

    advanceTime(100_000);
    home.acknowledgeBlocks(0);
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
  }

  @Test
  void acceptsCurrentDatesAfterBackwardJumpInFirstRetentionPeriod() {
    advanceTime(0);
    Attempt attempt = cluster.createAttempt(postLine(HOME_ACCOUNT, 1));

    home.clockSkewMs = -72 * HOUR_MS;
    assertThat(cluster.commitAttempt(attempt).getReleaseReason()).isEqualTo(ReleaseReason.EXPIRED);
    Attempt retry =
        cluster.createAttempt(postLine(HOME_ACCOUNT, 1)).toBuilder()
            .setDecision(attempt.getDecision())
            .build();
    assertThat(cluster.commitAttempt(retry).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void keepsDateFloorAfterBackwardJumpOnceDecisionsArePruned() {
    Attempt attempt = cluster.createAttempt(postLine(HOME_ACCOUNT, 1));
    cluster.commitAttempt(attempt);
    advanceTime(100_000);
    home.acknowledgeBlocks(0);

    home.clockSkewMs = -HOUR_MS;
    assertThat(cluster.commitAttempt(cluster.createRetry(attempt)).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
  }

  @Test
  void keepsClockRateUnderLeaderThatAlternatesBlockTimes() {
    long toleranceMs = Setting.CLOCK_TOLERANCE_MS.getDefaultValue();
    for (int index = 0; index < 100; index++) {
      home.clockSkewMs = index % 2 == 0 ? toleranceMs : -toleranceMs;
      home.executeBlock(List.of());
    }
    assertThat(home.engine.getGroupClockMs(cluster.timeMs))
        .isLessThanOrEqualTo(cluster.timeMs + toleranceMs);
  }

  @Test
  void keepsItsBlocksWhenPruningResumesAfterABackwardJumpInFirstRetentionPeriod() {
    Attempt attempt = cluster.createAttempt(postLine(HOME_ACCOUNT, 1));
    cluster.commitAttempt(attempt);
    home.clockSkewMs = -HOUR_MS;
    home.acknowledgeBlocks(0);
    home.clockSkewMs = 0;
    home.acknowledgeBlocks(0);

    resumePruning(Principal.OPERATOR, home.engine.getPruningPausedAtSequence());
    home.acknowledgeBlocks(0);

    assertThat(home.engine.getPruningPausedAtSequence()).isZero();
    assertThat(home.engine.getPrunedSequence()).isZero();
    advanceTime(100_000);
    assertThat(home.engine.getPrunedSequence()).isPositive();
  }

  @Test
  void findsACommitOfABackwardJumpByNameForOneRetentionAfterPruningResumes() {
    advanceTime(0);
    home.clockSkewMs = -HOUR_MS;
    DecisionKey current = cluster.createDecision();
    DecisionKey earlier = current.toBuilder().setDate(current.getDate() - 3600).build();
    List<List<Effect>> fee = List.of(List.of(postLine(HOME_ACCOUNT, 1)));
    cluster.commitAttempt(cluster.createAttempt(earlier, fee)).getOutcome();
    home.clockSkewMs = 0;
    home.acknowledgeBlocks(0);
    resumePruning(Principal.OPERATOR, home.engine.getPruningPausedAtSequence());
    advanceTime(50_000);
    home.acknowledgeBlocks(0);

    DecisionKey retried = current.toBuilder().setDate(cluster.timeMs / 1000).build();
    Reply retry =
        cluster.commitAttempt(
            cluster.createAttempt(retried, fee).toBuilder().setIsDateImplicit(true).build());

    assertThat(retry.result().getVerdict().getRelease().getDecidedDate())
        .isEqualTo(earlier.getDate());
    advanceTime(200_000);
    home.acknowledgeBlocks(0);
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
  }

  @Test
  void compensatesACommitOfADateAboveTheCeilingAfterTheClocksHaveReturned() {
    advanceTime(0);
    cluster.groups.forEach(group -> group.clockSkewMs = 1000 * HOUR_MS);
    DecisionKey.Builder decision =
        cluster.createDecision().toBuilder().setDate((cluster.timeMs + 1000 * HOUR_MS) / 1000);
    assertThat(commitLine(decision.build(), 1).getOutcome().hasBranch()).isTrue();
    cluster.groups.forEach(group -> group.clockSkewMs = 0);
    advanceTime(0);
    decision.setIsCompensation(true);
    Attempt cancelled =
        cluster.createAttempt(decision.build(), List.of(List.of(postLine(ACCOUNT, -1))));

    assertThat(cluster.resolveAttempt(Principal.ofCoordinator(0), cancelled).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);
    assertThat(commitLine(decision.build(), -1).getOutcome().hasBranch()).isTrue();
    assertThat(participant.readResource(ACCOUNT).getBalance()).isZero();
    decision.setName("other");
    assertThat(
            List.of(
                decision.clone().clearIsCompensation().build(),
                decision.setDate(decision.getDate() + 2 * 86_400).build()))
        .map(other -> cluster.abortDecision(other).getErrorCode())
        .containsOnly(ErrorCode.DATE_OUT_OF_RETENTION);
  }

  @Test
  void refusesACommitThatWasPrunedWhileItWasQueuedInItsHome() {
    Attempt inDoubt =
        cluster.createAttempt(
            cluster.createDecision().toBuilder().setHome("T01/z1").build(),
            List.of(List.of(postLine(HOME_ACCOUNT, 1))));
    cluster.reserveAttempt(0, inDoubt);
    Attempt queued = cluster.createAttempt(postLine(HOME_ACCOUNT, 5));
    assertThat(cluster.commitAttempt(queued).getOutcome().hasBranch()).isTrue();
    advanceTime(100_000);
    home.acknowledgeBlocks(0);
    cluster.finalizeVerdict(0, cluster.resolveAttempt(Principal.ofReplica(0, 0), inDoubt));
    advanceTime(0);
    assertThat(home.readResource(HOME_ACCOUNT).getBalance()).isEqualTo(5);

    DecisionKey compensation = queued.getDecision().toBuilder().setIsCompensation(true).build();
    for (DecisionKey decision : List.of(queued.getDecision(), compensation)) {
      assertThat(home.readAnswer(Query.newBuilder().setOutcome(decision)).getRefusal().getCode())
          .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
      assertThat(cluster.abortDecision(decision).getErrorCode())
          .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    }
  }

  /** Commits a line on the participant's account, and returns the verdict. */
  private Reply commitLine(DecisionKey decision, long amount) {
    Attempt attempt = cluster.createAttempt(decision, List.of(List.of(postLine(ACCOUNT, amount))));
    Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    cluster.finalizeVerdict(1, verdict);
    return verdict;
  }

  private void requirePrunedBlocks() {
    if (home.engine.getPrunedSequence() == 0) {
      throw new IllegalStateException(
          "group=0 has pruned nothing, although its consumer is current");
    }
  }

  private void advanceTime(long durationMs) {
    cluster.timeMs += durationMs;
    cluster.groups.forEach(group -> group.executeBlock(List.of()));
  }

  private Reply resumePruning(Principal sender, long pausedAtSequence) {
    return home.submitRequest(
        sender,
        Request.newBuilder()
            .setResumePruning(
                ResumePruningRequest.newBuilder().setPausedAtSequence(pausedAtSequence))
            .build());
  }
}
