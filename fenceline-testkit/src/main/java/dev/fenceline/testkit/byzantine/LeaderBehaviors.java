package dev.fenceline.testkit.byzantine;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Abuses of the leader's power over what is ordered, and when. */
final class LeaderBehaviors {
  private LeaderBehaviors() {}

  /**
   * Reverses the ranking of each attempt, or aborts its decision if it has one candidate, and
   * alters other groups' receipts. It proposes the altered batches as the leader, and forwards them
   * as a follower.
   */
  static final class PickWinner implements ByzantineBehavior {
    private final Environment environment;

    PickWinner(Environment environment) {
      this.environment = environment;
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      Frame.Builder altered = frame.toBuilder();
      if (frame.hasSubmit()) {
        altered.getSubmitBuilder().setBatch(alterBatch(frame.getSubmit().getBatch()));
      } else if (frame.getConsensus().hasProposal()) {
        BlockData.Builder data =
            altered.getConsensusBuilder().getProposalBuilder().getDataBuilder();
        Block block = Forgeries.parseOrDefault(Block.getDefaultInstance(), data.getBlock());
        BlockPayload original =
            Forgeries.parseOrDefault(BlockPayload.getDefaultInstance(), block.getPayload());
        BlockPayload.Builder payload = original.toBuilder().clearBatches();
        original.getBatchesList().forEach(batch -> payload.addBatches(alterBatch(batch)));
        data.setBlock(
            block.toBuilder().setPayload(payload.build().toByteString()).build().toByteString());
      }
      return altered.build();
    }

    /** Keeps the coordinator's signature, or signs with this replica's key, by the batch's hash. */
    private SignedBatch alterBatch(SignedBatch signed) {
      RequestBatch body =
          Forgeries.parseOrDefault(RequestBatch.getDefaultInstance(), signed.getBody());
      List<Request> requests =
          body.getRequestsList().stream().map(PickWinner::alterRequest).toList();
      if (signed.getBody().hashCode() % 2 == 0) {
        return Batches.signBatch(environment.keyring(), body.getGroup(), requests).batch();
      }
      return signed.toBuilder()
          .setBody(body.toBuilder().clearRequests().addAllRequests(requests).build().toByteString())
          .build();
    }

    private static Request alterRequest(Request request) {
      if (request.getCertifiedResults().getProof().getReceiptsCount() == 1) {
        Request.Builder altered = request.toBuilder();
        CommitProof.Builder proof = altered.getCertifiedResultsBuilder().getProofBuilder();
        Receipt receipt =
            Forgeries.parseOrDefault(Receipt.getDefaultInstance(), proof.getReceipts(0));
        proof.setReceipts(
            0, receipt.toBuilder().setResultsRoot(receipt.getBlockHash()).build().toByteString());
        return altered.build();
      }
      if (!request.hasCommit()) {
        return request;
      }
      Attempt attempt =
          Forgeries.parseOrDefault(Attempt.getDefaultInstance(), request.getCommit().getAttempt());
      if (attempt.getCandidatesCount() < 2) {
        return Request.newBuilder()
            .setAbort(AbortRequest.newBuilder().setDecision(attempt.getDecision()))
            .build();
      }
      Attempt reversed =
          attempt.toBuilder()
              .clearCandidates()
              .addAllCandidates(attempt.getCandidatesList().reversed())
              .build();
      return Request.newBuilder()
          .setCommit(request.getCommit().toBuilder().setAttempt(reversed.toByteString()))
          .build();
    }
  }

  /** Ignores the batches of coordinator 0, and serves everyone else. */
  static final class Censorship implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
      if (!frame.hasSubmit()) {
        return frame;
      }
      RequestBatch body =
          Forgeries.parseOrDefault(
              RequestBatch.getDefaultInstance(), frame.getSubmit().getBatch().getBody());
      return body.getSender() == Principal.ofCoordinator(0).encode() ? null : frame;
    }
  }

  /**
   * Refuses every batch that comes from its sender. It orders forwarded ones, so it stays leader.
   */
  static final class FalseOverload implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
      if (!frame.hasSubmit() || frame.getSubmit().getForwardedAtSequence() != 0) {
        return frame;
      }
      SubmitReply.Builder reply =
          SubmitReply.newBuilder()
              .setBatchDigest(
                  Digests.computeDigest(
                      Digests.Domain.BATCH, frame.getSubmit().getBatch().getBody()));
      reply.getRefusalBuilder().setCode(ErrorCode.RESOURCE_EXHAUSTED);
      connection.send(Frame.newBuilder().setSubmitReply(reply).build());
      return null;
    }
  }

  /** Delays each of its agreement messages. */
  record Slowness(Scheduler scheduler, long delayNanos) implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.hasConsensus()) {
        return frame;
      }
      scheduler.schedule(delayNanos, () -> connection.send(frame));
      return null;
    }
  }
}
