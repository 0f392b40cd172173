package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Query;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Limits the slow reads of all readers to a share of the event loop. After a slow read, the reads
 * of its flow wait in order, and such flows get equal time. See
 * journal/bug-history-reads-stall-group.md.
 */
final class ReadPacer<T> {

  static final int CPU_PERCENT = 20;

  /** A faster read counts only against the time slice of its connection. */
  static final long MIN_SLOW_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A longer read has probably met a collection or lost its core. */
  private static final long MAX_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_READS_PER_TURN = 64;

  /** A flow with this many reads is refused more while its first has waited for this time. */
  static final int MIN_REFUSING_COUNT = 32;

  static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A reader's pages of history do not delay its reads of resources. */
  record Flow(Principal reader, Query.KindCase kind) {}

  private record DeferredRead<T>(T read, long arrivalNanos) {}

  private static final class FlowQueue<T> {
    final Deque<DeferredRead<T>> reads = new ArrayDeque<>();

    /** The time of the flow's slow reads, from {@code servedNanos} at its start. */
    long chargedNanos;

    FlowQueue(long chargedNanos) {
      this.chargedNanos = chargedNanos;
    }
  }

  private final Scheduler scheduler;
  private final Executor executor;
  private final Consumer<T> readRunner;

  /** The paced flows. The least charged one is served next. An empty queue lasts one turn. */
  private final Map<Flow, FlowQueue<T>> queues = new LinkedHashMap<>();

  /** The charge of the last flow that was served, before its turn. */
  private long servedNanos;

  private long nextTurnNanos;
  private boolean isTurnScheduled;
  private boolean hasSlowRead;

  /**
   * {@code executor} runs each turn, on the scheduler's thread. {@code readRunner} runs a deferred
   * read, and calls {@link #recordRead}.
   */
  ReadPacer(Scheduler scheduler, Executor executor, Consumer<T> readRunner) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.readRunner = readRunner;
    this.nextTurnNanos = scheduler.getMonotonicNanos();
  }

  /** Queues {@code read} if its flow is paced. Returns false if the caller may run it now. */
  boolean tryDeferRead(Flow flow, T read) throws RefusalException {
    FlowQueue<T> paced = queues.get(flow);
    if (paced == null) {
      return false;
    }
    Deque<DeferredRead<T>> queue = paced.reads;
    long nowNanos = scheduler.getMonotonicNanos();
    if (queue.size() >= MIN_REFUSING_COUNT
        && nowNanos - queue.element().arrivalNanos() > MAX_DELAY_NANOS) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "%s has %d reads of kind=%s that wait for the replica's time"
              .formatted(flow.reader(), queue.size(), flow.kind()));
    }
    queue.add(new DeferredRead<>(read, nowNanos));
    return true;
  }

  /** Records a read that has just ended. */
  void recordRead(Flow flow, long durationNanos) {
    if (durationNanos >= MIN_SLOW_NANOS) {
      hasSlowRead = true;
      long chargedNanos = Math.min(durationNanos, MAX_CHARGED_NANOS);
      queues.computeIfAbsent(flow, _ -> new FlowQueue<>(servedNanos)).chargedNanos += chargedNanos;
      long nowNanos = scheduler.getMonotonicNanos();
      nextTurnNanos =
          nowNanos
              + Math.max(0, nextTurnNanos - nowNanos)
              + chargedNanos * (100 - CPU_PERCENT) / CPU_PERCENT;
      scheduleTurn();
    }
  }

  void removeReads(Predicate<T> condition) {
    queues
        .values()
        .forEach(queue -> queue.reads.removeIf(deferred -> condition.test(deferred.read())));
  }

  private void scheduleTurn() {
    if (!isTurnScheduled && !queues.isEmpty()) {
      isTurnScheduled = true;
      scheduler.schedule(
          Math.max(0, nextTurnNanos - scheduler.getMonotonicNanos()),
          () -> executor.execute(this::runTurn));
    }
  }

  private void runTurn() {
    Map.Entry<Flow, FlowQueue<T>> next =
        Collections.min(
            queues.entrySet(), Comparator.comparingLong(entry -> entry.getValue().chargedNanos));
    servedNanos = next.getValue().chargedNanos;
    Deque<DeferredRead<T>> queue = next.getValue().reads;
    hasSlowRead = false;
    for (int count = 0; count < MAX_READS_PER_TURN && !hasSlowRead && !queue.isEmpty(); count++) {
      readRunner.accept(queue.remove().read());
    }
    if (!hasSlowRead && queue.isEmpty()) {
      queues.remove(next.getKey());
    }
    isTurnScheduled = false;
    scheduleTurn();
  }
}
