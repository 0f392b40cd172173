package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A structurally valid batch for one group. Its signature is checked separately. */
public record ParsedBatch(
    SignedBatch signed, ByteString digest, Principal sender, List<ParsedRequest> requests) {

  private static final Parser<RequestBatch> PARSER =
      DiscardUnknownFieldsParser.wrap(RequestBatch.parser());

  /** A request, with its attempt if it is a commit, reserve or resolve request. */
  public record ParsedRequest(Request request, @Nullable ParsedAttempt attempt) {
    /**
     * Returns whether a block of {@code epoch} must supply this request's parts in {@code group}. A
     * request for another epoch is fenced without reading them.
     */
    public boolean requiresParts(int group, long epoch) {
      GroupFence fence = attempt == null || request.hasResolve() ? null : attempt.findFence(group);
      return fence != null && fence.getEpoch() == epoch;
    }
  }

  /** A part that a block must supply. */
  public record RequiredPart(ByteString branchId, ByteString digest) {}

  /** Throws {@link IllegalArgumentException} if the batch is malformed or for another group. */
  public static ParsedBatch parseBatch(ClusterConfig config, int group, SignedBatch signed) {
    if (signed.getSerializedSize() > Limits.MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "the batch has %d bytes; the limit is %d"
              .formatted(signed.getSerializedSize(), Limits.MAX_BATCH_BYTES));
    }
    RequestBatch body;
    try {
      body = PARSER.parseFrom(signed.getBody());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed batch: " + exception.getMessage(), exception);
    }
    if (body.getGroup() != group) {
      throw new IllegalArgumentException(
          "the batch is for group=%d; expected %d".formatted(body.getGroup(), group));
    }
    if (body.getRequestsCount() < 1 || body.getRequestsCount() > Limits.MAX_REQUESTS_PER_BATCH) {
      throw new IllegalArgumentException(
          "request count=%d; expected 1 to %d"
              .formatted(body.getRequestsCount(), Limits.MAX_REQUESTS_PER_BATCH));
    }
    List<ParsedRequest> requests = new ArrayList<>(body.getRequestsCount());
    for (Request request : body.getRequestsList()) {
      if (request.getCommit().getVotesCount() > Limits.MAX_GROUPS_PER_ATTEMPT) {
        throw new IllegalArgumentException(
            "vote count=%d exceeds %d"
                .formatted(request.getCommit().getVotesCount(), Limits.MAX_GROUPS_PER_ATTEMPT));
      }
      ByteString attempt =
          switch (request.getKindCase()) {
            case COMMIT -> request.getCommit().getAttempt();
            case RESERVE -> request.getReserve().getAttempt();
            case RESOLVE -> request.getResolve().getAttempt();
            default -> null;
          };
      requests.add(
          new ParsedRequest(
              request, attempt == null ? null : ParsedAttempt.parseAttempt(config, attempt)));
    }
    return new ParsedBatch(
        signed,
        Digests.computeDigest(Digests.Domain.BATCH, signed.getBody()),
        Principal.decode(body.getSender()),
        requests);
  }

  public boolean hasValidSignature(Keyring keyring) {
    return keyring.verify(sender, Keyring.Domain.BATCH, digest, signed.getSignature());
  }

  /** Lists the parts that a block of {@code epoch} supplies, in request and candidate order. */
  public List<RequiredPart> listRequiredParts(int group, long epoch) {
    List<RequiredPart> required = new ArrayList<>();
    for (ParsedRequest request : requests) {
      ParsedAttempt attempt = request.attempt();
      if (attempt != null && request.requiresParts(group, epoch)) {
        for (int index = 0; index < attempt.branchIds().size(); index++) {
          ByteString partDigest = attempt.findPartDigest(index, group);
          if (partDigest != null) {
            required.add(new RequiredPart(attempt.branchIds().get(index), partDigest));
          }
        }
      }
    }
    return required;
  }
}
