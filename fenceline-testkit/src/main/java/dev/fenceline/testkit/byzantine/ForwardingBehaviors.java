package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Abuses of the votes and verdicts that groups send to each other. */
final class ForwardingBehaviors {
  private ForwardingBehaviors() {}

  /** Drops them in both directions, and so also reports that other leaders withhold them. */
  static final class Withholding implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      return frame.hasCertifiedResults() ? null : frame;
    }

    @Override
    public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
      return rewriteOutbound(connection, frame);
    }
  }

  /** Alters them in both directions, and submits forged releases to its own group. */
  record Tampering(Environment environment) implements ByzantineBehavior {
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.hasCertifiedResults()) {
        return frame;
      }
      RandomGenerator random = environment.random();
      environment
          .scheduler()
          .schedule(
              random.nextLong(MAX_DELAY_NANOS) >> random.nextInt(10), () -> connection.send(frame));
      return switch (random.nextInt(4)) {
        case 0 -> null;
        case 1 -> Forgeries.mutateField(frame, random);
        case 2 ->
            frame.toBuilder().setCertifiedResults(forgeResult(frame.getCertifiedResults())).build();
        default -> omitResults(frame);
      };
    }

    @Override
    public Frame rewriteInbound(Connection connection, Frame frame) {
      if (frame.getCertifiedResults().getProof().getReceiptsCount() == 0) {
        return frame;
      }
      Principal self = environment.keyring().getPrincipal();
      Submit.Builder submit =
          Submit.newBuilder()
              .setBatch(
                  Batches.wrapResults(self, List.of(forgeResult(frame.getCertifiedResults()))));
      int index = (self.index() + environment.random().nextInt(1, 7)) % Quorums.GROUP_SIZE;
      environment
          .network()
          .getConnection(Principal.ofReplica(self.group(), index))
          .send(Frame.newBuilder().setSubmit(submit).build());
      return omitResults(frame);
    }

    private Frame omitResults(Frame frame) {
      CertifiedResults.Builder results = frame.getCertifiedResults().toBuilder();
      if (results.getVerdictsCount() > 0 && environment.random().nextBoolean()) {
        results.removeVerdicts(environment.random().nextInt(results.getVerdictsCount()));
      }
      if (results.getVotesCount() > 0 && environment.random().nextBoolean()) {
        results.removeVotes(environment.random().nextInt(results.getVotesCount()));
      }
      return frame.toBuilder().setCertifiedResults(results).build();
    }

    /** Returns a false release or vote with a valid Merkle path, under the genuine signatures. */
    private static CertifiedResults forgeResult(CertifiedResults genuine) {
      List<IncludedResult> included =
          genuine.getVerdictsCount() > 0 ? genuine.getVerdictsList() : genuine.getVotesList();
      if (included.isEmpty() || genuine.getProof().getReceiptsCount() == 0) {
        return genuine;
      }
      Result.Builder result =
          Forgeries.parseOrDefault(Result.getDefaultInstance(), included.getFirst().getResult())
              .toBuilder();
      if (result.hasVerdict()) {
        result.getVerdictBuilder().getReleaseBuilder().setReason(ReleaseReason.CANCELLED);
      } else if (result.getVote().getCandidatesList().stream()
          .anyMatch(candidate -> candidate.getStatus() == CandidateStatus.RESERVED)) {
        result
            .getVoteBuilder()
            .clearCandidates()
            .getDeclinedBuilder()
            .setReason(ReleaseReason.EXPIRED);
      } else {
        result
            .getVoteBuilder()
            .getCandidatesBuilderList()
            .forEach(candidate -> candidate.setStatus(CandidateStatus.RESERVED));
      }
      ByteString bytes = result.build().toByteString();
      Receipt receipt =
          Forgeries.parseOrDefault(Receipt.getDefaultInstance(), genuine.getProof().getReceipts(0))
              .toBuilder()
              .setResultCount(1)
              .setResultsRoot(new MerkleTree(List.of(bytes)).getRoot())
              .build();
      CertifiedResults.Builder forged = genuine.toBuilder().clearVerdicts().clearVotes();
      forged.getProofBuilder().setReceipts(0, receipt.toByteString());
      (result.hasVerdict() ? forged.addVerdictsBuilder() : forged.addVotesBuilder())
          .setResult(bytes);
      return forged.build();
    }
  }
}
