package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.Results;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.List;
import java.util.function.Function;

/** Certifies results that other groups could have, in requests of a replica of this group. */
final class ForeignRequests {
  /** Above every epoch and sequence of a run, so that no restore or pin excludes the block. */
  private static final long FUTURE_POSITION = 1L << 40;

  private final ClusterConfig config;
  private final int group;
  private final Function<Principal, Keyring> keyrings;
  private long sequence = FUTURE_POSITION;

  ForeignRequests(ClusterConfig config, int group, Function<Principal, Keyring> keyrings) {
    this.config = config;
    this.group = group;
    this.keyrings = keyrings;
  }

  Request createWatermarkReport(int participant, long settledBeforeDate) {
    Result.Builder result = Result.newBuilder();
    result.getWatermarkBuilder().setHomeGroup(group).setSettledBeforeDate(settledBeforeDate);
    Request.Builder request = Request.newBuilder();
    request.getReportWatermarkBuilder().setWatermark(certifyResult(participant, result.build()));
    return request.build();
  }

  /** Requires an attempt whose home has given no other verdict on it. */
  Request createRelease(ParsedAttempt attempt) {
    return createVerdictRequest(attempt, Results.startVerdict(attempt).setRelease(Results.EXPIRED));
  }

  /** Requires that this group's {@code vote} has reserved the only part of the first candidate. */
  Request createCommit(ParsedAttempt attempt, Vote vote) {
    long proposal = vote.getProposedTimestamp();
    Verdict.Builder verdict =
        Results.startVerdict(attempt).setLastLeaseEnd(vote.getCandidates(0).getLastLeaseEnd());
    verdict
        .getOutcomeBuilder()
        .setKind(OutcomeKind.COMMITTED)
        .setAttemptId(attempt.id())
        .setBranchId(attempt.getBranchId(0))
        .setBranch(attempt.attempt().getCandidates(0))
        // Proposals are unique in this group, and no other group sees this commit.
        .setCommitTimestamp(proposal);
    return createVerdictRequest(attempt, verdict);
  }

  private Request createVerdictRequest(ParsedAttempt attempt, Verdict.Builder verdict) {
    Certificate certificate =
        certifyResult(attempt.homeGroup(), Result.newBuilder().setVerdict(verdict).build());
    Request.Builder request = Request.newBuilder();
    request
        .getCertifiedResultsBuilder()
        .setProof(certificate.getProof())
        .addVerdicts(certificate.getIncluded());
    return request.build();
  }

  private Certificate certifyResult(int source, Result result) {
    ByteString receipt =
        Receipt.newBuilder()
            .setClusterId(config.clusterId())
            .setGroup(source)
            .setEpoch(FUTURE_POSITION)
            .setSequence(++sequence)
            .setResultCount(1)
            .setResultsRoot(new MerkleTree(List.of(result.toByteString())).getRoot())
            .build()
            .toByteString();
    CommitProof.Builder proof = CommitProof.newBuilder().addReceipts(receipt);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      Keyring keyring = keyrings.apply(Principal.ofReplica(source, index));
      proof
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(keyring.sign(Keyring.Domain.COMMIT, receipt));
    }
    return CertificateVerifier.createCertificate(
        IncludedResult.newBuilder().setResult(result.toByteString()).build(), proof.build());
  }
}
