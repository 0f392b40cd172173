package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockSkewScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));

  /** Each replica logs every failed epoch's block, and truncates its log only after a commit. */
  @ParameterizedTest
  @CsvSource({"3, 0, false", "2, 1, false", "1, 2, false", "2, 1, true"})
  void proposesNoRequestsWhileClockSkewPreventsAQuorum(
      int skewedCount, int stoppedCount, boolean isWiped) {
    SimulatedCluster cluster = scenario.cluster;
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    List<ReplicaNode> replicas = cluster.listReplicas(0).reversed();
    replicas.subList(0, skewedCount).forEach(node -> node.getHost().moveClock(10_000));
    replicas.subList(skewedCount, skewedCount + stoppedCount).forEach(Node::kill);
    if (isWiped) {
      replicas.get(skewedCount).wipeDisk();
      replicas.get(skewedCount).start();
    }
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      var branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", "lift"));
      calls.add(scenario.startCommit(0, "stalled-" + index, branch));
    }
    cluster.runFor(Duration.ofSeconds(5));
    List<Integer> blockSizes = new ArrayList<>();
    scenario.dropFrames(
        (_, _, frame) -> {
          if (frame.getConsensus().hasProposal()) {
            blockSizes.add(frame.getConsensus().getProposal().getData().getBlock().size());
          }
          return false;
        });

    cluster.runFor(Duration.ofSeconds(60));

    assertThat(blockSizes.stream().max(Integer::compare).orElseThrow()).isLessThan(100);
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    replicas.subList(0, skewedCount).forEach(node -> node.getHost().moveClock(-10_000));
    calls.forEach(scenario::awaitCommit);
  }
}
