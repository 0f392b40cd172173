package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.TimestampProof;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches whose timestamp proof has a signature that the group cannot verify yet. */
class TimestampProofTest {
  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void releasesOnlyTheAttemptsOfThatBatch(int group) {
    assertThat(submitAttempt(group, true).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    assertThat(submitAttempt(group, false).getReleaseReason().getNumber()).isZero();
  }

  @Test
  void ignoresTheProofUnderRulesVersion2() {
    cluster.groups.forEach(group -> group.rules = RulesVersion.V2);

    assertThat(submitAttempt(0, true).getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void ordersABatchAfterTheProvenCommitOfAGroupWhoseClockIsAhead() {
    cluster.getGroup(0).clockSkewMs = 1000;
    Reply commit = cluster.commitAttempt(cluster.createAttempt(postLine("T01/z0/account", 1)));

    assertThat(submitAttempt(1, commit.certificate()).getVote().getProposedTimestamp())
        .isGreaterThan(commit.getOutcome().getCommitTimestamp());
  }

  private Reply submitAttempt(int group, boolean hasUnknownSigner) {
    Certificate.Builder vote =
        cluster
            .reserveAttempt(2, cluster.createAttempt(postLine("T01/z2/account", 1)))
            .certificate()
            .toBuilder();
    if (hasUnknownSigner) {
      vote.getProofBuilder()
          .getSignaturesBuilder(0)
          .setSignature(ByteString.copyFromUtf8("by a later key"));
    }
    return submitAttempt(group, vote.build());
  }

  /** Sends a commit to group 0, or a reservation to group 1. */
  private Reply submitAttempt(int group, Certificate proof) {
    Attempt attempt = cluster.createAttempt(postLine("T01/z" + group + "/account", 1));
    Request request =
        group == 0
            ? TestCluster.createCommit(attempt, null, List.of())
            : TestCluster.createReserve(attempt, null);
    Batches.Signed signed =
        Batches.signBatch(
            new DigestKeyring(Principal.ofCoordinator(attempt.getCoordinator())),
            group,
            List.of(request),
            0,
            TimestampProof.newBuilder().setTimestamp(Long.MAX_VALUE).setVerdict(proof).build());
    return cluster
        .getGroup(group)
        .executeBlock(List.of(ParsedBatch.parseBatch(cluster.config, group, signed.batch())))
        .getFirst();
  }
}
