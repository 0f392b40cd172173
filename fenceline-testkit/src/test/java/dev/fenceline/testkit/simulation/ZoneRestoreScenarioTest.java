package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneRestoreScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private MembershipOperator membership;
  private RecoveryOperator operator;
  private List<SimulatedBackups> backups;

  @BeforeEach
  void createBackups() {
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, true, _ -> {});
    operator = new RecoveryOperator(cluster, oracle, workload, membership, _ -> {});
    // A signed entry shows that the consumer is an application, so no record is expected.
    var consumer = cluster.getConsumer().getPrincipal();
    membership.submitChange(
        MembershipChanges.createMemberChange(
            cluster.getConfig(), consumer, cluster.getConfig().getMember(consumer)));
    workload.scheduleOperations(10, Duration.ofSeconds(1).toNanos());
    cluster.runFor(Duration.ofSeconds(3));
    backups =
        List.of(
            new SimulatedBackups(cluster, sampler, oracle, 0),
            new SimulatedBackups(cluster, sampler, oracle, 1));
    backups.forEach(SimulatedBackups::createBackup);
  }

  @Test
  void appliesARetryOnceAfterARestoreOfTheSourceWithoutARecord(@TempDir Path directory) {
    List<DecisionId> decisions = List.of(findDecisionIn(0), findDecisionIn(1));
    ZoneMove move = loseMovedCommit(decisions, directory);

    scenario.awaitCommit(commitLine(decisions.get(move.source()), move.source()));

    FencelineClient client = cluster.getCoordinator(0).getClient();
    assertThat(scenario.awaitResult(client.readResource(getAccount(move.source()))).balance())
        .isEqualTo(1 + move.source());
  }

  @Test
  void compensatesAPartThatOnlyTheTargetHas(@TempDir Path directory) {
    List<DecisionId> decisions = List.of(findDecisionIn(0), findDecisionIn(1));
    ZoneMove move = loseMovedCommit(decisions, directory);
    FencelineClient client = cluster.getCoordinator(0).getClient();

    for (int callCount = 0; callCount < 2; callCount++) {
      assertThat(scenario.awaitResult(client.compensate(decisions.get(move.source()))).status())
          .isEqualTo(Compensation.Status.REVERSED);
      assertThat(scenario.awaitResult(client.readResource(getAccount(move.source()))).balance())
          .isZero();
    }
  }

  /** Commits the decision of each group, moves a zone, and restores its source. */
  private ZoneMove loseMovedCommit(List<DecisionId> decisions, Path directory) {
    for (int group = 0; group < 2; group++) {
      scenario.awaitCommit(commitLine(decisions.get(group), group));
    }
    ZoneMove move = moveZone();
    operator.loseExternalService();
    backups.get(move.source()).restartFromLastBackup();
    acceptRestore(directory, move.source());
    cluster.runFor(Duration.ofSeconds(10));
    return move;
  }

  /** Returns a decision whose home is in {@code group}, outside the zone that the test moves. */
  private DecisionId findDecisionIn(int group) {
    String home =
        IntStream.range(0, 100)
            .mapToObj(index -> ClusterPlan.TERMINAL + "/office-" + index)
            .filter(zone -> cluster.getConfig().getGroup(zone) == group)
            .findFirst()
            .orElseThrow();
    return cluster.getCoordinator(0).getClient().createDecisionId(home, "fee");
  }

  private CompletableFuture<Outcome> commitLine(DecisionId decision, int group) {
    Branch line = Branch.of(new Effect.PostLedgerLine(getAccount(group), 1 + group, 0, ""));
    return cluster.getCoordinator(0).getClient().commit(decision, List.of(line));
  }

  @Test
  void reportsVersionsThatTheSourceHasLostAsFinal(@TempDir Path directory) {
    FencelineClient client = cluster.getCoordinator(0).getClient();
    for (int group = 0; group < 2; group++) {
      Branch line = Branch.of(new Effect.PostLedgerLine(getAccount(group), 1, 0, ""));
      scenario.awaitCommit(client.commit(Scenario.createId("lost-" + group), List.of(line)));
    }
    ZoneMove move = moveZone();
    operator.loseExternalService();
    backups.get(move.source()).restartGroup();
    acceptRestore(directory, move.source());
    cluster.runFor(Duration.ofSeconds(10));

    Throwable failure =
        scenario.awaitResult(
            client
                .readHistory(getAccount(move.source()), 1, 10)
                .handle((_, cause) -> cause.getCause()));
    assertThat(failure)
        .isInstanceOfSatisfying(
            FencelineException.class,
            refusal ->
                assertThat(refusal.getCode())
                    .as(refusal.getMessage())
                    .isEqualTo(FencelineException.Code.EFFECTS_LOST));
  }

  private static String getAccount(int group) {
    return ClusterPlan.getZone(group) + "/lost-account";
  }

  private ZoneMove moveZone() {
    var plan =
        new ZoneMoveOperator.Plan(
            ZoneMoveOperator.Interruption.KILL_TARGET_LEADER, ZoneMoveOperator.Step.CLEAR, false);
    var mover = new ZoneMoveOperator(cluster, membership, plan, _ -> {});
    mover.moveZones(Duration.ofSeconds(3).toNanos());
    mover.finishOpenMove();
    return cluster.getMembership().getConfig().log().listZoneMoves().stream()
        .filter(each -> each.state() == ZoneMove.State.COMPLETED)
        .findFirst()
        .orElseThrow();
  }

  private void acceptRestore(Path directory, int group) {
    do {
      backups.get(group).startAcceptance();
    } while (!operator.acceptRestores(directory, Set.of(group)));
  }
}
