package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Polls a group's replicas for their proven heads, and passes what they prove to fork detection.
 */
final class HeadTracker {
  /** Receives the answers to the current poll. */
  interface Listener {
    /** {@code head} is the verified head in {@code status}. */
    void onActiveStatus(int replicaIndex, ReplicaStatus status, Position head);

    /** Follows the answer of the fifth active replica. */
    default void onPollCompleted() {}

    default boolean needsSettlement() {
      return false;
    }

    default boolean needsWaitingReservations() {
      return false;
    }
  }

  private record Answer(ReplicaStatus status, Receipt receipt, Position head) {}

  private final StreamContext context;
  private final int group;
  private final Listener listener;

  /** The lowest report of each replica, which the proven head of a busy group passes too. */
  private final Map<Integer, Long> executedSequences = new TreeMap<>();

  /** The answers that wait until {@link GroupHead} shows whether their history is current. */
  private final Map<Integer, Answer> deferredAnswers = new TreeMap<>();

  private long requestId;
  private int nextReplicaIndex;

  /** Bit masks of replica indexes, for the current poll. */
  private int awaitedReplicas;

  private int answeredReplicas;

  HeadTracker(StreamContext context, int group, Listener listener) {
    this.context = context;
    this.group = group;
    this.listener = listener;
    this.requestId = context.createRequestId();
  }

  boolean isPollComplete() {
    return Integer.bitCount(answeredReplicas) >= Quorums.QUORUM;
  }

  /**
   * Returns whether no block after {@code sequence} was certified before the first poll. Any 5
   * replicas include an honest signer of each such block, who may not have its proof yet.
   */
  boolean isLastCertified(long sequence) {
    return executedSequences.values().stream().filter(executed -> executed <= sequence).count()
        >= Quorums.QUORUM;
  }

  /** Until this call, the answer to any earlier request counts, however long it takes. */
  void discardPendingAnswers() {
    requestId = context.createRequestId();
    awaitedReplicas = 0;
    deferredAnswers.clear();
  }

  /** Asks 5 connected replicas in rotation, or all of them if the last poll is incomplete. */
  void pollHeads() {
    int remainingCount = Quorums.GROUP_SIZE;
    if (isPollComplete()) {
      remainingCount = Quorums.QUORUM;
      answeredReplicas = 0;
    }
    for (int step = 0; step < Quorums.GROUP_SIZE && remainingCount > 0; step++) {
      if (requestHead((nextReplicaIndex + step) % Quorums.GROUP_SIZE)) {
        remainingCount--;
      }
    }
    nextReplicaIndex = (nextReplicaIndex + 1) % Quorums.GROUP_SIZE;
  }

  /** Includes a new connection in the current poll. */
  void onConnected(int replicaIndex) {
    if (!isPollComplete()) {
      requestHead(replicaIndex);
    }
  }

  /** Handles at most one answer for each request, which bounds the work that a liar can cause. */
  void onStatus(int replicaIndex, ReplicaStatus status) {
    int bit = 1 << replicaIndex;
    if (status.getRequestId() != requestId || (awaitedReplicas & bit) == 0) {
      return;
    }
    awaitedReplicas &= ~bit;
    deferredAnswers.remove(replicaIndex);
    Answer answer = observeStatus(status);
    if (answer != null && status.getState() == ReplicaState.ACTIVE) {
      context.getGroupHead(group).addStatus(replicaIndex, status, answer.receipt());
      deferredAnswers.put(replicaIndex, answer);
      dispatchAnswers();
    }
  }

  /** Passes on the answers from the current history, and drops those of an abandoned restore. */
  private void dispatchAnswers() {
    GroupHead groupHead = context.getGroupHead(group);
    for (int replicaIndex : List.copyOf(deferredAnswers.keySet())) {
      if (groupHead.isUndecided() || groupHead.servesOtherHistory(replicaIndex)) {
        executedSequences.remove(replicaIndex);
        continue;
      }
      Answer answer = deferredAnswers.remove(replicaIndex);
      if (answer == null || groupHead.isAbandoned(answer.receipt())) {
        continue;
      }
      boolean wasComplete = isPollComplete();
      answeredReplicas |= 1 << replicaIndex;
      executedSequences.merge(replicaIndex, answer.status().getExecutedSequence(), Math::min);
      listener.onActiveStatus(replicaIndex, answer.status(), answer.head());
      if (!wasComplete && isPollComplete()) {
        listener.onPollCompleted();
      }
    }
  }

  /** Returns the head that {@code status} proves, or null if the status is invalid in any way. */
  private @Nullable Answer observeStatus(ReplicaStatus status) {
    Receipt receipt;
    try {
      if (status.getEvidenceCount() > 0) {
        int index = context.environment().random().nextInt(status.getEvidenceCount());
        context.forkDetector().observeEvidence(status.getEvidence(index));
      }
      if (!status.hasHead()) {
        return new Answer(status, Receipt.getDefaultInstance(), Position.createStart(group));
      }
      receipt = context.verifier().verifyProof(status.getHead());
    } catch (InvalidCertificateException | RuntimeException exception) {
      return null;
    }
    if (receipt.getGroup() != group) {
      return null;
    }
    context.observeReceipt(receipt);
    context.forkDetector().observeProof(status.getHead(), receipt);
    return new Answer(
        status, receipt, Position.parseReceipt(status.getHead().getReceipts(0).toByteArray()));
  }

  private boolean requestHead(int replicaIndex) {
    Frame request =
        Frame.newBuilder()
            .setStatus(
                StatusRequest.newBuilder()
                    .setRequestId(requestId)
                    .setIncludeDetails(listener.needsWaitingReservations())
                    .setIncludeSettlement(listener.needsSettlement()))
            .build();
    boolean isSent = context.getConnection(group, replicaIndex).send(request);
    if (isSent) {
      awaitedReplicas |= 1 << replicaIndex;
    }
    return isSent;
  }
}
