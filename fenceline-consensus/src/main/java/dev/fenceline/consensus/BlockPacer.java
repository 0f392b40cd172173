package dev.fenceline.consensus;

/**
 * Spaces a busy leader's blocks, because every replica and client pays for each block in signature
 * checks, messages and syncs. The interval is a multiple of the time to a commit proof, so slow
 * hosts get larger blocks, and pacing adds a bounded share of the latency on any hardware. An idle
 * group does not wait, and neither does one whose requests arrive one at a time. See
 * journal/block-pacing.md.
 */
final class BlockPacer {
  private static final int BURST_BLOCK_COUNT = 2;

  /** Urgent requests raise the block rate by at most the inverse of this factor. */
  private static final int EARLY_COST_FACTOR = 4;

  private static final int EARLY_BURST_INTERVALS = 8;

  /** Pacing ends after this many blocks during which no other request arrived. */
  private static final int SEQUENTIAL_BLOCK_COUNT = 8;

  private final long intervalPercent;
  private final long maxIntervalNanos;
  private long smoothedCommitNanos;
  private long nextBlockNanos;
  private long nextEarlyBlockNanos;
  private long sampledSequence = Long.MAX_VALUE;
  private long sampleStartNanos;
  private int remainingPacedBlockCount;

  BlockPacer(long intervalPercent, long maxIntervalNanos, long nowNanos) {
    this.intervalPercent = intervalPercent;
    this.maxIntervalNanos = maxIntervalNanos;
    nextBlockNanos = nowNanos;
    nextEarlyBlockNanos = nowNanos;
  }

  long getIntervalNanos() {
    return remainingPacedBlockCount == 0
        ? 0
        : Math.min(maxIntervalNanos, smoothedCommitNanos * intervalPercent / 100);
  }

  long getDelayNanos(long nowNanos, boolean isUrgent) {
    long delayNanos = nextBlockNanos - nowNanos;
    return Math.max(
        0, isUrgent ? Math.min(delayNanos, nextEarlyBlockNanos - nowNanos) : delayNanos);
  }

  /** Records that a request is waiting while a block is uncommitted. */
  void recordConcurrentRequest() {
    remainingPacedBlockCount = SEQUENTIAL_BLOCK_COUNT;
  }

  /** Records a proposal. The next one does not wait if requests did not fit ({@code isFull}). */
  void recordBlock(long sequence, boolean isFull, long nowNanos) {
    long intervalNanos = getIntervalNanos();
    long creditNanos = Math.min(nowNanos - nextBlockNanos, (BURST_BLOCK_COUNT - 1) * intervalNanos);
    if (creditNanos < 0) {
      // An early block pays for the skipped time from a second bucket, so the next one is not late.
      long earlyCreditNanos =
          Math.min(nowNanos - nextEarlyBlockNanos, EARLY_BURST_INTERVALS * intervalNanos);
      nextEarlyBlockNanos = nowNanos - earlyCreditNanos - EARLY_COST_FACTOR * creditNanos;
      creditNanos = 0;
    }
    nextBlockNanos = isFull ? nowNanos : nowNanos - creditNanos + intervalNanos;
    remainingPacedBlockCount = Math.max(0, remainingPacedBlockCount - 1);
    if (sampledSequence == Long.MAX_VALUE) {
      sampledSequence = sequence;
      sampleStartNanos = nowNanos;
    }
  }

  void recordCommitted(long committedSequence, long nowNanos) {
    if (committedSequence >= sampledSequence) {
      sampledSequence = Long.MAX_VALUE;
      // The cap keeps one stall from slowing the blocks after it.
      long sampleNanos = Math.min(nowNanos - sampleStartNanos, maxIntervalNanos);
      smoothedCommitNanos += (sampleNanos - smoothedCommitNanos) / 16;
    }
  }
}
