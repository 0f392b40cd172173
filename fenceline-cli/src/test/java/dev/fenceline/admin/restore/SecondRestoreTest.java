package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restores a group again before the import or the shard has finished with its first restore. */
class SecondRestoreTest extends RecoveryTestBase {

  @Test
  void importsTheRecordOfAShardThatWasRewinding() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 0);
    resumeGroups(List.of());
    cluster.ledgerStatus.getRewindBuilder().setGeneration(1).setSequence(1);
    cluster.restoreGroup(original, 0);

    resumeGroups(List.of());

    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getBranchId())
        .isEqualTo(run.attempt.getBranchId(0));
    assertApplied(0, run);
  }

  /** A consumer of the original history needs its head before the later history's commits. */
  @Test
  void recordsTheHeadOfAHistoryThatARestoreWithoutALossHasEnded() throws IOException {
    cluster.appendBlock(0);
    int backupSequence = getSequence(0);
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    restoreGroup(0, getSequence(0));
    resumeGroups(List.of());
    Planner.Run later = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    restoreGroup(0, backupSequence);

    resumeGroups(List.of());

    assertApplied(0, later);
    assertThat(
            EngineGroup.streamResults(cluster.groups.get(0).blocks)
                .takeWhile(result -> !result.getApplied().getDecision().equals(later.getDecision()))
                .flatMap(result -> result.getRestore().getReinstatedHeadsList().stream()))
        .anyMatch(head -> head.getRestartEpoch() == 0 && head.getSequence() > backupSequence);
  }

  /**
   * Group 1 has forgotten the attempt, so only its blocks have its vote. Group 2 still holds the
   * reservation of the winner.
   */
  @Test
  void appliesTheWinnerOfAnAttemptThatAVoterHasForgotten() throws IOException {
    planner.commitEffects(1, false, Planner.createLease(1, 0));
    Planner.Run run =
        planner.startDecision(
            0,
            true,
            List.of(
                List.of(Planner.createLease(1, 0)),
                List.of(Planner.createLine(0), Planner.createLine(2))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    EngineGroup original = cluster.groups.get(0);
    int keptSequence = original.blocks.size();
    planner.deliverMessages(message -> message.group() != 2);
    Planner.Run later = planner.commitEffects(0, false, Planner.createLease(0, 0));
    cluster.restoreGroup(original, keptSequence);
    cluster.isStepLost = (_, step) -> step.hasResumeAfterTimestamp();
    List<String> files = planner.writeHistory(directory, List.of(later), true);
    assertThatThrownBy(() -> cluster.acceptRestores(directory, files))
        .hasMessageContaining("timeout");
    EngineGroup suspended = cluster.groups.get(0);
    assertThat(suspended.engine.getReservationCount()).isZero();
    // The plan reads the vote from the blocks of group 1, so it keeps the winner at once.
    assertThat(suspended.readOutcome(run.getDecision()).getBranchId())
        .isEqualTo(run.attempt.getBranchId(1));
    assertThat(EngineGroup.streamResults(suspended.blocks).map(Result::getVerdict))
        .as("replicas can forward any certified verdict")
        .filteredOn(verdict -> verdict.getDecision().equals(run.getDecision()))
        .map(verdict -> verdict.getOutcome().getBranchId())
        .containsOnly(run.attempt.getBranchId(1));
    cluster.isStepLost = (_, _) -> false;
    cluster.acceptsLosses = true;
    cluster.restoreGroup(original, original.blocks.size());
    assertRefused(List.of(), "CONFLICT: the membership log: the backup holds blocks");
    cluster.restoreGroup(original, keptSequence);

    resumeGroups(List.of());

    planner.resolveReservations();
    assertApplied(0, run);
    assertApplied(2, run);
  }
}
