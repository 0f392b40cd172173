package dev.fenceline.client.stream;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Receipt;
import java.util.BitSet;

/** Chooses the replica to stream from, and decides when that replica is too slow. */
final class SourceSelector {
  private static final long MIN_TIMEOUT_MS = 200;
  private static final long MAX_TIMEOUT_MS = 12_800;
  private static final int SLOW_LINK_FACTOR = 8;

  private final StreamContext context;
  private final int group;

  private int sourceIndex;
  private int leaderIndex = -1;
  private int failureCount;
  private long timeoutMs = MIN_TIMEOUT_MS;
  private long maxTimeoutMs = MAX_TIMEOUT_MS;

  /** The replicas that have sent blocks, but no timely proof, since the last progress. */
  private final BitSet slowReplicas = new BitSet();

  /** A proven head that the source has to deliver by {@code deadlineMs}, or 0. */
  private long targetSequence;

  private long deadlineMs;

  SourceSelector(StreamContext context, int group) {
    this.context = context;
    this.group = group;
    this.sourceIndex = context.environment().random().nextInt(Quorums.GROUP_SIZE);
  }

  int getSourceIndex() {
    return sourceIndex;
  }

  Connection getConnection() {
    return context.getConnection(group, sourceIndex);
  }

  /** Notes delivered blocks, and leaves a source that leads their epoch. */
  void onProgress(Receipt receipt) {
    leaderIndex = Quorums.getLeaderIndex(receipt.getEpoch());
    if (receipt.getSequence() >= targetSequence) {
      targetSequence = 0;
      timeoutMs = MIN_TIMEOUT_MS;
      maxTimeoutMs = MAX_TIMEOUT_MS;
    }
    slowReplicas.clear();
    if (sourceIndex == leaderIndex && failureCount < Quorums.GROUP_SIZE) {
      selectNextSource();
    } else if (sourceIndex != leaderIndex) {
      failureCount = 0;
    }
  }

  /**
   * Returns whether the source missed its deadline. The deadline is for reaching a proven head, not
   * for any progress, so a source cannot keep its role by sending one block at a time.
   */
  boolean checkStarvation(long sequence, long headSequence) {
    if (targetSequence == 0 && headSequence > sequence) {
      targetSequence = headSequence;
      deadlineMs = context.getTimeMs() + timeoutMs;
    }
    if (targetSequence == 0 || context.getTimeMs() < deadlineMs) {
      return false;
    }
    timeoutMs = Math.min(maxTimeoutMs, timeoutMs * 2);
    return true;
  }

  /** Restarts the deadline, for a delay that is not the source's. */
  void extendDeadline() {
    deadlineMs = context.getTimeMs() + timeoutMs;
  }

  /**
   * Notes blocks that have no proof yet, or that came too late. Once 3 replicas, and so an honest
   * one, have sent such blocks, the link needs a longer timeout. Liars alone cannot extend it.
   */
  void onUnusedData(int replicaIndex) {
    if (targetSequence == 0 || slowReplicas.get(replicaIndex)) {
      return;
    }
    slowReplicas.set(replicaIndex);
    if (slowReplicas.cardinality() >= Quorums.WEAK_QUORUM) {
      maxTimeoutMs = Math.max(maxTimeoutMs, timeoutMs * SLOW_LINK_FACTOR);
      slowReplicas.clear();
    }
  }

  /** Drops a target that only the discarded blocks of a source had set. */
  void limitTarget(long headSequence) {
    if (targetSequence > headSequence) {
      targetSequence = 0;
    }
  }

  void onSourceFailed() {
    failureCount = Math.min(failureCount + 1, Quorums.GROUP_SIZE);
    selectNextSource();
    extendDeadline();
  }

  /** Takes the next connected follower. The leader is eligible once every follower has failed. */
  private void selectNextSource() {
    for (int step = 1; step < Quorums.GROUP_SIZE; step++) {
      int index = (sourceIndex + step) % Quorums.GROUP_SIZE;
      if ((index != leaderIndex || failureCount >= Quorums.GROUP_SIZE)
          && context.getConnection(group, index).isConnected()) {
        sourceIndex = index;
        return;
      }
    }
  }
}
