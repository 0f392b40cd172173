package dev.fenceline.consensus;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.Arrays;

/**
 * The median duration of the log's last 3 syncs that did not overlap. One stall does not raise it,
 * and time does not lower it, so it still holds when a slow disk ends its next sync.
 */
final class SyncLatency {
  private final Scheduler scheduler;
  private final long[] sampleNanos = new long[3];
  private int nextSampleIndex;
  private long medianNanos;
  private boolean isMeasuring;

  SyncLatency(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long getMedianNanos() {
    return medianNanos;
  }

  /** Returns the callback for a sync that starts now. */
  Runnable measureSync(Runnable onDurable) {
    if (isMeasuring) {
      return onDurable;
    }
    isMeasuring = true;
    long startNanos = scheduler.getMonotonicNanos();
    return () -> {
      isMeasuring = false;
      sampleNanos[nextSampleIndex] = scheduler.getMonotonicNanos() - startNanos;
      nextSampleIndex = (nextSampleIndex + 1) % sampleNanos.length;
      long[] sorted = sampleNanos.clone();
      Arrays.sort(sorted);
      medianNanos = sorted[1];
      onDurable.run();
    };
  }
}
