package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Runs each reader's scans in order and the readers in turn, in short slices that together take at
 * most a share of the event loop's time.
 */
final class ScanQueue {
  static final int SLICE_MICROS = 250;

  /** An idle replica saves up its share of this time, so that one listing runs at full speed. */
  static final int BURST_SECONDS = 10;

  /** A longer slice has met a collection or lost its core, which scans need not repay 20-fold. */
  private static final int MAX_CHARGED_MICROS = 8 * SLICE_MICROS;

  /** Ends a slice on a clock that stands still during a task. */
  private static final int MAX_STEPS_PER_SLICE = 256;

  /**
   * While the started jobs hold more, only the largest runs, so that it ends and frees its heap.
   */
  static final long MAX_STARTED_BYTES = 8 << 20;

  /** Work in steps that are much shorter than a slice. */
  interface Job {
    /** Returns whether the job has ended. */
    boolean runStep();

    /** Returns the heap that the steps so far have retained. */
    long getByteCount();
  }

  private final Scheduler scheduler;
  private final Executor sliceExecutor;
  private final TokenBucket cpuMicros;
  private final long pauseNanos;

  /** In the order in which the readers are served. */
  private final LinkedHashMap<Principal, Deque<Job>> queues = new LinkedHashMap<>();

  private boolean isSliceScheduled;

  /** {@code sliceExecutor} runs a slice on the scheduler's thread, once it may read the state. */
  ScanQueue(Scheduler scheduler, Executor sliceExecutor, long cpuPercent) {
    this.scheduler = scheduler;
    this.sliceExecutor = sliceExecutor;
    double microsPerSecond = cpuPercent * 10_000.0;
    this.cpuMicros = new TokenBucket(scheduler, microsPerSecond, microsPerSecond * BURST_SECONDS);
    this.pauseNanos = SLICE_MICROS * 1000L * 100 / cpuPercent;
  }

  void addJob(Principal reader, Job job) {
    queues.computeIfAbsent(reader, _ -> new ArrayDeque<>()).add(job);
    scheduleSlice();
  }

  /** Runs {@code task} at once, and counts its duration against the share. */
  void runCharged(Runnable task) {
    long startNanos = scheduler.getMonotonicNanos();
    task.run();
    long elapsedMicros = (scheduler.getMonotonicNanos() - startNanos) / 1000;
    cpuMicros.takeTokens((int) Math.min(elapsedMicros, MAX_CHARGED_MICROS));
  }

  private void scheduleSlice() {
    if (isSliceScheduled || queues.isEmpty()) {
      return;
    }
    isSliceScheduled = true;
    if (cpuMicros.hasTokens(1)) {
      scheduler.execute(() -> sliceExecutor.execute(this::runNextSlice));
    } else {
      scheduler.schedule(pauseNanos, this::scheduleNextSlice);
    }
  }

  private void runNextSlice() {
    runCharged(this::runSlice);
    scheduleNextSlice();
  }

  private void scheduleNextSlice() {
    isSliceScheduled = false;
    scheduleSlice();
  }

  private void runSlice() {
    long deadlineNanos = scheduler.getMonotonicNanos() + SLICE_MICROS * 1000L;
    boolean isMemoryFull =
        queues.values().stream().mapToLong(ScanQueue::getStartedBytes).sum() > MAX_STARTED_BYTES;
    Map.Entry<Principal, Deque<Job>> next =
        isMemoryFull
            ? Collections.max(
                queues.entrySet(),
                Map.Entry.comparingByValue(Comparator.comparingLong(ScanQueue::getStartedBytes)))
            : queues.firstEntry();
    Deque<Job> jobs = next.getValue();
    for (int count = 0; count < MAX_STEPS_PER_SLICE && !jobs.isEmpty(); count++) {
      if (jobs.element().runStep()) {
        jobs.remove();
        if (isMemoryFull) {
          break;
        }
      }
      if (scheduler.getMonotonicNanos() - deadlineNanos >= 0) {
        break;
      }
    }
    queues.remove(next.getKey());
    if (!jobs.isEmpty()) {
      queues.put(next.getKey(), jobs);
    }
  }

  private static long getStartedBytes(Deque<Job> jobs) {
    return jobs.element().getByteCount();
  }
}
