package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** With 2 skewed clocks, a quorum needs the vote of one faulty replica. */
final class ClockSkewLiarScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));

  @Test
  void proposesNoRequestsWhileTheFaultyReplicaIsSilent() {
    assertThat(measureLargestBlockBytes(/* claimsToVote= */ false)).isLessThan(100);
  }

  @Test
  void proposesNoRequestsWhileTheFaultyReplicaClaimsToVote() {
    assertThat(measureLargestBlockBytes(/* claimsToVote= */ true)).isLessThan(100);
  }

  private int measureLargestBlockBytes(boolean claimsToVote) {
    SimulatedCluster cluster = scenario.cluster;
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    List<ReplicaNode> replicas = cluster.listReplicas(0).reversed();
    replicas.subList(0, 2).forEach(node -> node.getHost().moveClock(10_000));
    List<Integer> blockSizes = new ArrayList<>();
    scenario.dropFrames(
        (sender, _, frame) -> {
          var message = frame.getConsensus();
          if (sender.equals(replicas.get(2).getPrincipal())) {
            return !claimsToVote || message.hasProposal() || message.getPrepareVotesCount() > 0;
          }
          if (message.hasProposal()) {
            blockSizes.add(message.getProposal().getData().getBlock().size());
          }
          return false;
        });
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      var branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", "lift"));
      calls.add(scenario.startCommit(0, "stalled-" + index, branch));
    }
    cluster.runFor(Duration.ofSeconds(15));
    blockSizes.clear();

    // The interval must include an epoch whose leader is neither skewed nor faulty.
    cluster.runFor(Duration.ofSeconds(50));

    if (calls.stream().anyMatch(CompletableFuture::isDone)) {
      throw new IllegalStateException("a commit has ended, so group=0 has not stalled");
    }
    return blockSizes.stream().max(Integer::compare).orElseThrow();
  }
}
