package dev.fenceline.consensus;

/**
 * Spaces a busy leader's blocks, because every replica and client pays for each block in signature
 * checks, messages and syncs. The interval is a multiple of the time to a commit proof, so slow
 * hosts get larger blocks. An idle group does not wait, and neither does one whose requests arrive
 * one at a time. A client that spaces its own batches starts a block with each, and the other
 * requests wait for those blocks. See journal/block-pacing.md and journal/one-batching-wait.md.
 */
final class BlockPacer {
  /** Urgent requests multiply the block rate by at most this factor. */
  private static final int URGENT_RATE_FACTOR = 3;

  /**
   * Slow commits and a client's flushes extend the interval to at most this multiple of its cap.
   */
  private static final int EXTENSION_FACTOR = 2;

  /** Pacing ends after this many blocks during which no other request arrived. */
  private static final int SEQUENTIAL_BLOCK_COUNT = 8;

  private final long intervalPercent;
  private final long maxIntervalNanos;
  private long smoothedCommitNanos;
  private long nextBlockNanos;
  private long nextUrgentBlockNanos;
  private long sampledSequence = Long.MAX_VALUE;
  private long sampleStartNanos;
  private int remainingPacedBlockCount;

  BlockPacer(long intervalPercent, long maxIntervalNanos, long nowNanos) {
    this.intervalPercent = intervalPercent;
    this.maxIntervalNanos = maxIntervalNanos;
    nextBlockNanos = nowNanos;
    nextUrgentBlockNanos = nowNanos;
  }

  long getIntervalNanos() {
    return remainingPacedBlockCount == 0
        ? 0
        : Math.min(
            Math.max(maxIntervalNanos, smoothedCommitNanos),
            smoothedCommitNanos * intervalPercent / 100);
  }

  long getDelayNanos(long nowNanos, boolean isUrgent) {
    long delayNanos = nextBlockNanos - nowNanos;
    return Math.max(
        0, isUrgent ? Math.min(delayNanos, nextUrgentBlockNanos - nowNanos) : delayNanos);
  }

  /** Records that a request is waiting while a block is uncommitted. */
  void recordConcurrentRequest() {
    remainingPacedBlockCount = SEQUENTIAL_BLOCK_COUNT;
  }

  /**
   * Records a proposal in two token buckets, each with a credit of one interval. The next proposal
   * does not wait if requests did not fit ({@code isFull}). Otherwise it also waits for a flush
   * that is announced after {@code flushDelayNanos}, until that is half as much overdue.
   */
  void recordBlock(long sequence, boolean isFull, long flushDelayNanos, long nowNanos) {
    long intervalNanos = getIntervalNanos();
    nextUrgentBlockNanos =
        nowNanos
            + Math.clamp(nextUrgentBlockNanos - nowNanos, -intervalNanos, 0)
            + computeUrgentIntervalNanos(intervalNanos);
    long delayNanos =
        Math.max(
            Math.clamp(nextBlockNanos - nowNanos, -intervalNanos, 0) + intervalNanos,
            Math.min(flushDelayNanos * 3 / 2, EXTENSION_FACTOR * maxIntervalNanos));
    nextBlockNanos = isFull ? nowNanos : nowNanos + delayNanos;
    remainingPacedBlockCount = Math.max(0, remainingPacedBlockCount - 1);
    if (sampledSequence == Long.MAX_VALUE) {
      sampledSequence = sequence;
      sampleStartNanos = nowNanos;
    }
  }

  /**
   * Urgency loses its effect as the commit time nears its cap. Otherwise the flushes of several
   * clients would double the block rate of a group that is already short of CPU time.
   */
  private long computeUrgentIntervalNanos(long intervalNanos) {
    return Math.clamp(
        EXTENSION_FACTOR * (smoothedCommitNanos - maxIntervalNanos),
        intervalNanos / URGENT_RATE_FACTOR,
        intervalNanos);
  }

  void recordCommitted(long committedSequence, long nowNanos) {
    if (committedSequence >= sampledSequence) {
      sampledSequence = Long.MAX_VALUE;
      // The cap keeps one stall from slowing the blocks after it.
      long sampleNanos = Math.min(nowNanos - sampleStartNanos, EXTENSION_FACTOR * maxIntervalNanos);
      smoothedCommitNanos += (sampleNanos - smoothedCommitNanos) / 16;
    }
  }
}
