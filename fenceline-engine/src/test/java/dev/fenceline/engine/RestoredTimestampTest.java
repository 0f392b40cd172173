package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.GroupTimeQuery;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bound on the commits that a restored group may apply a second time. */
class RestoredTimestampTest {
  private static final String ACCOUNT = "T01/z1/account";
  private static final int WINDOW_MS = 1_000;

  private final TestCluster cluster = new TestCluster();

  @Test
  void coversAReservationOfTheBackupAndNoLaterCommit() {
    Attempt attempt = createWindowedAttempt();
    long proposal = cluster.reserveAttempt(1, attempt).getVote().getProposedTimestamp();
    assertThat(readBoundAfterBlock()).isZero();

    restoreGroup().importEverything();
    assertThat(readBoundAfterBlock()).isEqualTo(proposal + WINDOW_MS * 1000L);

    cluster.timeMs += 2 * WINDOW_MS;
    assertThat(commitLine()).isGreaterThan(readBoundAfterBlock());
  }

  @Test
  void waitsForAReservationWithoutAWindow() {
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    restoreGroup().importEverything();
    assertThat(readBoundAfterBlock()).isZero();

    cluster.finalizeVerdict(1, verdict);
    assertThat(readBoundAfterBlock())
        .isGreaterThanOrEqualTo(verdict.getOutcome().getCommitTimestamp());
  }

  @Test
  void replacesTheBoundOfAnEarlierRestore() {
    commitLine();
    restoreGroup().importEverything();
    long timestamp = commitLine();

    TestRestore restore = restoreGroup();
    assertThat(readBoundAfterBlock()).isZero();
    restore.importEverything();
    assertThat(readBoundAfterBlock()).isGreaterThanOrEqualTo(timestamp);
  }

  @Test
  void resumesAboveACommitOfAHomeWhoseClockIsAheadAndBelowANewCommit() {
    cluster.getGroup(0).clockSkewMs = WINDOW_MS / 2;
    Attempt attempt = createWindowedAttempt();
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    long resumeTimestamp = restoreAndReadResumeTimestamp();
    assertThat(resumeTimestamp).isGreaterThanOrEqualTo(verdict.getOutcome().getCommitTimestamp());

    cluster.finalizeVerdict(1, verdict);
    assertThat(getUnboundedTimestamp()).isZero();
    assertThat(commitLine()).isGreaterThan(resumeTimestamp);
    assertThat(getUnboundedTimestamp()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void declaresTheCommitOfAReservationWithoutAWindow(int restoreCount) {
    cluster.getGroup(0).clockSkewMs = WINDOW_MS / 2;
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    long timestamp = verdict.getOutcome().getCommitTimestamp();
    for (int index = 0; index < restoreCount; index++) {
      assertThat(restoreAndReadResumeTimestamp()).isLessThan(timestamp);
    }

    cluster.finalizeVerdict(1, verdict);
    assertThat(getUnboundedTimestamp()).isEqualTo(timestamp);
    assertThat(readBoundAfterBlock()).isEqualTo(timestamp);
    assertThat(getUnboundedTimestamp()).isZero();
  }

  @Test
  void declaresAReconstructedCommitAboveTheLimitOfItsReservation() {
    TestGroup.Reply verdict = reconstructOutcomeOfRetry();
    cluster.finalizeVerdict(1, verdict);
    assertThat(getUnboundedTimestamp()).isEqualTo(verdict.getOutcome().getCommitTimestamp());
  }

  /** A shard reads the receipt of that commit, but an application has only the copy's bound. */
  @Test
  void coversAReconstructedCommitBeforeItApplies() {
    TestGroup.Reply verdict = reconstructOutcomeOfRetry();
    long bound = readBoundAfterBlock(GroupTimeQuery.getDefaultInstance());
    assertThat(bound == 0 || bound >= verdict.getOutcome().getCommitTimestamp()).isTrue();

    cluster.finalizeVerdict(1, verdict);
    assertThat(readBoundAfterBlock(GroupTimeQuery.getDefaultInstance()))
        .isEqualTo(verdict.getOutcome().getCommitTimestamp());
  }

  @Test
  void hasAFinalBoundBesideAReservationFromAfterTheResumption() {
    long resumeTimestamp = restoreAndReadResumeTimestamp();
    assertThat(cluster.reserveAttempt(1, createWindowedAttempt()).getVote().getProposedTimestamp())
        .isPositive();
    assertThat(readBoundAfterBlock(GroupTimeQuery.getDefaultInstance())).isEqualTo(resumeTimestamp);
  }

  @Test
  void declaresTheBoundOfARestoreUnderVersion2InTheFirstBlockUnderVersion3() {
    cluster.getGroup(0).clockSkewMs = WINDOW_MS / 2;
    cluster.getGroup(1).rules = RulesVersion.V2;
    Attempt attempt = createWindowedAttempt();
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    assertThat(restoreAndReadResumeTimestamp()).isZero();
    assertThat(readBoundAfterBlock()).isZero();
    assertThat(getUnboundedTimestamp()).isZero();

    cluster.getGroup(1).rules = RulesVersion.V3;
    long bound = readBoundAfterBlock();
    assertThat(getUnboundedTimestamp())
        .isEqualTo(bound)
        .isGreaterThanOrEqualTo(verdict.getOutcome().getCommitTimestamp());
    cluster.finalizeVerdict(1, verdict);
    assertThat(getUnboundedTimestamp()).isZero();
    assertThat(commitLine()).isGreaterThan(bound);
  }

  @Test
  void declaresTheUnsettledReservationsOnceForEachResumption() {
    cluster.getGroup(1).rules = RulesVersion.V4;
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    restoreAndReadResumeTimestamp();
    assertThat(listDeclarations())
        .containsExactly(List.of(Restores.computeFingerprint(attempt.getDecision())));

    cluster.finalizeVerdict(1, verdict);
    assertThat(listDeclarations()).isEmpty();
    restoreAndReadResumeTimestamp();
    assertThat(listDeclarations()).containsExactly(List.of());
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void namesARestoredReservationInTheBlockThatAppliesIt(RulesVersion rules) {
    cluster.getGroup(1).rules = rules;
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    restoreAndReadResumeTimestamp();
    Attempt later = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply laterVerdict = cluster.commitAttempt(later, cluster.reserveAttempt(1, later));
    cluster.finalizeVerdict(1, laterVerdict);
    assertThat(listAppliedReservations()).isEmpty();

    cluster.finalizeVerdict(1, verdict);

    assertThat(listAppliedReservations())
        .isEqualTo(
            rules == RulesVersion.V4
                ? List.of(Restores.computeFingerprint(attempt.getDecision()))
                : List.of());
    commitLine();
    assertThat(listAppliedReservations()).isEmpty();
  }

  private List<Long> listAppliedReservations() {
    return streamRestoreAnswers()
        .flatMap(answer -> answer.getAppliedReservationsList().stream())
        .toList();
  }

  private Stream<RestoreAnswer> streamRestoreAnswers() {
    return cluster.getGroup(1).blockResults.getLast().getResultsList().stream()
        .map(result -> KeySpace.parseRow(Result.parser(), result.toByteArray()).getRestore());
  }

  /** Returns the fingerprints of each declaration of restored reservations in the last block. */
  private List<List<Long>> listDeclarations() {
    return streamRestoreAnswers()
        .filter(RestoreAnswer::hasRestoredReservations)
        .map(answer -> answer.getRestoredReservations().getDecisionFingerprintsList())
        .toList();
  }

  /**
   * Restores group 1 with the reservation of a first attempt. Then the restored home imports the
   * outcome of a retry, without its attempt id.
   */
  private TestGroup.Reply reconstructOutcomeOfRetry() {
    Attempt attempt = createWindowedAttempt();
    DecisionOutcome outcome =
        cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)).getOutcome();
    long retryTimestamp = restoreAndReadResumeTimestamp() + 10_000L * WINDOW_MS;
    var home = new TestRestore(cluster, 0, cluster.getGroup(0).blockResults.size() - 1);
    home.acceptRestore();
    return home.importOutcome(
        attempt.getDecision(),
        outcome.toBuilder().clearAttemptId().setCommitTimestamp(retryTimestamp).build());
  }

  private Attempt createWindowedAttempt() {
    return cluster.createAttempt(postLine(ACCOUNT, 1)).toBuilder()
        .setTimestampWindowMs(WINDOW_MS)
        .build();
  }

  private long restoreAndReadResumeTimestamp() {
    TestRestore restore = restoreGroup();
    restore.acceptRestore();
    return restore
        .runStep(restore.createStep().setResumeAfterTimestamp(0))
        .result()
        .getRestore()
        .getResumeTimestamp();
  }

  private long getUnboundedTimestamp() {
    return cluster.getGroup(1).engine.getLastReceipt().getUnboundedCommitTimestamp();
  }

  private TestRestore restoreGroup() {
    return new TestRestore(cluster, 1, cluster.getGroup(1).blockResults.size());
  }

  private long commitLine() {
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    cluster.finalizeVerdict(1, verdict);
    return verdict.getOutcome().getCommitTimestamp();
  }

  /** Reads the bound as a shard does. */
  private long readBoundAfterBlock() {
    return readBoundAfterBlock(GroupTimeQuery.newBuilder().setAllowsProvisionalBound(true).build());
  }

  private long readBoundAfterBlock(GroupTimeQuery query) {
    TestGroup group = cluster.getGroup(1);
    group.executeBlock(List.of());
    return group
        .readAnswer(Query.newBuilder().setGroupTime(query))
        .getGroupTime()
        .getMaxRestoredTimestamp();
  }
}
