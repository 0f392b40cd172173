package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failures of disks, state transfer and clocks. docs/known-failures.md lists them. */
final class RecoveryScenarioTest {
  private static final ClusterPlan SNAPSHOT_PLAN =
      ClusterPlan.createDefault(1)
          .withSetting(Setting.RETAINED_LOG_BYTES, 0)
          .withSetting(Setting.CHECKPOINT_INTERVAL_MS, 100);
  private static final long HOUR_MS = 3_600_000;

  @Test
  void signsNothingThatNeedsSyncOnFullDiskAndRejoins() {
    Scenario scenario = new Scenario(SNAPSHOT_PLAN);
    ReplicaNode victim = scenario.cluster.getReplica(0, 3);
    scenario.commitCommands(0, 30, Duration.ofMillis(100));
    scenario.cluster.runFor(Duration.ofSeconds(3));
    long checkpointSequence = victim.getStore().getDurableSequence();
    assertThat(checkpointSequence).isPositive();

    victim.getLog().setFull(true);
    List<Scenario.HeldFrame> votes = new ArrayList<>();
    Runnable stopObserving =
        scenario.holdFrames(
            votes,
            (sender, _, frame) ->
                sender.equals(victim.getPrincipal())
                    && frame.getConsensus().getPrepareVotesCount()
                            + frame.getConsensus().getCommitVotesCount()
                        > 0);
    scenario.commitCommands(0, 30, Duration.ofMillis(100));
    // VOTE_DISCIPLINE checks that a synced ceiling covers the prepare vote before the failed sync.
    assertThat(votes)
        .hasSizeLessThanOrEqualTo(1)
        .allMatch(vote -> vote.frame().getConsensus().getCommitVotesCount() == 0);
    assertThat(victim.isRunning()).isFalse();

    stopObserving.run();
    victim.getLog().setFull(false);
    victim.start();
    assertThat(victim.getStatus().getCommittedSequence())
        .isGreaterThanOrEqualTo(checkpointSequence);
    scenario.awaitSettlement();
  }

  /** Each wiped replica needs 5 intact peers, and the replica with the new key is the fifth. */
  @Test
  void rejoinsAfterTwoDiskLossesDuringAKeyReplacement() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    List<ReplicaNode> wipedReplicas = replicas.subList(5, 7);
    scenario.commitCommands(0, 3, Duration.ofMillis(100));
    var replacement =
        new MembershipOperator(scenario.cluster).replaceKey(replicas.get(3), () -> false);
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "the key is retired",
        () -> scenario.cluster.getMembership().getConfig().getGeneration() == 1);

    wipedReplicas.forEach(ReplicaNode::wipeDisk);
    wipedReplicas.forEach(Node::start);

    scenario.awaitResult(replacement);
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "the wiped replicas rejoin",
        () -> wipedReplicas.stream().noneMatch(ReplicaNode::isFaulty));
    scenario.commitCommands(0, 3, Duration.ofMillis(100));
    scenario.awaitSettlement();
  }

  @Test
  void catchesUpDespiteFalseEpochHeightAndSnapshot() {
    FaultyBehavior liar = FaultyBehavior.of(Behavior.FALSE_SNAPSHOTS);
    Scenario scenario =
        new Scenario(
            SNAPSHOT_PLAN
                .withLiar(Principal.ofReplica(0, 0), liar)
                .withLiar(Principal.ofReplica(0, 1), liar));
    ReplicaNode lagging = scenario.cluster.getReplica(0, 6);
    lagging.kill();
    scenario.commitCommands(0, 100, Duration.ofMillis(300));
    lagging.start();
    scenario.awaitSettlement();
    assertThat(scenario.cluster.getMonitor().getSnapshotCount()).isPositive();
    assertThat(lagging.getStatus().getEpoch())
        .isEqualTo(scenario.cluster.getReplica(0, 5).getStatus().getEpoch());
    // The monitor compares the rows of each later checkpoint with the other replicas'.
    scenario.commitCommands(0, 5, Duration.ofMillis(300));
    scenario.awaitSettlement();
  }

  @Test
  void reclaimsOrphansOfLeaderChange() {
    // The orphans are launched at 20,000/s, which the default limit refuses as a flood.
    Scenario scenario =
        new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.LAUNCH_RATE_FLOOR, 100_000));
    scenario.commitCommands(0, 1, Duration.ofMillis(100));
    Duration healthyLatency = scenario.measureCommit(0);
    List<Branch> branches =
        List.of("a", "b", "c", "d").stream()
            .map(holder -> Scenario.createLease(holder, 0))
            .toList();
    for (int index = 0; index < 12_500; index++) {
      scenario
          .cluster
          .getCoordinator(1)
          .getClient()
          .launch(Scenario.createId("orphan-" + index), branches);
      if (index % 500 == 0) {
        scenario.commitCommands(0, 1, Duration.ofMillis(20));
      }
    }
    ReplicaNode follower = scenario.cluster.getReplica(0, 3);
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "all are stored",
        () -> follower.getStatus().getProvisionalEntryCount() >= 50_000);
    scenario.cluster.getCoordinator(1).kill();
    long sequence = follower.getStatus().getCommittedSequence();
    scenario.cluster.getLeader(0).kill();

    scenario.commitCommands(0, 1, Duration.ofMillis(100));
    assertThat(scenario.measureCommit(0)).isLessThan(healthyLatency.multipliedBy(2));
    assertThat(scenario.readHolders(0, 0)).isEmpty();
    assertThat(follower.getStatus().getFencedEntryCount()).isGreaterThanOrEqualTo(50_000);
    scenario.cluster.runUntil(
        Duration.ofSeconds(30),
        "the space is free",
        () -> follower.getStatus().getProvisionalByteCount() == 0);
    assertThat(follower.getStatus().getCommittedSequence() - sequence).isLessThan(10);
  }

  @Test
  void keepsCommittingAndExpiresHoldsOnTimeAcrossClockJumps() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    Duration timeToLive = Duration.ofMillis(Setting.PROVISIONAL_TTL_MS.getDefaultValue());
    // When only the leader's clock jumps, it is replaced, and the fence ends the holds.
    Host leader = scenario.cluster.getLeader(0).getHost();
    for (long jumpMs : List.of(HOUR_MS, -2 * HOUR_MS, HOUR_MS)) {
      leader.moveClock(jumpMs);
      assertThat(scenario.measureCommit(0)).isLessThan(Duration.ofSeconds(3));
    }

    Decision hold =
        scenario
            .cluster
            .getCoordinator(1)
            .launch(Scenario.createId("hold"), List.of(Scenario.createLease("a", 0)))
            .getDecision();
    scenario.awaitResult(hold.awaitSpeculations());
    hold.abandon();
    ReplicaNode follower = scenario.cluster.getReplica(0, 5);
    for (long jumpMs : List.of(HOUR_MS, -2 * HOUR_MS)) {
      scenario.cluster.listReplicas(0).forEach(replica -> replica.getHost().moveClock(jumpMs));
      assertThat(scenario.measureCommit(0)).isLessThan(Duration.ofSeconds(1));
      scenario.cluster.runFor(timeToLive.dividedBy(3));
      assertThat(follower.getStatus().getProvisionalEntryCount()).isPositive();
    }
    scenario.cluster.runFor(timeToLive);
    assertThat(follower.getStatus().getProvisionalEntryCount()).isZero();
  }
}
