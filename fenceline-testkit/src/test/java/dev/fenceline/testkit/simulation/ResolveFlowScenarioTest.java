package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the resolvers of group 1 send to the home, group 0, and what they order. */
final class ResolveFlowScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;

  /** The sender of each batch of Resolve requests. */
  private final List<Principal> resolvers = new ArrayList<>();

  private int subscriptionCount;
  private int decisionCount;

  @BeforeEach
  void recordFrames() {
    cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, frame) -> {
              if (sender.isReplicaOf(1) && receiver.isReplicaOf(0) && frame.hasSubmit()) {
                if (Scenario.listRequests(frame).stream().anyMatch(Request::hasResolve)) {
                  resolvers.add(sender);
                } else if (!frame.getSubmit().hasBatch()) {
                  subscriptionCount++;
                }
              }
              return true;
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void subscribesToWithheldResultsIfAGroupIsSlow(int slowGroup) {
    delayLinks(slowGroup, slowGroup, Duration.ofMillis(100));
    Principal leader = cluster.getLeader(0).getPrincipal();
    scenario.dropFrames((sender, _, frame) -> sender.equals(leader) && frame.hasCertifiedResults());
    commitCommands();
    awaitRelease(Scenario.TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(subscriptionCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void doesNotSubscribeToResultsThatASlowGroupHasOnlyQueued(int slowGroup) {
    delayLinks(slowGroup, slowGroup, Duration.ofMillis(150));
    for (int count = 0; count < 100; count++) {
      var _ = scenario.startParallelCommit("call-" + count, createCommands());
      cluster.runFor(Duration.ofMillis(100));
    }
    scenario.awaitSettlement();
    assertThat(resolvers).isNotEmpty();
    assertThat(subscriptionCount).isZero();
  }

  @Test
  void ordersNoAnswerAfterTheVerdict() {
    cluster.getConsumer().kill();
    delayLinks(0, 1, Duration.ofSeconds(2));
    commitCommands();
    awaitRelease(Scenario.TIMEOUT);
    cluster.runFor(Duration.ofMillis(100));
    long sequence = cluster.getLeader(1).getStatus().getCommittedSequence();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(resolvers).isNotEmpty();
    assertThat(cluster.getLeader(1).getStatus().getCommittedSequence()).isEqualTo(sequence);
  }

  /** The leader asks after 0.5 s, and has moved on twice before the reply arrives. */
  @Test
  void acceptsAReplyAfterItHasAskedAnotherReplica() {
    dropResultsOfHome();
    commitCommands();
    delayLinks(0, 1, Duration.ofSeconds(2));
    awaitRelease(Duration.ofSeconds(3));
  }

  @Test
  void asksOnceAsANewLeader() {
    delayLinks(0, 1, Duration.ofMillis(100));
    dropResultsOfHome();
    commitCommands();
    scenario.changeLeader(1);
    awaitRelease(Duration.ofMillis(200));
    assertThat(resolvers).hasSize(1);
  }

  /** Replica 2 is neither the first leader nor its successor, so it has no standby links. */
  @Test
  void asksAsANewLeaderOnceItIsConnected() {
    dropResultsOfHome();
    commitCommands();
    delayLinks(1, 0, Duration.ofMillis(50));
    cluster.getReplica(1, 1).kill();
    scenario.changeLeader(1);
    awaitRelease(Duration.ofMillis(200));
    assertThat(resolvers).containsExactly(Principal.ofReplica(1, 2));
  }

  /** Each batch stays queued, and is ordered and answered when the quorum returns. */
  @Test
  void sendsFewBatchesToAHomeWithoutAQuorum() {
    dropResultsOfHome();
    commitCommands();
    List<ReplicaNode> paused = cluster.listReplicas(0).subList(4, 7);
    paused.forEach(node -> node.getProcess().pause());
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(resolvers).hasSizeBetween(1, 45);
    paused.forEach(node -> node.getProcess().resume());
    awaitRelease(Duration.ofSeconds(3));
  }

  private void dropResultsOfHome() {
    scenario.dropFrames((sender, _, frame) -> sender.isReplicaOf(0) && frame.hasCertifiedResults());
  }

  private void commitCommands() {
    scenario.awaitCommit(scenario.startCommit(0, "call-" + decisionCount, createCommands()));
  }

  private Branch createCommands() {
    String command = "command-" + decisionCount++;
    return Branch.of(
        new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/gate", command),
        new Effect.ExternalCommand(ClusterPlan.getZone(1) + "/gate", command));
  }

  private void awaitRelease(Duration timeout) {
    ReplicaNode observer = cluster.getReplica(1, 4);
    cluster.runUntil(
        timeout,
        "group 1 has no reservation",
        () -> observer.getStatus().getReservationCount() == 0);
  }

  private void delayLinks(int sourceGroup, int destinationGroup, Duration delay) {
    cluster
        .getNetwork()
        .delayLinks(
            scenario.listPrincipals(sourceGroup),
            scenario.listPrincipals(destinationGroup),
            delay.toNanos());
  }
}
