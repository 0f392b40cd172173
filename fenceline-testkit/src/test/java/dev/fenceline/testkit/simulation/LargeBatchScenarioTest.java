package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client repeats a late batch without its large parts. */
final class LargeBatchScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));

  @Test
  void repeatsLargePartsOnlyToAReplicaThatLacksThem() {
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    Principal client = scenario.cluster.getCoordinator(0).getPrincipal();
    Principal leader = Principal.ofReplica(0, 0);
    Principal lacking = Principal.ofReplica(0, 6);
    List<Principal> partRecipients = new ArrayList<>();
    Runnable stopDropping =
        scenario.dropFrames(
            (sender, receiver, frame) -> {
              boolean isSubmit = sender.equals(client) && frame.hasSubmit();
              boolean isDropped =
                  (isSubmit && receiver.equals(leader))
                      || (frame.hasLaunch() && receiver.equals(lacking))
                      || frame.getSubmitReply().hasProof();
              if (isSubmit && !isDropped && frame.getSubmit().getPartsCount() > 0) {
                partRecipients.add(receiver);
              }
              return isDropped;
            });
    // The first branches are infeasible, so the attempt names them all.
    var call =
        scenario.startCommit(
            0,
            "large",
            IntStream.range(0, 4)
                .mapToObj(LargeBatchScenarioTest::createBranch)
                .toArray(Branch[]::new));
    scenario.cluster.runFor(Duration.ofSeconds(6));
    stopDropping.run();

    scenario.awaitCommit(call);
    assertThat(partRecipients).containsOnly(lacking);
  }

  private static Branch createBranch(int rank) {
    List<Effect> effects = new ArrayList<>();
    for (int index = 0; index < 55; index++) {
      String command = "%d-%d-".formatted(rank, index) + "x".repeat(1_000);
      effects.add(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", command));
    }
    if (rank < 3) {
      effects.addAll(Scenario.createLease("a", 0).effects());
      effects.addAll(Scenario.createLease("b", 0).effects());
    }
    return Branch.of(effects.toArray(Effect[]::new));
  }
}
