package dev.fenceline.gateway.credentials;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An executor silently cancels a periodic task that throws, so these log and continue. */
public final class PeriodicTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

  private PeriodicTasks() {}

  /** Runs {@code task} with a fixed delay of {@code interval}, until the result is cancelled. */
  public static Future<?> scheduleTask(
      ScheduledExecutorService executor, Duration interval, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException exception) {
            LOGGER.error(
                "A periodic task has failed, and runs again in {} ms.",
                interval.toMillis(),
                exception);
          }
        };
    return executor.scheduleWithFixedDelay(
        guardedTask, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
  }
}
