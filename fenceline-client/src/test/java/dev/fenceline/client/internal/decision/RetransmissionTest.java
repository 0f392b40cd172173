package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createCommitted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.group.CommitWindow;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchReply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the client repeats and refuses while a group works through its queue. */
final class RetransmissionTest extends ScriptedTestBase {
  private static final int LEADER_INDEX = 0;
  private static final int FOLLOWER_INDEX = 1;
  private static final int REQUEST_COUNT = 5;

  private int decisionCount;

  @Test
  void repeatsOnlyTheOldestBatchUntilItIsAnswered() {
    List<ParsedBatch> batches = sendBatches();
    cluster.scheduler.advance(600);
    assertThat(takeFollowerBatches()).containsExactly(batches.get(0).digest());

    answerBatch(batches.get(0));
    cluster.scheduler.advance(20);
    assertThat(takeFollowerBatches()).containsExactly(batches.get(1).digest());
  }

  @Test
  void repeatsEveryBatchThatALaterOneHasOvertaken() {
    List<ParsedBatch> batches = sendBatches();
    answerBatch(batches.get(REQUEST_COUNT - 1));
    cluster.scheduler.advance(200);
    assertThat(takeFollowerBatches()).hasSize(REQUEST_COUNT - 1);
  }

  @Test
  void repeatsEveryBatchAtHalfOfTheAttemptLifetime() {
    sendBatches();
    cluster.scheduler.advance(1100);
    assertThat(takeFollowerBatches()).hasSize(REQUEST_COUNT);
  }

  @Test
  void repeatsOnlyTheLatestLaunchUntilItsAnswerShowsThatEarlierOnesAreLost() {
    for (int count = 0; count < REQUEST_COUNT; count++) {
      client.launch(createId(), List.of(createBranch("a", 0)));
      cluster.scheduler.advance(20);
    }
    List<Long> launchIds = takeFollowerLaunchIds();
    assertThat(launchIds).hasSize(REQUEST_COUNT);
    long latestId = launchIds.get(REQUEST_COUNT - 1);
    cluster.scheduler.advance(400);
    assertThat(takeFollowerLaunchIds()).containsExactly(latestId);

    LaunchReply.Builder reply = LaunchReply.newBuilder();
    reply.addAnswersBuilder().setLaunchId(latestId).addHintsBuilder();
    home.deliver(FOLLOWER_INDEX, Frame.newBuilder().setLaunchReply(reply));
    cluster.scheduler.advance(600);
    assertThat(takeFollowerLaunchIds()).isEqualTo(launchIds.subList(0, REQUEST_COUNT - 1));
  }

  @Test
  void repeatsNoLaunchWhoseAgeTheCommitLatencyExplains() {
    raiseCommitLatency(400);
    takeFollowerLaunchIds();
    client.launch(createId(), List.of(createBranch("a", 0)));
    cluster.scheduler.advance(1500);
    assertThat(takeFollowerLaunchIds()).hasSize(1);

    cluster.scheduler.advance(600);
    assertThat(takeFollowerLaunchIds()).hasSize(1);
  }

  @Test
  void renewsNoLaunchBetweenTheBlocksOfASlowGroup() {
    raiseCommitLatency(400);
    Decision decision = client.launch(createId(), List.of(createBranch("b", 0, 1)));
    cluster.scheduler.advance(100);
    home.acknowledge(ScriptedGroup.QUORUM);
    remote.acknowledge(ScriptedGroup.QUORUM);
    assertThat(startCommit(createId(), createBranch("a", 0))).isNotDone();
    cluster.scheduler.advance(300);

    assertThat(decision.commit()).isNotDone();
    cluster.scheduler.advance(20);
    assertThat(takeFollowerLaunchIds()).isEmpty();
    assertThat(remote.takeBatches(LEADER_INDEX)).hasSize(1);
  }

  @Test
  void admitsALaunchBesideCommitsThatWaitForAPromptGroup() {
    assertThat(launchBesideWaitingCommits(/* latencyMs= */ 10)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "Only a backlog of 1.8 s shows an outage",
      withExceptions = AssertionError.class)
  void countsTheRoundThatAWaitingCommitStillNeeds() {
    assertThat(launchBesideWaitingCommits(/* latencyMs= */ 700))
        .isInstanceOf(FencelineException.class);
  }

  /** Returns the launch's refusal, or null. */
  private Throwable launchBesideWaitingCommits(int latencyMs) {
    raiseCommitLatency(latencyMs);
    for (int count = 0; count < 2 * CommitWindow.CREDIT; count++) {
      assertThat(startCommit(createId(), createBranch("a", 0))).isNotDone();
    }
    cluster.scheduler.advance(1100);
    return catchThrowable(() -> client.launch(createId(), List.of(createBranch("a", 0))));
  }

  /** Commits sequentially until the home group's mean latency is near {@code latencyMs}. */
  private void raiseCommitLatency(int latencyMs) {
    for (int count = 0; count < 60; count++) {
      assertThat(startCommit(createId(), createBranch("a", 0))).isNotDone();
      cluster.scheduler.advance(latencyMs);
      answerBatch(home.takeBatches(LEADER_INDEX).get(0));
    }
  }

  private DecisionId createId() {
    return new DecisionId("T01/g0", 0, "d" + decisionCount++);
  }

  private List<ParsedBatch> sendBatches() {
    for (int count = 0; count < REQUEST_COUNT; count++) {
      assertThat(startCommit(createId(), createBranch("a", 0))).isNotDone();
      cluster.scheduler.advance(10);
    }
    List<ParsedBatch> batches = home.takeBatches(LEADER_INDEX);
    assertThat(batches).hasSize(REQUEST_COUNT);
    return batches;
  }

  private void answerBatch(ParsedBatch batch) {
    home.reply(LEADER_INDEX, home.certify(batch, createCommitted(getAttempt(batch), 0)));
  }

  /** Returns the distinct digests of the batches that the follower has received. */
  private List<ByteString> takeFollowerBatches() {
    return home.takeBatches(FOLLOWER_INDEX).stream().map(ParsedBatch::digest).distinct().toList();
  }

  private List<Long> takeFollowerLaunchIds() {
    return home.takeFrames(FOLLOWER_INDEX, Frame.KindCase.LAUNCH).stream()
        .flatMap(frame -> frame.getLaunch().getLaunchesList().stream())
        .map(Launch::getLaunchId)
        .toList();
  }
}
