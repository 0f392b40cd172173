package dev.fenceline.consensus;

/**
 * Detects sealed votes that do not open, which their signers cannot see otherwise. One timeout is
 * usually a stall of the leader, and affects only the waiting blocks. A second in a row affects all
 * blocks until the keys have been repeated.
 */
final class FallbackTimer {
  private static final long HOLD_NANOS = 2 * StatusExchange.INTERVAL_NANOS;

  private final NodeContext context;
  private long watchedSequence;
  private long watchStartNanos;
  private boolean isOverdue;
  private int consecutiveTimeoutCount;
  private boolean isHeld;
  private long holdStartNanos;

  FallbackTimer(NodeContext context) {
    this.context = context;
  }

  boolean isExpired() {
    return isOverdue || isHeld;
  }

  /** Starts to time the block at {@code syncedSequence}, unless an earlier one is uncommitted. */
  void watchBlock(long syncedSequence) {
    if (watchedSequence <= context.chain.getCommitted().getSequence()) {
      watchedSequence = syncedSequence;
      watchStartNanos = context.timeouts.getActiveNanos();
      isOverdue = false;
    }
  }

  /** {@code sentSequence} is that of this replica's last direct confirmation. */
  void onTick(long syncedSequence, long sentSequence) {
    long nowNanos = context.timeouts.getActiveNanos();
    if (context.chain.getCommitted().getSequence() > sentSequence) {
      consecutiveTimeoutCount = 0;
    }
    watchBlock(syncedSequence);
    if (!isOverdue && nowNanos - watchStartNanos > context.timeouts.getSealedVoteTimeoutNanos()) {
      isOverdue = true;
      if (++consecutiveTimeoutCount > 1) {
        isHeld = true;
        holdStartNanos = nowNanos;
      }
    }
    isHeld &= nowNanos - holdStartNanos <= HOLD_NANOS;
  }
}
