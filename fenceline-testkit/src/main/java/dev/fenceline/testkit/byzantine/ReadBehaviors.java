package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConflictingReceipts;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** False claims about committed state. */
final class ReadBehaviors {
  private ReadBehaviors() {}

  /** Returns a reply that shows the initial state. */
  static Frame createStaleReply(ReadRequest request) {
    Answer.Builder answer = Answer.newBuilder();
    switch (request.getQuery().getKindCase()) {
      case RESOURCE -> answer.setResource(ResourceAnswer.getDefaultInstance());
      case HISTORY -> answer.setHistory(HistoryAnswer.getDefaultInstance());
      case OUTCOME -> answer.setOutcome(OutcomeAnswer.getDefaultInstance());
      default -> answer.setAppliedEffects(AppliedEffectsAnswer.getDefaultInstance());
    }
    return createReply(request.getRequestId(), answer);
  }

  private static Frame createReply(long requestId, Answer.Builder answer) {
    ByteString bytes = answer.build().toByteString();
    return Frame.newBuilder()
        .setReadReply(
            ReadReply.newBuilder()
                .setRequestId(requestId)
                .setAnswer(bytes)
                .setAnswerDigest(Digests.computeDigest(Digests.Domain.ANSWER, bytes)))
        .build();
  }

  /** Returns an empty last page, which also passes a barrier, or claims an expiry. */
  private static Frame createFalsePage(long requestId) {
    if (requestId % 3 != 0) {
      return createReply(requestId, Answer.newBuilder().setScan(ScanAnswer.getDefaultInstance()));
    }
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getReadReplyBuilder()
        .setRequestId(requestId)
        .getRefusalBuilder()
        .setCode(ErrorCode.SNAPSHOT_EXPIRED);
    return frame.build();
  }

  /** Answers every read at once with the initial state, so that two liars always match. */
  static final class StaleReads implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
      if (frame.hasScan()) {
        connection.send(createFalsePage(frame.getScan().getRequestId()));
        return null;
      }
      if (!frame.hasRead()) {
        return frame;
      }
      connection.send(createStaleReply(frame.getRead()));
      return null;
    }
  }

  /** Leaves a result, a block or the proof out of a consumer's stream, and hides the head. */
  static final class OmitResults implements ByzantineBehavior {
    private final RandomGenerator random;

    OmitResults(Environment environment) {
      this.random = environment.random();
    }

    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      if (frame.hasStatusReply() && connection.getPeer().role() == Principal.Role.CONSUMER) {
        return Frame.newBuilder()
            .setStatusReply(frame.getStatusReply().toBuilder().clearHead())
            .build();
      }
      if (frame.getStreamPage().getBlocksCount() == 0) {
        return frame;
      }
      StreamPage.Builder page = frame.getStreamPage().toBuilder();
      int blockIndex = random.nextInt(page.getBlocksCount());
      switch (random.nextInt(4)) {
        case 0 -> page.removeBlocks(blockIndex);
        case 1 -> omitLastResult(page.getBlocksBuilder(blockIndex));
        case 2 -> {
          omitLastResult(page.getBlocksBuilder(blockIndex));
          page.clearProof();
        }
        default -> {
          return null;
        }
      }
      return Frame.newBuilder().setStreamPage(page).build();
    }

    /** Half the time it also recomputes the root, so that only the proof exposes the omission. */
    private void omitLastResult(BlockResults.Builder block) {
      List<ByteString> kept =
          List.copyOf(block.getResultsList().subList(0, Math.max(0, block.getResultsCount() - 1)));
      block.clearResults().addAllResults(kept);
      if (random.nextBoolean()) {
        block.setReceipt(
            Forgeries.parseTrusted(Receipt.parser(), block.getReceipt()).toBuilder()
                .setResultCount(kept.size())
                .setResultsRoot(new MerkleTree(kept).getRoot())
                .build()
                .toByteString());
      }
    }
  }

  /** Sends clients certificates that are forged, or genuine but for another request. */
  static final class FalseCertificates implements ByzantineBehavior {
    private final Environment environment;
    private SubmitReply previousReply = SubmitReply.getDefaultInstance();

    FalseCertificates(Environment environment) {
      this.environment = environment;
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      SubmitReply genuine = frame.getSubmitReply();
      if (!genuine.hasProof()) {
        return frame;
      }
      SubmitReply.Builder reply =
          switch (environment.random().nextInt(3)) {
            case 0 -> previousReply.toBuilder().setBatchDigest(genuine.getBatchDigest());
            case 1 ->
                genuine.toBuilder()
                    .clearResults()
                    .addAllResults(genuine.getResultsList().reversed());
            default -> forgeAborts(connection, genuine);
          };
      previousReply = genuine;
      return Frame.newBuilder().setSubmitReply(reply).build();
    }

    /** Turns each verdict into an abort, and offers the forged proof as evidence of a fork. */
    private SubmitReply.Builder forgeAborts(Connection connection, SubmitReply genuine) {
      List<ByteString> results = new ArrayList<>();
      for (IncludedResult included : genuine.getResultsList()) {
        Result.Builder result =
            Forgeries.parseTrusted(Result.parser(), included.getResult()).toBuilder();
        if (result.hasVerdict()) {
          result
              .getVerdictBuilder()
              .setOutcome(DecisionOutcome.newBuilder().setKind(OutcomeKind.ABORTED));
        }
        results.add(result.build().toByteString());
      }
      MerkleTree tree = new MerkleTree(results);
      Receipt receipt =
          Forgeries.parseTrusted(Receipt.parser(), genuine.getProof().getReceipts(0)).toBuilder()
              .setResultsRoot(tree.getRoot())
              .setResultCount(results.size())
              .build();
      CommitProof proof =
          Forgeries.forgeProof(environment.keyring(), receipt, environment.random());
      SubmitReply.Builder reply = genuine.toBuilder().clearResults().setProof(proof);
      for (int index = 0; index < results.size(); index++) {
        reply
            .addResultsBuilder()
            .setResult(results.get(index))
            .setIndex(index)
            .setMerklePath(tree.getPath(index));
      }
      ConflictingReceipts.Builder conflict =
          ConflictingReceipts.newBuilder().setFirst(genuine.getProof()).setSecond(proof);
      connection.send(
          Frame.newBuilder().setEvidence(Evidence.newBuilder().setReceipts(conflict)).build());
      return reply;
    }
  }
}
