package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A restore keeps the compensation of a decision, but not its winner. */
class LostOutcomeScenarioTest {
  @TempDir Path directory;

  /** With a granularity of one second, the retry has another implicit date than the decision. */
  @CartesianTest
  void failsARetryWithoutADate(
      @Values(longs = {1, 86_400}) long granularitySeconds,
      @CartesianTest.Enum CertificateFormat format)
      throws IOException {
    Scenario scenario =
        new Scenario(
            ClusterPlan.createDefault(2)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, granularitySeconds));
    SimulatedCluster cluster = scenario.cluster;
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, false, _ -> {});
    new RecoveryOperator(cluster, oracle, workload, membership, _ -> {}).removeConsumer();
    cluster.runFor(Duration.ofSeconds(3));
    var backups = new SimulatedBackups(cluster, sampler, oracle, 0);
    backups.createBackup();
    FencelineClient client = cluster.getCoordinator(0).getClient();
    DecisionId id = client.createDecisionId(ClusterPlan.getZone(0), "call");
    scenario.awaitCommit(client.commit(id, List.of(Scenario.createLease("first", 0))));
    var compensation =
        (Outcome.Committed) scenario.awaitResult(client.compensate(id)).outcome().orElseThrow();
    backups.restartFromLastBackup();
    var access =
        new SimulatedRecoveryAccess(cluster, membership, List.of(), Integer.MAX_VALUE, () -> {});
    var acceptance = new RestoreAcceptance(access, directory, createSource(compensation));
    assertThat(acceptance.acceptRestores(Set.of(), Set.of()).listProblems()).isEmpty();
    cluster.runFor(Duration.ofSeconds(10));

    CompletableFuture<Outcome> retry =
        client.commit(
            client.createDecisionId(id.home(), id.name()),
            List.of(Scenario.createLease("second", 0, 1)),
            Duration.ofSeconds(10),
            format,
            DecisionListener.NONE);

    cluster.runUntil(Scenario.TIMEOUT, "the retry ends", retry::isDone);
    assertThat(retry).isCompletedExceptionally();
    assertThat(retry.exceptionNow())
        .isInstanceOfSatisfying(
            FencelineException.class,
            failure ->
                assertThat(failure.getCode()).isEqualTo(FencelineException.Code.EFFECTS_LOST));
    assertThat(scenario.readHolders(0, 1)).isEmpty();
  }

  private static CertificateSource createSource(Outcome.Certified outcome) {
    return new CertificateSource() {
      @Override
      public void visitCertificates(CertificateVisitor visitor) throws IOException {
        visitor.visitCertificate("compensation", outcome.certificate());
      }

      @Override
      public void visitBranches(BranchVisitor visitor) {}
    };
  }
}
