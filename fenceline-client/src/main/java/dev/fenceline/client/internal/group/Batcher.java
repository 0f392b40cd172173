package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the queues of all groups together, in one wake-up. A token bucket spaces the flushes. One
 * costs its groups' mean latency, since a sooner batch would only wait at the leader, or {@link
 * Timing#BATCH_INTERVAL_NANOS} for each group if that is more. Below that rate nothing waits. See
 * journal/client-batches.md.
 */
public final class Batcher {
  /** Messages for one group that wait for a flush. */
  public interface Queue {
    /** Returns the time for which the messages must still wait, or at most 0 if they are due. */
    default long computeLingerNanos(long nowNanos) {
      return 0;
    }

    /** Sends the messages. If they include a signed batch, it returns the group's mean latency. */
    OptionalLong flushMessages();
  }

  private static final int LAG_MULTIPLE = 2;

  private final Scheduler scheduler;
  private final LongSupplier lagNanos;
  private final Set<Queue> queues = new LinkedHashSet<>();
  private Scheduler.@Nullable Timer timer;
  private long timerDueNanos;
  private long nextFlushNanos;
  private boolean isFlushPending;

  /** {@code lagNanos} grows as the client's thread saturates, and lengthens the interval. */
  Batcher(Scheduler scheduler, LongSupplier lagNanos) {
    this.lagNanos = lagNanos;
    this.scheduler = scheduler;
    this.nextFlushNanos = scheduler.getMonotonicNanos() - Timing.MAX_FLUSH_INTERVAL_NANOS;
  }

  /**
   * Includes {@code queue} in the first flush after its linger. It never flushes inside this call.
   */
  public void requestFlush(Queue queue) {
    queues.add(queue);
    scheduleFlush(queue, scheduler.getMonotonicNanos());
  }

  /** Returns whether the client's thread is so busy that an extra flush would delay the others. */
  boolean isSaturated() {
    return lagNanos.getAsLong() > Timing.BATCH_INTERVAL_NANOS;
  }

  private void scheduleFlush(Queue queue, long nowNanos) {
    long delayNanos = Math.max(nextFlushNanos - nowNanos, queue.computeLingerNanos(nowNanos));
    if (isFlushPending || (timer != null && nowNanos + delayNanos - timerDueNanos >= 0)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    if (delayNanos <= 0) {
      isFlushPending = true;
      scheduler.execute(this::flushQueues);
    } else {
      timerDueNanos = nowNanos + delayNanos;
      timer = scheduler.schedule(delayNanos, this::flushQueues);
    }
  }

  private void flushQueues() {
    isFlushPending = true;
    timer = null;
    long nowNanos = scheduler.getMonotonicNanos();
    int batchCount = 0;
    long latencySumNanos = 0;
    for (Queue queue : new ArrayList<>(queues)) {
      if (queue.computeLingerNanos(nowNanos) <= 0) {
        queues.remove(queue);
        OptionalLong latencyNanos = queue.flushMessages();
        batchCount += latencyNanos.isPresent() ? 1 : 0;
        latencySumNanos += latencyNanos.orElse(0);
      }
    }
    long creditNanos = Math.min(nowNanos - nextFlushNanos, Timing.MAX_FLUSH_INTERVAL_NANOS);
    long costNanos =
        Math.max(
            batchCount * Timing.BATCH_INTERVAL_NANOS, latencySumNanos / Math.max(1, batchCount));
    nextFlushNanos =
        nowNanos
            - creditNanos
            + Math.min(costNanos, Timing.MAX_FLUSH_INTERVAL_NANOS)
            + (batchCount > 0 && isSaturated() ? LAG_MULTIPLE * lagNanos.getAsLong() : 0);
    isFlushPending = false;
    queues.forEach(queue -> scheduleFlush(queue, nowNanos));
  }
}
