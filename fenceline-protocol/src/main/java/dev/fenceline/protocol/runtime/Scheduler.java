package dev.fenceline.protocol.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The clocks and the single thread of one node. Every callback of this package runs on that thread,
 * never inside the call that registered it.
 */
public interface Scheduler {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  long getMonotonicNanos();

  long getWallClockMillis();

  /** Reads the counters of the node's thread and host, or returns null if there are none. */
  default @Nullable CpuTimes readCpuTimes() {
    return null;
  }

  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} after the messages that have already arrived, so that it can batch their
   * work. Other threads may call only this method and {@link #isOnLoop}.
   */
  void execute(Runnable task);

  /**
   * Returns whether the caller is on the node's thread. The default suits a single-threaded node.
   */
  default boolean isOnLoop() {
    return true;
  }
}
