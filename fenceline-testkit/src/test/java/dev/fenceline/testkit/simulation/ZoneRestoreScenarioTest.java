package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneRestoreScenarioTest {
  @Test
  void refusesASourceWhoseBackupPrecedesTheMoveWithoutARecord(@TempDir Path directory) {
    SimulatedCluster cluster = new Scenario(ClusterPlan.createDefault(2)).cluster;
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, true, _ -> {});
    var operator = new RecoveryOperator(cluster, oracle, workload, membership, _ -> {});
    // A signed entry shows that the consumer is an application, so no record is expected.
    var consumer = cluster.getConsumer().getPrincipal();
    membership.submitChange(
        MembershipChanges.createMemberChange(
            cluster.getConfig(), consumer, cluster.getConfig().getMember(consumer)));
    workload.scheduleOperations(10, Duration.ofSeconds(1).toNanos());
    cluster.runFor(Duration.ofSeconds(3));
    List<SimulatedBackups> backups =
        List.of(
            new SimulatedBackups(cluster, sampler, oracle, 0),
            new SimulatedBackups(cluster, sampler, oracle, 1));
    backups.forEach(SimulatedBackups::createBackup);
    var plan =
        new ZoneMoveOperator.Plan(
            ZoneMoveOperator.Interruption.KILL_TARGET_LEADER, ZoneMoveOperator.Step.CLEAR, false);
    var mover = new ZoneMoveOperator(cluster, membership, plan, _ -> {});
    mover.moveZones(Duration.ofSeconds(3).toNanos());
    mover.finishOpenMove();
    ZoneMove move =
        cluster.getMembership().getConfig().log().listZoneMoves().stream()
            .filter(each -> each.state() == ZoneMove.State.COMPLETED)
            .findFirst()
            .orElseThrow();
    backups.get(move.source()).restartGroup();

    assertThatThrownBy(
            () -> {
              do {
                backups.get(move.source()).startAcceptance();
              } while (!operator.acceptRestores(directory, Set.of(move.source())));
            })
        .hasMessageContaining("acceptances keep failing")
        .hasMessageContaining("the move of " + move.selector());
  }
}
