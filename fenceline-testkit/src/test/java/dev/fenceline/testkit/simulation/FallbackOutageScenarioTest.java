package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions.FallbackPolicy;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Group 1 loses its quorum between the launch and the commit, and only a fallback uses it. */
final class FallbackOutageScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final ClientNode coordinator = scenario.cluster.getCoordinator(0);

  /** Unanswered commits of group 1 make it late, and 2 of them close its commit window. */
  @ParameterizedTest
  @CsvSource({"ADAPTIVE, 3", "ALL, 1", "ALL, 3"})
  void commitsTheFirstBranchWithoutTheFallbacksGroup(FallbackPolicy policy, int stalledCount) {
    coordinator.changeOptions(
        options ->
            options.withFallbackPolicy(policy).withCertificateFormat(CertificateFormat.VOTES));
    Branch fallback =
        policy == FallbackPolicy.ALL
            ? Branch.of(createLine(1, 1))
            : Branch.of(createLine(0, -1000), createLine(1, 1));
    List<Decision> decisions =
        launchDecisions(0, 20, List.of(Branch.of(createLine(0, 1)), fallback));
    List<Decision> stalled = launchDecisions(1, stalledCount, List.of(Branch.of(createLine(1, 1))));
    scenario.cluster.listReplicas(1).subList(4, 7).forEach(node -> node.getProcess().pause());
    commitInTurn(stalled);

    List<CompletableFuture<Outcome>> calls = commitInTurn(decisions);

    assertThat(calls).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
  }

  private List<Decision> launchDecisions(int homeGroup, int count, List<Branch> branches) {
    long date = Scenario.createId("date").date();
    List<Decision> decisions =
        IntStream.range(0, count)
            .mapToObj(index -> new DecisionId(ClusterPlan.getZone(homeGroup), date, "d" + index))
            .map(id -> coordinator.launch(id, branches).getDecision())
            .toList();
    decisions.forEach(decision -> scenario.awaitResult(decision.awaitSpeculations()));
    return decisions;
  }

  private List<CompletableFuture<Outcome>> commitInTurn(List<Decision> decisions) {
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (Decision decision : decisions) {
      calls.add(decision.commit());
      scenario.cluster.runFor(Duration.ofMillis(100));
    }
    return calls;
  }

  private static Effect createLine(int group, long amount) {
    return new Effect.PostLedgerLine(ClusterPlan.getZone(group) + "/account", amount, 0, "");
  }
}
