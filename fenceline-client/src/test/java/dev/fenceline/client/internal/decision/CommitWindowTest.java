package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createCommitted;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createReleased;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createVote;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.internal.group.CommitWindow;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CommitWindowTest extends ScriptedTestBase {
  private static final int LIMIT = CommitWindow.CREDIT;

  private int decisionCount;

  @Test
  void startsWaitingCommitsAsEarlierOnesAreAnswered() {
    startCommits(LIMIT + 3, 0);
    assertThat(answerCommits()).isEqualTo(LIMIT);
    assertThat(answerCommits()).isEqualTo(3);
  }

  @Test
  void sendsRetriesBeforeWaitingCommits() {
    startCommits(4 * LIMIT, 0);
    answerRequests(home, attempt -> createReleased(attempt, ReleaseReason.CONTENDED));
    List<String> names = new ArrayList<>();
    answerRequests(
        home,
        attempt -> {
          names.add(attempt.attempt().getDecision().getName());
          return createCommitted(attempt, 0);
        });
    assertThat(names)
        // The credit, and at most one more for each answer.
        .hasSizeLessThanOrEqualTo(2 * LIMIT)
        .containsAll(IntStream.range(0, LIMIT).mapToObj(index -> "d" + index).toList());
  }

  @Test
  void growsWhileTheGroupAnswersPromptly() {
    startCommits(2000, 0);
    int highestCount = 0;
    for (int count = answerCommits(); count > 0; count = answerCommits()) {
      highestCount = Math.max(highestCount, count);
    }
    assertThat(highestCount).isGreaterThan(LIMIT);
  }

  @Test
  void admitsFewerLargeCommits() {
    startCommits(LIMIT, new int[Limits.MAX_EFFECTS_PER_BRANCH]);
    assertThat(answerCommits()).isBetween(1, LIMIT / 2);
  }

  @Test
  void reservesNothingElsewhereWhileOneGroupIsFullAndDelaysNoOtherCommit() {
    startCluster(FORMAT_1_OPTIONS);
    startCommits(LIMIT, 0, 2);
    startCommits(5, 0, 1, 2);
    startCommits(1, 0, 1);
    assertThat(answerReserves()).isEqualTo(1);
    answerRequests(cluster.groups.get(2), attempt -> createVote(attempt, CandidateStatus.RESERVED));
    assertThat(answerReserves()).isEqualTo(5);
  }

  private void startCommits(int count, int... groups) {
    for (int index = 0; index < count; index++) {
      DecisionId id = new DecisionId("T01/g0", 0, "d" + decisionCount++);
      assertThat(startCommit(id, createBranch("a", groups))).isNotDone();
      cluster.groups.get(2).acknowledge(QUORUM);
    }
  }

  private int answerCommits() {
    return answerRequests(home, attempt -> createCommitted(attempt, 0));
  }

  private int answerReserves() {
    return answerRequests(remote, attempt -> createVote(attempt, CandidateStatus.RESERVED));
  }

  /** Returns the number of requests that the leader of {@code group} had received. */
  private int answerRequests(ScriptedGroup group, Function<ParsedAttempt, Result> script) {
    cluster.scheduler.advance(20);
    List<ParsedBatch> batches = group.takeBatches(0);
    for (ParsedBatch batch : batches) {
      Result[] results =
          batch.requests().stream()
              .map(request -> script.apply(request.attempt()))
              .toArray(Result[]::new);
      group.reply(0, group.certify(batch, results));
    }
    return batches.stream().mapToInt(batch -> batch.requests().size()).sum();
  }
}
