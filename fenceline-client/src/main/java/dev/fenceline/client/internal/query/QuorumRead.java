package dev.fenceline.client.internal.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.client.internal.group.ReadBacklog;
import dev.fenceline.client.internal.group.RefusalTally;
import dev.fenceline.client.internal.group.Route;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A query that needs 5 matching answers, and goes through the log if 5 answers differ. */
final class QuorumRead extends PendingCall<ClusterOperations.QueryResult> {
  /** These replicas send the answer, and the others its digest. */
  private static final int FULL_ANSWER_COUNT = 2;

  /** Over all reads of a client, because a faulty replica can answer each with a full frame. */
  private static final int MAX_UNMATCHED_ANSWER_BYTES = 64 << 20;

  /** An answer of this size is always retained. */
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  private final class ReadExchange extends PendingRequest {
    /** By replica index: the latest direct copy, while it has no reply. */
    private final ReadBacklog.@Nullable Transmission[] transmissions =
        new ReadBacklog.Transmission[Quorums.GROUP_SIZE];

    @Override
    protected void sendToReplica(int replicaIndex) {
      ReadBacklog backlog = getSession().readBacklogs.get(replicaIndex);
      if (needsAnswer(replicaIndex) && backlog.tryAdmitRead()) {
        Frame request = createRequest((fullAnswerMask & 1 << replicaIndex) == 0);
        boolean isSent = getSession().router.sendFrame(replicaIndex, request);
        transmissions[replicaIndex] = isSent ? backlog.recordTransmission(id) : null;
      }
    }

    @Override
    protected boolean mayBeLost(int replicaIndex) {
      ReadBacklog.Transmission previous = transmissions[replicaIndex];
      return needsAnswer(replicaIndex)
          && (previous == null
              || getSession().readBacklogs.get(replicaIndex).tryRetransmit(previous));
    }

    private boolean needsAnswer(int replicaIndex) {
      return digests[replicaIndex] == null && orderedRead == null;
    }

    @Override
    protected void onReply(int replicaIndex, Frame frame) {
      if (frame.hasReadReply() && digests[replicaIndex] == null) {
        transmissions[replicaIndex] = null;
        addReply(replicaIndex, frame.getReadReply());
      }
    }

    @Override
    protected void onDistrust(FencelineException failure) {
      fail(failure);
    }
  }

  private final Environment environment;
  private final GroupSessions sessions;
  private final AtomicLong unmatchedAnswerBytes;
  private final int group;
  private final Query query;
  private final @Nullable ByteString[] digests = new ByteString[Quorums.GROUP_SIZE];
  private final Map<ByteString, ByteString> answersByDigest = new HashMap<>();
  private final RefusalTally refusals = new RefusalTally();
  private final long id;
  private final boolean hasDefaultTimeout;
  private int fullAnswerMask;
  private int answerCount;

  private long retryDelayNanos;
  private long orderAtNanos;
  private @Nullable Submission orderedRead;

  /** Set after a full disk has refused {@link #orderedRead}. Late answers can still match. */
  private boolean isRepeatDue;

  /** {@code unmatchedAnswerBytes} is the size of the answers that all pending reads retain. */
  QuorumRead(
      Environment environment,
      GroupSessions sessions,
      AtomicLong unmatchedAnswerBytes,
      int group,
      Query query,
      boolean hasDefaultTimeout) {
    this.hasDefaultTimeout = hasDefaultTimeout;
    this.environment = environment;
    this.sessions = sessions;
    this.unmatchedAnswerBytes = unmatchedAnswerBytes;
    this.id = sessions.createMessageId();
    this.group = group;
    this.query = query;
  }

  @Override
  protected int getAwaitedGroup() {
    return group;
  }

  @Override
  protected void onStart() {
    GroupSession session = getSession();
    FencelineException distrust = session.health.findDistrust();
    if (distrust != null) {
      fail(distrust);
      return;
    }

    if (session.router.isRelayAvailable()) {
      // The relay forwards the first 5 replies together, and its own is among them.
      fullAnswerMask = 1 << session.view.getLeaderIndex();
    }
    for (int offset = 0; offset < Quorums.GROUP_SIZE; offset++) {
      int index = Math.floorMod(id + offset, Quorums.GROUP_SIZE);
      if (session.health.isConnected(index)
          && Integer.bitCount(fullAnswerMask) < FULL_ANSWER_COUNT) {
        fullAnswerMask |= 1 << index;
      }
    }
    if (Integer.bitCount(fullAnswerMask) < FULL_ANSWER_COUNT) {
      fullAnswerMask = -1;
    }
    if (session.router.relayFrame(fullAnswerMask, createRequest(false), /* isUrgent= */ true)
        && session.router.relayFrame(~fullAnswerMask, createRequest(true), /* isUrgent= */ true)) {
      session.requests.addRequest(id, new ReadExchange(), Route.RELAY);
    } else {
      session.requests.sendRequest(id, new ReadExchange());
    }
  }

  @Override
  protected void onTick(long nowNanos) {
    if (answerCount < Quorums.QUORUM || nowNanos - orderAtNanos < 0) {
      return;
    }
    if (isRepeatDue) {
      repeatRead();
    } else {
      orderRead();
    }
  }

  @Override
  protected void interrupt(FencelineException cause) {
    // The latency of a link alone can exceed a shorter timeout.
    if (hasDefaultTimeout) {
      getSession().readBacklogs.forEach(backlog -> backlog.recordExpiry(id));
    }
    super.interrupt(cause);
  }

  @Override
  protected void onFinish() {
    getSession().requests.removeRequest(id);
    releaseAnswers();
    if (orderedRead != null) {
      orderedRead.cancel();
    }
  }

  @Override
  protected String describeWait() {
    return orderedRead != null
        ? "an ordered read in group=" + group
        : "5 answers from group=%d (%d arrived)".formatted(group, answerCount);
  }

  private void releaseAnswers() {
    answersByDigest.values().forEach(answer -> unmatchedAnswerBytes.addAndGet(-answer.size()));
    answersByDigest.clear();
  }

  /** Asks all replicas again, each for its whole answer. */
  private void repeatRead() {
    isRepeatDue = false;
    orderedRead = null;
    releaseAnswers();
    Arrays.fill(digests, null);
    answerCount = 0;
    fullAnswerMask = -1;
    getSession().requests.sendRequest(id, new ReadExchange());
  }

  private GroupSession getSession() {
    return sessions.getSession(group);
  }

  private void addReply(int replicaIndex, ReadReply reply) {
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
      // The sixth and the seventh answer may still complete a match.
      orderAtNanos = environment.scheduler().getMonotonicNanos() + Timing.TICK_NANOS;
    }
    ByteString answer =
        reply.getAnswer().isEmpty() ? answersByDigest.get(digest) : reply.getAnswer();

    if (answer != null && Integer.bitCount(getMatchingMask(digest)) >= Quorums.QUORUM) {

      completeMatched(answer);
    } else if (answerCount >= Quorums.QUORUM && !isMatchPossible()) {
      orderRead();
    }
  }

  /** A read whose matching answer was not retained goes through the log. */
  private void retainAnswer(ByteString digest, ByteString answer) {
    boolean hasCapacity =
        answer.size() <= SMALL_ANSWER_BYTES
            || unmatchedAnswerBytes.get() + answer.size() <= MAX_UNMATCHED_ANSWER_BYTES;
    if (hasCapacity && answersByDigest.putIfAbsent(digest, answer) == null) {
      unmatchedAnswerBytes.addAndGet(answer.size());
    }
  }

  private Frame createRequest(boolean isDigestOnly) {
    return Frame.newBuilder()
        .setRead(
            ReadRequest.newBuilder().setRequestId(id).setQuery(query).setDigestOnly(isDigestOnly))
        .build();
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
      } else if (getSession().health.isConnected(index)) {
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

  static ByteString createNonce(Environment environment) {
    byte[] nonce = new byte[16];
    environment.random().nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  static Predicate<Result> createMatcher(OrderedRead read) {
    ByteString digest = Digests.computeDigest(Digests.Domain.ORDERED_READ, read.toByteString());
    return result -> result.getRead().getRequestDigest().equals(digest);
  }

  /** Five replicas have passed the read barrier, so any later point of the log is fresh enough. */
  private void orderRead() {
    if (orderedRead != null) {
      return;
    }

    OrderedRead read =
        OrderedRead.newBuilder().setQuery(query).setNonce(createNonce(environment)).build();
    orderedRead =
        new Submission(
            Request.newBuilder().setRead(read),
            List.of(),
            createMatcher(read),
            (result, certificate) ->
                completeAnswer(result.getRead().getAnswer(), Optional.of(certificate)),
            (failure, isCertified) -> onOrderedReadRefused(failure));
    getSession().submitter.submitRequest(orderedRead, /* isUrgent= */ false);
  }

  /**
   * Other requests can exhaust a block's budget, so the read is ordered again after a backoff. A
   * full disk orders no read, so there the replicas are asked again.
   */
  private void onOrderedReadRefused(FencelineException failure) {
    if (failure.getCode() == FencelineException.Code.DISK_FULL) {
      isRepeatDue = true;
    } else if (failure.getCode() == FencelineException.Code.RESOURCE_EXHAUSTED) {
      orderedRead = null;
    } else {
      fail(failure);
      return;
    }
    retryDelayNanos =
        Math.min(Math.max(Timing.TICK_NANOS, 2 * retryDelayNanos), Timing.MAX_TIMEOUT_NANOS);
    orderAtNanos = environment.scheduler().getMonotonicNanos() + retryDelayNanos;
  }

  private void completeAnswer(Answer answer, Optional<Certificate> certificate) {
    if (answer.hasRefusal()) {
      fail(RefusalTally.createFailure(group, answer.getRefusal()));
    } else {
      complete(new ClusterOperations.QueryResult(answer, certificate));
    }
  }
}
