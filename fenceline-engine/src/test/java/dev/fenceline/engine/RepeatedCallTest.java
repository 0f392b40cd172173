package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.createCommit;
import static dev.fenceline.engine.TestCluster.createReserve;
import static dev.fenceline.engine.TestCluster.getSender;
import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A debit of 50 is blocked at its home. The account then drains, and is refilled to 1,000. */
class RepeatedCallTest {
  private static final String ACCOUNT = "T01/z0/account";
  private static final String BERTH = "T01/z1/berth";

  private final TestCluster cluster = new TestCluster();
  private Attempt firstAttempt;
  private Reply firstRelease;

  @BeforeEach
  void blockDebitAndRefillAccount() {
    cluster.commitEffects(postLine(ACCOUNT, 100));
    Attempt rival =
        cluster.createAttempt(
            cluster.createDecision().toBuilder().setHome("T01/z2").build(),
            List.of(List.of(postLine(ACCOUNT, -100, 0))));
    Reply rivalVote = cluster.reserveAttempt(0, rival);
    firstAttempt =
        cluster.createAttempt(postLine(ACCOUNT, -50, 0), acquireLease(BERTH, 0, 10)).toBuilder()
            .setCallId(1)
            .build();
    firstRelease = cluster.commitAttempt(firstAttempt, cluster.reserveAttempt(1, firstAttempt));
    assertThat(firstRelease.getReleaseReason()).isEqualTo(ReleaseReason.CONTENDED);
    cluster.finalizeVerdict(1, firstRelease);
    cluster.finalizeVerdict(0, cluster.commitAttempt(rival, rivalVote));
    cluster.timeMs += 1000;
    cluster.commitEffects(postLine(ACCOUNT, 1000));
  }

  @Test
  void commitsSecondCallThatIsFirstBlockedAtParticipant() {
    Attempt berthRival = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.reserveAttempt(1, berthRival);
    Attempt secondCall = cluster.createRetry(firstAttempt).toBuilder().setCallId(2).build();
    Reply ageProof = cluster.reserveAttempt(1, secondCall);
    assertThat(ageProof.listStatuses()).containsExactly(CandidateStatus.BLOCKED);
    cluster.cancelAttempt(berthRival);

    DecisionOutcome outcome = retryAttempt(secondCall, ageProof);
    assertThat(outcome.getKind()).as("%s", outcome).isEqualTo(OutcomeKind.COMMITTED);
    assertThat(cluster.getGroup(0).readResource(ACCOUNT).getBalance()).isEqualTo(950);
  }

  @Test
  void rejectsFirstCallOnBalanceThatOccurredDuringIt() {
    assertThat(retryAttempt(firstAttempt, firstRelease).getKind()).isEqualTo(OutcomeKind.REJECTED);
  }

  private DecisionOutcome retryAttempt(Attempt attempt, Reply ageProof) {
    Attempt retry = cluster.createRetry(attempt);
    Reply vote =
        cluster.getGroup(1).submitRequest(getSender(retry), createReserve(retry, ageProof));
    return cluster
        .getHome(retry)
        .submitRequest(getSender(retry), createCommit(retry, ageProof, List.of(vote)))
        .getOutcome();
  }
}
