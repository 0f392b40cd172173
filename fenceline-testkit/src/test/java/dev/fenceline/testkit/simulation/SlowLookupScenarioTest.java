package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator looks up outcomes and commits, over a link that exceeds the target delay. */
final class SlowLookupScenarioTest {
  private static final Branch BRANCH =
      Branch.of(new Effect.PostLedgerLine(ClusterPlan.getZone(0) + "/account", 1, 0, ""));

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void commitsBesideLookups(int lookupsPer50Ms) {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    scenario.awaitCommit(scenario.startCommit(0, "earlier", BRANCH));
    scenario
        .cluster
        .getNetwork()
        .delayLinks(
            List.of(Principal.ofCoordinator(0)),
            scenario.listPrincipals(0),
            Duration.ofMillis(400).toNanos());

    List<CompletableFuture<Outcome>> commits = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      for (int count = 0; count < lookupsPer50Ms; count++) {
        var _ =
            scenario
                .cluster
                .getCoordinator(0)
                .getClient()
                .lookUpDecision(Scenario.createId("earlier"));
      }
      if (step % 20 == 0 && step >= 60 && step <= 200) {
        commits.add(scenario.startCommit(0, "call-" + step, BRANCH));
      }
      scenario.cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(commits).allMatch(commit -> commit.getNow(null) instanceof Outcome.Committed);
  }
}
