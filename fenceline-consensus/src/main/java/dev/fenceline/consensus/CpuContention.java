package dev.fenceline.consensus;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.runtime.CpuTimes;
import dev.fenceline.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much other work delays this replica's event loop. Work on its own host lengthens its
 * block interval, and other virtual machines make it a poor leader. The loop's own work does
 * neither. See journal/block-interval.md.
 */
final class CpuContention {
  private static final long SAMPLE_INTERVAL_NANOS = 500_000_000;

  /** The multiple rises if the loop waits for a core for this share of the time, times itself. */
  private static final int RISING_WAIT_PERCENT = 12;

  /** It falls below this share, times the next lower multiple. That at most doubles the share. */
  private static final int FALLING_WAIT_PERCENT = 5;

  /** A shorter mean does not predict the next minutes, and so rotates the leadership. */
  private static final int STOLEN_SMOOTHING_SAMPLES = 120;

  /** A host that is idle for less loses time to its own CPU quota, as any other host would. */
  private static final int MIN_IDLE_PERCENT = 10;

  /** A few stolen ticks on an almost idle host are no large share. */
  private static final int MIN_BUSY_PERCENT = 10;

  private final Scheduler scheduler;
  private @Nullable CpuTimes lastTimes;
  private long lastSampleNanos;
  private int intervalMultiple = 1;
  private double stolenPercent;

  CpuContention(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastSampleNanos = scheduler.getMonotonicNanos() - SAMPLE_INTERVAL_NANOS;
  }

  /** Returns the multiple of {@code max_block_interval_us} that suits this host. */
  int getIntervalMultiple() {
    return intervalMultiple;
  }

  /** Returns the recent share of the host's busy time that its hypervisor took. */
  int getStolenPercent() {
    return (int) stolenPercent;
  }

  void onTick() {
    long elapsedNanos = scheduler.getMonotonicNanos() - lastSampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos += elapsedNanos;
      CpuTimes times = scheduler.readCpuTimes();
      if (times != null && lastTimes != null) {
        addSample(times.subtract(lastTimes), elapsedNanos);
      }
      lastTimes = times;
    }
  }

  private void addSample(CpuTimes sample, long elapsedNanos) {
    double waitPercent = 100.0 * sample.loopWaitNanos() / elapsedNanos;
    if (waitPercent > RISING_WAIT_PERCENT * intervalMultiple) {
      intervalMultiple = Math.min(intervalMultiple + 1, Limits.MAX_BLOCK_INTERVAL_MULTIPLE);
    } else if (waitPercent < FALLING_WAIT_PERCENT * (intervalMultiple - 1)) {
      intervalMultiple--;
    }

    long tickCount = sample.idleTicks() + sample.busyTicks();
    if (100 * sample.idleTicks() > MIN_IDLE_PERCENT * tickCount) {
      double busyTicks =
          Math.max((double) sample.busyTicks(), MIN_BUSY_PERCENT * tickCount / 100.0);
      stolenPercent +=
          (100 * sample.stolenTicks() / busyTicks - stolenPercent) / STOLEN_SMOOTHING_SAMPLES;
    }
  }
}
