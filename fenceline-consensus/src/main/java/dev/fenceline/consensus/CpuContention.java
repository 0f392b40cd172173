package dev.fenceline.consensus;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.runtime.CpuTimes;
import dev.fenceline.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much other work delays this replica's event loop. A busy host lengthens its block
 * interval, and other virtual machines make it a poor leader. See journal/block-interval.md.
 */
final class CpuContention {
  private static final long SAMPLE_INTERVAL_NANOS = 500_000_000;

  // By multiple, from 1. The host's busy share after a fall is below the share for the next rise.
  private static final int[] RISING_BUSY_PERCENTS = {80, 85, 100};
  private static final int[] FALLING_BUSY_PERCENTS = {0, 55, 62};

  /** A loop that seldom waits for a core gains nothing from a longer interval on a busy host. */
  private static final int RISING_WAIT_PERCENT = 10;

  private static final int FALLING_WAIT_PERCENT = 4;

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
    long tickCount = sample.idleTicks() + sample.busyTicks();
    double busyPercent = 100.0 * sample.busyTicks() / Math.max(1, tickCount);
    double waitPercent = 100.0 * sample.loopWaitNanos() / elapsedNanos;
    if (busyPercent > RISING_BUSY_PERCENTS[intervalMultiple - 1]
        && waitPercent > RISING_WAIT_PERCENT) {
      intervalMultiple = Math.min(intervalMultiple + 1, Limits.MAX_BLOCK_INTERVAL_MULTIPLE);
    } else if (busyPercent < FALLING_BUSY_PERCENTS[intervalMultiple - 1]
        || waitPercent < FALLING_WAIT_PERCENT) {
      intervalMultiple = Math.max(intervalMultiple - 1, 1);
    }

    if (100 * sample.idleTicks() > MIN_IDLE_PERCENT * tickCount) {
      double busyTicks =
          Math.max((double) sample.busyTicks(), MIN_BUSY_PERCENT * tickCount / 100.0);
      stolenPercent +=
          (100 * sample.stolenTicks() / busyTicks - stolenPercent) / STOLEN_SMOOTHING_SAMPLES;
    }
  }
}
