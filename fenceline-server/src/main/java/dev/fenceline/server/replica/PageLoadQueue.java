package dev.fenceline.server.replica;

import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Paces the coordinators whose launches read many lease pages from the disk. A commit needs an
 * acknowledged launch, so this also paces their commits, which then find their pages cached. See
 * journal/page-loads.md.
 */
final class PageLoadQueue {
  /** A job ends after the launch with which it has read this many pages. */
  static final int MAX_PAGE_LOADS_PER_JOB = 64;

  static final int MAX_TOTAL_BYTES = 4 << 20;

  /** Hintless launches run too while pages load at this share of the limit or more. */
  private static final double MIN_PREFETCHING_SHARE = 0.1;

  private static final long PREFETCH_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** It outlasts a stall, in which clients launch nothing and the pacing must not end. */
  private static final long SOURCE_ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final Executor executor;
  private final Map<Integer, Long> lastJobNanosBySource = new HashMap<>();

  /** The paced sources, in the order in which they are served. An empty queue lasts one turn. */
  private final LinkedHashMap<Integer, Deque<SliceQueue.Job>> queues = new LinkedHashMap<>();

  private final SharedCapacity<Integer> queuedBytes = new SharedCapacity<>(MAX_TOTAL_BYTES, 0);
  private final long pagesPerSecond;
  private long nextJobNanos;
  private long sampledLoadCount;
  private long sampleNanos;
  private long prefetchEndNanos;
  private boolean isJobScheduled;
  private boolean isJobRunning;

  /**
   * {@code executor} runs each turn, on the scheduler's thread. {@code pagesPerSecond} applies to
   * all paced sources together, while the group is shared.
   */
  PageLoadQueue(Scheduler scheduler, Executor executor, long pagesPerSecond) {
    this.pagesPerSecond = pagesPerSecond;
    this.scheduler = scheduler;
    this.executor = executor;

    this.nextJobNanos = scheduler.getMonotonicNanos();
    this.sampleNanos = nextJobNanos;
    this.prefetchEndNanos = nextJobNanos;
  }

  /**
   * Records that a job has passed its barrier, when the engine had read {@code loadCount} pages.
   */
  void recordJob(int source, long loadCount, long nowNanos) {
    lastJobNanosBySource.put(source, nowNanos);
    long addedCount = loadCount - sampledLoadCount;
    // The count restarts with each new engine.
    if (Math.abs(addedCount) >= MAX_PAGE_LOADS_PER_JOB || nowNanos - sampleNanos > PREFETCH_NANOS) {
      if (addedCount * 1e9 >= MIN_PREFETCHING_SHARE * pagesPerSecond * (nowNanos - sampleNanos)) {
        prefetchEndNanos = nowNanos + PREFETCH_NANOS;
      }
      sampledLoadCount = loadCount;
      sampleNanos = nowNanos;
    }
  }

  /**
   * Returns whether a launch that needs no hints should read its pages, which a block otherwise
   * would.
   */
  boolean isPrefetching(long nowNanos) {
    return prefetchEndNanos - nowNanos > 0;
  }

  /** Returns whether a job of {@code source} may run now, and need not pass {@link #tryAddJob}. */
  boolean mayRun(int source) {
    return isJobRunning || !queues.containsKey(source);
  }

  /** Records a job that has reached {@link #MAX_PAGE_LOADS_PER_JOB}, and paces its source. */
  void recordSlowJob(int source, long startNanos, long pageCount) {
    queues.computeIfAbsent(source, _ -> new ArrayDeque<>());
    if (isGroupShared(source, startNanos)) {
      nextJobNanos =
          startNanos
              + Math.max(0, nextJobNanos - startNanos)
              + TimeUnit.SECONDS.toNanos(pageCount) / pagesPerSecond;
    }
    scheduleJob();
  }

  /** Queues a job of a paced source, unless that has used its share of the memory. */
  boolean tryAddJob(int source, SliceQueue.Job job) {
    Deque<SliceQueue.Job> queue = Objects.requireNonNull(queues.get(source));
    if (isJobRunning) {
      queue.addFirst(job);
    } else if (queuedBytes.hasRoom(source)) {
      queue.addLast(job);
    } else {
      return false;
    }
    queuedBytes.addUsage(source, job.getByteCount());
    return true;
  }

  void clear() {
    queues.clear();
    queuedBytes.clear();
  }

  private boolean isGroupShared(int source, long nowNanos) {
    return lastJobNanosBySource.entrySet().stream()
        .anyMatch(
            last -> last.getKey() != source && nowNanos - last.getValue() < SOURCE_ACTIVITY_NANOS);
  }

  private void scheduleJob() {
    if (!isJobScheduled && !queues.isEmpty()) {
      isJobScheduled = true;
      scheduler.schedule(
          Math.max(0, nextJobNanos - scheduler.getMonotonicNanos()),
          () -> executor.execute(this::runNextJob));
    }
  }

  private void runNextJob() {
    isJobScheduled = false;
    Map.Entry<Integer, Deque<SliceQueue.Job>> next = queues.pollFirstEntry();
    if (next != null && !next.getValue().isEmpty()) {
      queues.put(next.getKey(), next.getValue());
      SliceQueue.Job job = next.getValue().remove();
      queuedBytes.addUsage(next.getKey(), -job.getByteCount());
      isJobRunning = true;
      job.runJob();
      isJobRunning = false;
    }
    scheduleJob();
  }
}
