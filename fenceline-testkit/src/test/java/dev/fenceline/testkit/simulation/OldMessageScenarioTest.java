package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Honest replicas accept what two liars assemble from old messages, and the promises hold. */
final class OldMessageScenarioTest {
  private static Scenario createScenario(Behavior behavior) {
    return new Scenario(
        ClusterPlan.createDefault(1)
            .withLiar(Principal.ofReplica(0, 1), FaultyBehavior.of(behavior))
            .withLiar(Principal.ofReplica(0, 2), FaultyBehavior.of(behavior)));
  }

  @ParameterizedTest
  @CsvSource({"OLD_SUSPECTS, 1", "FALSE_HINTS, 0"})
  void expiredSuspectsEndAnEpochOnlyIfLiarsKeepThem(Behavior behavior, long expectedEpoch) {
    Scenario scenario = createScenario(behavior);
    SimulatedCluster cluster = scenario.cluster;
    for (int index = 3; index <= 5; index++) {
      cluster
          .getNetwork()
          .resetSockets(List.of(Principal.ofReplica(0, index)), List.of(Principal.ofReplica(0, 0)));
      cluster.runFor(Duration.ofSeconds(5));
    }
    assertThat(cluster.getEpoch(0)).isEqualTo(expectedEpoch);
    scenario.awaitCommit(scenario.startCommand(0));
    scenario.awaitSettlement();
  }

  @Test
  void lowestReportsReplaceAPreparedBlock() {
    Scenario scenario = createScenario(Behavior.OLD_REPORTS);
    SimulatedCluster cluster = scenario.cluster;
    scenario.commitCommands(0, 1, Duration.ofMillis(200));
    long sequence = cluster.getMonitor().getState().getChain(0).size() + 1L;
    Set<Long> certifiedEpochs = new HashSet<>();
    // Only the next leader receives the certificate of epoch 0.
    scenario.dropFrames(
        (_, receiver, frame) -> {
          BlockId block = frame.getConsensus().getPrepareCertificate().getBlock();
          if (block.getSequence() != sequence) {
            return false;
          }
          certifiedEpochs.add(block.getEpoch());
          return frame.getConsensus().getEpoch() == 0 && receiver.index() != 1;
        });
    Runnable allowPages = scenario.dropFrames((_, _, frame) -> frame.getConsensus().hasPage());
    CompletableFuture<Outcome> call = scenario.startCommand(0);
    cluster.runUntil(Scenario.TIMEOUT, "the block is prepared", () -> certifiedEpochs.contains(0L));
    cluster.getReplica(0, 0).kill();

    cluster.runUntil(Scenario.TIMEOUT, "its rival is prepared", () -> certifiedEpochs.contains(1L));
    allowPages.run();
    cluster.getReplica(0, 0).start();
    scenario.awaitCommit(call);
    scenario.awaitSettlement();
  }
}
