package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.DecisionId;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RetransmissionTest extends ScriptedTestBase {
  private static final int LAUNCH_COUNT = 500;

  private int decisionCount;

  @Test
  void sendsOnlyProbesWhileNoLaunchIsAnswered() {
    launchDecisions(LAUNCH_COUNT);
    cluster.scheduler.advance(100);
    takeLaunches(3);

    cluster.scheduler.advance(5000);

    assertThat(takeLaunches(3)).hasSizeBetween(1, LAUNCH_COUNT);
  }

  @Test
  void repeatsEveryLaunchOnceALaterOneIsAnswered() {
    launchDecisions(LAUNCH_COUNT);
    cluster.scheduler.advance(100);
    List<Long> lostIds = takeLaunches(3).stream().map(Launch::getLaunchId).distinct().toList();
    for (int index : QUORUM) {
      takeLaunches(index);
    }
    cluster.scheduler.advance(1);
    assertThat(client.commit(createId(), List.of(createBranch("a", 0)))).isNotDone();
    home.acknowledge(QUORUM);

    cluster.scheduler.advance(2100);

    assertThat(lostIds).hasSize(LAUNCH_COUNT);
    assertThat(takeLaunches(3)).map(Launch::getLaunchId).containsAll(lostIds);
  }

  private void launchDecisions(int count) {
    for (int index = 0; index < count; index++) {
      client.launch(createId(), List.of(createBranch("a", 0)));
      cluster.scheduler.advance(2);
    }
  }

  private DecisionId createId() {
    return new DecisionId("T01/g0", 0, "d" + decisionCount++);
  }

  private List<Launch> takeLaunches(int replicaIndex) {
    return home.takeFrames(replicaIndex, Frame.KindCase.LAUNCH).stream()
        .flatMap(frame -> frame.getLaunch().getLaunchesList().stream())
        .toList();
  }
}
