package dev.fenceline.consensus;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The median duration of the log's last 3 syncs that did not overlap. One stall does not raise it,
 * and time does not lower it, so it still holds when a slow disk ends its next sync.
 */
final class SyncLatency {
  static final long OVERDUE_NANOS = 5_000_000_000L;

  /** A lower median hardly extends the timeouts, so it is not measured again in an idle log. */
  private static final long SLOW_NANOS = 20_000_000;

  /** An idle log waits for this many times its last sync, since a measurement may delay a vote. */
  private static final int IDLE_SYNC_COUNT = 8;

  private static final long MIN_IDLE_NANOS = 5_000_000_000L;

  /** Bounds the time for which a stalling leader can use the timeouts of a recovered disk. */
  private static final long MAX_IDLE_NANOS = 10_000_000_000L;

  private final Deque<Long> pendingStartNanos = new ArrayDeque<>();
  private final Scheduler scheduler;
  private final long[] sampleNanos = new long[3];
  private int nextSampleIndex;
  private long medianNanos;
  private long lastSampleNanos;
  private boolean isMeasuring;

  SyncLatency(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long getMedianNanos() {
    return medianNanos;
  }

  /** Returns whether a sync has been pending for so long that the disk counts as stopped. */
  boolean hasOverdueSync() {
    return !pendingStartNanos.isEmpty()
        && scheduler.getMonotonicNanos() - pendingStartNanos.getFirst() > OVERDUE_NANOS;
  }

  /** Returns whether the median is high, and no sync has confirmed it recently. */
  boolean isStale() {
    long lastDurationNanos = sampleNanos[Math.floorMod(nextSampleIndex - 1, sampleNanos.length)];
    return medianNanos > SLOW_NANOS
        && pendingStartNanos.isEmpty()
        && scheduler.getMonotonicNanos() - lastSampleNanos
            > Math.clamp(IDLE_SYNC_COUNT * lastDurationNanos, MIN_IDLE_NANOS, MAX_IDLE_NANOS);
  }

  /** Returns the callback for a sync that starts now. The log runs the callbacks in order. */
  Runnable measureSync(Runnable onDurable) {
    pendingStartNanos.add(scheduler.getMonotonicNanos());
    if (isMeasuring) {
      return () -> {
        pendingStartNanos.removeFirst();
        onDurable.run();
      };
    }
    isMeasuring = true;
    return () -> {
      isMeasuring = false;
      lastSampleNanos = scheduler.getMonotonicNanos();
      sampleNanos[nextSampleIndex] = lastSampleNanos - pendingStartNanos.removeFirst();
      nextSampleIndex = (nextSampleIndex + 1) % sampleNanos.length;
      long[] sorted = sampleNanos.clone();
      Arrays.sort(sorted);
      medianNanos = sorted[1];
      onDurable.run();
    };
  }
}
