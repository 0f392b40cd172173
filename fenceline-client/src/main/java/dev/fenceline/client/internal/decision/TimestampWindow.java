package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Limits;

/**
 * Chooses {@code timestamp_window_ms} for the cross-group attempts of one home group. If the home
 * fails, launches on the reserved resources wait for that long. If the attempt takes longer, the
 * home releases it. See journal/outage-spread.md.
 */
final class TimestampWindow {
  private static final long MIN_WINDOW_MS = 250;
  private static final int DURATION_MULTIPLE = 4;

  /**
   * One stall must not lengthen the window for long, so a sample exceeds the mean by this at most.
   */
  private static final long MAX_SAMPLE_EXCESS_NANOS = ClientContext.toNanos(MIN_WINDOW_MS);

  private long smoothedDurationNanos;

  void recordAttempt(long durationNanos) {
    smoothedDurationNanos +=
        Math.min(durationNanos - smoothedDurationNanos, MAX_SAMPLE_EXCESS_NANOS) / 8;
  }

  /** The window grows fourfold with each attempt that exceeded it, and ends as 0: unlimited. */
  int computeWindowMs(int exceededCount) {
    long firstWindowMs =
        Math.max(MIN_WINDOW_MS, DURATION_MULTIPLE * smoothedDurationNanos / 1_000_000);
    long windowMs = firstWindowMs << (2 * Math.min(exceededCount, 8));
    return windowMs > Limits.MAX_TIMESTAMP_WINDOW_MS ? 0 : (int) windowMs;
  }
}
