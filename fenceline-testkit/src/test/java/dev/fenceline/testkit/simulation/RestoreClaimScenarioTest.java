package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.restore.Restores;
import org.junit.jupiter.api.Test;

final class RestoreClaimScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));

  @Test
  void keepsCommittingWhenTwoLeadersClaimARestore() {
    scenario.awaitCommit(scenario.startCommand(0));
    long epoch = scenario.cluster.getEpoch(0);
    for (long ledEpoch = epoch; ledEpoch < epoch + 2; ledEpoch++) {
      scenario
          .cluster
          .getReplica(0, Quorums.getLeaderIndex(ledEpoch))
          .getReplica()
          .setRestartEpoch(1);
    }
    scenario.awaitCommit(scenario.startCommit(0, "call", Scenario.createLease("vessel", 0)));
    assertThat(scenario.readHolders(0, 0)).containsExactly("vessel");
    assertThat(scenario.cluster.getEpoch(0)).isGreaterThanOrEqualTo(epoch + 2);
    assertThat(
            Restores.findPendingRestore(
                scenario.cluster.listReplicas(0).stream().map(ReplicaNode::getStatus).toList()))
        .isNull();
  }
}
