package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Forwarded votes, and verdicts in bulk. Group 0 is the home. */
final class ForeignResultsTest {
  private static final Effect HOME_LEASE = acquireLease("T01/z0/berth", 0, 10);
  private static final Effect FIRST_LEASE = acquireLease("T01/z1/berth", 0, 10);
  private static final Effect SECOND_LEASE = acquireLease("T01/z2/berth", 0, 10);

  private final TestCluster cluster = new TestCluster();

  @Test
  void recordsNothingUntilOneBlockHoldsEveryVote() {
    Attempt attempt = forwardVotes(cluster.createAttempt(FIRST_LEASE, SECOND_LEASE));
    Certificate first = cluster.reserveAttempt(1, attempt).certificate();
    Certificate second = cluster.reserveAttempt(2, attempt).certificate();
    Certificate forged =
        second.toBuilder().setIncluded(first.getIncluded().toBuilder().setIndex(1)).build();

    for (List<Certificate> votes :
        List.of(List.<Certificate>of(), List.of(first), List.of(second), List.of(first, forged))) {
      Verdict verdict = commitAttempt(attempt, votes);
      assertThat(verdict.getDecision()).isEqualTo(attempt.getDecision());
      assertThat(verdict.getStateCase()).isEqualTo(Verdict.StateCase.STATE_NOT_SET);
    }

    assertThat(commitAttempt(attempt, List.of(first, second)).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void releasesABlockedAttemptAlthoughTheHomeCouldPassOverTheCandidate() {
    cluster.commitEffects(HOME_LEASE);
    cluster.reserveAttempt(1, cluster.createAttempt(FIRST_LEASE));
    Attempt attempt =
        forwardVotes(
            cluster.createAttempt(
                cluster.createDecision(),
                List.of(List.of(HOME_LEASE, FIRST_LEASE), List.of(SECOND_LEASE))));

    Verdict verdict =
        commitAttempt(
            attempt,
            List.of(
                cluster.reserveAttempt(1, attempt).certificate(),
                cluster.reserveAttempt(2, attempt).certificate()));

    assertThat(verdict.getRelease().getReason()).isEqualTo(ReleaseReason.CONTENDED);
  }

  @Test
  void appliesTheValidVerdictsBesideAnInvalidOne() {
    Attempt attempt = cluster.createAttempt(FIRST_LEASE);
    Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    Request.Builder request = TestCluster.createFinalize(verdict).toBuilder();
    request.getCertifiedResultsBuilder().addVerdicts(0, IncludedResult.getDefaultInstance());

    assertThat(
            cluster
                .getGroup(1)
                .submitRequest(Principal.ofReplica(1, 0), request.build())
                .result()
                .hasRefused())
        .isTrue();
    assertThat(cluster.getGroup(1).appliedResults).hasSize(1);
  }

  private static Attempt forwardVotes(Attempt attempt) {
    return attempt.toBuilder().setAreVotesForwarded(true).build();
  }

  private Verdict commitAttempt(Attempt attempt, List<Certificate> votes) {
    TestGroup home = cluster.getGroup(0);
    List<ParsedBatch> batches = new ArrayList<>();
    for (Certificate vote : votes) {
      batches.add(
          home.createBatch(
              Principal.ofReplica(0, 0),
              Request.newBuilder()
                  .setCertifiedResults(
                      CertifiedResults.newBuilder()
                          .setProof(vote.getProof())
                          .addVotes(vote.getIncluded()))
                  .build()));
    }
    batches.add(
        home.createBatch(
            TestCluster.getSender(attempt), TestCluster.createCommit(attempt, null, List.of())));
    return home.executeBlock(batches).get(votes.size()).result().getVerdict();
  }
}
