package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Limits;

/**
 * Chooses {@code timestamp_window_ms} for the cross-group attempts of one home group. If the home
 * fails, launches on the reserved resources wait for that long. If the attempt takes longer, the
 * home releases it. See journal/outage-spread.md.
 */
final class TimestampWindow {

  private static final int DURATION_MULTIPLE = 4;

  private long smoothedDurationNanos;

  /** The cap on {@code durationNanos} keeps one stall from lengthening the window for long. */
  void recordAttempt(long durationNanos) {
    smoothedDurationNanos +=
        Math.min(
                durationNanos - smoothedDurationNanos,
                Timing.toNanos(Timing.MIN_TIMESTAMP_WINDOW_MS))
            / 8;
  }

  /** The window grows fourfold with each attempt that exceeded it, and ends as 0: unlimited. */
  int computeWindowMs(long minimumMs, int exceededCount) {
    long firstWindowMs =
        Math.max(
            Math.max(Timing.MIN_TIMESTAMP_WINDOW_MS, minimumMs),
            DURATION_MULTIPLE * smoothedDurationNanos / 1_000_000);
    long windowMs = firstWindowMs << (2 * Math.min(exceededCount, 8));
    return windowMs > Limits.MAX_TIMESTAMP_WINDOW_MS ? 0 : (int) windowMs;
  }
}
