package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;

/**
 * Holds a client just above the rate at which a group accepts its launches, while the replicas
 * refuse some as excess. A refusal in the client costs the group nothing, while 7 replicas parse a
 * refused launch.
 */
public final class LaunchPacer {
  private static final int BASE_CALLS_PER_TICK = 14;

  final CallAllowance allowance = new CallAllowance();

  /** Accepted less refused launches. It decays with {@link Timing#STALL_NANOS}. */
  private double recentCount;

  private long remainingNanos;

  public void recordAcceptance() {
    recentCount++;
  }

  public void recordRefusal() {
    recentCount = Math.max(0, recentCount - 1);
    if (remainingNanos == 0) {
      allowance.addCalls(BASE_CALLS_PER_TICK, BASE_CALLS_PER_TICK);
    }
    remainingNanos = Timing.CONGESTION_NANOS;
  }

  /** Returns whether there is a limit, which needs further ticks. */
  boolean onTick(double decayFactor) {
    recentCount *= decayFactor;
    remainingNanos = Math.max(0, remainingNanos - Timing.TICK_NANOS);
    if (remainingNanos == 0) {
      allowance.removeLimit();
      return false;
    }
    double addedCount = BASE_CALLS_PER_TICK + recentCount * Timing.TICK_NANOS / Timing.STALL_NANOS;
    allowance.addCalls(addedCount, 2 * addedCount);
    return true;
  }
}
