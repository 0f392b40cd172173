package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Beyond the fault model: replicas 0, 1 and 2 collude, and each half of the rest gets a quorum. */
final class ForkScenarioTest {
  private static final Set<Integer> COLLUDERS = Set.of(0, 1, 2);

  @Test
  void clientsConsumerAndReplicasNameTheDoubleSigners() throws InvalidCertificateException {
    ClusterPlan plan = ClusterPlan.createDefault(1);
    for (int index = 0; index < COLLUDERS.size(); index++) {
      plan = plan.withLiar(Principal.ofReplica(0, index), FaultyBehavior.ofFork(COLLUDERS));
    }
    Scenario scenario = new Scenario(plan);
    SimulatedCluster cluster = scenario.cluster;
    cluster.getMonitor().getViolations().disableSafetyChecks();
    List<Principal> evenSide =
        List.of(
            Principal.ofReplica(0, 4),
            Principal.ofReplica(0, 6),
            Principal.ofCoordinator(0),
            Principal.ofConsumer(0));
    List<Principal> oddSide =
        List.of(Principal.ofReplica(0, 3), Principal.ofReplica(0, 5), Principal.ofCoordinator(1));
    Runnable heal = cluster.getNetwork().partitionHosts(evenSide, oddSide);

    CompletableFuture<Outcome> first =
        scenario.startCommit(0, "call", Scenario.createLease("a", 0));
    CompletableFuture<Outcome> second =
        scenario.startCommit(1, "call", Scenario.createLease("b", 0));
    assertThat(scenario.awaitCommit(first).branchId())
        .isNotEqualTo(scenario.awaitCommit(second).branchId());
    cluster.runFor(Duration.ofMillis(200));
    assertThat(cluster.getAlarms()).isEmpty();

    heal.run();
    List<Principal> observers = new ArrayList<>(evenSide);
    observers.addAll(oddSide);
    cluster.runUntilClear(
        Scenario.TIMEOUT,
        () ->
            cluster.getAlarms().keySet().containsAll(observers)
                ? null
                : "only " + cluster.getAlarms().keySet() + " report the fork");
    EvidenceVerifier verifier =
        new EvidenceVerifier(
            new CertificateVerifier(
                cluster.getConfig(), cluster.createKeyring(Principal.OPERATOR)));
    for (Principal observer : observers) {
      assertThat(verifier.verifyEvidence(cluster.getAlarms().get(observer)).doubleSigners())
          .containsExactly(0, 1, 2);
    }
    CompletableFuture<ResourceState> read =
        cluster.getCoordinator(0).getClient().readResource(Scenario.getBerth(0));
    cluster.runUntil(Scenario.TIMEOUT, "the read ends", read::isDone);
    assertThat(read.exceptionNow()).hasMessageContaining("GROUP_DISTRUSTED");
  }
}
