package dev.fenceline.consensus;

/**
 * Detects a delay that lasts: the time covered by slow samples minus the time covered by the
 * others. Stalls that take up less than half of the time never reach the limit.
 */
final class DelayScore {
  static final long DEFAULT_LIMIT_NANOS = 10_000_000_000L;

  /** A sample covers the time since the last one, but no more than this. */
  private static final long MAX_WEIGHT_NANOS = 500_000_000;

  /** One client's probes are at most 1.5 s apart, plus the wait for its next batch. */
  private static final long MAX_ISOLATED_WEIGHT_NANOS = 2_000_000_000;

  private final long limitNanos;
  private long scoreNanos;
  private long lastSampleNanos;

  DelayScore(long limitNanos, long nowNanos) {
    this.limitNanos = limitNanos;
    lastSampleNanos = nowNanos;
  }

  boolean isPositive() {
    return scoreNanos > 0;
  }

  /** Adds a slow sample to a score that gets no others. The time that it cannot cover is prompt. */
  boolean addIsolatedSample(long nowNanos) {
    long promptNanos = Math.max(0, nowNanos - lastSampleNanos - MAX_ISOLATED_WEIGHT_NANOS);
    scoreNanos = Math.max(0, scoreNanos - promptNanos);
    return addSample(true, MAX_ISOLATED_WEIGHT_NANOS, nowNanos);
  }

  /** Returns whether the score is above the limit. */
  boolean addSample(boolean isSlow, long nowNanos) {
    return addSample(isSlow, MAX_WEIGHT_NANOS, nowNanos);
  }

  private boolean addSample(boolean isSlow, long maxWeightNanos, long nowNanos) {
    long weightNanos = Math.min(nowNanos - lastSampleNanos, maxWeightNanos);
    lastSampleNanos = nowNanos;
    scoreNanos =
        Math.clamp(
            scoreNanos + (isSlow ? weightNanos : -weightNanos),
            0,
            limitNanos + DEFAULT_LIMIT_NANOS);
    return isSlow && scoreNanos > limitNanos;
  }
}
