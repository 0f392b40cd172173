package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.OutcomeKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery derives from the votes and verdicts in the external service's record. */
class RecordedResultsTest extends RecoveryTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsACommitThatSurvivesOnlyAsRecordedVotes(int homeGroup) throws IOException {
    Planner.Run run = certifyEffects(homeGroup, true, createLine(1), createLine(2));
    List.of(0, 1, 2).forEach(cluster::recordBlocks);
    loseGroups(0, 1, 2);

    assertThat(resumeGroups(List.of()).missingNames()).containsExactly(run.getDecision().getName());

    planner.abortDecision(run);
    assertThat(readOutcome(run)).isEqualTo(Planner.parseOutcome(run.certificate.orElseThrow()));
    assertMissing(1, run);
    assertMissing(2, run);
  }

  @Test
  void derivesNoCommitIfOneVoteIsNotRecorded() throws IOException {
    Planner.Run run = certifyEffects(0, true, createLine(1), createLine(2));
    List.of(0, 1).forEach(cluster::recordBlocks);
    loseGroups(0, 1, 2);

    assertThat(resumeGroups(List.of()).missingNames()).isEmpty();

    assertThat(readOutcome(run).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_UNSPECIFIED);
  }

  @Test
  void reportsNoKeptOutcomeThatALostBlockRepeats() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    int keptSequence = getSequence(0);
    planner.abortDecision(run);
    planner.commitEffects(0, false, createLine(0));

    assertOneLostOutcome(keptSequence);
  }

  @Test
  void reportsNoOutcomeThatAnEarlierRestoreHasImportedIntoTheBackup() throws IOException {
    for (int index = 0; index < 100; index++) {
      cluster.appendBlock(0);
    }
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    resumeGroups(saveCertificates(run));
    int keptSequence = getSequence(0);
    assertThat(readOutcome(run).getSequence()).isGreaterThan(keptSequence);
    planner.abortDecision(run);
    planner.commitEffects(0, false, createLine(0));

    assertOneLostOutcome(keptSequence);
  }

  @Test
  void reportsALostOutcomeWhoseVoteTheBackupHas() throws IOException {
    certifyEffects(0, true, createLine(0), createLine(1));
    int keptSequence = getSequence(0);
    planner.deliverMessages(_ -> true);

    assertOneLostOutcome(keptSequence);
  }

  private void assertOneLostOutcome(int keptSequence) throws IOException {
    cluster.recordBlocks(0);
    restoreGroup(0, keptSequence);

    assertThat(resumeGroups(List.of()).summary())
        .contains(RecoverySource.LEDGER.name() + " holds 1 outcomes");
  }
}
