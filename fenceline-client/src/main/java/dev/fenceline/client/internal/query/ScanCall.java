package dev.fenceline.client.internal.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.client.internal.group.RefusalTally;
import dev.fenceline.client.internal.group.ReplicaHealth;
import dev.fenceline.client.internal.group.Router;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.ScanRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@link ScanQuery}. Honest replicas give the same page in every block, so 3 matching answers
 * suffice: one follower sends the page, and two its digest. After a mismatch, a refusal or a
 * timeout, all 7 are asked for the page. A query without a timestamp is a read barrier, and needs 5
 * answers.
 */
final class ScanCall extends PendingCall<ScanAnswer> {
  /** Exceeds the largest honest page. */
  private static final int MAX_ANSWER_BYTES = 2 << 20;

  private final class ScanExchange extends PendingRequest {
    @Override
    protected void sendToReplica(int replicaIndex) {
      int bit = 1 << replicaIndex;
      if ((recipientMask & bit) != 0 && needsAnswer(replicaIndex)) {
        ScanRequest.Builder request =
            ScanRequest.newBuilder()
                .setRequestId(id)
                .setQuery(query)
                .setDigestOnly((fullAnswerMask & bit) == 0);
        getSession().router.sendFrame(replicaIndex, Frame.newBuilder().setScan(request).build());
      }
    }

    @Override
    protected void onTimeout(long nowNanos) {
      // A timeout is most often overload, which should spare the leader. The table then resends.
      int leaderIndex = getSession().view.getLeaderIndex();
      boolean sparesLeader = !hasTimedOut() && leaderIndex >= 0;
      recipientMask |= Router.ALL_REPLICAS & ~(sparesLeader ? 1 << leaderIndex : 0);
      fullAnswerMask = Router.ALL_REPLICAS;
      isOverdue = getSession().requests.getAgeNanos(this) >= Timing.MAX_TIMEOUT_NANOS;
      if (isOverdue) {
        // The page may wait for a reservation whose home is down, which others need not do.
        getSession().scanWindow.removePage(sender);
      }
      failIfRefused();
    }

    @Override
    protected void onReply(int replicaIndex, Frame frame) {
      if (frame.hasReadReply() && needsAnswer(replicaIndex)) {
        addReply(replicaIndex, frame.getReadReply());
      }
    }

    @Override
    protected void onConnectionChanged(int replicaIndex, boolean isConnected) {
      if (!isConnected && (recipientMask & 1 << replicaIndex) != 0) {
        askAllReplicas();
      }
    }

    @Override
    protected void onDistrust(FencelineException failure) {
      fail(failure);
    }
  }

  private final GroupSessions sessions;
  private final int group;
  private final ScanQuery query;
  private final int requiredCount;
  private final BooleanSupplier expectsGrant;
  private final ScanExchange exchange = new ScanExchange();
  private final @Nullable ByteString[] digests = new ByteString[Quorums.GROUP_SIZE];
  private final Map<ByteString, ByteString> answersByDigest = new HashMap<>();
  private final RefusalTally refusals = new RefusalTally();
  private final Runnable sender = this::sendRequest;
  private long id;

  /** The replicas that were asked first. */
  private int assignedMask;

  private int recipientMask;
  private int fullAnswerMask;
  private int answeredMask;
  private int refusedMask;

  /** A refusal that an honest replica has given. Other honest ones may still answer. */
  private @Nullable Refusal confirmedRefusal;

  private boolean isOverdue;

  ScanCall(GroupSessions sessions, int group, ScanQuery query) {
    this(sessions, group, query, () -> false);
  }

  /** While {@code expectsGrant} holds, a denial means that the group has yet to apply the grant. */
  ScanCall(GroupSessions sessions, int group, ScanQuery query, BooleanSupplier expectsGrant) {
    this.expectsGrant = expectsGrant;
    this.sessions = sessions;
    this.group = group;
    this.query = query;
    this.requiredCount = query.getTimestamp() == 0 ? Quorums.QUORUM : Quorums.WEAK_QUORUM;
  }

  @Override
  protected int getAwaitedGroup() {
    return group;
  }

  @Override
  protected void onStart() {
    if (query.getTimestamp() == 0) {
      sendRequest();
    } else {
      getSession().scanWindow.addPage(sender);
    }
  }

  private void sendRequest() {
    id = sessions.createMessageId();
    GroupSession session = getSession();
    FencelineException distrust = session.health.findDistrust();
    if (distrust != null) {
      fail(distrust);
      return;
    }
    recipientMask =
        requiredCount == Quorums.QUORUM
            ? Router.ALL_REPLICAS
            : session.router.selectFollowers(ReplicaHealth.Duty.SCANS);
    assignedMask = recipientMask == Router.ALL_REPLICAS ? 0 : recipientMask;
    fullAnswerMask = assignedMask == 0 ? Router.ALL_REPLICAS : Integer.lowestOneBit(assignedMask);
    session.requests.sendRequest(id, exchange);
  }

  @Override
  protected void onFinish() {
    getSession().requests.removeRequest(id);
    if (query.getTimestamp() != 0) {
      // Otherwise the slower replicas would spend their share on pages that nobody awaits.
      Frame cancellation =
          Frame.newBuilder().setScan(ScanRequest.newBuilder().setRequestId(id)).build();
      getSession()
          .router
          .multicastFrame(recipientMask & ~answeredMask & ~refusedMask, cancellation);
    }
    getSession().scanWindow.removePage(sender);
  }

  @Override
  protected String describeWait() {
    return "%d matching answers from group=%d, which wait for the reservations on the selection"
        .formatted(requiredCount, group);
  }

  private GroupSession getSession() {
    return sessions.getSession(group);
  }

  private boolean needsAnswer(int replicaIndex) {
    ByteString digest = digests[replicaIndex];
    return !isFinished()
        && (digest == null
            || ((fullAnswerMask & 1 << replicaIndex) != 0 && !answersByDigest.containsKey(digest)));
  }

  private void askAllReplicas() {
    if (recipientMask != Router.ALL_REPLICAS) {
      recipientMask = Router.ALL_REPLICAS;
      fullAnswerMask = Router.ALL_REPLICAS;
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        exchange.sendToReplica(index);
      }
    }
  }

  private void addReply(int replicaIndex, ReadReply reply) {
    if (reply.hasRefusal()) {
      addRefusal(replicaIndex, reply.getRefusal());
      return;
    }
    refusedMask &= ~(1 << replicaIndex);
    ByteString digest = reply.getAnswerDigest();
    if (!reply.getAnswer().isEmpty() && reply.getAnswer().size() <= MAX_ANSWER_BYTES) {
      digest = Digests.computeDigest(Digests.Domain.ANSWER, reply.getAnswer());
      answersByDigest.putIfAbsent(digest, reply.getAnswer());
    }
    digests[replicaIndex] = digest;
    answeredMask |= 1 << replicaIndex;
    int matchingMask = 0;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      matchingMask |= digest.equals(digests[index]) ? 1 << index : 0;
    }
    ByteString answer = answersByDigest.get(digest);
    if (answer != null && Integer.bitCount(matchingMask) >= requiredCount) {
      suspectAssignedReplicas(answeredMask & ~matchingMask, ~answeredMask);
      completeAnswer(answer);
    } else if (matchingMask != answeredMask || answeredMask == recipientMask) {
      askAllReplicas();
    }
  }

  /**
   * A replica that is silent counts only after a timeout, since another may have ended the wait.
   */
  private void suspectAssignedReplicas(int wrongMask, int silentMask) {
    int failedMask = wrongMask | (exchange.hasTimedOut() ? silentMask : 0);
    getSession().health.suspectReplicas(ReplicaHealth.Duty.SCANS, assignedMask & failedMask);
  }

  private void addRefusal(int replicaIndex, Refusal refusal) {
    boolean isBehind =
        refusal.getCode() == ErrorCode.PERMISSION_DENIED && expectsGrant.getAsBoolean();
    if (refusal.getCode() != ErrorCode.UNAVAILABLE && !isBehind) {
      refusedMask |= 1 << replicaIndex;
      if (refusals.addRefusal(replicaIndex, refusal)) {
        confirmedRefusal = refusal;
      }
      failIfRefused();
    }
    askAllReplicas();
  }

  /** Two liars and one replica that lags must not fail a page that the other four can give. */
  private void failIfRefused() {
    int maxRefusedCount = isOverdue ? Quorums.WEAK_QUORUM - 1 : Quorums.GROUP_SIZE - requiredCount;
    if (confirmedRefusal != null && Integer.bitCount(refusedMask) > maxRefusedCount) {
      fail(RefusalTally.createFailure(group, confirmedRefusal));
    }
  }

  private void completeAnswer(ByteString answer) {
    try {
      complete(Answer.parseFrom(answer).getScan());
    } catch (InvalidProtocolBufferException exception) {
      fail(
          new FencelineException(
              FencelineException.Code.UNAVAILABLE,
              "%d replicas of group=%d sent a malformed page".formatted(requiredCount, group)));
    }
  }
}
