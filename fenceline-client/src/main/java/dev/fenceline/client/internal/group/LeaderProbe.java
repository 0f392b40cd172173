package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;

/**
 * Decides which batches go to all 7 replicas from the start. Followers see only proposed blocks, so
 * they cannot otherwise time a leader that holds requests. See journal/failure-detection.md.
 */
final class LeaderProbe {
  /** How a batch is first sent. */
  enum Mode {
    /** To the leader. */
    LEADER,
    /** To all replicas, as a sample. */
    PROBE,
    /** To all replicas, because the leader orders only forwarded batches promptly. */
    BROADCAST
  }

  /** More requests in flight mean load, which explains the latency and which copies add to. */
  static final int MAX_REQUEST_COUNT = 128;

  private static final int FAST_PROBE_FACTOR = 3;
  private static final int REQUIRED_FAST_PROBE_COUNT = 6;

  private final long slowLatencyNanos;
  private long nextProbeNanos;
  private long broadcastEndNanos;
  private int fastProbeCount;

  /** Probes start at half of {@code marginNanos}. */
  LeaderProbe(long marginNanos, long nowNanos) {
    slowLatencyNanos = marginNanos / 2;
    nextProbeNanos = nowNanos;
    broadcastEndNanos = nowNanos;
  }

  /**
   * {@code requestCount} estimates the requests in flight, with the new batch. A client with a
   * small {@code share} of the group probes less often, since the group's other clients probe too.
   */
  Mode selectMode(int requestCount, double share, long smoothedLatencyNanos, long nowNanos) {
    if (requestCount > MAX_REQUEST_COUNT) {
      return Mode.LEADER;
    }
    if (nowNanos - broadcastEndNanos < 0) {
      return Mode.BROADCAST;
    }
    if (smoothedLatencyNanos < slowLatencyNanos || nowNanos - nextProbeNanos < 0) {
      return Mode.LEADER;
    }
    long intervalNanos =
        (long)
            Math.min(
                (double) Timing.PROBE_INTERVAL_NANOS / share,
                (double) Timing.MAX_PROBE_INTERVAL_NANOS);
    // Only an unbroken series of probes counts, so that separate stalls do not add up.
    fastProbeCount = nowNanos - nextProbeNanos > intervalNanos ? 0 : fastProbeCount;
    nextProbeNanos = nowNanos + intervalNanos;
    return Mode.PROBE;
  }

  /** A probe is also fast if it meets the {@code targetNanos} that the other batches miss. */
  void recordProbe(long latencyNanos, long smoothedLatencyNanos, long targetNanos, long nowNanos) {
    boolean isFast =
        (smoothedLatencyNanos >= slowLatencyNanos
                && latencyNanos * FAST_PROBE_FACTOR < smoothedLatencyNanos)
            || (latencyNanos < targetNanos && smoothedLatencyNanos > targetNanos);
    fastProbeCount = isFast ? fastProbeCount + 1 : 0;
    if (fastProbeCount >= REQUIRED_FAST_PROBE_COUNT) {
      broadcastEndNanos = nowNanos + Timing.BROADCAST_NANOS;
    }
  }

  void onEpochChanged(long nowNanos) {
    broadcastEndNanos = nowNanos;
    fastProbeCount = 0;
  }
}
