package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A query that needs 5 matching answers, and goes through the log if 5 answers differ. */
final class QuorumRead extends PendingCall<ClusterOperations.QueryResult> {
  /** These replicas send the answer, and the others its digest. */
  private static final int FULL_ANSWER_COUNT = 2;

  /** How long the sixth and the seventh answer may take, if they could complete a match. */
  private static final long GRACE_NANOS = ClientContext.toNanos(10);

  /** The first retry also asks the replicas outside {@link GroupLink#readMask}. */
  private static final long FIRST_RETRY_NANOS = ClientContext.toNanos(40);

  private static final long MIN_RETRY_NANOS = ClientContext.toNanos(400);
  private static final long MAX_RETRY_NANOS = ClientContext.toNanos(3200);

  /** Over all reads of a client, because a faulty replica can answer each with a full frame. */
  private static final int MAX_UNMATCHED_ANSWER_BYTES = 64 << 20;

  /** An answer of this size is always retained. */
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  private final int group;
  private final Query query;
  private final @Nullable ByteString[] digests = new ByteString[Quorums.GROUP_SIZE];
  private final Map<ByteString, ByteString> answersByDigest = new HashMap<>();
  private final RefusalTally refusals = new RefusalTally();
  private long id;
  private int recipientMask;
  private int fullAnswerMask;
  private int answerCount;
  private boolean isRelayed;
  private long retryAtNanos;
  private long retryDelayNanos;
  private long orderAtNanos;
  private @Nullable Submission orderedRead;

  QuorumRead(ClientContext context, int group, Query query) {
    super(context, context.options.timeout());
    this.group = group;
    this.query = query;
  }

  @Override
  void onStart() {
    GroupLink link = context.getLink(group);
    FencelineException distrust = link.findDistrust();
    if (distrust != null) {
      fail(distrust);
      return;
    }
    id = context.createMessageId();
    link.reads.put(id, this);
    boolean mayRelay = link.relay.isAvailable();
    recipientMask = mayRelay ? GroupLink.ALL_REPLICAS : link.readMask;
    for (int offset = 0; offset < Quorums.GROUP_SIZE; offset++) {
      int index = Math.floorMod(id + offset, Quorums.GROUP_SIZE);
      if ((recipientMask & 1 << index) != 0
          && link.isConnected(index)
          && Integer.bitCount(fullAnswerMask) < FULL_ANSWER_COUNT) {
        fullAnswerMask |= 1 << index;
      }
    }
    if (Integer.bitCount(fullAnswerMask) < FULL_ANSWER_COUNT) {
      fullAnswerMask = -1;
    }
    isRelayed =
        mayRelay
            && link.relay.send(fullAnswerMask, createRequest(false))
            && link.relay.send(~fullAnswerMask, createRequest(true));
    if (!isRelayed) {
      sendRequests(recipientMask);
    }
    retryAtNanos =
        context.getNowNanos() + (isRelayed ? link.relay.computeTimeoutNanos() : FIRST_RETRY_NANOS);
  }

  /** Repeats the request directly, if it went only through the relay. */
  void bypassRelay() {
    if (isRelayed) {
      isRelayed = false;
      sendRequests(recipientMask);
    }
  }

  @Override
  void onTick(long nowNanos) {
    if (answerCount >= Quorums.QUORUM) {
      if (nowNanos - orderAtNanos >= 0) {
        orderRead();
      }
    } else if (nowNanos - retryAtNanos >= 0) {
      bypassRelay();
      int addedMask = GroupLink.ALL_REPLICAS & ~recipientMask;
      recipientMask = GroupLink.ALL_REPLICAS;
      sendRequests(retryDelayNanos == 0 ? addedMask : recipientMask);
      retryDelayNanos = Math.min(Math.max(MIN_RETRY_NANOS, 2 * retryDelayNanos), MAX_RETRY_NANOS);
      retryAtNanos = nowNanos + retryDelayNanos;
    }
  }

  @Override
  void onFinish() {
    context.getLink(group).reads.remove(id);
    answersByDigest.values().forEach(answer -> context.unmatchedAnswerBytes -= answer.size());
    answersByDigest.clear();
    if (orderedRead != null) {
      orderedRead.cancel();
    }
  }

  @Override
  String describeWait() {
    return orderedRead != null
        ? "an ordered read in group=" + group
        : "5 answers from group=%d (%d arrived)".formatted(group, answerCount);
  }

  void sendRequest(int replicaIndex) {
    if (digests[replicaIndex] == null && orderedRead == null) {
      context
          .getLink(group)
          .send(replicaIndex, createRequest((fullAnswerMask & 1 << replicaIndex) == 0));
    }
  }

  void onReply(int replicaIndex, ReadReply reply) {
    if (digests[replicaIndex] != null) {
      return;
    }
    if (reply.hasRefusal()) {
      if (refusals.addRefusal(replicaIndex, reply.getRefusal())
          && reply.getRefusal().getCode() != ErrorCode.UNAVAILABLE) {
        fail(RefusalTally.createFailure(group, reply.getRefusal()));
      }
      return;
    }
    ByteString digest = reply.getAnswerDigest();
    if (!reply.getAnswer().isEmpty()) {
      digest = Digests.computeDigest(Digests.Domain.ANSWER, reply.getAnswer());
      retainAnswer(digest, reply.getAnswer());
    }
    digests[replicaIndex] = digest;
    if (++answerCount == Quorums.QUORUM) {
      orderAtNanos = context.getNowNanos() + GRACE_NANOS;
    }
    ByteString answer =
        reply.getAnswer().isEmpty() ? answersByDigest.get(digest) : reply.getAnswer();
    int matchingMask = getMatchingMask(digest);
    if (answer != null && Integer.bitCount(matchingMask) >= Quorums.QUORUM) {
      while (Integer.bitCount(matchingMask) > Quorums.QUORUM) {
        matchingMask ^= Integer.highestOneBit(matchingMask);
      }
      context.getLink(group).readMask = matchingMask;
      completeMatched(answer);
    } else if (answerCount >= Quorums.QUORUM && !isMatchPossible()) {
      orderRead();
    }
  }

  /** A read whose matching answer was not retained goes through the log. */
  private void retainAnswer(ByteString digest, ByteString answer) {
    boolean hasCapacity =
        answer.size() <= SMALL_ANSWER_BYTES
            || context.unmatchedAnswerBytes + answer.size() <= MAX_UNMATCHED_ANSWER_BYTES;
    if (hasCapacity && answersByDigest.putIfAbsent(digest, answer) == null) {
      context.unmatchedAnswerBytes += answer.size();
    }
  }

  private Frame createRequest(boolean isDigestOnly) {
    return Frame.newBuilder()
        .setRead(
            ReadRequest.newBuilder().setRequestId(id).setQuery(query).setDigestOnly(isDigestOnly))
        .build();
  }

  private void sendRequests(int replicaMask) {
    for (int mask = replicaMask; mask != 0; mask &= mask - 1) {
      sendRequest(Integer.numberOfTrailingZeros(mask));
    }
  }

  private int getMatchingMask(ByteString digest) {
    int mask = 0;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      mask |= digest.equals(digests[index]) ? 1 << index : 0;
    }
    return mask;
  }

  private boolean isMatchPossible() {
    int outstandingCount = 0;
    int bestMatchCount = 0;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      ByteString digest = digests[index];
      if (digest != null) {
        bestMatchCount = Math.max(bestMatchCount, Integer.bitCount(getMatchingMask(digest)));
      } else if ((recipientMask & 1 << index) != 0 && context.getLink(group).isConnected(index)) {
        outstandingCount++;
      }
    }
    return outstandingCount > 0 && bestMatchCount + outstandingCount >= Quorums.QUORUM;
  }

  private void completeMatched(ByteString answer) {
    try {
      completeAnswer(Answer.parseFrom(answer), Optional.empty());
    } catch (InvalidProtocolBufferException exception) {
      orderRead();
    }
  }

  /** Five replicas have passed the read barrier, so any later point of the log is fresh enough. */
  private void orderRead() {
    if (orderedRead != null) {
      return;
    }
    context.getLink(group).readMask = GroupLink.ALL_REPLICAS;
    byte[] nonce = new byte[16];
    context.environment.random().nextBytes(nonce);
    OrderedRead read =
        OrderedRead.newBuilder().setQuery(query).setNonce(ByteString.copyFrom(nonce)).build();
    ByteString digest = Digests.computeDigest(Digests.Domain.ORDERED_READ, read.toByteString());
    orderedRead =
        new Submission(
            Request.newBuilder().setRead(read),
            List.of(),
            result -> result.getRead().getRequestDigest().equals(digest),
            (result, certificate) ->
                completeAnswer(result.getRead().getAnswer(), Optional.of(certificate)),
            (failure, isCertified) -> onOrderedReadRefused(failure));
    context.getLink(group).submitter.submit(orderedRead);
  }

  /** Other requests can exhaust a block's budget, so the read is ordered again after a backoff. */
  private void onOrderedReadRefused(FencelineException failure) {
    if (failure.getCode() != FencelineException.Code.RESOURCE_EXHAUSTED) {
      fail(failure);
      return;
    }
    orderedRead = null;
    retryDelayNanos = Math.min(Math.max(FIRST_RETRY_NANOS, 2 * retryDelayNanos), MAX_RETRY_NANOS);
    orderAtNanos = context.getNowNanos() + retryDelayNanos;
  }

  private void completeAnswer(Answer answer, Optional<Certificate> certificate) {
    if (answer.hasRefusal()) {
      fail(RefusalTally.createFailure(group, answer.getRefusal()));
    } else {
      complete(new ClusterOperations.QueryResult(answer, certificate));
    }
  }
}
