package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLease;
import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryHeader;
import dev.fenceline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The effects of a missing part apply at most once, and only through its repair. */
class RepairTest extends RecoveryTestBase {
  private static final Effect RELEASE = new Effect.ReleaseLease("T01/z0/berth", 0, "vessel");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsEveryPartOfEveryGroupInEachRestore(boolean isParallel) throws IOException {
    Planner.Run[] runs =
        IntStream.range(0, 3)
            .mapToObj(
                home ->
                    planner.commitEffects(
                        home, isParallel, createLine(0), createLine(1), createLine(2)))
            .toArray(Planner.Run[]::new);
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      loseGroups(0, 1, 2);

      assertThat(resumeGroups(saveHistory(runs)).missingNames()).isEmpty();

      assertThat(List.of(0, 1, 2)).map(this::readBalance).containsOnly(3L);
    }
  }

  @Test
  void reportsTheLeaseEndOfARunningParticipantForAnImportedOutcome() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0), createLease(1, 1000));
    loseGroups(0);
    resumeGroups(List.of());

    assertThat(readLastLeaseEnd(run)).isEqualTo(1002);
    assertThat(
            cluster
                .groups
                .get(0)
                .readAnswer(Query.newBuilder().setOutcome(run.getDecision()))
                .getOutcome()
                .getGuaranteedRetentionDate())
        .isEqualTo(run.getDecision().getDate());
  }

  @Test
  void repairsALeaseBeforeAnyRivalAndOmitsTheCommands() throws IOException {
    Planner.Run run =
        planner.commitEffects(
            0, false, createLease(0, 0), new Effect.ExternalCommand("T01/z0/crane", "lift"));
    loseGroups(0);
    interruptAcceptance(saveHistory(run), RestoreRequest::hasResumeAfterTimestamp);

    assertThat(
            EngineGroup.streamResults(cluster.groups.get(0).blocks)
                .filter(Result::hasApplied)
                .map(Result::getApplied))
        .singleElement()
        .satisfies(
            applied -> {
              assertThat(RepairIds.createRepairId(cluster.config, run.getDecision(), 0))
                  .contains(applied.getDecision());
              assertThat(PartCodec.decodePart(applied.getPart().toByteArray()))
                  .containsExactly(createLease(0, 0));
            });
    resumeGroups(List.of());
    assertThat(readOutcome(planner.commitEffects(0, false, createLease(0, 1))).getKind())
        .isEqualTo(OutcomeKind.REJECTED);
  }

  /** {@code survivor} is what the second restore keeps of the first repair. */
  @CartesianTest
  void appliesARepairOnceAcrossTwoRestores(
      @Values(booleans = {false, true}) boolean isRepairedByAcceptance,
      @Values(strings = {"nothing", "mark", "certificate", "record", "backup"}) String survivor)
      throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(isRepairedByAcceptance ? saveHistory(run) : List.of());
    int resumedSequence = getSequence(0);
    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.REPAIRED);
    Planner.Run lookup =
        planner.startAttempt(
            RepairIds.createRepairId(cluster.config, run.getDecision(), 0).orElseThrow(),
            false,
            run.branches);
    planner.deliverMessages(_ -> true);
    if (survivor.equals("record")) {
      cluster.recordBlocks(0);
    }
    restoreGroup(
        0,
        survivor.equals("backup") ? getSequence(0) : survivor.equals("mark") ? resumedSequence : 0);
    replaceDirectory();

    resumeGroups(survivor.equals("certificate") ? saveHistory(run, lookup) : saveHistory(run));

    assertThat(readBalance(0)).isBetween(isRepairedByAcceptance ? 1L : 0L, 1L);
    // A repair whose certificate survives without its effects gets a repair of its own.
    boolean isLost = !isRepairedByAcceptance && List.of("nothing", "mark").contains(survivor);
    for (int runCount = 0; runCount < 2; runCount++) {
      assertThat(repairParts(saveHistory(run)))
          .containsOnly(isLost ? PartStatus.State.OUTDATED : PartStatus.State.REPAIRED);
      assertThat(readBalance(0)).isEqualTo(isLost ? 0 : 1);
    }
  }

  @Test
  void leavesNoRepairedPartOfACompensatedCommit() throws IOException {
    Planner.Run early = planner.commitEffects(1, false, createLine(0), createLine(1));
    commitCompensation(early, 0, 1);
    Planner.Run unrepaired = planner.commitEffects(1, false, createLine(0), createLine(1));
    Planner.Run repaired = planner.commitEffects(1, false, createLine(0), createLine(1));
    loseGroups(0);
    resumeGroups(saveHistory(early, repaired));
    assertThat(readBalance(0)).isOne();

    assertThat(abortRepair(0, unrepaired)).isEqualTo(OutcomeKind.ABORTED);
    assertThat(repairParts(saveHistory(early, unrepaired, repaired)))
        .containsExactly(
            PartStatus.State.COMPENSATED,
            PartStatus.State.COMPENSATED,
            PartStatus.State.ABORTED,
            PartStatus.State.REPAIRED);
    commitCompensation(unrepaired, 1);
    assertThat(abortRepair(0, repaired)).isEqualTo(OutcomeKind.COMMITTED);
    commitCompensation(repaired, 0, 1);
    assertThat(List.of(0, 1)).map(this::readBalance).containsOnly(0L);

    // This restore loses the abort, the repair and its reversal.
    loseGroups(0);
    resumeGroups(saveHistory(early, unrepaired, repaired));
    assertThat(repairParts(saveHistory(early, unrepaired, repaired)))
        .doesNotContain(PartStatus.State.REPAIRED);
    assertThat(List.of(0, 1)).map(this::readBalance).containsOnly(0L);
  }

  @Test
  void reversesNoPartThatARestoreHasLostSinceItWasRead() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());

    planner.startAttempt(
        Restores.getCompensation(run.getDecision()), false, List.of(List.of(createReversal(0))));
    planner.deliverMessages(_ -> true);

    assertThat(readBalance(0)).isZero();
  }

  /** The compensation has nothing to reverse, so its only effect is a marker in its home. */
  @CartesianTest
  void repairsNoCompensatedPartAfterARestoreHasLostTheAbort(@Values(ints = {0, 1}) int homeGroup)
      throws IOException {
    Planner.Run run = planner.commitEffects(homeGroup, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveCertificates(run));
    int resumedSequence = getSequence(0);
    assertThat(abortRepair(0, run)).isEqualTo(OutcomeKind.ABORTED);
    Planner.Run compensation = commitMarker(run);
    restoreGroup(0, resumedSequence);
    resumeGroups(saveCertificates(compensation));

    assertThat(repairParts(saveHistory(run))).containsOnly(PartStatus.State.COMPENSATED);
    assertThat(readBalance(0)).isZero();
  }

  @Test
  void repairsNothingWhileTheHomeMayGetACompensationBack() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0), createLine(1));
    int keptSequence = getSequence(1);
    commitCompensation(run, 0, 1);
    cluster.recordBlocks(1);
    loseGroups(0);
    resumeGroups(List.of());
    restoreGroup(1, keptSequence);

    assertThatIOException()
        .isThrownBy(() -> repairParts(saveHistory(run)))
        .withMessageContaining("group=1 was restored");

    assertThat(readBalance(0)).isZero();
  }

  @Test
  void repairsNoReplacedPartThatAnOlderBackupMakesFeasible() throws IOException {
    planner.commitEffects(0, false, createLease(0, 0));
    planner.commitEffects(0, false, RELEASE);
    Planner.Run booking = planner.commitEffects(0, false, createLease(0, 1), createLine(0));
    restoreGroup(0, 1);
    assertThat(resumeGroups(saveHistory(booking)).summary()).contains("infeasible");
    Planner.Run replacement = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);

    assertThat(resumeGroups(saveHistory(booking, replacement)).missingNames())
        .containsExactly(booking.getDecision().getName());

    assertThat(readBalance(0)).isOne();
  }

  /** The replacement is in group 1, which no restore affects. */
  @CartesianTest
  void repairsNoReplacedPartAfterARestoreHasLostTheAbort(
      @Values(booleans = {false, true}) boolean keepsMark, @Values(ints = {1, 2}) int restoreCount)
      throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    int resumedSequence = getSequence(0);
    assertThat(abortRepair(0, run)).isEqualTo(OutcomeKind.ABORTED);
    planner.commitEffects(1, false, createLine(1));
    for (int index = 0; index < restoreCount; index++) {
      restoreGroup(0, keepsMark ? resumedSequence : 0);
      replaceDirectory();
      resumeGroups(saveHistory(run));
    }

    List<PartStatus.State> states = repairParts(saveHistory(run));

    assertThat(readBalance(0) + readBalance(1)).isOne();
    assertThat(states).containsExactly(PartStatus.State.OUTDATED);
    assertThat(abortRepair(0, run)).isEqualTo(OutcomeKind.ABORTED);
    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.ABORTED);
  }

  @Test
  void repairsOnlyThePartsThatTheLastRestoreHasLost() throws IOException {
    Planner.Run earlier = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    int resumedSequence = getSequence(0);
    Planner.Run recent = planner.commitEffects(1, false, createLine(0));
    restoreGroup(0, resumedSequence);

    assertThat(resumeGroups(List.of()).summary())
        .containsPattern("decision-0.*it gets no repair")
        .containsPattern("decision-1.*no history has supplied them");
    assertThat(repairParts(saveHistory(earlier, recent)))
        .containsExactly(PartStatus.State.OUTDATED, PartStatus.State.REPAIRED);
    assertThat(readBalance(0)).isOne();
  }

  /** The compensation commits before the second restore, or its call spans that restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivesNoBookingWhoseCompensationNoSourceHas(boolean spansRestore) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLease(0, 0));
    loseGroups(0);
    resumeGroups(saveCertificates(run));
    int resumedSequence = getSequence(0);
    assertThat(abortRepair(0, run)).isEqualTo(OutcomeKind.ABORTED);
    if (!spansRestore) {
      commitMarker(run);
    }
    restoreGroup(0, resumedSequence);
    resumeGroups(saveHistory(run));

    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.OUTDATED);
    if (spansRestore) {
      commitMarker(run);
    }
    assertThat(readOutcome(planner.commitEffects(0, false, createLease(0, 0))).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  /** Every source equals that in {@link #revivesNoBookingWhoseCompensationNoSourceHas}. */
  @Test
  @ExpectedToFail(
      value = "The second restore may have lost a compensation",
      withExceptions = AssertionError.class)
  void repairsAPartThatIsStillMissingAtASecondRestore() throws IOException {
    Planner.Run run = requireCommit(planner.commitEffects(0, false, createLease(0, 0)));
    loseGroups(0);
    boolean hasResumed = cluster.acceptRestores(directory, saveCertificates(run)).hasResumed();
    restoreGroup(0, getSequence(0));
    acceptOrThrow(Set.of());

    List<PartStatus.State> states = repairParts(saveHistory(run));

    if (!hasResumed || states.size() != 1) {
      throw new IllegalStateException("no plan names the part: states=" + states);
    }
    assertThat(states).containsExactly(PartStatus.State.REPAIRED);
  }

  /** Only the history has the compensation, and a plan may already be signed when it turns up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsNoPartWhoseCompensationALateHistoryHas(boolean isInterrupted) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLease(0, 0));
    commitMarker(run);
    List<String> history = saveHistory(run, planner.runs.getLast());
    loseGroups(0);

    if (isInterrupted) {
      interruptAcceptance(saveHistory(run), RestoreRequest::hasCommitRepair);
    }
    resumeGroups(isInterrupted ? history : saveCertificates(run));

    assertThat(repairParts(history)).containsExactly(PartStatus.State.COMPENSATED);
  }

  @Test
  void repairsABranchThatOnlyALaunchLineHas() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    Path history = directory.resolve("launch.jsonl");
    try (HistoryWriter writer = new HistoryWriter(history, new HistoryHeader("run", 0, 0, false))) {
      Call.Branch branch = new Call.Branch(run.attempt.getBranchId(0), run.branches.getFirst());
      writer.writeCall(
          new Call.Launch(new Call.Span(0, 1, 2), run.getDecision(), List.of(branch), ""));
    }
    loseGroups(0);

    assertThat(resumeGroups(List.of("--history", history.toString())).missingNames()).isEmpty();
    assertThat(readBalance(0)).isOne();
  }

  @Test
  void reportsTheRecordedLeaseEndOfAReinstatedOutcome() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0), createLease(1, 1000));
    cluster.recordBlocks(0);
    loseGroups(0);
    resumeGroups(List.of());

    assertThat(readLastLeaseEnd(run)).isEqualTo(1002);
  }

  @Test
  void abortsARepairOnlyWithItsDate() throws IOException {
    planner.decisionAgeSeconds = 120;
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    DecisionKey repair =
        RepairIds.createRepairId(cluster.config, run.getDecision(), 0).orElseThrow();
    Request.Builder request = Request.newBuilder();
    request
        .getAbortBuilder()
        .setDecision(repair.toBuilder().setDate(repair.getDate() + 120))
        .setIsDateImplicit(true);

    assertThat(
            cluster
                .executeRequest(0, Principal.ofCoordinator(0), request)
                .getFirst()
                .result()
                .hasRefused())
        .isTrue();

    request.getAbortBuilder().setDecision(repair).setIsDateImplicit(false);
    cluster.executeRequest(0, Principal.ofCoordinator(0), request);
    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.ABORTED);
  }

  @Test
  void refusesToCompensateARepairDirectly() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveHistory(run));
    DecisionKey repair =
        RepairIds.createRepairId(cluster.config, run.getDecision(), 0).orElseThrow();

    planner.startAttempt(
        Restores.getCompensation(repair), false, List.of(List.of(createReversal(0))));
    planner.deliverMessages(_ -> true);

    assertThat(readBalance(0)).isOne();
  }

  @Test
  void takesNoCommitOfAPlannerForTheRepair() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(List.of());
    planner.startAttempt(
        RepairIds.createRepairId(cluster.config, run.getDecision(), 0).orElseThrow(),
        false,
        List.of(List.of(createLease(0, 0))));
    planner.deliverMessages(_ -> true);

    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.ABORTED);
    assertThat(abortRepair(0, run)).isNotEqualTo(OutcomeKind.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAnInfeasibleRepairAndCommitsItOnlyOnRequest(boolean isRestoredAgain)
      throws IOException {
    planner.commitEffects(0, false, createLease(0, 0));
    Planner.Run release = planner.commitEffects(0, false, RELEASE);
    loseGroups(0);
    assertThat(resumeGroups(saveHistory(release)).summary())
        .contains("infeasible", "LEASE_NOT_HELD on resource \"T01/z0/berth\"");
    assertThat(repairParts(List.of())).containsExactly(PartStatus.State.INFEASIBLE);
    planner.commitEffects(0, false, createLease(0, 0));
    if (isRestoredAgain) {
      cluster.recordBlocks(0);
      loseGroups(0);
      assertThat(resumeGroups(saveHistory(release)).missingNames()).hasSize(1);
    }
    assertMissing(0, release);
    assertThat(repairParts(List.of()))
        .containsExactly(isRestoredAgain ? PartStatus.State.OUTDATED : PartStatus.State.REPAIRED);
  }

  @Test
  void refusesARepairAfterTheRetention() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveHistory(run));
    cluster.pruneBlocks();

    repairParts(saveHistory(run));

    assertThat(readBalance(0)).isOne();
  }

  @Test
  void refusesEffectsThatAreNotFromTheWinner() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLease(0, 0));
    loseGroups(0);
    resumeGroups(List.of());
    RestoreRequest.Builder step =
        RestoreRequest.newBuilder()
            .setRestartEpoch(cluster.groups.get(0).epoch)
            .setRecoveryGeneration(cluster.getLog().getRecoveryGeneration());
    step.getCommitRepairBuilder()
        .setDecision(run.getDecision())
        .setOutcome(readOutcome(run))
        .setPart(ByteString.copyFrom(PartCodec.encodePart(List.of(createLine(0)))));

    assertThatIOException()
        .isThrownBy(() -> cluster.awaitResult(cluster.submitStep(0, step.build())))
        .withMessageContaining("not from the branch");
  }

  /** With {@code loserHome} 2, that home is suspended too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void repairsACommitBehindALosingReservationOfTheBackup(int loserHome) throws IOException {
    planner.commitEffects(1, false, createLease(1, 0));
    planner.commitEffects(loserHome, true, createLease(0, 0), createLease(1, 0));
    Planner.Run winner = planner.commitEffects(0, false, createLease(0, 0), createLine(0));
    restoreGroup(0, 1);
    if (loserHome == 2) {
      loseGroups(2);
    }
    assertThat(cluster.groups.get(0).engine.getReservationCount()).isOne();

    assertThat(resumeGroups(saveHistory(winner)).missingNames()).isEmpty();

    assertThat(readBalance(0)).isOne();
  }

  @Test
  void repairsACommitThatDependsOnAWinningReservationOfTheBackup() throws IOException {
    planner.commitEffects(1, false, createLease(0, 0));
    Planner.Run run = planner.commitEffects(0, false, RELEASE, createLine(0));
    restoreGroup(0, 1);

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(readBalance(0)).isOne();
  }

  /** Group 0 loses its vote against the first branch, and resumes before the other two are lost. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repairsAPartAfterTheRestoreOfAVoterWithoutAPart(int keptSequence) throws IOException {
    Planner.Run run =
        planner.startDecision(1, true, List.of(List.of(createLease(0, 0)), List.of(createLine(2))));
    planner.deliverMessages(message -> message.group() != 0);
    planner.commitEffects(0, false, createLease(0, 0));
    planner.deliverMessages(_ -> true);
    restoreGroup(0, keptSequence);
    resumeGroups(saveCertificates(run));
    loseGroups(1, 2);

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(readBalance(2)).isOne();
  }

  @Test
  void givesNoSecondWinnerToADecisionOfWhichOnlyTheCompensationSurvives() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    Planner.Run compensation = commitMarker(run);
    loseGroups(0);
    resumeGroups(saveCertificates(compensation));

    Planner.Run rival = planner.retryDecision(run, false, List.of(List.of(createLease(0, 0))));
    planner.deliverMessages(_ -> true);

    assertThat(rival.certificate).isEmpty();
    assertUnapplied(0, rival);
  }

  private long readLastLeaseEnd(Planner.Run run) {
    Request.Builder lookup = Request.newBuilder();
    lookup.getAbortBuilder().setDecision(run.getDecision());
    return cluster
        .executeRequest(0, Principal.ofCoordinator(0), lookup)
        .getFirst()
        .result()
        .getVerdict()
        .getLastLeaseEnd();
  }

  /** Commits a compensation that has nothing to reverse. */
  private Planner.Run commitMarker(Planner.Run original) {
    Effect marker = new Effect.ExpectVersion(original.getDecision().getHome() + "/unused", 0);
    Planner.Run compensation =
        planner.startAttempt(
            Restores.getCompensation(original.getDecision()), false, List.of(List.of(marker)));
    planner.deliverMessages(_ -> true);
    assertThat(readOutcome(compensation).getKind()).isEqualTo(OutcomeKind.COMMITTED);
    return compensation;
  }

  private void commitCompensation(Planner.Run original, int... groups) {
    Planner.Run compensation =
        planner.startAttempt(
            Restores.getCompensation(original.getDecision()),
            false,
            List.of(IntStream.of(groups).mapToObj(RepairTest::createReversal).toList()));
    planner.deliverMessages(_ -> true);
    assertThat(readOutcome(compensation).getKind()).isEqualTo(OutcomeKind.COMMITTED);
  }

  private static Effect createReversal(int group) {
    return new Effect.PostLedgerLine(
        createLine(group).resource(), -1, Effect.PostLedgerLine.NO_MINIMUM, "");
  }
}
