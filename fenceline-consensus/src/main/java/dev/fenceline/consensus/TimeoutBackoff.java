package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * The doublings of the commit timeout that outlast a commit. They start once this replica has timed
 * out 3 different leaders, of which one is honest, so they depend on no member's claim. Times are
 * on {@link Timeouts#getActiveNanos}.
 */
final class TimeoutBackoff {
  static final int MAX_DOUBLING_COUNT = 10;

  /** A leader that keeps using the longer timeouts loses them after this time. */
  static final long LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(3);

  /** At most one doubling is removed in this time. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final BitSet timedOutIndexes = new BitSet();
  private int doublingCount;
  private long expiryNanos;
  private long epochStartNanos;
  private long windowStartNanos;
  private long peakLatencyNanos;
  private boolean hasLeaderTimedOut;

  /**
   * An epoch's first block also waits for the leader change, so it gets one more doubling. Its
   * doublings do not expire within its epoch, because on very slow disks it may outlast the
   * lifetime.
   */
  int getDoublingCount(boolean isFirstBlock, long nowNanos) {
    if (isFirstBlock && isInEffect(epochStartNanos)) {
      return Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
    }
    return isInEffect(nowNanos) ? doublingCount : 0;
  }

  boolean isInEffect(long nowNanos) {
    return doublingCount > 0 && nowNanos < expiryNanos;
  }

  /** Records that this replica's own timers accuse the current leader. */
  void recordTimeout() {
    hasLeaderTimedOut = true;
  }

  /** {@code uncommittedEpochCount} includes the epoch that begins. */
  void recordEpochEnd(int leaderIndex, long uncommittedEpochCount, long nowNanos) {
    epochStartNanos = nowNanos;
    if (!hasLeaderTimedOut) {
      return;
    }
    timedOutIndexes.set(leaderIndex);
    if (timedOutIndexes.cardinality() >= Quorums.WEAK_QUORUM) {
      doublingCount =
          Math.clamp(Math.max(doublingCount + 1, uncommittedEpochCount), 1, MAX_DOUBLING_COUNT);
      expiryNanos = nowNanos + LIFETIME_NANOS;
    }
    hasLeaderTimedOut = false;
    startWindow(nowNanos);
  }

  /**
   * Records the time to commit of a block or a request. A window's last sample removes one doubling
   * if the remaining timeout is still twice the window's peak.
   *
   * @param timeoutNanos the commit timeout without any doubling
   * @param isPersistentlySlow whether a detector of persistent delay is on its way to its limit
   */
  void recordLatency(
      long latencyNanos, long timeoutNanos, boolean isPersistentlySlow, long nowNanos) {
    peakLatencyNanos = Math.max(peakLatencyNanos, latencyNanos);
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    int lowerCount = Math.max(0, doublingCount - 1);
    if (2 * peakLatencyNanos <= timeoutNanos << lowerCount) {
      if (doublingCount == 0 && !isPersistentlySlow) {
        timedOutIndexes.clear();
        hasLeaderTimedOut = false;
      } else if (lowerCount > 0 || !isPersistentlySlow) {
        doublingCount = lowerCount;
      }
    }
    startWindow(nowNanos);
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    peakLatencyNanos = 0;
  }
}
