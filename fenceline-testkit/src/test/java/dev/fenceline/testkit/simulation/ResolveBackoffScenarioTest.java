package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Group 2 is paused with an attempt in doubt, so group 1 has backed off its requests to the home,
 * group 0. Two replicas of each are silent, among them the leader of group 1.
 */
final class ResolveBackoffScenarioTest {
  @Test
  void releasesAnotherReservationWithinFiveSeconds() {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      assertThat(countReservationsAfterFiveSeconds(index)).isOne();
    }
  }

  private static long countReservationsAfterFiveSeconds(int liarIndex) {
    var scenario =
        new Scenario(
            new ClusterPlan(
                3,
                2,
                Map.of(),
                ClusterPlan.createDefault(3).network(),
                500_000,
                Map.of(),
                Set.of()));
    SimulatedCluster cluster = scenario.cluster;
    scenario.dropFrames(
        (sender, _, frame) ->
            sender.equals(Principal.ofCoordinator(0))
                && Scenario.listRequests(frame).stream().anyMatch(Request::hasCommit));
    scenario.dropFrames(
        (sender, recipient, frame) ->
            sender.isReplicaOf(1)
                && recipient.isReplicaOf(0)
                && (sender.index() < 2
                    || Math.floorMod(recipient.index() - liarIndex, Quorums.GROUP_SIZE) < 2)
                && Scenario.listRequests(frame).stream().anyMatch(Request::hasResolve));
    var branch =
        new Branch(
            IntStream.range(0, 3)
                .<Effect>mapToObj(
                    group -> new Effect.ExternalCommand(ClusterPlan.getZone(group) + "/gate", "go"))
                .toList());
    MonitoredDecision decision =
        cluster.getCoordinator(1).launch(Scenario.createId("doubt"), List.of(branch));
    scenario.awaitResult(decision.getDecision().awaitSpeculations());
    cluster.listReplicas(2).forEach(node -> node.getProcess().pause());
    var _ = decision.commit(Duration.ofMinutes(5), CertificateFormat.VOTES);
    cluster.runFor(Duration.ofSeconds(60 + 3L * liarIndex));

    var _ = scenario.startCommit(0, "stranded", Scenario.createLease("a", 0, 1));
    ReplicaNode observer = cluster.getReplica(1, 4);
    cluster.runUntil(
        Scenario.TIMEOUT, "reserved", () -> observer.getStatus().getReservationCount() == 2);
    cluster.getCoordinator(0).kill();
    cluster.runFor(Duration.ofSeconds(5));
    return observer.getStatus().getReservationCount();
  }
}
