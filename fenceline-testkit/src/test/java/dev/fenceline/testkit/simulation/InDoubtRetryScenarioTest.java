package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Group 1 is paused with an attempt in flight, which has reserved the berth of group 0. */
final class InDoubtRetryScenarioTest {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void limitsTheRetriesOfBlockedCallsAndEndsThemAfterTheOutage() {
    MonitoredDecision first = launchDecision("doubt", 0, 1);
    scenario.awaitResult(first.getDecision().awaitSpeculations());
    cluster.listReplicas(1).forEach(node -> node.getProcess().pause());
    var _ = first.commit(CALL_TIMEOUT, CertificateFormat.VOTES);
    cluster.runFor(Duration.ofSeconds(12));

    List<CompletableFuture<Outcome>> bids =
        IntStream.range(0, 200)
            .mapToObj(index -> launchDecision("bid-" + index, 0).commit(CALL_TIMEOUT))
            .toList();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(bids).noneMatch(CompletableFuture::isDone);
    cluster.listReplicas(1).forEach(node -> node.getProcess().resume());
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(bids).allMatch(bid -> bid.getNow(null) instanceof Outcome.Certified);
    assertThat(bids.stream().mapToInt(bid -> ((Outcome.Certified) bid.join()).attemptCount()).sum())
        .isLessThan(3000);
  }

  private MonitoredDecision launchDecision(String name, Integer... groups) {
    return cluster
        .getCoordinator(0)
        .launch(Scenario.createId(name), List.of(Scenario.createLease(name, groups)));
  }
}
