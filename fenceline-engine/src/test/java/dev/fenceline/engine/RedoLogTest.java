package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RedoLogTest {
  private static final long FLUSH_INTERVAL_MS = 1_000;

  /** {@link TestGroup} compares the lease pages of a running and of a restarted replica. */
  @Test
  void restoresTheOriginsOfCommitsThatFollowOneWithoutOriginsInABlock() {
    var cluster = new TestCluster(Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, FLUSH_INTERVAL_MS), 1);
    TestGroup lost = cluster.getGroup(0);
    lost.rules = RulesVersion.V1;
    lost.executeBlock(List.of());
    lost.executeBlock(List.of());
    cluster.commitEffects(TestCluster.acquireLease("T01/z0/berth", 0, 10));
    lost.rules = RulesVersion.CURRENT;
    cluster.commitEffects(TestCluster.acquireLease("T01/z0/berth", 10, 20));
    var restore = new TestRestore(cluster, 0, 2);
    TestGroup group = restore.group;
    restore.acceptRestore();
    Request[] steps = new Request[2];
    Arrays.setAll(
        steps,
        index -> Request.newBuilder().setRestore(restore.createReinstatement(index)).build());
    group.executeBlock(List.of(group.createBatch(Principal.OPERATOR, steps)));
    assertThat(group.store.countRows(KeySpace.REDO)).isOne();

    for (int block = 0; block < 64; block++) {
      cluster.timeMs += FLUSH_INTERVAL_MS / 32;
      group.executeBlock(List.of());
    }

    assertThat(group.store.countRows(KeySpace.REDO)).isZero();
    assertThat(group.readResource("T01/z0/berth").getLeasesCount()).isEqualTo(2);
  }
}
