package dev.fenceline.client.internal.decision;

/**
 * Spaces new decisions and reads evenly after one group's replicas have refused a launch as excess.
 * A refusal in the client costs the group nothing, while a refused launch still has to be received
 * and parsed by 7 replicas. It is thread-safe. See journal/overload.md.
 */
final class LaunchPacer {
  /** The time constant of the moving average of the acknowledged rate. */
  private static final double AVERAGING_SECONDS = 0.5;

  /** Pacing ends this long after the last refusal. */
  private static final double PACING_SECONDS = 5;

  /** The pace starts this far below the acknowledged rate, and reaches it after 1 s. */
  private static final double RATE_REDUCTION = 0.05;

  private static final double MIN_RATE = 50;
  private static final double BURST_COUNT = 16;

  private double acknowledgedRate;
  private long acknowledgementNanos;
  private double rateAtRefusal;
  private long refusalNanos;
  private double allowance;
  private long refillNanos;
  private volatile boolean isPacing;

  synchronized void recordAcknowledgement(long nowNanos) {
    acknowledgedRate = getAcknowledgedRate(nowNanos) + 1 / AVERAGING_SECONDS;
    acknowledgementNanos = nowNanos;
  }

  synchronized void recordRefusal(long nowNanos) {
    if (!isPacing) {
      allowance = BURST_COUNT;
      refillNanos = nowNanos;
    }
    rateAtRefusal = Math.max(MIN_RATE, getAcknowledgedRate(nowNanos));
    refusalNanos = nowNanos;
    isPacing = true;
  }

  synchronized void stopPacing() {
    isPacing = false;
  }

  boolean isPacing() {
    return isPacing;
  }

  /** Counts one decision or read, or returns false if it exceeds the pace. */
  synchronized boolean tryAdmit(long nowNanos) {
    double seconds = (nowNanos - refusalNanos) / 1e9;
    isPacing &= seconds < PACING_SECONDS;
    if (!isPacing) {
      return true;
    }
    // The cube stays near the refused rate at first, and then recovers quickly.
    double rate = rateAtRefusal * (1 + RATE_REDUCTION * (seconds * seconds * seconds - 1));
    allowance = Math.min(BURST_COUNT, allowance + rate * (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
    if (allowance < 1) {
      return false;
    }
    allowance--;
    return true;
  }

  private double getAcknowledgedRate(long nowNanos) {
    double seconds = Math.max(0, nowNanos - acknowledgementNanos) / 1e9;
    return acknowledgedRate * StrictMath.exp(-seconds / AVERAGING_SECONDS);
  }
}
