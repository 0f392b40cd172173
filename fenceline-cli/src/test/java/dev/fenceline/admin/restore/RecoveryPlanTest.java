package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLease;
import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** One plan pins every proven outcome before any group resumes. */
class RecoveryPlanTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesALostVoteAfterTheFence(boolean isParallel) throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, isParallel, List.of(List.of(createLine(0), createLine(1), createLine(2))));
    planner.deliverMessages(
        message -> message.request().hasReserve() || (isParallel && message.request().hasCommit()));
    // A restore advances the clock, and the attempt must not expire.
    cluster.timeMs -= 5_000;
    loseGroups(0);
    cluster.isStepLost =
        (_, step) -> {
          if (step.hasStorePlanChunk()) {
            planner.deliverMessages(_ -> true);
          }
          return false;
        };

    assertThat(resumeGroups(List.of()).missingNames()).isEmpty();

    assertThat(planner.messages).isEmpty();
    planner.resolveReservations();
    assertThat(readOutcome(run).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_UNSPECIFIED);
    assertThat(List.of(0, 1, 2)).map(this::readBalance).containsOnly(0L);
  }

  @Test
  void resolvesAnAttemptOfATerminalThatWasAddedSinceTheGroupStarted() throws IOException {
    Attempt.Builder attempt =
        planner.commitEffects(1, true, createLine(0), createLine(1)).attempt.attempt().toBuilder();
    attempt.getDecisionBuilder().setHome("T02/quay");
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getTerminalBuilder().setName("T02").addGroups(1).addCoordinators(0);
    cluster.publishChange(change, 0);
    cluster.awaitMembership(1);
    RestoreRequest.Builder step = RestoreRequest.newBuilder();
    step.getResolveAttemptBuilder().setAttempt(attempt.build().toByteString());

    assertThat(cluster.submitStep(1, step.build())).isCompleted();
  }

  @Test
  void pinsACommitThatOnlyAThirdGroupApplied() throws IOException {
    Planner.Run run = certifyEffects(1, true, createLine(0), createLine(2));
    planner.deliverMessages(message -> message.group() == 2);
    loseGroups(0);
    assertRefusedWithoutGroup(1, List.of());
    assertRefusedWithoutGroup(2, List.of());

    assertThat(resumeGroups(List.of()).missingNames()).containsExactly(run.getDecision().getName());

    assertKeepsWinner(run);
    planner.retryDecision(run, true, run.branches);
    planner.deliverMessages(_ -> true);
    assertApplied(2, run);
    assertMissing(0, run);
  }

  @Test
  void settlesABoundHomeBeforeAnyGroupResumes() throws IOException {
    Planner.Run run = certifyEffects(2, true, createLine(0), createLine(1), createLine(2));
    loseGroups(0, 1);
    assertRefusedWithoutGroup(2, saveHistory(run));
    List<OutcomeKind> outcomesAtResumption = new ArrayList<>();
    cluster.isStepLost =
        (_, step) -> {
          if (step.hasResumeAfterTimestamp()) {
            outcomesAtResumption.add(readOutcome(run).getKind());
          }
          return false;
        };

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(outcomesAtResumption).containsExactly(OutcomeKind.COMMITTED, OutcomeKind.COMMITTED);
    assertThat(readOutcome(run)).isEqualTo(Planner.parseOutcome(run.certificate.orElseThrow()));
    planner.resolveReservations();
    assertThat(List.of(0, 1, 2)).map(this::readBalance).containsOnly(1L);
  }

  /** The highest backup that the survivors show lacks the commit, which another source has. */
  @ParameterizedTest
  @ValueSource(strings = {"participant", "record", "certificate"})
  void pinsACommitThatTwoSurvivorsHide(String source) throws IOException {
    planner.commitEffects(0, false, createLine(0));
    int shownSequence = getSequence(0);
    Planner.Run hidden =
        planner.commitEffects(0, false, createLease(source.equals("participant") ? 1 : 0, 0));
    if (source.equals("record")) {
      cluster.recordBlocks(0);
    }
    restoreGroup(0, shownSequence);
    assertThat(planner.abortDecision(hidden).certificate).isEmpty();

    resumeGroups(source.equals("certificate") ? saveCertificates(hidden) : List.of());

    planner.abortDecision(hidden);
    assertKeepsWinner(hidden);
  }

  @Test
  void pinsACommitThatOnlyItsSurvivingVotesProve() throws IOException {
    Planner.Run run = certifyEffects(1, true, createLine(0), createLine(1));
    cluster.recordBlocks(0);
    loseGroups(0);

    assertThat(resumeGroups(List.of()).missingNames()).hasSize(1);

    assertThat(readOutcome(run)).isEqualTo(Planner.parseOutcome(run.certificate.orElseThrow()));
  }

  /**
   * The command dies before its nth request. The next one has no files once the log has the plan.
   */
  @Test
  void completesTheSamePlanAfterEachInterruption() throws IOException {
    int continuedCount = 0;
    for (int stepLimit = 0; ; stepLimit++) {
      var scenario = new RecoveryPlanTest();
      scenario.directory = Files.createTempDirectory(directory, "operator");
      List<String> files = scenario.loseEveryKindOfCommit();
      AtomicInteger remainingCount = new AtomicInteger(stepLimit);
      scenario.cluster.isStepLost =
          (_, _) -> {
            if (remainingCount.decrementAndGet() < 0) {
              throw new CancellationException();
            }
            return false;
          };
      try {
        scenario.resumeGroups(files);
        break;
      } catch (CancellationException _) {
        scenario.cluster.isStepLost = (_, _) -> false;
      }
      boolean isPlanned = !scenario.cluster.getLog().listRecoveries().isEmpty();
      continuedCount += isPlanned ? 1 : 0;
      scenario.replaceDirectory();

      EngineCluster.Acceptance acceptance = scenario.resumeGroups(isPlanned ? List.of() : files);

      scenario.planner.runs.forEach(scenario::assertKeepsWinner);
      assertThat(scenario.cluster.getLog().listRecoveries()).hasSize(1);
      assertThat(acceptance.missingNames())
          .as("stepLimit=%d", stepLimit)
          .containsExactly("decision-4");
      assertThat(List.of(0, 1, 2))
          .map(scenario::readBalance)
          .as("stepLimit=%d", stepLimit)
          .containsExactly(3L, 2L, 2L);
    }
    assertThat(continuedCount).isGreaterThan(10);
  }

  /** Returns the planner's history. */
  private List<String> loseEveryKindOfCommit() throws IOException {
    planner.commitEffects(2, false, createLine(1));
    planner.commitEffects(0, false, createLine(0));
    cluster.recordBlocks(0);
    Planner.Run saved = planner.commitEffects(1, true, createLine(0), createLine(1));
    Planner.Run bound = certifyEffects(2, true, createLine(0), createLine(2));
    planner.commitEffects(0, false, createLine(0), createLine(2));
    loseGroups(0);
    restoreGroup(1, 1);
    return saveHistory(saved, bound);
  }

  @Test
  void storesThePlanInEveryRestoredGroupBeforeAnyResumes() throws IOException {
    loseGroups(0, 1);
    interruptAcceptance(List.of(), RestoreRequest::hasStorePlanChunk);
    RestoreRequest resumption =
        RestoreRequest.newBuilder()
            .setRestartEpoch(cluster.groups.get(0).epoch)
            .setRecoveryGeneration(cluster.getLog().getRecoveryGeneration())
            .setResumeAfterTimestamp(0)
            .build();

    assertThatIOException()
        .isThrownBy(() -> cluster.awaitResult(cluster.submitStep(0, resumption)))
        .withMessageContaining("does not hold the recovery plan");
  }

  /** A command without the history runs to its end between two steps of a command that has it. */
  @ParameterizedTest
  @EnumSource(names = {"VOID_LOST_BLOCKS", "ACCEPT", "RECORD_HEADS", "STORE_PLAN_CHUNK"})
  void stopsACommandThatAnotherHasOvertaken(RestoreRequest.StepCase delayedStep)
      throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(1));
    List<String> files = saveHistory(run);
    loseGroups(0, 1);
    cluster.isStepLost =
        (_, step) -> {
          if (step.getStepCase() == delayedStep) {
            interruptAcceptance(List.of(), RestoreRequest::hasResumeAfterTimestamp);
          }
          return false;
        };

    assertThatIOException()
        .isThrownBy(() -> resumeGroups(files))
        .withMessageContaining("command again");

    resumeGroups(files);
    assertThat(cluster.getLog().listRecoveries()).hasSize(1);
    assertKeepsWinner(run);
    assertMissing(1, run);
    assertThat(readBalance(1)).isZero();
  }

  /** Group 2 is the bound home, and runs during the first command. */
  @CartesianTest
  void appliesAnUnfinishedPlanAgainAfterAnotherRestore(
      @Values(ints = {0, 1, 2}) int lostGroup,
      @Values(strings = {"COMPLETE_ATTEMPT", "COMMIT_REPAIR", "RESUME_AFTER_TIMESTAMP"})
          String lastStep)
      throws IOException {
    Planner.Run run = certifyEffects(2, true, createLine(0), createLine(1));
    loseGroups(0, 1);
    interruptAcceptance(saveHistory(run), step -> step.getStepCase().name().equals(lastStep));
    replaceDirectory();
    loseGroups(lostGroup);

    assertThat(resumeGroups(List.of()).missingNames()).isEmpty();

    assertKeepsWinner(run);
    assertThat(List.of(0, 1)).map(this::readBalance).containsOnly(1L);
  }

  @Test
  void keepsAReservationThatItsRunningHomeCanStillCommit() throws IOException {
    Planner.Run run =
        planner.startDecision(1, false, List.of(List.of(createLine(0), createLine(1))));
    planner.deliverMessages(message -> message.request().hasReserve());
    cluster.timeMs -= 5_000;
    restoreGroup(0, getSequence(0));

    resumeGroups(List.of());

    planner.deliverMessages(_ -> true);
    assertApplied(0, run);
    assertApplied(1, run);
  }

  @Test
  void completesAPartThatTheRecordHasAppliedToOneResource() throws IOException {
    planner.startDecision(1, false, List.of(List.of(createLine(0))));
    planner.deliverMessage(0);
    Planner.Run run = planner.commitEffects(0, false, createLease(0, 0), createLine(0));
    cluster.recordBlocks(0);
    assertThat(readBalance(0)).isZero();
    loseGroups(0);

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(readBalance(0)).isOne();
  }

  /** The debit needs a credit that waited behind a reservation, and is missing. */
  @Test
  void namesAnInfeasibleRemainderAgainAfterAnotherRestore() throws IOException {
    planner.startDecision(1, false, List.of(List.of(createLine(0))));
    planner.deliverMessage(0);
    planner.commitEffects(0, false, createLine(0));
    Effect debit = new Effect.PostLedgerLine(createLine(0).resource(), -1, 0, "");
    Planner.Run run = planner.commitEffects(0, false, createLease(0, 0), debit);
    cluster.recordBlocks(0);
    loseGroups(0);
    assertThat(resumeGroups(List.of()).missingNames()).contains(run.getDecision().getName());
    restoreGroup(0, getSequence(0));

    assertThat(resumeGroups(List.of()).missingNames()).contains(run.getDecision().getName());

    Answer answer =
        cluster.groups.get(0).readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
    assertThat(answer.getAppliedEffects().getIsRemainderMissing()).isTrue();
    assertThat(repairParts(saveHistory(run))).doesNotContain(PartStatus.State.REPAIRED);
  }

  @Test
  void excludesOnlyAForkedGroupAndForGood() throws IOException {
    Planner.Run run =
        planner.startDecision(1, false, List.of(List.of(createLine(1), createLine(2))));
    planner.deliverMessages(message -> message.request().hasReserve());
    cluster.timeMs -= 5_000;
    loseGroups(0);
    cluster.isStepLost = (group, _) -> group == 2;
    cluster.excludedGroups = Set.of(2);
    assertThatIOException()
        .isThrownBy(() -> resumeGroups(List.of()))
        .withMessageContaining("without evidence");
    cluster.forkedGroups = Set.of(2);

    resumeGroups(List.of());

    planner.deliverMessages(_ -> true);
    assertUnapplied(1, run);
    cluster.excludedGroups = Set.of();
    loseGroups(0);
    resumeGroups(List.of());
  }
}
