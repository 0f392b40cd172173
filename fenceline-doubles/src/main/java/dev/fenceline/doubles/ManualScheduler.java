package dev.fenceline.doubles;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A scheduler whose clock moves only when its owner advances it. Tasks due together run in order.
 */
public final class ManualScheduler implements Scheduler {
  private static final long DEFAULT_START_WALL_CLOCK_MS = 1_800_000_000_000L;

  private record Key(long dueNanos, long order) {}

  private final TreeMap<Key, Runnable> tasks =
      new TreeMap<>(Comparator.comparingLong(Key::dueNanos).thenComparingLong(Key::order));
  private final long startWallClockMs;
  private long nowNanos;
  private long taskCount;

  public ManualScheduler() {
    this(DEFAULT_START_WALL_CLOCK_MS);
  }

  public ManualScheduler(long startWallClockMs) {
    this.startWallClockMs = startWallClockMs;
  }

  /** Runs every task that is due within {@code millis}. */
  public void advance(long millis) {
    runUntil(() -> false, TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Runs tasks until {@code condition} holds or {@code durationNanos} have passed. */
  public void runUntil(BooleanSupplier condition, long durationNanos) {
    long deadlineNanos = nowNanos + durationNanos;
    boolean hasRunTask = true;
    while (hasRunTask && !condition.getAsBoolean()) {
      hasRunTask = runNextTask(deadlineNanos);
    }
  }

  /** Runs the next task if it is due by {@code deadlineNanos}; otherwise advances to that time. */
  public boolean runNextTask(long deadlineNanos) {
    if (tasks.isEmpty() || tasks.firstKey().dueNanos() > deadlineNanos) {
      nowNanos = deadlineNanos;
      return false;
    }
    nowNanos = tasks.firstKey().dueNanos();
    tasks.pollFirstEntry().getValue().run();
    return true;
  }

  public boolean isIdle() {
    return tasks.isEmpty();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return startWallClockMs + TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Key key = new Key(nowNanos + delayNanos, taskCount++);
    tasks.put(key, task);
    return () -> tasks.remove(key);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
