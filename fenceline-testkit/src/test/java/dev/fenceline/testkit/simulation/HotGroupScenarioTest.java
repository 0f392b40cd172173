package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.testkit.simulation.DecisionLoad.Kind;
import dev.fenceline.testkit.simulation.DecisionLoad.Sample;
import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 20 coordinators debit one account of a group that is short of CPU time. */
final class HotGroupScenarioTest {
  private static final int COST_FACTOR = 2;

  /** In decisions a second. Beyond it, the group's queues grow. */
  private static final int CAPACITY = 250;

  private static final int LOCAL_RATE = 20;
  private static final int BASE_RATE = 30;
  private static final int START_SECONDS = 4;

  private final DecisionLoad load = new DecisionLoad(DecisionLoad.createPlan(4, 20), 1);

  HotGroupScenarioTest() {
    var _ = new HotGroupCpuModel(load.cluster, COST_FACTOR);
  }

  @Test
  void servesAtItsCapacityUnderThreeTimesThatLoadAndThenRecovers() {
    int burstEndSeconds = 22;
    int endSeconds = 40;
    addBaseLoad(endSeconds);
    load.addLoad(Kind.HOT, 3 * CAPACITY - LOCAL_RATE - BASE_RATE, START_SECONDS, burstEndSeconds);
    load.runUntil(endSeconds);
    load.finishDecisions();

    assertThat(load.listEpochCauses(0)).isEmpty();
    assertThat(load.computeHotGroupRate(START_SECONDS + 2, burstEndSeconds))
        .isGreaterThan(0.9 * CAPACITY);
    assertThat(load.countFailures())
        .isLessThan(
            load.listSamples(sample -> sample.usesHotGroup() && !sample.isRefused).size() / 100);
    assertThat(load.listSamples(sample -> sample.isRefused)).allMatch(Sample::usesHotGroup);
    for (ToDoubleFunction<Sample> latency :
        List.<ToDoubleFunction<Sample>>of(Sample::getCommitSeconds, Sample::getDeliverySeconds)) {
      assertThat(computeUnrelatedP99(latency, START_SECONDS + 2, burstEndSeconds))
          .isLessThan(1.25 * computeUnrelatedP99(latency, burstEndSeconds + 4, endSeconds));
    }
    assertThat(load.countRefusals(burstEndSeconds + 3)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Admission is for a whole group, not for a resource",
      withExceptions = AssertionError.class)
  void refusesNoOtherDecisionOfAHotAccountsGroup() {
    runDebits(3 * CAPACITY);

    assertThat(load.listSamples(sample -> sample.isRefused && sample.kind == Kind.LOCAL)).isEmpty();
  }

  /** In overload, larger batches let the group commit over 300 decisions a second. */
  @Test
  @ExpectedToFail(
      value = "Refusals start before the batches have grown",
      withExceptions = AssertionError.class)
  void refusesNothingJustBelowItsPeakRate() {
    runDebits(300);

    assertThat(load.countRefusals(0)).isZero();
  }

  /** The successor shares its host, so this load saturates it. */
  @Test
  void keepsTheSaturatedSuccessorOfAKilledLeader() {
    int endSeconds = 24;
    addBaseLoad(endSeconds);
    load.addLoad(Kind.HOT, BASE_RATE, 0, endSeconds);
    load.scheduleAt(START_SECONDS, () -> load.cluster.getLeader(0).kill());
    load.runUntil(endSeconds);
    load.finishDecisions();

    assertThat(load.listEpochCauses(0)).isNotEmpty().allMatch(cause -> cause.startsWith("epoch=1"));
    assertThat(load.countRefusals(0)).isZero();
    assertThat(load.countFailures()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAFailedLeaderOfManyCoordinatorsWithinHalfASecond(boolean isKilled) {
    addBaseLoad(START_SECONDS + 1);
    load.runUntil(START_SECONDS);
    ReplicaNode leader = load.cluster.getLeader(0);
    if (isKilled) {
      leader.kill();
    } else {
      leader.getProcess().pause();
    }

    load.cluster.runFor(Duration.ofMillis(isKilled ? 100 : 500));

    assertThat(load.cluster.getEpoch(0)).isEqualTo(1);
  }

  private double computeUnrelatedP99(
      ToDoubleFunction<Sample> latency, int startSeconds, int endSeconds) {
    List<Sample> samples =
        load.listChoices(startSeconds, endSeconds).stream()
            .filter(sample -> !sample.usesHotGroup())
            .toList();
    return DecisionLoad.computePercentile(samples, latency, 99);
  }

  private void runDebits(int totalRate) {
    int endSeconds = 16;
    addBaseLoad(endSeconds);
    load.addLoad(Kind.HOT, totalRate - LOCAL_RATE - BASE_RATE, START_SECONDS, endSeconds);
    load.runUntil(endSeconds);
  }

  private void addBaseLoad(int endSeconds) {
    load.addLoad(Kind.LOCAL, LOCAL_RATE, 0, endSeconds);
    load.addLoad(Kind.HOT, BASE_RATE, 0, endSeconds);
    load.addLoad(Kind.UNRELATED, BASE_RATE, 0, endSeconds);
  }
}
