package dev.fenceline.server.replica;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;

/** An event loop whose clock advances with the work of its tasks. */
final class BusyLoop implements Scheduler {
  private record Task(long dueNanos, long order, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  long nowNanos;
  private long taskCount;

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (nowNanos < endNanos && !tasks.isEmpty()) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.work().run();
    }
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable work) {
    Task task = new Task(nowNanos + delayNanos, taskCount++, work);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void execute(Runnable work) {
    schedule(0, work);
  }
}
