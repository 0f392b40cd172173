package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.limit.MessageLimits;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.TimestampProof;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A structurally valid batch for one group. Its signature is checked separately. */
public record ParsedBatch(
    SignedBatch signed,
    ByteString digest,
    Principal sender,
    List<ParsedRequest> requests,
    TimestampProof timestampProof) {

  private static final Parser<RequestBatch> PARSER =
      DiscardUnknownFieldsParser.wrap(RequestBatch.parser());
  private static final MessageLimits BODY_LIMITS =
      MessageLimits.compileType(RequestBatch.getDescriptor());
  private static final MessageLimits REQUEST_LIMITS =
      MessageLimits.compileType(Request.getDescriptor());

  // Queues count a batch's bytes and requests. These two limit the objects that it holds for them;
  // no valid request comes near, except a configuration with many terminals.
  private static final int FREE_VALUES_PER_REQUEST = 8;
  private static final int MIN_BYTES_PER_VALUE = 5;

  /** A fence and its list of lease origins. */
  private static final int VALUES_PER_FENCE = 2;

  /** A request, with its attempt if it is a commit, reserve or resolve request. */
  public static final class ParsedRequest {
    private static final byte[] NO_REFERENCES = {};

    private final Request request;
    private final @Nullable ParsedAttempt attempt;
    private final Request.KindCase kind;
    private final List<Certificate> votes;
    private final Certificate ageProof;

    private long fenceEpoch;

    /** Bit n is set if candidate n has a part in the batch's group. */
    private int partMask;

    /** The number of candidates, or 0 if the request never needs parts. */
    private int candidateCount;

    private byte[] references = NO_REFERENCES;

    private ParsedRequest(int group, Request request, @Nullable ParsedAttempt attempt) {
      this.request = request;
      this.attempt = attempt;
      kind = request.getKindCase();
      votes = request.getCommit().getVotesList();
      ageProof =
          request.hasReserve()
              ? request.getReserve().getAgeProof()
              : request.getCommit().getAgeProof();
      GroupFence fence = attempt == null || request.hasResolve() ? null : attempt.findFence(group);
      if (attempt != null && fence != null) {
        fenceEpoch = fence.getEpoch();
        indexParts(group, attempt);
      }
    }

    public Request request() {
      return request;
    }

    public Request.KindCase getKind() {
      return kind;
    }

    /** Returns the votes of a commit request, and none for other requests. */
    public List<Certificate> getVotes() {
      return votes;
    }

    /**
     * Returns the default instance unless this is a commit or reserve request with an age proof.
     */
    public Certificate getAgeProof() {
      return ageProof;
    }

    public @Nullable ParsedAttempt attempt() {
      return attempt;
    }

    /**
     * Returns the number of candidates whose parts a block of {@code epoch} must supply. A request
     * for another epoch is fenced without reading them.
     */
    public int countSuppliedCandidates(long epoch) {
      return fenceEpoch == epoch ? candidateCount : 0;
    }

    /** Returns whether a candidate has a part in the batch's group. */
    public boolean hasPart(int candidateIndex) {
      return (partMask & 1 << candidateIndex) != 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ParsedRequest parsed && request.equals(parsed.request);
    }

    @Override
    public int hashCode() {
      return request.hashCode();
    }

    private void indexParts(int group, ParsedAttempt parsed) {
      candidateCount = parsed.getCandidateCount();
      byte[] buffer = new byte[candidateCount * RequiredParts.REFERENCE_BYTES];
      int length = 0;
      for (int index = 0; index < candidateCount; index++) {
        ByteString partDigest = parsed.findPartDigest(index, group);
        if (partDigest != null) {
          partMask |= 1 << index;
          parsed.getBranchId(index).copyTo(buffer, length);
          partDigest.copyTo(buffer, length + Digests.SIZE);
          length += RequiredParts.REFERENCE_BYTES;
        }
      }
      references = length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the batch is malformed, exceeds a limit or is for
   * another group.
   */
  public static ParsedBatch parseBatch(ClusterConfig config, int group, SignedBatch signed) {
    if (signed.getSerializedSize() > Limits.MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "the batch has %d bytes; the limit is %d"
              .formatted(signed.getSerializedSize(), Limits.MAX_BATCH_BYTES));
    }
    int valueCount;
    try {
      valueCount =
          BODY_LIMITS.checkMessage(signed.getBody().newCodedInput(), config.getProtocolVersion());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("invalid batch: " + exception.getMessage(), exception);
    }
    ParsedBatch batch = parseCertifiedBatch(config, group, signed);
    batch.checkMembershipChanges(config.log());
    int maxValueCount =
        FREE_VALUES_PER_REQUEST * batch.requests.size()
            + signed.getBody().size() / MIN_BYTES_PER_VALUE;
    if (config.getProtocolVersion().exemptsResolvedFencesFromValueLimit()) {
      maxValueCount += VALUES_PER_FENCE * batch.countResolvedFences();
    }
    if (valueCount > maxValueCount) {
      throw new IllegalArgumentException(
          "the batch has %d values; the limit for its size is %d"
              .formatted(valueCount, maxValueCount));
    }
    return batch;
  }

  /**
   * Fences are the only values of an attempt that can exceed its share of the limit. The batch that
   * reserved the attempt may have had other bytes to cover them, and its Resolve has none.
   */
  private int countResolvedFences() {
    int fenceCount = 0;
    for (ParsedRequest request : requests) {
      if (request.kind == Request.KindCase.RESOLVE && request.attempt != null) {
        fenceCount += request.attempt.attempt().getFencesCount();
      }
    }
    return fenceCount;
  }

  /** Returns whether a field of the batch needs a later protocol version than {@code version}. */
  public boolean needsLaterVersion(ProtocolVersion version) {
    return BODY_LIMITS.hasLaterField(signed.getBody(), version);
  }

  /**
   * Like {@link #parseBatch}, without the limits of the fields. A quorum may have accepted the
   * batch under other limits.
   */
  public static ParsedBatch parseCertifiedBatch(
      ClusterConfig config, int group, SignedBatch signed) {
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
              group,
              request,
              attempt == null ? null : ParsedAttempt.parseAttempt(config, attempt)));
    }
    return new ParsedBatch(
        signed,
        Digests.computeDigest(Digests.Domain.BATCH, signed.getBody()),
        Principal.decode(body.getSender()),
        requests,
        body.getTimestampProof());
  }

  /** Throws unless the sender's role in {@code group} allows the kind of every request. */
  public void checkRequestKinds(int group) throws RefusalException {
    SenderRole role =
        sender.isReplicaOf(group) ? SenderRole.GROUP_PEER : FrameLimits.getClientRole(sender);
    for (ParsedRequest request : requests) {
      if (REQUEST_LIMITS.isFieldForbidden(role, request.kind.getNumber())) {
        throw new RefusalException(
            ErrorCode.PERMISSION_DENIED,
            sender + " may not send a request of kind=" + request.kind);
      }
    }
  }

  /**
   * Returns whether it holds only other groups' results and membership changes, which carry their
   * own signatures.
   */
  public boolean isSelfCertifying() {
    for (ParsedRequest request : requests) {
      if (request.kind != Request.KindCase.CERTIFIED_RESULTS
          && request.kind != Request.KindCase.MEMBERSHIP_CHANGE) {
        return false;
      }
    }
    return sender.role() == Principal.Role.REPLICA;
  }

  public List<SignedChange> listMembershipChanges() {
    List<SignedChange> changes = new ArrayList<>(0);
    for (ParsedRequest request :
        sender.role() == Principal.Role.REPLICA ? requests : List.<ParsedRequest>of()) {
      if (request.kind == Request.KindCase.MEMBERSHIP_CHANGE) {
        changes.add(request.request().getMembershipChange());
      }
    }
    return changes;
  }

  /**
   * The transport delivers a change before any frame that holds it, so an unknown one is forged. It
   * may also be malformed, and so is not parsed.
   */
  private void checkMembershipChanges(MembershipLog log) {
    for (SignedChange change : listMembershipChanges()) {
      if (!log.listChangesAfter(0).contains(change)) {
        throw new IllegalArgumentException("membership_change is not in the membership log");
      }
    }
  }

  public boolean hasValidSignature(Keyring keyring) {
    return isSelfCertifying()
        || keyring.verify(sender, Keyring.Domain.BATCH, digest, signed.getSignature());
  }

  /** Lists the parts that a block of {@code epoch} supplies, in request and candidate order. */
  public RequiredParts listRequiredParts(long epoch) {
    int byteCount = 0;
    for (ParsedRequest request : requests) {
      byteCount += request.countSuppliedCandidates(epoch) == 0 ? 0 : request.references.length;
    }
    ByteBuffer references = ByteBuffer.allocate(byteCount);
    for (ParsedRequest request : requests) {
      if (request.countSuppliedCandidates(epoch) > 0) {
        references.put(request.references);
      }
    }
    return new RequiredParts(references.array());
  }
}
