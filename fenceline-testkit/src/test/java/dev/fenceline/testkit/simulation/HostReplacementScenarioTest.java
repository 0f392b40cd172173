package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas of group 0 move to addresses that only the membership log names. */
class HostReplacementScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final MembershipOperator operator = new MembershipOperator(cluster);
  private final List<ReplicaNode> replicas = cluster.listReplicas(0);

  @ParameterizedTest
  @EnumSource(names = {"EQUIVOCATE", "FALSE_SNAPSHOTS", "FORGE_CERTIFICATES"})
  void replacesADestroyedLeaderBesideALiarThatWithholdsTheChange(Behavior behavior) {
    replicas.get(1).restartWithBehavior(FaultyBehavior.of(behavior));
    replicas.get(1).getProcess().withholdChanges();
    commitCommands();
    replicas.get(0).cutPower();

    moveReplica(0);

    commitCommands();
    replicas.get(1).restartWithBehavior(null);
    scenario.awaitSettlement();
  }

  @Test
  void findsAGroupOfWhichOnlyTwoLiarsKeptTheirAddresses() {
    commitCommands();
    List<Node> stopped =
        List.of(cluster.getCoordinator(0), cluster.getConsumer(), cluster.getReplica(1, 6));
    stopped.forEach(Node::kill);
    IntStream.range(0, 5).forEach(this::moveReplica);
    operator.stopPolling();
    replicas.subList(5, 7).forEach(liar -> liar.getProcess().withholdChanges());

    stopped.forEach(Node::start);

    commitCommands();
    scenario.awaitSettlement();
    assertThat(stopped).allMatch(node -> node.getLearnedGeneration() == 10);
  }

  @Test
  void rejoinsAfterEveryOtherMemberOfItsGroupHasMoved() {
    commitCommands();
    replicas.get(6).kill();
    IntStream.range(0, 6).forEach(this::moveReplica);
    operator.stopPolling();

    replicas.get(6).start();

    commitCommands();
    scenario.awaitSettlement();
    assertThat(replicas.get(6).getStatus().getConfigGeneration()).isEqualTo(12);
  }

  @Test
  void ignoresAnAddressThatALiarSigns() {
    ClusterConfig config = cluster.getConfig();
    Principal leader = replicas.getFirst().getPrincipal();
    SignedChange forged =
        MembershipChanges.signChange(
            config,
            cluster.createKeyring(replicas.get(6).getPrincipal()),
            MembershipChanges.createMemberChange(
                config, leader, config.getMember(leader).withAddress("forged", 0, 0)));

    cluster.listNodes().forEach(node -> node.getProcess().receiveChanges(List.of(forged)));

    commitCommands();
    assertThat(cluster.listNodes()).allMatch(node -> node.getLearnedGeneration() == 0);
  }

  private void commitCommands() {
    scenario.commitCommands(0, 5, Duration.ZERO);
  }

  private void moveReplica(int index) {
    ReplicaNode replica = replicas.get(index);
    scenario.awaitResult(operator.moveReplica(replica, () -> true));
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the successor is ready",
        () -> replica.isRunning() && Readiness.isReady(replica.getStatus()) && !replica.isFaulty());
  }
}
