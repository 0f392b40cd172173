package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SlowDiskScenarioTest {
  /** The two rounds of one attempt need 8 s. */
  @Test
  void commitsAcrossGroupsWithinAMinuteWhileEachSyncTakes2Seconds() {
    checkCommitWithinAMinute(CertificateFormat.VERDICT);
  }

  @Test
  void commitsInParallelWithinAMinuteWhileEachSyncTakes2Seconds() {
    checkCommitWithinAMinute(CertificateFormat.VOTES);
  }

  @Test
  @ExpectedToFail(value = "The commit takes 13 s", withExceptions = AssertionError.class)
  void commitsWithinTheDefaultTimeoutWhileEachSyncTakes2Seconds() {
    assertThat(measureSecondCommit(CertificateFormat.VOTES))
        .isLessThan(ClientOptions.DEFAULTS.timeout());
  }

  private static void checkCommitWithinAMinute(CertificateFormat format) {
    assertThat(measureSecondCommit(format)).isLessThan(Duration.ofMinutes(1));
  }

  private static Duration measureSecondCommit(CertificateFormat format) {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
    scenario
        .cluster
        .getCoordinator(0)
        .changeOptions(options -> options.withCertificateFormat(format));
    for (int group = 0; group < 2; group++) {
      for (ReplicaNode replica : scenario.cluster.listReplicas(group)) {
        replica.addSyncDelay(Duration.ofSeconds(2).toNanos());
      }
    }
    Branch branch =
        Branch.of(
            new Effect.ExternalCommand(Scenario.getBerth(0), "clear"),
            new Effect.ExternalCommand(Scenario.getBerth(1), "clear"));
    // The groups adapt their timeouts during this decision.
    CompletableFuture<Outcome> first = scenario.startCommit(0, "first", branch);
    scenario.cluster.runUntil(Duration.ofMinutes(6), "the first call completes", first::isDone);

    long startNanos = scenario.cluster.getQueue().getNowNanos();
    CompletableFuture<Outcome> second = scenario.startCommit(0, "second", branch);
    scenario.cluster.runUntil(Duration.ofMinutes(1), "the second call completes", second::isDone);

    assertThat(second).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
    return Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos);
  }
}
