package dev.fenceline.testkit.simulation;

import static dev.fenceline.protocol.effect.Effect.PostLedgerLine.NO_MINIMUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore loses a decision while a call that compensates it is pending. */
final class PendingCompensationScenarioTest {
  private static final String ACCOUNT = ClusterPlan.getZone(0) + "/fees";
  private static final long LOST_AMOUNT = 61;

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void reversesALostBranchThatHasCommittedAgain(@TempDir Path directory) {
    assertThat(compensateAcrossRestore(LOST_AMOUNT, directory)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A compensation's attempt does not name the branch that it reverses",
      withExceptions = IllegalStateException.class)
  void reversesNoLostBranchAfterAnotherHasCommitted(@TempDir Path directory) {
    long newAmount = 100;
    long balance = compensateAcrossRestore(newAmount, directory);

    // A failure of the setup is an AssertionError, which is not expected.
    if (balance == newAmount - LOST_AMOUNT) {
      throw new IllegalStateException("the lost line is reversed: balance=" + balance);
    }
    assertThat(balance).isIn(0L, newAmount);
  }

  /** Commits the lost decision again with {@code newAmount}, and returns the final balance. */
  private long compensateAcrossRestore(long newAmount, Path directory) {
    for (int coordinator = 0; coordinator < 2; coordinator++) {
      cluster
          .getCoordinator(coordinator)
          .changeOptions(options -> options.withTimeout(Duration.ofMinutes(1)));
    }
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, /* movesZones= */ false, _ -> {});
    var operator = new RecoveryOperator(cluster, oracle, workload, membership, _ -> {});
    var backups = new SimulatedBackups(cluster, sampler, oracle, 0);
    RestoreSimulation.declareLedgerShard(cluster, membership);
    commitLine("kept", ACCOUNT + "-kept", 1);
    backups.createBackup();
    operator.loseExternalService();
    commitLine("fee", ACCOUNT, LOST_AMOUNT);

    List<Scenario.HeldFrame> requests = new ArrayList<>();
    Runnable resume =
        scenario.holdFrames(
            requests,
            (sender, _, frame) -> sender.equals(Principal.ofCoordinator(1)) && frame.hasSubmit());
    CompletableFuture<Compensation> call =
        cluster.getCoordinator(1).getClient().compensate(Scenario.createId("fee"));
    cluster.runUntil(Scenario.TIMEOUT, "a request is sent", () -> !requests.isEmpty());
    backups.restartFromLastBackup();
    do {
      backups.startAcceptance();
    } while (!operator.acceptRestores(directory, Set.of(0)));
    assertThat(readBalance()).isZero();
    commitLine("fee", ACCOUNT, newAmount);
    assertThat(call).isNotDone();
    resume.run();
    cluster.runUntil(Scenario.TIMEOUT, "the compensation ends", call::isDone);
    return readBalance();
  }

  private void commitLine(String name, String account, long amount) {
    Branch branch = Branch.of(new Effect.PostLedgerLine(account, amount, NO_MINIMUM, ""));
    scenario.awaitCommit(
        cluster.getCoordinator(0).getClient().commit(Scenario.createId(name), List.of(branch)));
  }

  private long readBalance() {
    return scenario
        .awaitResult(cluster.getCoordinator(0).getClient().readResource(ACCOUNT))
        .balance();
  }
}
