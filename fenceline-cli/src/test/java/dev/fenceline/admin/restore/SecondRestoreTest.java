package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a group again before the import or the shard has finished with its first restore. */
class SecondRestoreTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();
  private final Planner planner = new Planner(cluster);

  @Test
  void importsTheRecordOfAShardThatWasRewinding() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 0);
    resumeGroup();
    cluster.ledgerStatus.getRewindBuilder().setGeneration(1).setSequence(1);
    cluster.restoreGroup(original, 0);

    resumeGroup();

    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getBranchId())
        .isEqualTo(run.attempt.getBranchId(0));
    assertThat(countAppliedParts(0, run)).isOne();
  }

  /**
   * Group 1 has forgotten the attempt, so the import releases it in the home. Group 2 still holds
   * the reservation of the winner.
   */
  @Test
  void appliesTheWinnerOfAnAttemptThatAnInterruptedImportHasReleased() throws IOException {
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
    assertThatThrownBy(() -> cluster.acceptRestore(0, directory, files))
        .hasMessageContaining("timeout");
    EngineGroup suspended = cluster.groups.get(0);
    assertThat(suspended.engine.getReservationCount()).isZero();
    assertThat(suspended.readOutcome(run.getDecision()).getBranchId()).isEmpty();

    assertThat(EngineGroup.streamResults(suspended.blocks))
        .as("replicas can forward any certified verdict")
        .noneMatch(result -> result.getVerdict().getDecision().equals(run.getDecision()));
    cluster.isStepLost = (_, _) -> false;
    cluster.ignoresUnreachable = true;
    cluster.restoreGroup(original, original.blocks.size());
    resumeGroup();
    planner.resolveReservations();
    assertThat(countAppliedParts(0, run)).isOne();
    assertThat(countAppliedParts(2, run)).isOne();
  }

  private long countAppliedParts(int group, Planner.Run run) {
    return EngineGroup.streamResults(cluster.groups.get(group).blocks)
        .map(Result::getApplied)
        .filter(applied -> applied.getDecision().equals(run.getDecision()))
        .count();
  }

  private void resumeGroup() throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestore(0, directory, List.of());
    assertThat(acceptance.hasResumed()).as(acceptance.summary()).isTrue();
  }
}
