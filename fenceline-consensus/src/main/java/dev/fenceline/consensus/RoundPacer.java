package dev.fenceline.consensus;

/**
 * A token bucket for a leader's rounds: an idle group runs both phases of a block without a wait.
 */
final class RoundPacer {
  private static final int BURST_ROUND_COUNT = 3;

  private final long intervalNanos;
  private long nextRoundNanos;

  RoundPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    nextRoundNanos = nowNanos - BURST_ROUND_COUNT * intervalNanos;
  }

  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextRoundNanos - nowNanos);
  }

  void recordRound(long nowNanos) {
    long idleNanos = Math.min(nowNanos - nextRoundNanos, BURST_ROUND_COUNT * intervalNanos);
    nextRoundNanos = nowNanos - idleNanos + intervalNanos;
  }
}
