package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.ReadResult;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResumePruningRequest;
import dev.fenceline.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Executes the requests of a block and lists its results. */
final class BlockExecutor {
  /** Further ordered reads in a block are refused, so that its results fit in a frame. */
  private static final int MAX_READ_RESULT_BYTES = 1 << 20;

  /** The requests whose parts are resolved together, so that their cache misses overlap. */
  private static final int PREPARED_REQUEST_COUNT = 8;

  private record DeferredRead(ParsedBatch batch, int requestIndex, int resultIndex) {}

  private final GroupState state;
  private final Queries queries;
  private final HomeRequests home;
  private final ParticipantRequests participant;

  BlockExecutor(GroupState state, Queries queries) {
    this.state = state;
    this.queries = queries;
    this.home = new HomeRequests(state);
    this.participant = new ParticipantRequests(state);
  }

  List<ByteString> executeRequests(StateMachine.BlockInput block) {
    List<ByteString> results = new ArrayList<>();
    List<DeferredRead> reads = new ArrayList<>();
    List<byte[][]> parts = listRequestParts(block);
    for (ParsedBatch batch : block.batches()) {
      for (int index = 0; index < batch.requests().size(); index++) {
        ParsedBatch.ParsedRequest request = batch.requests().get(index);
        if (request.request().hasRead()) {
          reads.add(new DeferredRead(batch, index, results.size()));
        }
        if (results.size() % PREPARED_REQUEST_COUNT == 0) {
          prepareFirstParts(parts, results.size());
        }
        try {
          results.add(executeRequest(batch, index, parts.get(results.size())));
        } catch (RefusalException exception) {
          results.add(Results.encodeRefusal(batch.digest(), index, exception.getRefusal()));
        }
      }
    }
    state.resources.prepareParts(List.of());
    state.commitOrder.appendApplied(state.sequence, state.retention.getPrunedSequence(), results);
    if (!reads.isEmpty()) {
      answerReads(reads, results);
    }
    return results;
  }

  private List<byte[][]> listRequestParts(StateMachine.BlockInput block) {
    List<byte[][]> parts = new ArrayList<>();
    Iterator<byte[]> blockParts = block.parts().iterator();
    for (ParsedBatch batch : block.batches()) {
      for (ParsedBatch.ParsedRequest request : batch.requests()) {
        parts.add(takeParts(request, blockParts));
      }
    }
    return parts;
  }

  /** Most requests commit their first candidate. */
  private void prepareFirstParts(List<byte[][]> parts, int fromIndex) {
    List<byte[]> firstParts = new ArrayList<>(PREPARED_REQUEST_COUNT);
    for (byte[][] candidates :
        parts.subList(fromIndex, Math.min(fromIndex + PREPARED_REQUEST_COUNT, parts.size()))) {
      if (candidates.length > 0 && candidates[0] != null) {
        firstParts.add(candidates[0]);
      }
    }
    state.resources.prepareParts(firstParts);
  }

  /** Returns the request's part for each candidate; null where the block supplies none. */
  private byte[][] takeParts(ParsedBatch.ParsedRequest request, Iterator<byte[]> blockParts) {
    ParsedAttempt attempt = request.attempt();
    if (attempt == null || !request.requiresParts(state.group, state.epoch)) {
      return new byte[0][];
    }
    byte[][] parts = new byte[attempt.branchIds().size()][];
    for (int index = 0; index < parts.length; index++) {
      if (attempt.findPartDigest(index, state.group) != null) {
        parts[index] = blockParts.next();
      }
    }
    return parts;
  }

  private ByteString executeRequest(ParsedBatch batch, int index, byte[][] parts)
      throws RefusalException {
    Principal sender = batch.sender();
    ParsedBatch.ParsedRequest parsed = batch.requests().get(index);
    Request request = parsed.request();
    ParsedAttempt attempt = parsed.attempt();
    return switch (request.getKindCase()) {
      case COMMIT ->
          home.commitAttempt(sender, request.getCommit(), Objects.requireNonNull(attempt), parts);
      case RESERVE ->
          participant.reserveAttempt(
              sender, request.getReserve(), Objects.requireNonNull(attempt), parts);

      case RESOLVE -> home.resolveAttempt(sender, Objects.requireNonNull(attempt));
      case ABORT -> home.abortDecision(sender, request.getAbort().getDecision());
      case READ -> ByteString.EMPTY;

      case GET_WATERMARK ->
          participant.issueWatermark(sender, request.getGetWatermark().getHomeGroup());
      default -> {
        executeAcknowledgedRequest(sender, request);
        yield Results.encodeAcknowledgement(batch.digest(), index);
      }
    };
  }

  private void executeAcknowledgedRequest(Principal sender, Request request)
      throws RefusalException {
    switch (request.getKindCase()) {
      case FINALIZE -> participant.finalizeVerdict(request.getFinalize().getVerdict());
      case ACKNOWLEDGE -> recordAcknowledgement(sender, request.getAcknowledge().getSequence());
      case REPORT_WATERMARK -> recordWatermark(request.getReportWatermark().getWatermark());
      case ADVANCE_CLOCK ->
          Authorizer.checkRole(sender.isReplicaOf(state.group), sender, "advance the clock");
      case RESUME_PRUNING -> resumePruning(sender, request.getResumePruning());
      default ->
          throw new RefusalException(ErrorCode.INVALID_ARGUMENT, "the request has no known kind");
    }
  }

  /** Ordered reads see the state at the end of their block, when its history is indexed. */
  private void answerReads(List<DeferredRead> reads, List<ByteString> results) {
    state.outbox.putBlock(state.sequence, BlockResults.newBuilder().addAllResults(results).build());
    int resultBytes = 0;
    for (DeferredRead deferred : reads) {
      ParsedBatch batch = deferred.batch();
      ByteString result;
      try {
        if (resultBytes >= MAX_READ_RESULT_BYTES) {
          throw new RefusalException(
              ErrorCode.RESOURCE_EXHAUSTED,
              "the block's ordered reads exceed " + MAX_READ_RESULT_BYTES + " bytes");
        }
        OrderedRead read = batch.requests().get(deferred.requestIndex()).request().getRead();
        result = answerRead(batch.sender(), read);
      } catch (RefusalException exception) {
        result =
            Results.encodeRefusal(batch.digest(), deferred.requestIndex(), exception.getRefusal());
      }
      resultBytes += result.size();
      results.set(deferred.resultIndex(), result);
    }
  }

  private ByteString answerRead(Principal reader, OrderedRead read) throws RefusalException {
    queries.createBarrier(reader, read.getQuery());
    return Result.newBuilder()
        .setRead(
            ReadResult.newBuilder()
                .setRequestDigest(
                    Digests.computeDigest(Digests.Domain.ORDERED_READ, read.toByteString()))
                .setAnswer(queries.answerQuery(reader, read.getQuery())))
        .build()
        .toByteString();
  }

  private void recordAcknowledgement(Principal sender, long sequence) throws RefusalException {
    Authorizer.checkRole(state.authorizer.isConsumer(sender), sender, "acknowledge blocks");
    if (Long.compareUnsigned(sequence, state.sequence) >= 0) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          "sequence=" + Long.toUnsignedString(sequence) + " is not below " + state.sequence);
    }
    state.retention.recordAcknowledgement(sender.index(), sequence);
  }

  private void recordWatermark(Certificate certificate) throws RefusalException {
    CertificateVerifier.CertifiedResult certified =
        state.authorizer.verifyCertificate("watermark", certificate);
    Watermark watermark = certified.result().getWatermark();
    if (!certified.result().hasWatermark() || watermark.getHomeGroup() != state.group) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, "the certificate is no watermark for group=" + state.group);
    }
    state.retention.recordWatermark(
        certified.receipt().getGroup(), watermark.getSettledBeforeDate());
  }

  private void resumePruning(Principal sender, ResumePruningRequest request)
      throws RefusalException {
    Authorizer.checkRole(sender.equals(Principal.OPERATOR), sender, "resume pruning");
    state.retention.resumePruning(request.getPausedAtSequence());
  }
}
