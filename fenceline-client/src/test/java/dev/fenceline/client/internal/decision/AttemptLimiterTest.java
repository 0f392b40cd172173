package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createCommitted;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createReleased;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createVote;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.DecisionId;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AttemptLimiterTest extends ScriptedTestBase {
  private static final int CONCURRENT_COUNT =
      AttemptLimiter.MAX_EFFECT_COUNT / Limits.MAX_EFFECTS_PER_BRANCH;

  @BeforeEach
  void startBurst() {
    int[] groups = new int[Limits.MAX_EFFECTS_PER_BRANCH];
    Arrays.fill(groups, 1);
    for (int index = 0; index < CONCURRENT_COUNT + 3; index++) {
      assertThat(startCommit(new DecisionId("T01/g0", 0, "d" + index), createBranch("a", groups)))
          .isNotDone();
    }
    assertThat(answerReserves()).isEqualTo(CONCURRENT_COUNT);
  }

  @Test
  void startsWaitingCallsAfterOutcomesButNotAfterLateAttempts() {
    answerRequests(
        home, attempt -> createReleased(attempt, ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED));
    assertThat(answerReserves()).isEqualTo(CONCURRENT_COUNT);
    answerRequests(home, attempt -> createCommitted(attempt, 0));
    assertThat(answerReserves()).isEqualTo(3);
  }

  @Test
  void startsWaitingCallsWhileOthersAreContended() {
    answerRequests(home, attempt -> createReleased(attempt, ReleaseReason.CONTENDED));
    assertThat(answerReserves()).isEqualTo(CONCURRENT_COUNT + 3);
  }

  @Test
  void delaysNoCallWithOtherGroups() {
    ScriptedGroup other = cluster.groups.get(2);
    assertThat(startCommit(createBranch("a", 0, 2))).isNotDone();
    other.acknowledge(QUORUM);
    assertThat(answerRequests(other, attempt -> createVote(attempt, CandidateStatus.RESERVED)))
        .isEqualTo(1);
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
