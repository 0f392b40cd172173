package dev.fenceline.client.internal.decision;

/**
 * Measures one group's latency, and sets the gap between batches while one is in flight. A busy
 * client sends one batch for each round trip. Its requests would otherwise wait at the leader for
 * the same block, in more batches that each cost a packet and a signature. See
 * journal/client-batches.md.
 */
final class BatchPacer {
  private static final long MAX_GAP_NANOS = ClientContext.toNanos(16);

  /** One stall must not lengthen the timeouts for long, so a sample is capped. */
  private static final long MAX_LATENCY_STEP_NANOS = ClientContext.toNanos(8);

  private static final int SLOW_ROUND_PERCENT = 140;

  private long latencyNanos;
  private long requestIntervalNanos = 2 * MAX_GAP_NANOS;
  private long lastRequestNanos;

  BatchPacer(long nowNanos) {
    lastRequestNanos = nowNanos;
  }

  void recordRequest(long nowNanos) {
    long sampleNanos = Math.min(nowNanos - lastRequestNanos, 4 * MAX_GAP_NANOS);
    requestIntervalNanos += (sampleNanos - requestIntervalNanos) / 32;
    lastRequestNanos = nowNanos;
  }

  void recordLatency(long sampleNanos) {
    latencyNanos +=
        (Math.min(sampleNanos, 2 * latencyNanos + MAX_LATENCY_STEP_NANOS) - latencyNanos) / 8;
  }

  /** Returns the mean time from sending a batch to its reply. */
  long getLatencyNanos() {
    return latencyNanos;
  }

  /** Returns whether a round of {@code roundNanos} is well above the mean. */
  boolean isSlowRound(long roundNanos) {
    return roundNanos > latencyNanos * SLOW_ROUND_PERCENT / 100;
  }

  /** With less than one request in a round trip, the leader seldom waits, so the gap is short. */
  long computeGapNanos() {
    return Math.min(
        requestIntervalNanos < latencyNanos ? latencyNanos : latencyNanos / 4, MAX_GAP_NANOS);
  }
}
