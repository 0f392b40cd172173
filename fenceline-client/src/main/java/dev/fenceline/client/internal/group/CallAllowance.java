package dev.fenceline.client.internal.group;

import java.util.concurrent.atomic.AtomicInteger;

/** A token bucket that the client's thread fills in each tick, and that any thread draws from. */
final class CallAllowance {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final AtomicInteger count = new AtomicInteger(UNLIMITED);
  private volatile boolean hasRefused;
  private boolean isLimited;

  /** The part of a call that {@code count} has not received yet. */
  private double fraction;

  boolean tryTakeCall() {
    if (count.getAndUpdate(value -> Math.max(0, value - 1)) > 0) {
      return true;
    }
    hasRefused = true;
    return false;
  }

  boolean hasRoom() {
    return count.get() > 0;
  }

  /** Returns whether a call was refused since the last call of this method. */
  boolean pollRefusal() {
    boolean result = hasRefused;
    hasRefused = false;
    return result;
  }

  /** Starts a limit if there is none, and adds to it up to {@code capacity}. */
  void addCalls(double addedCount, double capacity) {
    fraction += addedCount;
    int wholeCount = (int) fraction;
    fraction -= wholeCount;
    boolean wasLimited = isLimited;
    isLimited = true;
    count.updateAndGet(
        value -> Math.min((wasLimited ? value : 0) + wholeCount, (int) Math.ceil(capacity)));
  }

  void removeLimit() {
    isLimited = false;
    count.set(UNLIMITED);
  }
}
