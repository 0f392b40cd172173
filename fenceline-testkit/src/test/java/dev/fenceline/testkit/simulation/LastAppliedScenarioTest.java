package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ReplicaState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The status names the last block with an effect, which a stopped consumer has yet to process. */
final class LastAppliedScenarioTest {
  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETAINED_LOG_BYTES, 0));
  private final List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
  private long appliedSequence;

  @BeforeEach
  void commitAnEffectAndThenOnlyAborts() {
    scenario.cluster.getConsumer().kill();
    assertThat(replicas.getFirst().getStatus().getLastAppliedSequence()).isZero();
    scenario.commitCommands(0, 3, Duration.ofSeconds(1));
    appliedSequence = replicas.getFirst().getStatus().getCommittedSequence();
    for (int index = 0; index < 300; index++) {
      scenario.awaitResult(
          scenario
              .cluster
              .getCoordinator(0)
              .getClient()
              .abort(Scenario.createId("abort-" + index)));
      scenario.cluster.runFor(Duration.ofMillis(100));
    }
    assertThat(replicas)
        .map(node -> node.getStatus().getLastAppliedSequence())
        .containsOnly(appliedSequence);
  }

  @Test
  void reportsTheBlockAfterARestartOfTheWholeGroup() {
    replicas.forEach(Node::kill);
    replicas.forEach(Node::start);

    replicas.forEach(this::waitUntilReported);
  }

  @Test
  void reportsTheBlockAfterASnapshot() {
    replicas.getLast().wipeDisk();
    replicas.getLast().start();

    waitUntilReported(replicas.getLast());
  }

  private void waitUntilReported(ReplicaNode replica) {
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        replica.getPrincipal() + " reports last_applied_sequence=" + appliedSequence,
        () ->
            replica.getStatus().getState() == ReplicaState.ACTIVE
                && replica.getStatus().getLastAppliedSequence() == appliedSequence);
  }
}
