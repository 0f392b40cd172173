package dev.fenceline.client.internal.call;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Runs the callers' tasks on the client's thread, in order, and only a few between two polls of the
 * sockets. Each poll reads a bounded amount from a replica, so unbounded new work would starve the
 * replies. A saturated thread's backlog therefore collects here, where it can be measured.
 */
final class TaskQueue {
  static final int TASKS_PER_TURN = 32;

  /** Turns that run fewer tasks save up to this many, so that a burst shares its batches. */
  private static final int MAX_BURST_TASKS = 2048;

  private final Scheduler scheduler;
  private final Runnable onBacklog;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean isTurnScheduled;
  private long startedCount;
  private int savedTaskCount = MAX_BURST_TASKS;

  /** {@code onBacklog} runs on the client's thread after each turn that leaves tasks waiting. */
  TaskQueue(Scheduler scheduler, Runnable onBacklog) {
    this.scheduler = scheduler;
    this.onBacklog = onBacklog;
  }

  /** Any thread may call this. */
  synchronized void addTask(Runnable task) {
    tasks.add(task);
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      scheduler.execute(this::runTurn);
    }
  }

  /** Runs all waiting tasks before any that is passed to the scheduler after this call. */
  void flushTasks() {
    scheduler.execute(() -> runTasks(Integer.MAX_VALUE));
  }

  synchronized int getLength() {
    return tasks.size();
  }

  synchronized long getStartedCount() {
    return startedCount;
  }

  private void runTurn() {
    int taskCount = Math.min(savedTaskCount + TASKS_PER_TURN, getLength());
    savedTaskCount = Math.min(savedTaskCount + TASKS_PER_TURN - taskCount, MAX_BURST_TASKS);
    try {
      runTasks(taskCount);
    } finally {
      if (scheduleNextTurn()) {
        onBacklog.run();
      }
    }
  }

  private void runTasks(int maxCount) {
    Runnable task;
    for (int count = 0; count < maxCount && (task = takeTask()) != null; count++) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable takeTask() {
    startedCount += tasks.isEmpty() ? 0 : 1;
    return tasks.poll();
  }

  private synchronized boolean scheduleNextTurn() {
    isTurnScheduled = !tasks.isEmpty();
    if (isTurnScheduled) {
      scheduler.execute(this::runTurn);
    }
    return isTurnScheduled;
  }
}
