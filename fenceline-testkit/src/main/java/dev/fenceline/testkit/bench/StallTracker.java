package dev.fenceline.testkit.bench;

/** Measures how long one home group returns no certificate while commit calls wait for it. */
final class StallTracker {
  private static final long IDLE = -1;

  private int pendingCallCount;
  private long waitingSinceNanos = IDLE;

  void startCall(long nowNanos) {
    pendingCallCount++;
    if (waitingSinceNanos == IDLE) {
      waitingSinceNanos = nowNanos;
    }
  }

  /** Returns the length of the stall so far. */
  long endCall(long nowNanos, boolean isCertified) {
    long stallNanos = nowNanos - waitingSinceNanos;
    if (--pendingCallCount == 0) {
      waitingSinceNanos = IDLE;
    } else if (isCertified) {
      waitingSinceNanos = nowNanos;
    }
    return stallNanos;
  }
}
