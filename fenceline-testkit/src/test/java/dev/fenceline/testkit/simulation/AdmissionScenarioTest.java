package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.testkit.simulation.DecisionLoad.Kind;
import dev.fenceline.testkit.simulation.DecisionLoad.Sample;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group has twice the design load, most of it from one of its 20 coordinators. Delays that are no
 * overload must cost no decision.
 */
final class AdmissionScenarioTest {
  private static final int MAIN_RATE = 400;
  private static final int OTHER_RATE = 20;
  private static final int FAULT_SECONDS = 4;
  private static final int END_SECONDS = 12;

  private final DecisionLoad load = new DecisionLoad(DecisionLoad.createPlan(1, 20), 1);
  private final SimulatedCluster cluster = load.cluster;

  @Test
  void refusesNothingInAStallOfOneSecond() {
    var _ = new HotGroupCpuModel(cluster);
    load.scheduleAt(FAULT_SECONDS, () -> pauseReplicas(cluster.listReplicas(0), 1));
    checkThatEveryDecisionCommits();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNothingInALeaderChange(boolean isKilled) {
    var _ = new HotGroupCpuModel(cluster);
    ReplicaNode leader = cluster.getLeader(0);
    load.scheduleAt(FAULT_SECONDS, isKilled ? leader::kill : leader.getProcess()::pause);
    checkThatEveryDecisionCommits();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FAULT_SECONDS})
  void refusesNothingWithSyncsOf100Milliseconds(int startSeconds) {
    load.scheduleAt(
        startSeconds,
        () -> cluster.listReplicas(0).forEach(node -> node.addSyncDelay(100_000_000)));
    checkThatEveryDecisionCommits();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FAULT_SECONDS})
  void refusesNothingAtRoundTripsOf80Milliseconds(int startSeconds) {
    List<Principal> principals = List.copyOf(cluster.getConfig().members().keySet());
    load.scheduleAt(
        startSeconds, () -> cluster.getNetwork().delayLinks(principals, principals, 40_000_000));
    checkThatEveryDecisionCommits();
  }

  @Test
  void refusesNothingOfAColdClientsBurst() {
    var _ = new HotGroupCpuModel(cluster);
    load.addLoad(Kind.LOCAL, 3000, FAULT_SECONDS, FAULT_SECONDS + 1, () -> 1);
    checkThatEveryDecisionCommits();
  }

  @Test
  void isNormalThreeSecondsAfterAQuorumReturns() {
    int outageSeconds = 6;
    int normalSeconds = FAULT_SECONDS + outageSeconds + 3;
    load.scheduleAt(
        FAULT_SECONDS, () -> pauseReplicas(cluster.listReplicas(0).subList(4, 7), outageSeconds));
    runLoad(normalSeconds + 2);

    assertThat(load.countRefusals(0)).isPositive();
    assertThat(load.countRefusals(normalSeconds)).isZero();
    assertThat(computeP99Seconds(normalSeconds))
        .isLessThan(1.25 * computeP99Seconds(FAULT_SECONDS - 2.5));
  }

  @Test
  void sharesASaturatedGroupBetweenUnequalCoordinators() {
    var _ = new HotGroupCpuModel(cluster, 4);
    int endSeconds = 40;
    load.addLoad(Kind.LOCAL, 600, 0, endSeconds, () -> 0);
    load.addLoad(Kind.LOCAL, 1500, 0, endSeconds, () -> 1);
    load.runUntil(endSeconds);

    List<Sample> choices = load.listChoices(20, endSeconds);
    double firstCount = choices.stream().filter(sample -> sample.coordinator == 0).count();
    assertThat(firstCount / (choices.size() - firstCount)).isBetween(0.5, 2.0);
  }

  private double computeP99Seconds(double startSeconds) {
    return DecisionLoad.computePercentile(
        load.listChoices(startSeconds, startSeconds + 2), Sample::getCommitSeconds, 99);
  }

  private void pauseReplicas(List<ReplicaNode> replicas, int seconds) {
    List<SimulatedProcess> processes = replicas.stream().map(Node::getProcess).toList();
    processes.forEach(SimulatedProcess::pause);
    load.scheduleAt(load.getSeconds() + seconds, () -> processes.forEach(SimulatedProcess::resume));
  }

  private void checkThatEveryDecisionCommits() {
    runLoad(END_SECONDS);
    assertThat(load.countRefusals(0)).isZero();
    assertThat(load.countFailures()).isZero();
  }

  private void runLoad(int endSeconds) {
    load.addLoad(Kind.LOCAL, MAIN_RATE, 0, endSeconds, () -> 0);
    load.addLoad(Kind.LOCAL, OTHER_RATE, 0, endSeconds);
    load.runUntil(endSeconds);
    load.finishDecisions();
  }
}
