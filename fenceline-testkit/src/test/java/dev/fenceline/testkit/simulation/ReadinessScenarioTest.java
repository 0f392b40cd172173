package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica reports that it is ready only while it can take part in a commit. */
final class ReadinessScenarioTest {
  private static final Duration DETECTION_TIME = Duration.ofSeconds(6);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
  private final List<Principal> members = scenario.listPrincipals(0);

  @BeforeEach
  void commitFirstDecision() {
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    assertThat(listStatuses()).allMatch(Readiness::isReady);
  }

  @Test
  void reportsAPartitionToMonitorsAndClientsUntilItHeals() {
    List<Boolean> announcedStalls = new ArrayList<>();
    scenario.dropFrames(
        (sender, receiver, frame) -> {
          if (frame.hasEpochNotice() && sender.equals(members.getFirst())) {
            announcedStalls.add(frame.getEpochNotice().getIsStalled());
          }
          return false;
        });
    Runnable heal =
        scenario.cluster.getNetwork().partitionHosts(members.subList(0, 4), members.subList(4, 7));
    scenario.cluster.runFor(DETECTION_TIME);

    assertThat(listStatuses()).noneMatch(Readiness::isVoting);
    assertThat(listStatuses().getFirst().getRecoveryCause()).contains("reaches 3 active peers");
    assertThat(Readiness.listAlarms(0, listStatuses(), listStatuses().size()))
        .singleElement()
        .asString()
        .contains("quorum");
    assertThat(announcedStalls).endsWith(true);
    heal.run();
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "all replicas are ready",
        () -> listStatuses().stream().allMatch(Readiness::isReady) && !announcedStalls.getLast());
  }

  @Test
  void reportsAReplicaThatItsPeersDoNotHear() {
    scenario.dropFrames(
        (sender, _, frame) -> sender.equals(members.get(3)) && frame.hasConsensus());
    scenario.cluster.runFor(DETECTION_TIME);

    assertThat(listStatuses())
        .map(Readiness::isReady)
        .containsExactly(true, true, true, false, true, true, true);
    assertThat(Readiness.listAlarms(0, listStatuses(), listStatuses().size())).isEmpty();
  }

  @Test
  void reportsEpochsThatCommitNothingAlthoughAllPeersAnswer() {
    scenario.dropFrames((_, _, frame) -> frame.getConsensus().getCommitVotesCount() > 0);
    var _ = scenario.startCommit(0, "second", Scenario.createLease("a", 0));

    scenario.cluster.runUntil(
        Duration.ofMinutes(1),
        "no replica is ready",
        () -> listStatuses().stream().noneMatch(Readiness::isReady));
    assertThat(listStatuses().getFirst().getRecoveryCause()).contains("no block has committed");
  }

  @Test
  void reportsANearlyFullDiskAndHandsTheLeadershipOver() {
    ReplicaNode leader = scenario.cluster.getLeader(0);
    leader.getStore().setNearlyFull(true);
    scenario.cluster.runFor(Duration.ofSeconds(10));

    assertThat(Readiness.isReady(leader.getStatus())).isFalse();
    assertThat(leader.getStatus().getRecoveryCause()).contains("min_free_disk_bytes");
    assertThat(leader.getStatus().getIsLeader()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 6", "0, 3, 0", "2, 1, 0"})
  void reportsHungSyncsUntilTheyEnd(int stoppedCount, int hungCount, int expectedReadyCount) {
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    replicas.subList(1, 1 + stoppedCount).forEach(Node::kill);
    List<ReplicaNode> running = replicas.stream().filter(Node::isRunning).toList();
    List<Runnable> repairs =
        replicas.reversed().stream()
            .limit(hungCount)
            .map(node -> node.getLog().stallSyncs())
            .toList();
    var _ = scenario.startCommit(0, "second", Scenario.createLease("a", 0));
    scenario.cluster.runFor(DETECTION_TIME.plusSeconds(2));

    assertThat(running)
        .filteredOn(node -> Readiness.isReady(node.getStatus()))
        .hasSize(expectedReadyCount);
    assertThat(replicas.getLast().getStatus().getRecoveryCause()).contains("sync of its log");
    repairs.forEach(Runnable::run);
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "the running replicas are ready",
        () -> running.stream().map(ReplicaNode::getStatus).allMatch(Readiness::isReady));
  }

  @ParameterizedTest
  @CsvSource({"0, -30, 6", "0, 3, 6", "1, -30, 5", "2, -30, 0"})
  void reportsASkewedClockInAnIdleGroupUntilItIsSet(
      int stoppedCount, long offsetSeconds, int expectedReadyCount) {
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    replicas.subList(1, 1 + stoppedCount).forEach(Node::kill);
    List<ReplicaNode> running = replicas.stream().filter(Node::isRunning).toList();
    ReplicaNode skewed = replicas.getLast();
    skewed.getHost().moveClock(1_000 * offsetSeconds);
    scenario.cluster.runFor(DETECTION_TIME);

    assertThat(running)
        .filteredOn(node -> Readiness.isReady(node.getStatus()))
        .hasSize(expectedReadyCount);
    assertThat(skewed.getStatus().getRecoveryCause()).contains("clock_tolerance_ms");
    skewed.getHost().moveClock(-1_000 * offsetSeconds);
    scenario.cluster.runFor(DETECTION_TIME);
    assertThat(running).map(ReplicaNode::getStatus).allMatch(Readiness::isReady);
  }

  private List<ReplicaStatus> listStatuses() {
    return scenario.cluster.listReplicas(0).stream().map(ReplicaNode::getStatus).toList();
  }
}
