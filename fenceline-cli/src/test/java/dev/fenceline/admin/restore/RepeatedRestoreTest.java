package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLease;
import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** What an accepted restore has dropped stays dropped, and what it has pinned stays pinned. */
class RepeatedRestoreTest extends RecoveryTestBase {
  /** A new decision has replaced the part that the first plan named as missing, or did not know. */
  @CartesianTest
  void keepsAPartMissingAlthoughALaterHistorySuppliesIt(
      @Values(ints = {0, 1}) int homeGroup,
      @Values(booleans = {false, true}) boolean hasCertificate,
      @Values(booleans = {false, true}) boolean isRecorded)
      throws IOException {
    Planner.Run run = planner.commitEffects(homeGroup, false, createLine(0));
    loseGroups(0);
    resumeGroups(hasCertificate ? saveCertificates(run) : List.of());
    Planner.Run replacement = planner.commitEffects(homeGroup, false, createLine(0));
    if (isRecorded) {
      cluster.recordBlocks(0);
    }
    replaceDirectory();
    loseGroups(0);

    String summary = resumeGroups(saveHistory(run, replacement)).summary();

    assertThat(summary).containsPattern("MISSING EFFECTS.*" + run.getDecision().getName());
    assertUnapplied(0, run);
    assertThat(readBalance(0)).isOne();
  }

  @Test
  void appliesAnEarlierPlanAgainWithoutItsFiles() throws IOException {
    Planner.Run missing = planner.commitEffects(0, false, createLease(0, 0), createLine(1));
    Planner.Run repaired = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveHistory(repaired));
    restoreGroup(0, getSequence(0));
    resumeGroups(List.of());
    replaceDirectory();
    loseGroups(0);

    assertThat(resumeGroups(List.of()).missingNames())
        .containsExactly(missing.getDecision().getName());

    assertKeepsWinner(repaired);
    assertMissing(0, missing);
    assertThat(readBalance(0)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresAnEarlierPlanThatEveryGroupHasLost(boolean isCopyFound) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveHistory(run));
    Path file = directory.resolve("restores/plan-1.pb");
    byte[] plan = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(plan, plan.length - 1));
    loseGroups(0, 1, 2);
    assertRefused(saveHistory(run), "UNREACHABLE: " + file);
    if (isCopyFound) {
      Files.write(file, plan);
    }
    cluster.acceptsLosses = !isCopyFound;

    String summary = resumeGroups(saveHistory(run)).summary();

    assertThat(summary.contains("IMPORTED LATE")).isNotEqualTo(isCopyFound);
    assertThat(readBalance(0)).isEqualTo(isCopyFound ? 1 : 0);
  }

  /** The log, the record and the other groups all precede the first acceptance. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesAPartAtMostOnceIfNothingKnowsTheFirstAcceptance(boolean isReplacementSaved)
      throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveCertificates(run));
    Planner.Run replacement = planner.commitEffects(0, false, createLine(0));
    replaceDirectory();
    cluster.setClusterFile(cluster.config);
    List.of(1, 2)
        .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));
    loseGroups(0);
    List<String> files = isReplacementSaved ? saveHistory(run, replacement) : saveHistory(run);

    resumeGroups(files);
    repairParts(files);

    assertUnapplied(0, run);
    assertThat(readBalance(0)).isEqualTo(isReplacementSaved ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoEffectOfADecisionThatWasAbortedSince(boolean isRecorded) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    Planner.Run abort = planner.abortDecision(run);
    if (isRecorded) {
      cluster.recordBlocks(0);
    }
    loseGroups(0);

    assertStaysDropped(run, isRecorded ? saveHistory(run) : saveHistory(run, abort));

    assertThat(readOutcome(run).getKind()).isEqualTo(OutcomeKind.ABORTED);
  }

  /** The first restore drops the commit. Then each set of groups is lost. */
  @CartesianTest
  void importsNoEffectOfACommitThatAnEarlierPlanLacked(
      @Values(booleans = {false, true}) boolean isParallel,
      @Values(strings = {"0", "1", "2", "01", "12", "012"}) String lostGroups,
      @Values(ints = {0, 1}) int keptSequence)
      throws IOException {
    Planner.Run run = certifyEffects(1, isParallel, createLine(0), createLine(1), createLine(2));
    int firstGroup = isParallel ? 0 : 1;
    loseGroups(firstGroup);
    resumeGroups(List.of());
    planner.resolveReservations();
    // The first block of each other group has its reservation.
    lostGroups
        .chars()
        .map(digit -> digit - '0')
        .forEach(group -> restoreGroup(group, group == firstGroup ? 0 : keptSequence));
    assertRefusedWithoutGroup(1, saveHistory(run));

    assertImportedWithoutEffects(run, saveHistory(run));
  }

  @Test
  void keepsAnAbortThatFollowsVoidedVotesInTheSameEpoch() throws IOException {
    Planner.Run run = certifyEffects(1, true, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    planner.resolveReservations();
    Planner.Run abort = planner.abortDecision(run);
    loseGroups(1);

    assertStaysDropped(run, saveHistory(run, abort));

    assertThat(readOutcome(run).getKind()).isEqualTo(OutcomeKind.ABORTED);
  }

  /** The participant's backup holds a reservation that its lost blocks had released. */
  @Test
  void appliesNoReservationAfterALaterCommit() throws IOException {
    Planner.Run run = certifyEffects(1, false, createLease(0, 0));
    loseGroups(1);
    resumeGroups(List.of());
    planner.resolveReservations();
    Planner.Run later = planner.commitEffects(0, false, createLease(0, 1));
    cluster.recordBlocks(0);
    restoreGroup(0, 1);
    loseGroups(1);

    assertImportedWithoutEffects(run, saveHistory(run));

    assertApplied(0, later);
  }

  @Test
  void keepsTheWinnerThatAnotherGroupHasAppliedSince() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    Planner.Run retry = planner.retryDecision(run, false, List.of(List.of(createLease(1, 0))));
    planner.deliverMessages(_ -> true);
    loseGroups(0);

    assertThat(resumeGroups(saveHistory(run)).summary()).contains("NOT IMPORTED");

    assertKeepsWinner(retry);
    assertThat(readBalance(0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void namesOnlyTheOutcomeThatItsHomeLacksAsLate(int restoredGroup) throws IOException {
    Planner.Run imported = planner.commitEffects(0, false, createLine(0));
    Planner.Run late = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveHistory(imported));
    Planner.Run next = planner.commitEffects(0, false, createLine(0));
    restoreGroup(restoredGroup, getSequence(restoredGroup));

    assertThat(resumeGroups(saveHistory(imported, late, next)).summary().lines())
        .filteredOn(line -> line.contains("IMPORTED"))
        .singleElement()
        .asString()
        .contains(late.getDecision().getName());
    assertThat(readBalance(0)).isEqualTo(2);
  }

  @Test
  void reinstatesNoRecordedBlockThatAnEarlierPlanHasDropped() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    cluster.recordBlocks(0);
    loseGroups(0);
    cluster.isLedgerRemoved = true;
    cluster.acceptsLosses = true;
    resumeGroups(List.of());
    cluster.isLedgerRemoved = false;
    loseGroups(0);

    assertImportedWithoutEffects(run, saveHistory(run));
  }

  @Test
  void pinsACertificateWhoseBlockAnEarlierPlanHasReinstated() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    cluster.recordBlocks(0);
    loseGroups(0);
    resumeGroups(List.of());
    cluster.isLedgerRemoved = true;
    cluster.acceptsLosses = true;
    loseGroups(0);

    resumeGroups(saveHistory(run));

    assertKeepsWinner(run);
    assertThat(readBalance(0)).isOne();
  }

  /** Until the log records a plan, no group can have resumed. */
  @CartesianTest
  void importsALateFileAfterAnAcceptanceWithoutAPlan(
      @Values(booleans = {false, true}) boolean wasRefused,
      @Values(booleans = {false, true}) boolean restoresAgain)
      throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    if (wasRefused) {
      cluster.isLedgerRemoved = true;
      assertRefused(saveCertificates(run), "UNREACHABLE: the external service");
      cluster.isLedgerRemoved = false;
    } else {
      interruptAcceptance(List.of(), RestoreRequest::hasStorePlanChunk);
    }
    if (restoresAgain) {
      loseGroups(0);
    }

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(readBalance(0)).isOne();
  }

  /** The second acceptance has the same inputs whether or not the last step has arrived. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsNothingFromALateFileAfterAnInterruptedAcceptanceAndAnotherRestore(
      boolean hasLastStepArrived) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    interruptAcceptance(List.of(), RestoreRequest::hasResumeAfterTimestamp);
    if (hasLastStepArrived) {
      resumeGroups(List.of());
    }
    loseGroups(0);

    assertImportedWithoutEffects(run, saveHistory(run));

    planner.retryDecision(run, false, run.branches);
    planner.deliverMessages(_ -> true);
    assertThat(readBalance(0)).isZero();
  }

  /** Group 2 supplies the outcome, and no source names the part in group 1. */
  @Test
  void repairsNoUnknownPartAfterASecondRestore() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(1), createLine(2));
    loseGroups(0, 1);
    assertThat(resumeGroups(List.of()).summary())
        .contains("may have had effects in group=1")
        .doesNotContain("effects in group=2");
    loseGroups(1);

    resumeGroups(saveHistory(run));

    assertMissing(1, run);
    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.OUTDATED);
    assertThat(List.of(0, 1, 2)).map(this::readBalance).containsExactly(0L, 0L, 1L);
  }

  @Test
  void repairsAnUnknownPartOnRequest() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(1), createLine(2));
    loseGroups(0, 1);
    resumeGroups(List.of());

    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.REPAIRED);
    assertThat(List.of(0, 1, 2)).map(this::readBalance).containsExactly(0L, 1L, 1L);
  }

  @Test
  void reportsNoAppliedPartWhoseDecisionAnotherGroupHasPruned() throws IOException {
    cluster.pruneBlocks();
    int keptSequence = getSequence(0);
    planner.decisionAgeSeconds = EngineCluster.RETENTION_SECONDS - 120;
    Planner.Run run = planner.commitEffects(0, false, createLine(1));
    for (int round = 0; round < 10; round++) {
      cluster.timeMs += 100_000;
      cluster.reportTime(1);
      cluster.recordBlocks(1);
    }
    assertApplied(1, run);
    assertThat(readAppliedAnswer(1, run).hasRefusal()).isTrue();
    restoreGroup(0, keptSequence);

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();
  }

  @Test
  void showsAMissingCompensationUntilARetryIsApplied() {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    DecisionKey compensation = Restores.getCompensation(run.getDecision());
    cluster
        .submitStep(0, RestoreRequest.newBuilder().setMarkMissingPart(compensation).build())
        .join();
    assertThat(readAppliedAnswer(0, run).getAppliedEffects().getIsCompensationMissing()).isTrue();

    Effect reversal = new Effect.PostLedgerLine("T01/z0/account", -1, Long.MIN_VALUE, "");
    Planner.Run retry = planner.startAttempt(compensation, false, List.of(List.of(reversal)));
    planner.deliverMessages(_ -> true);

    assertApplied(0, retry);
    assertThat(readAppliedAnswer(0, run).getAppliedEffects().getAppliedList()).hasSize(1);
    assertThat(readAppliedAnswer(0, run).getAppliedEffects().getIsCompensationMissing()).isFalse();
  }

  private Answer readAppliedAnswer(int group, Planner.Run run) {
    return cluster
        .groups
        .get(group)
        .readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
  }

  /** Accepts the restores with {@code files}, which must supply only the outcome of {@code run}. */
  private void assertImportedWithoutEffects(Planner.Run run, List<String> files)
      throws IOException {
    EngineCluster.Acceptance acceptance = resumeGroups(files);

    assertThat(acceptance.summary())
        .containsPattern("IMPORTED LATE.*" + run.getDecision().getName());
    assertThat(acceptance.missingNames()).containsExactly(run.getDecision().getName());
    assertThat(repairParts(files)).isEmpty();
    assertKeepsWinner(run);
    readOutcome(run)
        .getBranch()
        .getPartsList()
        .forEach(part -> assertMissing(part.getGroup(), run));
    assertThat(List.of(0, 1, 2)).map(this::readBalance).containsOnly(0L);
  }

  /** Accepts the restores with {@code files}, which must only name the commit of {@code run}. */
  private void assertStaysDropped(Planner.Run run, List<String> files) throws IOException {
    EngineCluster.Acceptance acceptance = resumeGroups(files);
    assertThat(acceptance.summary())
        .containsPattern("NOT IMPORTED.*" + run.getDecision().getName());
    assertThat(acceptance.missingNames()).isEmpty();
    assertThat(repairParts(files)).isEmpty();
    planner.resolveReservations();
    assertThat(readOutcome(run).getBranchId()).isNotEqualTo(run.attempt.getBranchId(0));
    for (EngineGroup group : cluster.groups) {
      assertUnapplied(group.group, run);
      assertThat(readBalance(group.group)).isZero();
    }
  }
}
