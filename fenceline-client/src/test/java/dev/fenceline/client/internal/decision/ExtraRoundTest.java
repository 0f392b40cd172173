package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createCommitted;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createFailure;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createReleased;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createVote;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the client avoids extra rounds, and marks the requests of those that remain as urgent. */
final class ExtraRoundTest extends ScriptedTestBase {
  private static final long ROUND_MS = 4;

  private int rivalCount;

  @Test
  void skipsTheReserveOfABranchThatAnOwnCommitHasMadeInfeasible() {
    Decision decision = launchDecision(createBranch("a", 0, 1), createBranch("b", 0));
    commitRival("a");
    var outcome = decision.commit();
    assertThat(remote.takeBatches(0)).isEmpty();
    ParsedAttempt attempt = getAttempt(home.answerBatch(sent -> createCommitted(sent, 1)));
    assertThat(attempt.branchIds()).as("the log still judges rank 1").hasSize(2);
    assertThat(((Outcome.Committed) getResult(outcome)).branchIndex()).hasValue(1);
  }

  @Test
  void reservesTheFallbackOfSuchABranchInTheFirstAttempt() {
    Decision decision = launchDecision(createBranch("a", 0), createBranch("b", 0, 1));
    commitRival("a");
    assertThat(decision.commit()).isNotDone();
    assertThat(getAttempt(remote.takeBatch()).branchIds()).hasSize(2);
  }

  @Test
  void marksARetryAsUrgentButNotAFirstAttempt() {
    assertThat(launchDecision(createBranch("a", 0)).commit()).isNotDone();
    assertThat(isBatchUrgent(home)).isFalse();
    home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED));
    assertThat(isBatchUrgent(home)).isTrue();
  }

  @Test
  void marksNoRetryOfABlockedDecisionAsUrgent() {
    assertThat(launchDecision(createBranch("a", 0)).commit()).isNotDone();
    home.answerBatch(attempt -> createReleased(attempt, ReleaseReason.CONTENDED));
    cluster.scheduler.advance(30);
    assertThat(isBatchUrgent(home)).isFalse();
  }

  @Test
  void marksAReserveThatOnlyRulesOutABranchAsUrgent() {
    startCluster(FORMAT_1_OPTIONS);
    Decision decision = client.launch(ID, List.of(createBranch("a", 0, 1), createBranch("b", 0)));
    home.acknowledge(QUORUM);
    remote.answerLaunches(
        index -> PartHint.newBuilder().setFailure(createFailure(1, 0)).build(), QUORUM);
    assertThat(decision.commit()).isNotDone();
    assertThat(isBatchUrgent(remote)).isTrue();
  }

  @Test
  void marksNoRequestOfAChoiceWithUsualRoundsAsUrgent() {
    assertThat(isCommitUrgentAfterVote(ROUND_MS)).isFalse();
  }

  @Test
  void marksTheCommitAfterASlowVoteAsUrgent() {
    startCluster(FORMAT_1_OPTIONS);
    assertThat(isCommitUrgentAfterVote(2 * ROUND_MS)).isTrue();
  }

  private boolean isCommitUrgentAfterVote(long voteMs) {
    Decision decision = launchDecision(createBranch("a", 0, 1));
    for (int count = 0; count < 20; count++) {
      commitRival("other-" + count);
    }
    assertThat(decision.commit()).isNotDone();
    assertThat(isBatchUrgent(remote)).isFalse();
    cluster.scheduler.advance(voteMs);
    remote.answerBatch(attempt -> createVote(attempt, CandidateStatus.RESERVED));
    return isBatchUrgent(home);
  }

  private Decision launchDecision(Branch... branches) {
    Decision decision = client.launch(ID, List.of(branches));
    home.acknowledge(QUORUM);
    remote.acknowledge(QUORUM);
    return decision;
  }

  /** Commits another decision with a lease on the home group's resource {@code name}. */
  private void commitRival(String name) {
    DecisionId id = new DecisionId("T01/g0", 0, "rival-" + rivalCount++);
    var outcome = startCommit(id, createBranch(name, 0));
    cluster.scheduler.advance(ROUND_MS);
    home.answerBatch(attempt -> createCommitted(attempt, 0));
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  /** Inspects the leader's batch, and leaves it to be answered. */
  private boolean isBatchUrgent(ScriptedGroup group) {
    List<Frame> frames = group.takeFrames(0, Frame.KindCase.SUBMIT);
    assertThat(frames).hasSize(1);
    group.replicas.get(0).frames.addAll(frames);
    return frames.get(0).getSubmit().getIsUrgent();
  }
}
