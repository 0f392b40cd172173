package dev.fenceline.server.replica;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Runs each source's jobs in order and the sources in turn, in slices between which the scheduler
 * handles other events. So a long frame delays neither agreement nor the other sources.
 */
final class SliceQueue {
  /** Launches of this total size take up to 1 ms. A shorter slice has more cache misses. */
  static final int SLICE_BYTES = 128 << 10;

  /** Above this size a source's jobs run at once, which stops the reads from its socket. */
  private static final int MAX_SOURCE_BYTES = 2 << 20;

  /** Above this size of all jobs, the source that adds one runs its own at once. */
  static final int MAX_TOTAL_BYTES = 8 << 20;

  /** The jobs that a stall has accumulated are no sign of overload if they drain in this time. */
  static final int DRAIN_TICK_COUNT = 5;

  /** Work whose duration and memory are proportional to {@link #getByteCount}. */
  interface Job {
    int getByteCount();

    void runJob();
  }

  private final class SourceQueue {
    final ArrayDeque<Job> jobs = new ArrayDeque<>();
    int byteCount;

    /** The ticks since the queue was empty. */
    long tickCount;

    /** Runs jobs until at most {@code remainingBytes} are queued. */
    void runJobs(int remainingBytes) {
      while (byteCount > remainingBytes && !jobs.isEmpty()) {
        Job job = jobs.remove();
        byteCount -= job.getByteCount();
        totalByteCount -= job.getByteCount();
        job.runJob();
      }
    }
  }

  private final Executor executor;
  private final Runnable onSliceFinished;

  /** In the order in which they are served. */
  private final LinkedHashMap<Integer, SourceQueue> queues = new LinkedHashMap<>();

  private int totalByteCount;
  private boolean isSliceScheduled;

  SliceQueue(Executor executor, Runnable onSliceFinished) {
    this.executor = executor;
    this.onSliceFinished = onSliceFinished;
  }

  void addJob(int source, Job job) {
    SourceQueue queue = queues.computeIfAbsent(source, _ -> new SourceQueue());
    queue.jobs.add(job);
    queue.byteCount += job.getByteCount();
    totalByteCount += job.getByteCount();
    queue.runJobs(Math.min(MAX_SOURCE_BYTES, queue.byteCount + MAX_TOTAL_BYTES - totalByteCount));
    scheduleSlice();
  }

  void onTick() {
    queues.values().forEach(queue -> queue.tickCount++);
  }

  /**
   * Returns the share of its limit that the source's jobs take. It is 0 if the source's queue was
   * empty within the last {@link #DRAIN_TICK_COUNT} ticks.
   */
  double getOccupancy(int source) {
    SourceQueue queue = queues.get(source);
    return queue == null || queue.tickCount < DRAIN_TICK_COUNT
        ? 0
        : (double) queue.byteCount / MAX_SOURCE_BYTES;
  }

  void clear() {
    queues.clear();
    totalByteCount = 0;
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && !queues.isEmpty()) {
      isSliceScheduled = true;
      executor.execute(this::runSlice);
    }
  }

  private void runSlice() {
    isSliceScheduled = false;
    Map.Entry<Integer, SourceQueue> next = queues.pollFirstEntry();
    if (next != null) {
      SourceQueue queue = next.getValue();
      queue.runJobs(queue.byteCount - SLICE_BYTES);
      if (!queue.jobs.isEmpty()) {
        queues.put(next.getKey(), queue);
      }
      onSliceFinished.run();
      scheduleSlice();
    }
  }
}
