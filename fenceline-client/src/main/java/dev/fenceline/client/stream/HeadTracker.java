package dev.fenceline.client.stream;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import java.util.function.LongConsumer;

/**
 * Polls a group's replicas for their proven heads, and passes what they prove to fork detection.
 */
final class HeadTracker {
  private final StreamContext context;
  private final int group;
  private final LongConsumer onPollCompleted;

  private long requestId;
  private long headSequence;
  private int nextReplicaIndex;

  /** Bit masks of replica indexes, for the current poll. */
  private int awaitedReplicas;

  private int answeredReplicas;

  HeadTracker(StreamContext context, int group, LongConsumer onPollCompleted) {
    this.context = context;
    this.group = group;
    this.onPollCompleted = onPollCompleted;
  }

  /** Returns the highest sequence that any replica has proven. */
  long getHeadSequence() {
    return headSequence;
  }

  /** Asks 5 connected replicas in rotation, or all of them if the last poll was incomplete. */
  void pollHeads() {
    boolean wasComplete = Integer.bitCount(answeredReplicas) >= Quorums.QUORUM;
    int targetCount = wasComplete ? Quorums.QUORUM : Quorums.GROUP_SIZE;
    requestId = context.createRequestId();
    awaitedReplicas = 0;
    answeredReplicas = 0;
    for (int step = 0;
        step < Quorums.GROUP_SIZE && Integer.bitCount(awaitedReplicas) < targetCount;
        step++) {
      requestHead((nextReplicaIndex + step) % Quorums.GROUP_SIZE);
    }
    nextReplicaIndex = (nextReplicaIndex + 1) % Quorums.GROUP_SIZE;
  }

  /** Includes a new connection in the current poll. */
  void onConnected(int replicaIndex) {
    if (Integer.bitCount(answeredReplicas) < Quorums.QUORUM) {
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
    if (status.getEvidenceCount() > 0) {
      int index = context.environment().random().nextInt(status.getEvidenceCount());
      context.forkDetector().observeEvidence(status.getEvidence(index));
    }
    if (status.hasHead() && !observeHead(status.getHead())) {
      return;
    }
    if (status.getState() == ReplicaState.ACTIVE && (answeredReplicas & bit) == 0) {
      answeredReplicas |= bit;
      if (Integer.bitCount(answeredReplicas) == Quorums.QUORUM) {
        onPollCompleted.accept(headSequence);
      }
    }
  }

  private boolean observeHead(CommitProof head) {
    try {
      Receipt receipt = context.verifier().verifyProof(head);
      if (receipt.getGroup() != group) {
        return false;
      }
      headSequence = Math.max(headSequence, receipt.getSequence());
      context.forkDetector().observeProof(head, receipt);
      return true;
    } catch (InvalidCertificateException exception) {
      return false;
    }
  }

  private void requestHead(int replicaIndex) {
    Frame request =
        Frame.newBuilder().setStatus(StatusRequest.newBuilder().setRequestId(requestId)).build();
    if (context.getConnection(group, replicaIndex).send(request)) {
      awaitedReplicas |= 1 << replicaIndex;
    }
  }
}
