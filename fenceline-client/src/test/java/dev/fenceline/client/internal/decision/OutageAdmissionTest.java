package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createVote;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that the admission window refuses throws {@code RESOURCE_EXHAUSTED}, failing the test. */
final class OutageAdmissionTest extends ScriptedTestBase {
  private final Set<ByteString> receivedDigests = new HashSet<>();
  private int decisionCount;
  private int voteCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admits64ConcurrentCommitsThroughRepeatedTimeouts(boolean areLaunchesAcknowledged) {
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 70; step++) {
      calls.removeIf(call -> call.getNow(null) instanceof Outcome.Unknown);
      while (calls.size() < 64) {
        calls.add(commitDecision(0));
      }
      if (areLaunchesAcknowledged) {
        home.acknowledge(QUORUM);
      }
      cluster.scheduler.advance(500);
    }
    assertThat(decisionCount).isGreaterThan(3 * 64);
  }

  @Test
  void admitsCallsToAParticipantWhileTheHomeSendsNoVerdict() {
    for (int tick = 0; tick < 150; tick++) {
      for (int count = 0; count < 12; count++) {
        assertThat(commitDecision(0, 1)).isNotDone();
      }
      home.acknowledge(QUORUM);
      remote.acknowledge(QUORUM);
      answerRetransmittedReserves();
      cluster.scheduler.advance(20);
    }
    assertThat(voteCount).isGreaterThan(1024);
    for (int count = 0; count < 500; count++) {
      assertThat(commitDecision(1)).isNotDone();
    }
  }

  /** The first of {@code groups} is the home group. */
  private CompletableFuture<Outcome> commitDecision(int... groups) {
    var id = new DecisionId("T01/g" + groups[0], 0, "call-" + decisionCount++);
    return client.commit(id, List.of(createBranch("a", groups)));
  }

  /** A participant replies with a forwarded vote only when it receives the batch again. */
  private void answerRetransmittedReserves() {
    for (ParsedBatch batch : remote.takeBatches(0)) {
      if (!receivedDigests.add(batch.digest())) {
        Result[] votes =
            batch.requests().stream()
                .map(request -> createVote(request.attempt(), CandidateStatus.RESERVED))
                .toArray(Result[]::new);
        voteCount += votes.length;
        remote.reply(0, remote.certify(batch, votes));
      }
    }
  }
}
