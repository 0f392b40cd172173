package dev.fenceline.doubles;

import dev.fenceline.protocol.runtime.Scheduler;

/** A scheduler whose time never passes. */
public final class StoppedScheduler implements Scheduler {
  @Override
  public long getMonotonicNanos() {
    return 0;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return () -> {};
  }

  @Override
  public void execute(Runnable task) {}
}
