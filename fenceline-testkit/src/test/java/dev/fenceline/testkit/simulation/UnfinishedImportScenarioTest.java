package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedImportScenarioTest {
  /**
   * The backup's last stored proof is above the restore point, and the group stores no later one.
   */
  @Test
  void servesTheKeptBlocksOfABackupFromASuspension(@TempDir Path directory) {
    Scenario scenario =
        new Scenario(
            ClusterPlan.createDefault(1).withSetting(Setting.CHECKPOINT_INTERVAL_MS, 10_000));
    SimulatedCluster cluster = scenario.cluster;
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, false, _ -> {});
    List<String> events = new ArrayList<>();
    var operator = new RecoveryOperator(cluster, oracle, workload, membership, events::add);
    var backups = new SimulatedBackups(cluster, sampler, oracle, 0);
    RestoreSimulation.declareLedgerShard(cluster, membership);
    cluster.runFor(Duration.ofSeconds(1));
    backups.createBackup();
    backups.restartFromLastBackup();
    long restorePoint = oracle.getChain(0).size();
    operator.auditLoss(directory);
    cluster.runFor(Duration.ofSeconds(10));
    operator.auditLoss(directory);
    cluster.runUntil(
        Scenario.TIMEOUT,
        "a checkpoint of the suspension is stored",
        () ->
            cluster.listReplicas(0).stream()
                .allMatch(replica -> replica.getStore().getDurableSequence() > restorePoint + 1));
    backups.createBackup();
    backups.restartFromLastBackup();
    long startNanos = cluster.getQueue().getNowNanos();

    operator.auditLoss(directory);

    assertThat(events).containsExactly("audits", "audits", "audits");
    assertThat(Duration.ofNanos(cluster.getQueue().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }
}
