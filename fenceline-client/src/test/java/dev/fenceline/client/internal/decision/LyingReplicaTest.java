package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createCommitted;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createReleased;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createVote;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LyingReplicaTest extends ScriptedTestBase {
  @Test
  void ignoresForgedAndMisdirectedReplies() {
    var outcome = startCommit(createBranch("a", 0));
    ParsedBatch batch = home.takeBatch();
    Result genuine = createCommitted(getAttempt(batch), 0);
    Result.Builder otherDecision = genuine.toBuilder();
    otherDecision.getVerdictBuilder().getDecisionBuilder().setName("another");
    Result.Builder otherAttempt =
        createReleased(getAttempt(batch), ReleaseReason.CANCELLED).toBuilder();
    otherAttempt.getVerdictBuilder().setAttemptId(ByteString.copyFromUtf8("another"));
    Result.Builder replayedOutcome = genuine.toBuilder();
    replayedOutcome.getVerdictBuilder().setAttemptId(ByteString.copyFromUtf8("lost"));
    Result.Builder otherBatch = Result.newBuilder();
    otherBatch.getRefusedBuilder().getRefusalBuilder().setCode(ErrorCode.PERMISSION_DENIED);
    SubmitReply.Builder fourSigners = home.certify(batch, genuine);
    fourSigners.getProofBuilder().removeSignatures(4);
    SubmitReply.Builder repeatedSigner = home.certify(batch, genuine);
    repeatedSigner.getProofBuilder().setSignatures(4, repeatedSigner.getProof().getSignatures(3));
    SubmitReply.Builder alteredResult = home.certify(batch, otherDecision.build());
    alteredResult.getResultsBuilder(0).setResult(genuine.toByteString());

    for (SubmitReply.Builder lie :
        List.of(
            fourSigners,
            repeatedSigner,
            alteredResult,
            remote.certify(batch, genuine),
            home.certify(batch, genuine).clearResults(),
            home.certify(batch, otherDecision.build()),
            home.certify(batch, otherAttempt.build()),
            home.certify(batch, replayedOutcome.build()),
            home.certify(batch, otherBatch.build()))) {
      home.reply(0, lie);
      assertThat(outcome).isNotDone();
      assertThat(home.takeBatches(0)).allMatch(batch::equals);
    }
    assertThat(home.takeBatches(3)).containsExactly(batch);
    home.reply(3, home.certify(batch, genuine));
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void ignoresAReplyFromTheHistoryBeforeAnAcceptedRestore() {
    var outcome = startCommit(createBranch("a", 0));
    ParsedBatch batch = home.takeBatch();
    Result committed = createCommitted(getAttempt(batch), 0);
    cluster
        .environment
        .membership()
        .restoreChanges(
            List.of(
                MembershipChanges.signChange(
                    ScriptedCluster.CONFIG,
                    new DigestKeyring(Principal.OPERATOR),
                    MembershipChanges.createRestoreChange(0, 1_000, 0))));

    home.reply(0, home.certify(batch, committed));
    assertThat(outcome).isNotDone();
    home.epoch = 1_000;
    home.reply(3, home.certify(batch, committed));
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void ignoresAVoteThatAnotherGroupCertified() {
    startCluster(FORMAT_1_OPTIONS);
    assertThat(startCommit(createBranch("a", 1))).isNotDone();
    ParsedBatch batch = remote.takeBatch();
    Result vote = createVote(getAttempt(batch), CandidateStatus.RESERVED);
    remote.reply(0, cluster.groups.get(2).certify(batch, vote));
    assertThat(home.takeBatches(0)).isEmpty();
    remote.reply(1, remote.certify(batch, vote));
    assertThat(home.takeBatches(0)).hasSize(1);
  }

  @Test
  void survivesUnprovenRefusalsFromTwoReplicas() {
    var outcome = startCommit(createBranch("a", 0));
    ParsedBatch batch = home.takeBatch();
    SubmitReply.Builder refusal = SubmitReply.newBuilder().setBatchDigest(batch.digest());
    refusal.getRefusalBuilder().setCode(ErrorCode.PERMISSION_DENIED);
    for (int index : new int[] {0, 0, 0, 1}) {
      home.reply(index, refusal);
    }
    assertThat(home.takeBatches(2)).containsExactly(batch);
    home.reply(2, home.certify(batch, createCommitted(getAttempt(batch), 0)));
    assertThat(getResult(outcome)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void paysOneTimeoutForALeaderThatWithholdsReplies() {
    var outcome = startCommit(createBranch("a", 0));
    cluster.scheduler.advance(200);
    ParsedBatch batch = home.takeBatches(5).get(0);
    home.reply(5, home.certify(batch, createCommitted(getAttempt(batch), 0)));
    assertThat(outcome).isDone();
    assertThat(startCommit(new DecisionId("T01/g0", 0, "next"), createBranch("b", 0))).isNotDone();
    assertThat(home.takeBatches(5)).hasSize(1);
  }

  @Test
  void takesTheMedianOfTheReportedClocks() {
    assertThat(client.commit(ID, List.of(createBranch("a", 0)))).isNotDone();
    home.clockMs = Long.MAX_VALUE;
    home.acknowledge(0, 1);
    home.clockMs = 5000;
    home.acknowledge(2, 3, 4);
    assertThat(getAttempt(home.takeBatch()).findFence(0).getExpiryMs())
        .isEqualTo(5000 + Setting.ATTEMPT_LIFETIME_MS.getDefaultValue());
  }

  @Test
  void reportsAForkAndStopsTrustingTheGroup() {
    List<Evidence> evidence = new ArrayList<>();
    startCluster(getOptions().withEvidenceListener(evidence::add));
    var first = startCommit(createBranch("a", 0));
    home.answerBatch(attempt -> createCommitted(attempt, 0));
    var second = startCommit(createBranch("b", 0));
    home.answerBatch(attempt -> createCommitted(attempt, 0));
    assertThat(getResult(first)).isInstanceOf(Outcome.Committed.class);
    assertThat(((Outcome.Unknown) getResult(second)).reason()).contains("fork in group=0");
    assertThat(evidence).hasSize(1);
    assertThat(home.takeFrames(6, Frame.KindCase.EVIDENCE)).hasSize(1);
    var read = client.readResource("T01/g0/a");
    var third = startCommit(createBranch("c", 0));
    assertThat(getFailureCode(read)).isEqualTo(FencelineException.Code.GROUP_DISTRUSTED);
    assertThat(getFailureCode(third)).isEqualTo(FencelineException.Code.GROUP_DISTRUSTED);
  }
}
