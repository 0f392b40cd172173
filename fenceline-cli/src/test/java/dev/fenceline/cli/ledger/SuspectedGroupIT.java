package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.fixture.SampleBranch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspectedGroupIT extends ScriptedGroupFixture {
  @Test
  void stopsAtTwoOutcomesThatRestOnVotesAndStaysStoppedAfterARestart() throws Exception {
    Path first = commitByVote("first");
    Path second = commitByVote("second");
    awaitDelivery();

    assertThat(runCommand("audit", "--directory", root, "--certificate", first, second).output())
        .contains("or a participant has forked");
    assertThat(operator.readStatus(0).join().hasEvidence()).isTrue();

    cluster.stopMember(SHARD);
    commitLine(group, 1);
    cluster.start(List.of(SHARD));
    await()
        .atMost(TIMEOUT)
        .until(() -> operator.readStatus(0).join().getStreamError().contains("forked"));
    assertThat(operator.readStatus(0).join().getSequence()).isEqualTo(2);
  }

  /** Returns the file of a format 2 certificate for another branch of one decision. */
  private Path commitByVote(String branchName) throws IOException {
    DecisionKey decision = SampleBranch.createDecision(directory.getConfig(), 0, "contested");
    Attempt.Builder attempt = Attempt.newBuilder().setDecision(decision).setIsParallel(true);
    attempt.addFencesBuilder();
    attempt
        .addCandidatesBuilder()
        .addPartsBuilder()
        .setDigest(Digests.computeDigest(Digests.Domain.PART, ByteString.copyFromUtf8(branchName)));
    ByteString bytes = attempt.build().toByteString();
    Result.Builder result = Result.newBuilder();
    result
        .getVoteBuilder()
        .setDecision(decision)
        .setAttemptId(Digests.computeDigest(Digests.Domain.ATTEMPT, bytes))
        .setProposedTimestamp(1)
        .addCandidatesBuilder()
        .setStatus(CandidateStatus.RESERVED);
    Certificate vote = group.createCertificate(group.appendBlock(result.build()), 0);
    return Files.writeString(
        root.resolve(branchName + ".json"),
        CertificateJson.formatCertificate(
                VoteCertificates.createCertificate(bytes, vote, List.of()))
            .toString());
  }
}
