package dev.fenceline.consensus;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Spaces a busy leader's blocks, because every replica and client pays for each block in signature
 * checks, messages and syncs. The interval is fixed, so that a faster host or a cheaper block saves
 * CPU time. Only distance, saturation and {@link CpuContention} extend it. An idle group does not
 * wait, and neither does one whose requests arrive one at a time. See journal/block-cost.md.
 */
final class BlockPacer {
  /** Urgent requests multiply the block rate at the base interval by at most this factor. */
  private static final int URGENT_RATE_FACTOR = 3;

  /** A commit takes two round trips, so the leader's window of 8 blocks has room for this many. */
  private static final int MAX_BLOCKS_PER_ROUND_TRIP = 3;

  /** Saturation extends the interval to at most this multiple. */
  private static final int EXTENSION_FACTOR = 2;

  /** Pacing ends after this many blocks during which no other request arrived. */
  private static final int SEQUENTIAL_BLOCK_COUNT = 8;

  private final long baseIntervalNanos;
  private final IntSupplier multiple;
  private final LongSupplier roundTripNanos;

  /** The mean time from a proposal to its commit proof, less the two round trips. */
  private long processingNanos;

  private long nextBlockNanos;
  private long nextUrgentBlockNanos;
  private long sampledSequence = Long.MAX_VALUE;
  private long sampleStartNanos;
  private int remainingPacedBlockCount;

  BlockPacer(
      long baseIntervalNanos, IntSupplier multiple, LongSupplier roundTripNanos, long nowNanos) {
    this.multiple = multiple;
    this.baseIntervalNanos = baseIntervalNanos;
    this.roundTripNanos = roundTripNanos;
    nextBlockNanos = nowNanos;
    nextUrgentBlockNanos = nowNanos;
  }

  long getIntervalNanos() {
    return remainingPacedBlockCount == 0
        ? 0
        : Math.max(multiple.getAsInt() * baseIntervalNanos, getUrgentIntervalNanos());
  }

  long getDelayNanos(long nowNanos, boolean isUrgent) {
    long delayNanos = nextBlockNanos - nowNanos;
    return Math.max(
        0, isUrgent ? Math.min(delayNanos, nextUrgentBlockNanos - nowNanos) : delayNanos);
  }

  /**
   * Returns how many blocks may await their prepare certificate. Only distance raises it above 1,
   * so a group that is short of CPU time makes fewer, larger blocks.
   */
  long getPipelineDepth() {
    return baseIntervalNanos == 0
        ? 1
        : 1 + Math.min(MAX_BLOCKS_PER_ROUND_TRIP, roundTripNanos.getAsLong() / baseIntervalNanos);
  }

  /** Records that a request is waiting while a block is uncommitted. */
  void recordConcurrentRequest() {
    remainingPacedBlockCount = SEQUENTIAL_BLOCK_COUNT;
  }

  /**
   * Records a proposal in two token buckets, each with a credit of one interval. The next proposal
   * does not wait if requests did not fit ({@code isFull}).
   */
  void recordBlock(long sequence, boolean isFull, long nowNanos) {
    long intervalNanos = getIntervalNanos();
    nextUrgentBlockNanos =
        nowNanos
            + Math.clamp(nextUrgentBlockNanos - nowNanos, -intervalNanos, 0)
            + Math.min(intervalNanos, getUrgentIntervalNanos());
    long delayNanos = Math.clamp(nextBlockNanos - nowNanos, -intervalNanos, 0) + intervalNanos;
    nextBlockNanos = isFull ? nowNanos : nowNanos + delayNanos;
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
      long sampleNanos =
          Math.clamp(
              nowNanos - sampleStartNanos - 2 * roundTripNanos.getAsLong(),
              0,
              EXTENSION_FACTOR * baseIntervalNanos);
      processingNanos += (sampleNanos - processingNanos) / 16;
    }
  }

  /** Urgency loses its effect once a block's processing takes longer than the interval. */
  private long getUrgentIntervalNanos() {
    long distanceNanos =
        baseIntervalNanos == 0 ? 0 : roundTripNanos.getAsLong() / MAX_BLOCKS_PER_ROUND_TRIP;
    long saturationNanos = EXTENSION_FACTOR * (processingNanos - baseIntervalNanos);
    long contentionNanos = (multiple.getAsInt() - 1) * baseIntervalNanos;
    return Math.max(
        contentionNanos + baseIntervalNanos / URGENT_RATE_FACTOR,
        Math.max(distanceNanos, saturationNanos));
  }
}
