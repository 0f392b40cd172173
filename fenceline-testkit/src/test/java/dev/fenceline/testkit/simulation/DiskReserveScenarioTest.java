package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DiskReserveScenarioTest {
  private static final int RESERVE_BYTES = 256 << 10;
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(1);

  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(1).withSetting(Setting.MIN_FREE_DISK_BYTES, RESERVE_BYTES));
  private int decisionCount;

  /** The client resolves each refused commit, which stores a result. */
  @Test
  void keepsTheReserveFromACoordinatorThatRetriesRefusedCommits() {
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    setFreeDiskBytes(RESERVE_BYTES / 4 - 1);
    for (int index = 0; index < 50; index++) {
      assertThat(runCommit(1)).isDone();
    }
    long sequence = getCommittedSequence();

    for (int index = 0; index < 50; index++) {
      assertThat(runCommit(1)).isDone();
    }

    assertThat(getCommittedSequence() - sequence).isLessThan(10);
    assertDiskFull(runCommit(0));
    setFreeDiskBytes(RESERVE_BYTES);
    scenario.commitCommands(1, 1, Duration.ZERO);
  }

  @Test
  void answersEveryRetryWhileAQuarterOfTheReserveIsFree() {
    Branch branch = Scenario.createLease("vessel", 0);
    scenario.awaitCommit(scenario.startCommit(0, "booking", branch));
    setFreeDiskBytes(RESERVE_BYTES / 4);

    for (int index = 0; index < 100; index++) {
      scenario.awaitCommit(scenario.startCommit(0, "booking", branch));
      assertDiskFull(runCommit(0));
    }
  }

  /** The disks have room for 50 decisions above their reserve. */
  @Test
  @ExpectedToFail(
      value = "No quota limits the disk space of one coordinator's decisions",
      withExceptions = AssertionError.class)
  void commitsAfterAnotherCoordinatorHasOfferedADiskOfDecisions() {
    for (int index = 0; index < 60; index++) {
      assertThat(runCommit(1)).isDone();
      setNearlyFull(scenario.cluster.getLeader(0).getStatus().getCommittedDecisionCount() >= 50);
    }

    assertThat(runCommit(0)).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  private CompletableFuture<Outcome> runCommit(int coordinator) {
    String name = "decision-" + decisionCount++;
    var branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", name));
    CompletableFuture<Outcome> call =
        scenario
            .cluster
            .getCoordinator(coordinator)
            .launch(Scenario.createId(name), List.of(branch))
            .commit(COMMIT_TIMEOUT);
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    return call;
  }

  private long getCommittedSequence() {
    return scenario.cluster.getLeader(0).getStatus().getCommittedSequence();
  }

  private static void assertDiskFull(CompletableFuture<Outcome> call) {
    assertThat(call.exceptionNow())
        .isInstanceOfSatisfying(
            FencelineException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(FencelineException.Code.DISK_FULL));
  }

  private void setFreeDiskBytes(long byteCount) {
    setNearlyFull(byteCount < RESERVE_BYTES);
    scenario.cluster.listReplicas(0).forEach(node -> node.getStore().setFreeDiskBytes(byteCount));
  }

  private void setNearlyFull(boolean isNearlyFull) {
    scenario.cluster.listReplicas(0).forEach(node -> node.getStore().setNearlyFull(isNearlyFull));
  }
}
