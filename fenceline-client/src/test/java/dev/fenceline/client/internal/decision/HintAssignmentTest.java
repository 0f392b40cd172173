package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.internal.group.Router;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PartHint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class HintAssignmentTest extends ScriptedTestBase {
  private static final int ASSIGNED_MASK = 0b1110;
  private static final int LAUNCH_COUNT = (int) Setting.ASSIGNED_HINT_LAUNCHES.getDefaultValue();

  private int decisionCount;
  private Decision decision;
  private CompletableFuture<List<Speculation>> speculations;

  @BeforeEach
  void sendLargeFrame() {
    launchDecisions(1);
    home.announceEpoch(0, 0, 1, 2, 3, 4, 5, 6);
    home.acknowledge(0, 1, 2, 3, 4, 5, 6);
    assertThat(launchDecisions(LAUNCH_COUNT)).isEqualTo(ASSIGNED_MASK);
    speculations = decision.awaitSpeculations();
    home.answerLaunches((launch, answer) -> {}, 0, 4, 5, 6);
    home.acknowledge(1, 2);
  }

  @Test
  void waitsForTheThirdHintAndThenAssignsOtherFollowers() {
    assertThat(speculations).isNotDone();
    home.acknowledge(3);
    assertThat(getResult(speculations).get(0).isFeasible()).isTrue();
    assertThat(launchDecisions(LAUNCH_COUNT)).isEqualTo(0b1110000);
  }

  @Test
  void asksTheOthersWhenAnAssignedReplicaLies() {
    home.answerLaunches(index -> PartHint.newBuilder().setFailure(createFailure(0, 0)).build(), 3);
    cluster.scheduler.advance(40);
    assertThat(speculations).isNotDone();
    assertThat(findHintMask()).isEqualTo(Router.ALL_REPLICAS);
    home.acknowledge(4, 5);
    assertThat(getResult(speculations).get(0).isFeasible()).isTrue();
  }

  @Test
  void asksTheOthersAndExcludesAnAssignedReplicaThatIsSilent() {
    cluster.scheduler.advance(340);
    assertThat(speculations).isNotDone();
    home.acknowledge(0, 4, 5, 6);
    assertThat(getResult(speculations).get(0).isFeasible()).isTrue();
    for (int frame = 0; frame < 4; frame++) {
      assertThat(launchDecisions(LAUNCH_COUNT) & 1 << 3).isZero();
    }
  }

  @Test
  void choiceDoesNotWaitForHints() {
    assertThat(decision.commit()).isNotDone();
    cluster.scheduler.advance(40);
    assertThat(home.takeBatches(0)).hasSize(1);
  }

  @Test
  void excludesAtMostTwoLateReplicas() {
    cluster.scheduler.advance(340);
    home.acknowledge(0, 4, 5, 6);
    launchWithLateReplica(4);
    launchWithLateReplica(5);
    int firstMask = launchDecisions(LAUNCH_COUNT);
    assertThat(firstMask | launchDecisions(LAUNCH_COUNT)).isEqualTo(0b1100110);
  }

  @Test
  void urgentLaunchDoesNotFlushALongQueue() {
    queueDecisions(1);
    assertThat(takeLaunchCount()).isEqualTo(1);
    queueDecisions(12);
    assertThat(takeLaunchCount()).isZero();
    assertThat(decision.commit()).isNotDone();
    assertThat(takeLaunchCount()).isEqualTo(1);
    cluster.scheduler.advance(20);
    assertThat(takeLaunchCount()).isEqualTo(11);
  }

  private int takeLaunchCount() {
    return home.takeFrames(4, Frame.KindCase.LAUNCH).stream()
        .mapToInt(frame -> frame.getLaunch().getLaunchesCount())
        .sum();
  }

  private void launchWithLateReplica(int lateIndex) {
    int mask = launchDecisions(LAUNCH_COUNT);
    assertThat(mask & 1 << lateIndex).isNotZero();
    for (int index = 0; index < home.replicas.size(); index++) {
      if ((mask & 1 << index) == 0) {
        home.answerLaunches((launch, answer) -> {}, index);
      } else if (index != lateIndex) {
        home.acknowledge(index);
      }
    }
    cluster.scheduler.advance(340);
    home.acknowledge(0, 1, 2, 3, 4, 5, 6);
  }

  /** Returns the mask of the replicas that the resulting frame asks for hints. */
  private int launchDecisions(int count) {
    queueDecisions(count);
    cluster.scheduler.advance(20);
    return findHintMask();
  }

  private void queueDecisions(int count) {
    for (int index = 0; index < count; index++) {
      DecisionId id = new DecisionId("T01/g0", 0, "decision-" + decisionCount++);
      decision = client.launch(id, List.of(createBranch("a", 0)));
    }
  }

  private int findHintMask() {
    List<Frame> launches = home.replicas.get(4).frames.stream().filter(Frame::hasLaunch).toList();
    return Router.ALL_REPLICAS
        & ~launches.get(launches.size() - 1).getLaunch().getHintlessReplicaMask();
  }
}
