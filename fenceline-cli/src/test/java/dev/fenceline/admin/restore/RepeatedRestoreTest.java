package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** An acceptance applies no effect that an earlier one has resumed without. */
class RepeatedRestoreTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();
  private final Planner planner = new Planner(cluster);

  /** Either the record or the first report shows the missing part, and no later commit does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAPartMissingAlthoughALaterHistorySuppliesIt(boolean isRecorded) throws IOException {
    List<Planner.Run> runs =
        List.of(
            planner.commitEffects(0, false, Planner.createLine(0)),
            planner.commitEffects(1, false, Planner.createLease(0, 0)));
    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, runs, false))).hasSize(2);
    if (isRecorded) {
      cluster.recordBlocks(0);
      replaceDirectory();
    }

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, runs, true))).hasSize(2);
    runs.forEach(run -> assertMissing(0, run));
  }

  /** The first acceptance names the part as missing, or does not know the commit. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, false"})
  void keepsAPartMissingWithoutTheRecordOrTheReport(int homeGroup, boolean hasCertificate)
      throws IOException {
    Planner.Run run = planner.commitEffects(homeGroup, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(
        0, planner.writeHistory(directory, hasCertificate ? List.of(run) : List.of(), false));
    Planner.Run replacement = planner.commitEffects(homeGroup, false, Planner.createLine(0));
    replaceDirectory();

    restoreGroup(0);
    List<String> files = planner.writeHistory(directory, planner.runs, true);
    assertRequiresReport(0, files, 0);
    cluster.ignoresUnreachable = true;
    assertThat(acceptRestore(0, files)).containsExactly(run.getDecision().getName());
    assertUnapplied(0, run);
    assertMissing(0, run);
    assertApplied(0, replacement);
  }

  @Test
  void requiresAReportWithADamagedLine() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, List.of());
    Path report = getFirstReport(0);
    Files.writeString(report, Files.readString(report).replace("missing_effects\"", "\0"));

    restoreGroup(0);
    assertRequiresReport(0, planner.writeHistory(directory, List.of(run), true), 0);
  }

  @Test
  void requiresTheReportOfTheLastRunOfAnAcceptance() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    cluster.ignoresUnreachable = true;
    cluster.isStepLost = (group, step) -> group == 1 || step.hasResumeAfterTimestamp();
    assertThatIOException().isThrownBy(() -> acceptRestore(0, List.of()));
    byte[] staleReport = Files.readAllBytes(getFirstReport(0));
    cluster.ignoresUnreachable = false;
    cluster.isStepLost = (_, _) -> false;
    assertThat(acceptRestore(0, List.of())).hasSize(1);
    Files.write(getFirstReport(0), staleReport);

    restoreGroup(0);
    assertRequiresReport(0, planner.writeHistory(directory, List.of(run), true), 0);
  }

  @Test
  void requiresNoReportForAPartThatNoHolderSupplies() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, List.of());
    replaceDirectory();

    restoreGroup(0);
    assertThat(acceptRestore(0, List.of())).containsExactly(run.getDecision().getName());
  }

  @Test
  void importsAPartOnceTheReportOfItsSuspendedHomeIsCopied() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    restoreGroup(1);
    acceptRestore(1, files);
    Path report = getFirstReport(1);
    replaceDirectory();

    restoreGroup(0);
    restoreGroup(1);
    assertRequiresReport(0, files, 1);
    Files.copy(report, getFirstReport(1));
    assertThat(acceptRestore(0, files)).isEmpty();
    assertApplied(0, run);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing shows which parts the first acceptance has declared missing",
      withExceptions = AssertionError.class)
  void keepsAPartMissingIfNothingKnowsTheFirstAcceptance() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(run), false));
    replaceDirectory();
    cluster.acceptedRestores.clear();
    cluster.membershipChanges.clear();
    List.of(1, 2)
        .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));

    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(0, run);
  }

  @Test
  void keepsAnInfeasiblePartMissingAlthoughItHasBecomeFeasible() throws IOException {
    planner.commitEffects(0, false, Planner.createLease(0, 0));
    Planner.Run release =
        planner.commitEffects(0, false, new Effect.ReleaseLease("T01/z0/berth", 0, "vessel"));
    List<String> files = planner.writeHistory(directory, List.of(release), true);
    restoreGroup(0);
    assertThat(acceptRestore(0, files)).hasSize(1);
    planner.commitEffects(0, false, Planner.createLease(0, 0));
    cluster.recordBlocks(0);

    restoreGroup(0);
    assertThat(acceptRestore(0, files)).hasSize(1);
    assertMissing(0, release);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoEffectOfADecisionThatWasAbortedSince(boolean isRecorded) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, List.of());
    Planner.Run abort = planner.abortDecision(run);
    if (isRecorded) {
      cluster.recordBlocks(0);
    }

    restoreGroup(0);
    List<Planner.Run> saved = isRecorded ? List.of(run) : List.of(run, abort);
    assertThat(acceptRestore(0, planner.writeHistory(directory, saved, true))).isEmpty();
    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.ABORTED);
    assertUnapplied(0, run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoEffectOfACommitThatAnotherHomeHasLost(boolean isHomeSuspended) throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(0, List.of());
    acceptRestore(1, List.of());
    planner.abortDecision(run);
    cluster.recordBlocks(1);

    restoreGroup(0);
    if (isHomeSuspended) {
      restoreGroup(1);
    }
    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(run), true))).isEmpty();
    assertUnapplied(0, run);
  }

  @Test
  void appliesNoEffectOfACommitThatItsHomeHasResumedWithout() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(1, List.of());

    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(run), true))).isEmpty();
    assertUnapplied(0, run);
  }

  @Test
  void appliesNoEffectByAVoteThatAnEarlierAcceptanceHasVoided() throws IOException {
    Planner.Run run = planner.startDecision(1, true, List.of(List.of(Planner.createLine(0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    acceptRestore(0, List.of());
    planner.resolveReservations();

    restoreGroup(0);
    cluster.restoreGroup(cluster.groups.get(1), cluster.groups.get(1).blocks.size());
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(0, run);
  }

  @Test
  void appliesNoEffectByACertificateThatOnlyAnotherVoterWasGiven() throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(2))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    cluster.restoreGroup(cluster.groups.get(1), cluster.groups.get(1).blocks.size());
    acceptRestore(0, planner.writeHistory(directory, List.of(run), false));
    acceptRestore(1, List.of());
    planner.resolveReservations();
    planner.abortDecision(run);
    assertThat(cluster.groups.get(1).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.ABORTED);

    restoreGroup(2);
    cluster.restoreGroup(cluster.groups.get(1), cluster.groups.get(1).blocks.size());
    acceptRestore(2, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(2, run);
  }

  @Test
  void appliesNoEffectByALostVoteAfterItsSuspendedHomeHasResumed() throws IOException {
    Planner.Run run = planner.startDecision(1, true, List.of(List.of(Planner.createLine(0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    cluster.restoreGroup(cluster.groups.get(1), cluster.groups.get(1).blocks.size());
    acceptRestore(0, List.of());
    acceptRestore(1, List.of());
    planner.resolveReservations();
    planner.abortDecision(run);
    assertThat(cluster.groups.get(1).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.ABORTED);

    restoreGroup(0);
    cluster.restoreGroup(cluster.groups.get(1), cluster.groups.get(1).blocks.size());
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(0, run);
  }

  @Test
  void keepsAnAbortThatFollowsVoidedVotesInTheSameEpoch() throws IOException {
    Planner.Run run = planner.startDecision(1, true, List.of(List.of(Planner.createLine(0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    acceptRestore(0, List.of());
    planner.resolveReservations();
    Planner.Run abort = planner.abortDecision(run);

    restoreGroup(1);
    acceptRestore(1, planner.writeHistory(directory, List.of(run, abort), true));
    assertThat(cluster.groups.get(1).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.ABORTED);
  }

  /** The participant's backup holds a reservation that its lost blocks had released. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoReservationAfterALaterCommit(boolean acceptsHomeFirst) throws IOException {
    Planner.Run run = planner.startDecision(1, false, List.of(List.of(Planner.createLease(0, 0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(1);
    acceptRestore(1, List.of());
    planner.resolveReservations();
    planner.commitEffects(0, false, Planner.createLease(0, 1));
    cluster.recordBlocks(0);

    cluster.restoreGroup(cluster.groups.get(0), 1);
    restoreGroup(1);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptRestore(acceptsHomeFirst ? 1 : 0, files);
    assertThat(acceptRestore(acceptsHomeFirst ? 0 : 1, files)).hasSize(1);
    planner.resolveReservations();
    assertMissing(0, run);
  }

  @Test
  void keepsTheWinnerThatAnotherGroupHasAppliedSince() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, List.of());
    Planner.Run retry = planner.retryDecision(run, false, List.of(List.of(Planner.createLine(1))));
    planner.deliverMessages(_ -> true);

    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getBranchId())
        .isEqualTo(retry.attempt.getBranchId(0));
    assertUnapplied(0, run);
  }

  @Test
  void reportsEveryPartOfACommitThatTheFirstAcceptanceDidNotKnow() throws IOException {
    Planner.Run run =
        planner.startDecision(
            0, false, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    acceptRestore(0, List.of());
    planner.resolveReservations();
    cluster.recordBlocks(0);

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(run), true))).hasSize(1);
    assertMissing(0, run);
    assertMissing(1, run);
  }

  @Test
  void appliesNoPartAfterALaterCommitOfAPartlyRecordedImport() throws IOException {
    Planner.Run earlier = planner.commitEffects(0, false, Planner.createLine(0));
    Planner.Run later = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(later), true));
    List<BlockResults> blocks = cluster.groups.get(0).blocks;
    int appliedIndex =
        IntStream.range(0, blocks.size())
            .filter(
                index ->
                    EngineGroup.streamResults(List.of(blocks.get(index)))
                        .anyMatch(result -> result.hasApplied()))
            .findFirst()
            .orElseThrow();
    cluster.records.put(0, blocks.subList(0, appliedIndex + 1));

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(earlier, later), true)))
        .containsExactly(earlier.getDecision().getName());
    assertMissing(0, earlier);
  }

  @Test
  void importsAPartThatOnlyARefusedAcceptanceHasReportedAsMissing() throws IOException {
    List<Planner.Run> runs = List.of(planner.commitEffects(0, false, Planner.createLine(0)));
    restoreGroup(0);
    cluster.isStepLost = (group, _) -> group == 2;
    EngineCluster.Acceptance refused =
        cluster.acceptRestore(0, directory, planner.writeHistory(directory, runs, false));
    assertThat(refused.hasResumed()).isFalse();
    assertThat(refused.missingNames()).hasSize(1);
    cluster.isStepLost = (_, _) -> false;

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, runs, true))).isEmpty();
  }

  /** Each group is the home of one commit in all, so no order accepts every home first. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
  void importsEveryPartThatEachAcceptanceWasGiven(boolean isParallel, int restoreCount)
      throws IOException {
    Effect[] lines = IntStream.range(0, 3).mapToObj(Planner::createLine).toArray(Effect[]::new);
    List<Planner.Run> runs =
        IntStream.range(0, 3)
            .mapToObj(home -> planner.commitEffects(home, isParallel, lines))
            .toList();
    for (int round = 0; round < restoreCount; round++) {
      restoreAllGroups(runs);
      cluster.groups.forEach(group -> runs.forEach(run -> assertApplied(group.group, run)));
    }
  }

  @Test
  void importsEveryPartIfTheAcceptancesUseSeparateDirectories() throws IOException {
    Effect[] lines = IntStream.range(0, 3).mapToObj(Planner::createLine).toArray(Effect[]::new);
    Planner.Run run = planner.commitEffects(2, true, lines);
    IntStream.range(0, 3).forEach(this::restoreGroup);
    for (int group = 0; group < 3; group++) {
      replaceDirectory();
      acceptRestore(group, planner.writeHistory(directory, List.of(run), true));
    }
    assertApplied(1, run);
  }

  @Test
  void importsAFileThatOnlyTheRepetitionOfAnInterruptedAcceptanceHas() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    interruptAcceptance();

    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(run), true))).isEmpty();
    assertApplied(0, run);
  }

  @Test
  @ExpectedToFail(
      value = "The report declares the resumption before the group has recorded it",
      withExceptions = AssertionError.class)
  void importsALateFileAfterAnInterruptedAcceptanceAndAnotherRestore() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    interruptAcceptance();

    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    assertApplied(0, run);
  }

  /** The second acceptance has the same inputs as if the last step had never arrived. */
  @Test
  void appliesNoLateFileIfTheLastStepOfAnInterruptedAcceptanceHasArrived() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    interruptAcceptance();
    RestoreRequest.Builder step =
        RestoreRequest.newBuilder().setRestartEpoch(getFirstRestartEpoch(0));
    cluster.submitStep(0, step.setResumeAfterTimestamp(0).build()).join();
    planner.commitEffects(0, false, Planner.createLine(0));

    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    assertMissing(0, run);
  }

  @Test
  void importsAPartAfterTheResumptionOfAVoterWithoutAPart() throws IOException {
    Planner.Run run =
        planner.startDecision(
            2, true, List.of(List.of(Planner.createLine(1)), List.of(Planner.createLine(0))));
    planner.deliverMessages(_ -> true);
    restoreAllGroups(List.of(run));
    assertApplied(1, run);
  }

  @Test
  void appliesNoEffectOfACommitThatAnUnrecordedAcceptanceDidNotKnow() throws IOException {
    Planner.Run imported = planner.commitEffects(0, false, Planner.createLine(0));
    Planner.Run unknown = planner.commitEffects(0, false, Planner.createLease(0, 0));
    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(imported), true));
    Planner.Run later = planner.commitEffects(0, false, Planner.createLease(0, 0));

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, planner.runs, true)))
        .containsExactly(unknown.getDecision().getName());
    assertMissing(0, unknown);
    assertApplied(0, imported);
    assertApplied(0, later);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoEffectOfACommitThatItsHomeImportsLate(boolean acceptsHomeFirst) throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreAllGroups(List.of());

    restoreGroup(0);
    restoreGroup(1);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptRestore(acceptsHomeFirst ? 1 : 0, files);
    assertThat(acceptRestore(acceptsHomeFirst ? 0 : 1, files)).hasSize(1);
    assertMissing(0, run);
  }

  @Test
  void appliesNoEffectOfALateCommitWithoutTheReportOfItsHome() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreAllGroups(List.of());
    cluster.recordBlocks(0);
    cluster.recordBlocks(1);
    replaceDirectory();

    restoreGroup(0);
    restoreGroup(1);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptRestore(1, files);
    acceptRestore(0, files);
    assertUnapplied(0, run);
  }

  @Test
  void importsTheNextCommitOfADecisionWithARecordedMark() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    restoreGroup(1);
    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(run), false))).hasSize(1);
    acceptRestore(1, List.of());
    cluster.recordBlocks(0);
    Planner.Run retry = planner.retryDecision(run, false, run.branches);
    planner.deliverMessages(_ -> true);

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, List.of(retry), true))).isEmpty();
    assertApplied(0, retry);
    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    assertThat(cluster.groups.get(0).readAnswer(query).hasAppliedEffects()).isTrue();
  }

  @Test
  void reportsNoAppliedPartWhoseDecisionAnotherGroupHasPruned() throws IOException {
    cluster.pruneBlocks();
    int keptSequence = cluster.groups.get(0).blocks.size();
    planner.decisionAgeSeconds = EngineCluster.RETENTION_SECONDS - 120;
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    for (int round = 0; round < 10; round++) {
      cluster.timeMs += 100_000;
      cluster.reportTime(1);
      cluster.recordBlocks(1);
    }
    assertApplied(1, run);
    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    assertThat(cluster.groups.get(1).readAnswer(query).hasRefusal()).isTrue();

    cluster.restoreGroup(cluster.groups.get(0), keptSequence);
    assertThat(acceptRestore(0, planner.writeHistory(directory, planner.runs, true))).isEmpty();
  }

  @Test
  void showsAMissingCompensationInAGroupThatWasNeverRestored() {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    RestoreRequest.Builder step =
        RestoreRequest.newBuilder()
            .setMarkMissingPart(run.getDecision().toBuilder().setIsCompensation(true));
    cluster.submitStep(1, step.build()).join();

    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    assertThat(
            cluster.groups.get(1).readAnswer(query).getAppliedEffects().getIsCompensationMissing())
        .isTrue();
  }

  @Test
  void showsNoMissingCompensationThatARepeatedAcceptanceHasApplied() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    int keptSequence = cluster.groups.get(0).blocks.size();
    Effect reversal = new Effect.PostLedgerLine("T01/z0/account", -1, Long.MIN_VALUE, "");
    DecisionKey decision = run.getDecision().toBuilder().setIsCompensation(true).build();
    Planner.Run compensation = planner.startAttempt(decision, false, List.of(List.of(reversal)));
    planner.deliverMessages(_ -> true);
    cluster.restoreGroup(cluster.groups.get(0), keptSequence);
    cluster.isStepLost = (_, step) -> step.hasResumeAfterTimestamp();
    List<String> files = planner.writeHistory(directory, List.of(compensation), false);
    assertThatIOException().isThrownBy(() -> acceptRestore(0, files));
    cluster.isStepLost = (_, _) -> false;
    acceptRestore(0, planner.writeHistory(directory, List.of(compensation), true));
    assertApplied(0, compensation);

    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    var answer = cluster.groups.get(0).readAnswer(query).getAppliedEffects();
    assertThat(answer.getAppliedList()).hasSize(1);
    assertThat(answer.getIsCompensationMissing()).isFalse();
  }

  @Test
  void marksTheMissingPartOfAnIgnoredHomeOnceItReturns() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    cluster.isStepLost = (group, _) -> group == 1;
    cluster.ignoresUnreachable = true;
    acceptRestore(0, List.of());
    cluster.isStepLost = (_, _) -> false;

    Planner.Run later = planner.commitEffects(1, false, Planner.createLine(0));
    Planner.Run reserved = planner.startDecision(1, false, List.of(List.of(Planner.createLine(0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    planner.commitEffects(
        1, true, new Effect.ExpectVersion("T01/z0/other", 0), Planner.createLine(1));

    assertThat(repeatAcceptance(0))
        .containsOnlyOnce("MISSING EFFECTS")
        .contains(run.getDecision().getName());
    assertMissing(0, run);
    planner.resolveReservations();
    assertApplied(0, later);
    assertApplied(0, reserved);
  }

  @Test
  void marksTheMissingPartOfAnIgnoredParticipantOnceItReturns() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(1, List.of());
    acceptWithoutGroup(0, 1, planner.writeHistory(directory, List.of(run), true));

    assertThat(repeatAcceptance(0)).containsOnlyOnce("MISSING EFFECTS");
    assertMissing(1, run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAPartOfAnIgnoredHomeMissing(boolean isReportLost) throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    restoreGroup(0);
    acceptWithoutGroup(0, 1, List.of());

    restoreGroup(0);
    if (isReportLost) {
      replaceDirectory();
      assertRequiresReport(0, files, 0);
      cluster.ignoresUnreachable = true;
    }
    assertThat(acceptRestore(0, files)).hasSize(1);
    assertMissing(0, run);
  }

  @Test
  void appliesNoPartOfACommitThatAnUnreachableHomeHasResumedWithout() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(1, List.of());

    assertThat(acceptWithoutGroup(0, 1, planner.writeHistory(directory, List.of(run), true)))
        .contains("NOT IMPORTED");
    assertUnapplied(0, run);
  }

  @Test
  void importsNoSupersededCommitWhileAParticipantIsUnreachable() throws IOException {
    Planner.Run run = planner.startDecision(0, false, List.of(List.of(Planner.createLease(1, 0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    acceptWithoutGroup(0, 1, List.of());

    restoreGroup(0);
    String summary = acceptWithoutGroup(0, 1, planner.writeHistory(directory, List.of(run), true));
    planner.resolveReservations();
    assertUnapplied(1, run);
    assertThat(summary).contains("NOT IMPORTED");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void namesALateOutcomeThatItsHomeDoesNotGetBack(int restoredGroup) throws IOException {
    Planner.Run imported = planner.commitEffects(0, false, Planner.createLine(0));
    Planner.Run late = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(imported), true));
    planner.commitEffects(0, false, Planner.createLine(0));

    EngineGroup source = cluster.groups.get(restoredGroup);
    cluster.restoreGroup(source, source.blocks.size());
    List<String> files = planner.writeHistory(directory, planner.runs, true);
    assertThat(cluster.acceptRestore(restoredGroup, directory, files).summary().lines())
        .filteredOn(line -> line.contains("NOT IMPORTED"))
        .singleElement()
        .asString()
        .contains(late.getDecision().getName());
    assertUnapplied(0, late);
  }

  @Test
  void marksAMissingPartThatOnlyTheRecordOfAnIgnoredShardShowed() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0), Planner.createLine(1));
    cluster.recordBlocks(1);
    restoreGroup(0);
    restoreGroup(1);
    cluster.isLedgerDown = true;
    cluster.ignoresUnreachable = true;
    acceptRestore(0, List.of());
    cluster.isLedgerDown = false;
    acceptRestore(1, List.of());

    assertThat(repeatAcceptance(0)).containsOnlyOnce("MISSING EFFECTS");
    assertMissing(0, run);
  }

  @Test
  void namesALostCommitThatOnlyAnIgnoredParticipantHasApplied() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(1));
    int keptSequence = cluster.groups.get(0).blocks.size();
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    planner.commitEffects(0, false, Planner.createLine(1), Planner.createLine(2));
    cluster.restoreGroup(cluster.groups.get(0), keptSequence);
    acceptWithoutGroup(0, 1, List.of());
    planner.commitEffects(0, true, Planner.createLine(1));

    assertThat(repeatAcceptance(0))
        .containsOnlyOnce("NOT IMPORTED")
        .contains(run.getDecision().getName());
  }

  @Test
  void namesACommitThatAnIgnoredHomeHasReleased() throws IOException {
    Planner.Run run = importPartWithoutItsHome();
    planner.resolveReservations();
    assertThat(repeatAcceptance(0))
        .containsOnlyOnce("NOT IMPORTED")
        .contains(run.getDecision().getName());
  }

  @Test
  @ExpectedToFail(
      value = "The repetition compares each other group only with the restored one",
      withExceptions = AssertionError.class)
  void namesAReleasedCommitThatOnlyAThirdGroupHasApplied() throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(2))));
    planner.deliverMessages(
        message -> message.group() == 2 || !message.request().hasCertifiedResults());
    restoreGroup(0);
    String summary = acceptWithoutGroup(0, 1, List.of());
    planner.resolveReservations();

    assertApplied(2, run);
    assertThat(summary + repeatAcceptance(0)).contains(run.getDecision().getName());
  }

  @Test
  void completesACommitWhoseVotesAnIgnoredHomeStillAwaits() throws IOException {
    Planner.Run run = importPartWithoutItsHome();
    assertThat(repeatAcceptance(0)).doesNotContain("NOT IMPORTED");
    planner.resolveReservations();
    assertApplied(1, run);
  }

  @Test
  @ExpectedToFail(
      value = "The restored group declines the attempt, although it has applied its part",
      withExceptions = AssertionError.class)
  void keepsACommitWhoseIgnoredHomeAsksForTheLostVote() throws IOException {
    Planner.Run run = importPartWithoutItsHome();
    planner.resolveReservations();
    repeatAcceptance(0);
    assertApplied(1, run);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void importsACommitIntoAHomeThatWasDownWhenItsVoterImportedIt(int keptSequence)
      throws IOException {
    Planner.Run run = importPartWithoutItsHome();
    cluster.restoreGroup(cluster.groups.get(1), keptSequence);
    assertThat(acceptRestore(1, planner.writeHistory(directory, List.of(run), true))).isEmpty();
    assertApplied(1, run);
  }

  /** Either the record or the report of a repeated acceptance shows the release. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoCommitThatAnIgnoredHomeReleasedBeforeItsRestore(boolean isRecorded)
      throws IOException {
    Planner.Run run = importPartWithoutItsHome();
    planner.resolveReservations();
    if (isRecorded) {
      cluster.recordBlocks(1);
    } else {
      repeatAcceptance(0);
    }

    restoreGroup(1);
    acceptRestore(1, planner.writeHistory(directory, List.of(run), true));
    assertMissing(1, run);
  }

  @Test
  void appliesNoThirdGroupsPartOfACommitThatAnIgnoredHomeReleased() throws IOException {
    Planner.Run run = releaseCommitAndRestoreOtherGroups();
    acceptRestore(2, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(2, run);
  }

  @Test
  @ExpectedToFail(
      value = "The survey does not read the record of an ignored group, which has the release",
      withExceptions = AssertionError.class)
  void appliesNoPartOfAReleasedCommitWhoseHomeIsIgnoredAgain() throws IOException {
    Planner.Run run = releaseCommitAndRestoreOtherGroups();
    acceptWithoutGroup(2, 1, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(2, run);
  }

  /** Group 0 resumes without its vote, and home 1 releases the attempt on its return. */
  private Planner.Run releaseCommitAndRestoreOtherGroups() throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(2))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    acceptWithoutGroup(0, 1, planner.writeHistory(directory, List.of(run), false));
    planner.resolveReservations();
    repeatAcceptance(0);
    cluster.recordBlocks(1);
    cluster.recordBlocks(2);

    restoreGroup(1);
    restoreGroup(2);
    return run;
  }

  /** Home 1 has voted, and is ignored while group 0 imports its part from a history. */
  private Planner.Run importPartWithoutItsHome() throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    restoreGroup(0);
    acceptWithoutGroup(0, 1, planner.writeHistory(directory, List.of(run), true));
    return run;
  }

  /** Returns the summary. */
  private String acceptWithoutGroup(int group, int ignoredGroup, List<String> files)
      throws IOException {
    cluster.isStepLost = (recipient, _) -> recipient == ignoredGroup;
    cluster.ignoresUnreachable = true;
    EngineCluster.Acceptance acceptance = cluster.acceptRestore(group, directory, files);
    assertThat(acceptance.hasResumed()).isTrue();
    cluster.isStepLost = (_, _) -> false;
    cluster.ignoresUnreachable = false;
    return acceptance.summary();
  }

  /** Returns the output. */
  private String repeatAcceptance(int group) throws IOException {
    RestoreSession session = new RestoreSession(cluster);
    RestoreSession.Inspection resumed = session.inspectGroup(group);
    new RestoreAcceptance(session, resumed).repeatAcceptance();
    StringWriter output = new StringWriter();
    IgnoredGroups.markMissingParts(session, resumed, directory, new PrintWriter(output));
    return output.toString();
  }

  /** The planner has the votes, or with {@code hasVerdict} the home's verdict from a lost block. */
  @CartesianTest
  void appliesNoPartOfAReleasedAttempt(
      @Values(ints = {0, 1}) int firstGroup,
      @Values(strings = {"0", "1", "01"}) String groupsWithFile,
      @Values(booleans = {false, true}) boolean hasVerdict,
      @Values(booleans = {false, true}) boolean isReportLost)
      throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    int keptSequence = cluster.groups.get(1).blocks.size();
    if (hasVerdict) {
      run.certificate = Optional.empty();
      planner.deliverMessages(_ -> true);
    }
    List<String> history = planner.writeHistory(directory, List.of(run), true);
    for (String recipients : List.of("", groupsWithFile, "01")) {
      restoreGroup(0);
      cluster.restoreGroup(cluster.groups.get(1), keptSequence);
      for (int group : List.of(firstGroup, 1 - firstGroup)) {
        acceptRestore(group, recipients.contains(String.valueOf(group)) ? history : List.of());
      }
      planner.resolveReservations();
      assertUnapplied(0, run);
      assertUnapplied(1, run);
      if (isReportLost) {
        replaceDirectory();
        cluster.ignoresUnreachable = true;
      }
    }
    assertMissing(0, run);
    assertMissing(1, run);
  }

  @Test
  void showsNoMissingCompensationOnceItsRetryIsApplied() {
    Planner.Run run = planner.commitEffects(1, false, Planner.createLine(0));
    DecisionKey compensation = run.getDecision().toBuilder().setIsCompensation(true).build();
    cluster
        .submitStep(0, RestoreRequest.newBuilder().setMarkMissingPart(compensation).build())
        .join();
    Effect reversal = new Effect.PostLedgerLine("T01/z0/account", -1, Long.MIN_VALUE, "");
    Planner.Run retry = planner.startAttempt(compensation, false, List.of(List.of(reversal)));
    planner.deliverMessages(_ -> true);
    assertApplied(0, retry);

    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    var answer = cluster.groups.get(0).readAnswer(query).getAppliedEffects();
    assertThat(answer.getAppliedList()).hasSize(1);
    assertThat(answer.getIsCompensationMissing()).isFalse();
  }

  @Test
  void appliesNoLateCommitWhoseHomeHasKeptItsVote() throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    planner.messages.clear();
    int keptSequence = cluster.groups.get(1).blocks.size();
    List<String> history = planner.writeHistory(directory, List.of(run), true);
    for (List<String> files : List.of(List.<String>of(), history)) {
      if (!cluster.groups.get(1).readOutcome(run.getDecision()).getBranchId().isEmpty()) {
        throw new IllegalStateException("the home has the commit before it gets the history");
      }
      restoreGroup(0);
      cluster.restoreGroup(cluster.groups.get(1), keptSequence);
      acceptRestore(1, files);
      acceptRestore(0, files);
      planner.resolveReservations();
    }
    assertUnapplied(1, run);
    assertUnapplied(0, run);
  }

  @Test
  void reportsOnlyTheVotedCommitsAfterTheBackup() throws IOException {
    planner.commitEffects(1, true, Planner.createLine(0));
    int keptBlockCount = cluster.groups.get(0).blocks.size();
    Planner.Run lost = planner.commitEffects(1, true, Planner.createLine(0));
    cluster.restoreGroup(cluster.groups.get(0), keptBlockCount);
    acceptRestore(0, List.of());

    try (Stream<Path> reports =
        Files.find(directory, 2, (path, _) -> path.toString().endsWith("-accept.jsonl"))) {
      assertThat(Files.readAllLines(reports.findAny().orElseThrow()))
          .filteredOn(line -> line.contains("\"voted_commit\""))
          .singleElement()
          .asString()
          .contains(lost.getDecision().getName());
    }
  }

  /** Group 2 supplies the outcome, and no holder names the part in group 1. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnUnknownPartMissingInAParticipantThatResumedBeforeItsHome(boolean isRecorded)
      throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1), Planner.createLine(2));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(1, List.of());
    String summary = cluster.acceptRestore(0, directory, List.of()).summary();
    if (isRecorded) {
      cluster.recordBlocks(1);
      replaceDirectory();
    }

    restoreGroup(1);
    acceptRestore(1, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(1, run);
    assertMissing(1, run);
    assertThat(summary)
        .contains("may have had effects in group=1")
        .doesNotContain("effects in group=2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repeatsAnAcceptanceDuringWhichAnotherGroupHasResumed(int slowGroup) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0), Planner.createLine(1));
    restoreAllGroups(List.of());
    restoreGroup(0);
    restoreGroup(1);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptBeforeStep(RestoreRequest::hasAccept, 1 - slowGroup, files);

    assertThatIOException()
        .isThrownBy(() -> acceptRestore(slowGroup, files))
        .withMessageContaining("run this command again");
    acceptRestore(slowGroup, files);
    assertMissing(0, run);
    assertMissing(1, run);
  }

  @Test
  void appliesNoPartOfACommitThatItsHomeHasResumedWithoutDuringTheSurvey() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    restoreGroup(0);
    restoreGroup(1);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptBeforeStep(RestoreRequest::hasAccept, 0, List.of());

    assertThatIOException().isThrownBy(() -> acceptRestore(1, files));
    acceptRestore(1, files);
    assertUnapplied(1, run);
  }

  @Test
  void resumesNoHomeDuringTheImportOfAParticipant() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    restoreGroup(0);
    restoreGroup(1);
    cluster.isStepLost =
        (_, step) -> {
          if (step.hasCompleteCommit()) {
            assertThatIOException()
                .isThrownBy(() -> acceptRestore(0, List.of()))
                .withMessageContaining("group=1 has started its import");
          }
          return false;
        };

    acceptRestore(1, planner.writeHistory(directory, List.of(run), true));
    acceptRestore(0, List.of());
    assertApplied(1, run);
    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  /**
   * Both acceptances pass the first check, and the one that logs its import first is interrupted.
   */
  @Test
  void endsOverlappingImportsInTheOrderOfTheLog() throws IOException {
    restoreGroup(0);
    restoreGroup(1);
    cluster.isStepLost =
        (group, step) -> {
          if (group == 0 && step.hasAccept()) {
            assertThatIOException().isThrownBy(() -> acceptRestore(1, List.of()));
          }
          return group == 1 && step.hasRecordHeads();
        };
    assertThatIOException()
        .isThrownBy(() -> acceptRestore(0, List.of()))
        .withMessageContaining("group=1 has started its import");

    cluster.isStepLost = (_, _) -> false;
    acceptRestore(1, List.of());
    acceptRestore(0, List.of());
  }

  /**
   * Runs the whole acceptance of {@code group} before the next step that {@code isDelayed} selects.
   */
  private void acceptBeforeStep(
      Predicate<RestoreRequest> isDelayed, int group, List<String> files) {
    cluster.isStepLost =
        (_, step) -> {
          if (isDelayed.test(step)) {
            cluster.isStepLost = (_, _) -> false;
            try {
              acceptRestore(group, files);
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
          }
          return false;
        };
  }

  /** With home 0, the first acceptance does not know the commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsAPartMissingThatAnEarlierReleaseHasResumedWithout(int homeGroup) throws IOException {
    Planner.Run run = planner.commitEffects(homeGroup, false, Planner.createLine(0));
    Planner.Run imported = planner.commitEffects(homeGroup, false, Planner.createLine(0));
    restoreGroup(0);
    cluster.isStepLost = (group, _) -> group == 2;
    cluster.ignoresUnreachable = true;
    acceptRestore(0, planner.writeHistory(directory, List.of(imported), true));
    cluster.isStepLost = (_, _) -> false;
    cluster.ignoresUnreachable = false;
    convertToEarlierRelease(getFirstReport(0));

    restoreGroup(0);
    assertThat(acceptRestore(0, planner.writeHistory(directory, planner.runs, true)))
        .containsExactly(run.getDecision().getName());
    assertMissing(0, run);
    assertApplied(0, imported);
  }

  @Test
  void keepsAnUnnamedPartMissingWithoutTheEarlierReportOfItsHome() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1), Planner.createLine(2));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(1, List.of());
    acceptRestore(0, List.of());
    Files.delete(getFirstReport(0));
    convertToEarlierRelease(getFirstReport(1));

    restoreGroup(1);
    cluster.acceptRestore(1, directory, planner.writeHistory(directory, List.of(run), true));
    assertUnapplied(1, run);
  }

  @Test
  void importsAPartThatFollowsTheAcceptanceOfAnEarlierRelease() throws IOException {
    restoreGroup(1);
    acceptRestore(1, List.of());
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    restoreGroup(0);
    restoreGroup(1);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptRestore(0, files);
    for (Path report : List.of(getFirstReport(0), getFirstReport(1))) {
      convertToEarlierRelease(report);
    }

    acceptRestore(1, files);
    assertApplied(1, run);
  }

  @Test
  void appliesNoSupersededCommitInAnIgnoredParticipant() throws IOException {
    Planner.Run run = planner.startDecision(0, false, List.of(List.of(Planner.createLease(1, 0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    planner.messages.clear();
    restoreGroup(0);
    cluster.isStepLost = (group, _) -> group == 1;
    cluster.ignoresUnreachable = true;
    acceptRestore(0, List.of());
    cluster.isStepLost = (_, _) -> false;

    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(run), true));
    planner.resolveReservations();
    assertUnapplied(1, run);
  }

  /** Either the record or the other groups know the first restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresTheReportOfAnEarlierRelease(boolean isRecorded) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0);
    acceptRestore(0, List.of());
    if (isRecorded) {
      // An earlier release's stream has no result of the resumption.
      List<BlockResults> blocks = cluster.groups.get(0).blocks;
      cluster.records.put(0, blocks.subList(0, blocks.size() - 1));
      List.of(1, 2)
          .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));
    }
    Path report = getFirstReport(0);
    convertToEarlierRelease(report);
    Files.delete(report);

    restoreGroup(0);
    EngineCluster.Acceptance acceptance =
        cluster.acceptRestore(0, directory, planner.writeHistory(directory, List.of(run), true));
    assertThat(acceptance.hasResumed()).isFalse();
    assertThat(acceptance.summary()).contains("UNREACHABLE: " + report);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoPartOfACommitThatItsHomeResumedWithoutUnderAnEarlierRelease(boolean isReportLost)
      throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(0, List.of());
    Path report = getFirstReport(0);
    convertToEarlierRelease(report);
    if (isReportLost) {
      List<BlockResults> blocks = cluster.groups.get(0).blocks;
      cluster.records.put(0, blocks.subList(0, blocks.size() - 1));
      Files.delete(report);
      cluster.ignoresUnreachable = true;
    }

    restoreGroup(0);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptRestore(1, files);
    assertThat(acceptRestore(0, files)).hasSize(1);
    assertMissing(1, run);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void appliesNoReservedPartOfASupersededCommit(int firstGroup, boolean isBackupAfterCommit)
      throws IOException {
    Planner.Run run = planner.startDecision(0, false, List.of(List.of(Planner.createLease(1, 0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    planner.messages.clear();
    if (isBackupAfterCommit) {
      cluster.timeMs += 1_000;
      planner.commitEffects(1, false, Planner.createLine(1));
    }
    int keptSequence = cluster.groups.get(1).blocks.size();
    restoreGroup(0);
    acceptRestore(0, List.of());
    planner.resolveReservations();

    restoreGroup(0);
    cluster.restoreGroup(cluster.groups.get(1), keptSequence);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    acceptRestore(firstGroup, files);
    assertThat(acceptRestore(1 - firstGroup, files)).hasSize(1);
    planner.resolveReservations();
    assertMissing(1, run);
  }

  @Test
  void keepsAnUnknownPartMissingThatAnEarlierReleaseDidNotName() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(1), Planner.createLine(2));
    restoreGroup(0);
    restoreGroup(1);
    acceptRestore(1, List.of());
    acceptRestore(0, List.of());
    for (Path report : List.of(getFirstReport(0), getFirstReport(1))) {
      convertToEarlierRelease(report);
    }

    restoreGroup(1);
    acceptRestore(1, planner.writeHistory(directory, List.of(run), true));
    assertMissing(1, run);
  }

  @Test
  void keepsTheCommitAfterAnAbortThatAnEarlierReleaseHasResumedWithout() throws IOException {
    Planner.Run run = planner.startDecision(0, false, List.of(List.of(Planner.createLine(1))));
    planner.messages.clear();
    Planner.Run abort = planner.abortDecision(run);
    restoreGroup(0);
    acceptRestore(0, List.of());
    convertToEarlierRelease(getFirstReport(0));
    planner.retryDecision(run, false, run.branches);
    planner.deliverMessages(_ -> true);

    restoreGroup(0);
    acceptRestore(0, planner.writeHistory(directory, List.of(abort), true));
    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  /** Removes the lines, the fields and the membership changes that release 0.2.0 has added. */
  private void convertToEarlierRelease(Path report) throws IOException {
    Files.write(
        report,
        Files.readAllLines(report).stream()
            .filter(line -> !line.matches(".*\"type\":\"(resumption|\\w+_commit)\".*"))
            .map(line -> line.replace(",\"declares_resumption\":true", ""))
            .map(line -> line.contains("\"name\"") ? line.replaceAll(",\"group\":\\d+", "") : line)
            .toList());
    cluster.acceptedRestores.clear();
    cluster.membershipChanges.clear();
  }

  /** Restores every group, and then accepts each with the effects of {@code saved}. */
  private void restoreAllGroups(List<Planner.Run> saved) throws IOException {
    IntStream.range(0, EngineCluster.GROUP_COUNT).forEach(this::restoreGroup);
    for (int group = 0; group < EngineCluster.GROUP_COUNT; group++) {
      assertThat(acceptRestore(group, planner.writeHistory(directory, saved, true))).isEmpty();
    }
  }

  /** Restores group 0, and loses the last step of an acceptance without files. */
  private void interruptAcceptance() {
    restoreGroup(0);
    cluster.isStepLost = (_, step) -> step.hasResumeAfterTimestamp();
    assertThatIOException().isThrownBy(() -> cluster.acceptRestore(0, directory, List.of()));
    cluster.isStepLost = (_, _) -> false;
  }

  private void assertRequiresReport(int group, List<String> files, int reportGroup)
      throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestore(group, directory, files);
    assertThat(acceptance.hasResumed()).isFalse();
    assertThat(acceptance.summary()).contains("UNREACHABLE: " + getFirstReport(reportGroup));
  }

  private Path getFirstReport(int group) {
    return directory.resolve(
        "restores/group-%d-%d-accept.jsonl".formatted(group, getFirstRestartEpoch(group)));
  }

  private long getFirstRestartEpoch(int group) {
    return cluster.listAcceptedRestores(group).getFirst().getRestartEpoch();
  }

  private void assertApplied(int group, Planner.Run run) {
    assertThat(EngineGroup.streamResults(cluster.groups.get(group).blocks))
        .filteredOn(result -> result.getApplied().getDecision().equals(run.getDecision()))
        .hasSize(1);
  }

  private void replaceDirectory() throws IOException {
    directory = Files.createTempDirectory(directory, "operator");
  }

  private void restoreGroup(int group) {
    cluster.restoreGroup(cluster.groups.get(group), 0);
  }

  /** Returns the names of the decisions with missing effects. */
  private Set<String> acceptRestore(int group, List<String> files) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestore(group, directory, files);
    assertThat(acceptance.hasResumed()).as(acceptance.summary()).isTrue();
    return acceptance.missingNames();
  }

  private void assertMissing(int group, Planner.Run run) {
    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    assertThat(cluster.groups.get(group).readAnswer(query).getRefusal().getCode())
        .isEqualTo(ErrorCode.EFFECTS_LOST);
  }

  private void assertUnapplied(int group, Planner.Run run) {
    assertThat(EngineGroup.streamResults(cluster.groups.get(group).blocks))
        .noneMatch(result -> result.getApplied().getDecision().equals(run.getDecision()));
  }
}
