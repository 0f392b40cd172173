package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Group 0 is restored with all of its blocks after the other groups have pruned theirs. */
class IdleGroupRestoreTest extends RecoveryTestBase {

  @Test
  void acceptsAFreshBackupOfAGroupWithRecentBlocks() throws IOException {
    acceptBackupAfterPruning(List.of(0, 1, 2));
  }

  @Test
  void acceptsAFreshBackupOfAGroupWithoutABlockForARetentionPeriod() throws IOException {
    acceptBackupAfterPruning(List.of(1, 2));
  }

  private void acceptBackupAfterPruning(List<Integer> activeGroups) throws IOException {
    new Planner(cluster)
        .commitEffects(
            0, true, Planner.createLine(0), Planner.createLine(1), Planner.createLine(2));
    for (int round = 0; round < 5; round++) {
      cluster.timeMs += EngineCluster.RETENTION_SECONDS * 1000 / 2;
      for (int group : activeGroups) {
        cluster.reportTime(group);
        cluster.recordBlocks(group);
      }
    }
    EngineGroup source = cluster.groups.get(0);
    cluster.restoreGroup(source, source.blocks.size());

    EngineCluster.Acceptance acceptance = cluster.acceptRestores(directory, List.of());

    assertThat(acceptance.hasResumed()).as(acceptance.summary()).isTrue();
  }
}
