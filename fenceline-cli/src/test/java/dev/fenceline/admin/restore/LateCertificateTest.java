package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLease;
import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A certificate turns up after the acceptance that has dropped its block. */
class LateCertificateTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheWinnerOfAnUndecidedDecision(boolean isParallel) throws IOException {
    Planner.Run run = dropCommit(isParallel);

    LateOutcomes late = importCertificates(run);

    assertThat(late.listRefusals()).isEmpty();
    assertThat(late.listMissingParts()).map(PartStatus::group).containsExactly(0, 1);
    planner.retryDecision(run, false, List.of(List.of(createLease(0, 0))));
    planner.deliverMessages(_ -> true);
    assertThat(readOutcome(run)).isEqualTo(Planner.parseOutcome(run.certificate.orElseThrow()));
    List.of(0, 1).forEach(group -> assertMissing(group, run));
  }

  @Test
  void marksNoPartOfRivalWinner() throws IOException {
    Planner.Run run = dropCommit(false);
    Planner.Run rival = planner.retryDecision(run, false, List.of(List.of(createLease(1, 0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());

    assertThat(importCertificates(run).formatLines())
        .singleElement()
        .asString()
        .contains("NOT IMPORTED", "another outcome");

    assertKeepsWinner(rival);
    assertApplied(1, rival);
  }

  @Test
  void refusesWhileARivalAwaitsItsVotes() throws IOException {
    Planner.Run run = dropCommit(false);
    Planner.Run rival = planner.retryDecision(run, true, List.of(List.of(createLease(1, 0))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());

    assertThat(importCertificates(run).formatLines())
        .singleElement()
        .asString()
        .contains("NOT IMPORTED", "awaits its votes");

    assertKeepsWinner(rival);
    assertApplied(1, rival);
  }

  /** An earlier date is another decision, and a later one may be a retry with an implicit date. */
  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void refusesANameWithAnOutcomeOnALaterDate(int offsetSeconds) throws IOException {
    Planner.Run run = dropCommit(false);
    DecisionKey other =
        run.getDecision().toBuilder().setDate(run.getDecision().getDate() + offsetSeconds).build();
    planner.startAttempt(other, false, List.of(List.of(createLease(0, 0))));
    planner.deliverMessages(_ -> true);

    assertThat(importCertificates(run).listRefusals()).hasSize(offsetSeconds > 0 ? 1 : 0);
    assertThat(readOutcome(run).getKind())
        .isEqualTo(
            offsetSeconds > 0 ? OutcomeKind.OUTCOME_KIND_UNSPECIFIED : OutcomeKind.COMMITTED);
  }

  @Test
  void marksThePartsAfterAnInterruption() throws IOException {
    Planner.Run run = dropCommit(false);
    cluster.isStepLost = (_, step) -> step.hasRecordMissingPart();
    assertThatIOException().isThrownBy(() -> importCertificates(run));
    cluster.isStepLost = (_, _) -> false;

    importCertificates(run);

    List.of(0, 1).forEach(group -> assertMissing(group, run));
  }

  /** The operator may have replaced the effects, so no later restore repairs them. */
  @CartesianTest
  void repairsNothingAfterAnotherRestore(
      @Values(strings = {"home", "record", "certificate"}) String survivor,
      @Values(booleans = {false, true}) boolean precedesCommit)
      throws IOException {
    Planner.Run run = dropCommit(false);
    int[] sequences = {getSequence(0), getSequence(1)};
    importCertificates(run);
    Planner.Run retry = planner.retryDecision(run, false, run.branches);
    planner.deliverMessages(_ -> true);
    if (survivor.equals("record")) {
      cluster.recordBlocks(0);
    }
    restoreGroup(1, precedesCommit ? 0 : sequences[1]);
    if (!survivor.equals("home")) {
      restoreGroup(0, precedesCommit ? 0 : sequences[0]);
    }

    resumeGroups(saveHistory(retry));
    repairParts(saveHistory(retry));

    assertKeepsWinner(run);
    List.of(0, 1).forEach(group -> assertMissing(group, run));
    assertThat(List.of(0, 1)).map(this::readBalance).containsOnly(0L);
  }

  @Test
  void importsACertificateThatOnlyTheContinuationOfAPlanGets() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    interruptAcceptance(List.of(), RestoreRequest::hasResumeAfterTimestamp);

    resumeGroups(saveCertificates(run));

    assertKeepsWinner(run);
    assertMissing(0, run);
  }

  @Test
  void leavesASuspendedHomeToItsOwnAcceptance() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    cluster.recordBlocks(0);
    loseGroups(0);
    interruptAcceptance(List.of(), RestoreRequest::hasImportOutcome);

    assertThatIOException()
        .isThrownBy(() -> importCertificates(run))
        .withMessageContaining("group=0 was restored");

    resumeGroups(List.of());
    assertApplied(0, run);
  }

  /** Returns a commit with parts in groups 0 and 1, of which an acceptance has left no trace. */
  private Planner.Run dropCommit(boolean isParallel) throws IOException {
    Planner.Run run = certifyEffects(0, isParallel, createLine(0), createLine(1));
    loseGroups(isParallel ? 1 : 0);
    resumeGroups(List.of());
    planner.resolveReservations();
    assertThat(readOutcome(run)).isEqualTo(DecisionOutcome.getDefaultInstance());
    return run;
  }

  private LateOutcomes importCertificates(Planner.Run run) throws IOException {
    return new RestoreAcceptance(
            cluster, directory, EngineCluster.parseFiles(saveCertificates(run)))
        .importLateCertificates();
  }
}
