package dev.fenceline.client.core;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A scheduler whose clock moves only when a test advances it. */
final class ManualScheduler implements Scheduler {
  private record Key(long dueNanos, long order) {}

  private final TreeMap<Key, Runnable> tasks =
      new TreeMap<>(Comparator.comparingLong(Key::dueNanos).thenComparingLong(Key::order));
  private long nowNanos;
  private long taskCount;

  /** Runs every task that is due within {@code millis}. */
  void advance(long millis) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
    while (!tasks.isEmpty() && tasks.firstKey().dueNanos() <= endNanos) {
      nowNanos = tasks.firstKey().dueNanos();
      tasks.pollFirstEntry().getValue().run();
    }
    nowNanos = endNanos;
  }

  boolean isIdle() {
    return tasks.isEmpty();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 1_800_000_000_000L + nowNanos / 1_000_000;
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
