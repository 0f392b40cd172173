package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the queues of all groups together, in one wake-up. A token bucket limits the rate of
 * batches, each of which costs the client two packets and six signature operations. Below that rate
 * nothing waits. See journal/client-batches.md.
 */
public final class Batcher {
  /** Messages for one group that wait for a flush. */
  public interface Queue {
    /** Returns the time for which the messages must still wait, or at most 0 if they are due. */
    default long computeLingerNanos(long nowNanos) {
      return 0;
    }

    /** Sends the messages, and returns whether a signed batch was among them. */
    boolean flushMessages();
  }

  private final Scheduler scheduler;
  private final Set<Queue> queues = new LinkedHashSet<>();
  private Scheduler.@Nullable Timer timer;
  private long timerDueNanos;
  private long nextFlushNanos;
  private boolean isFlushPending;

  Batcher(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.nextFlushNanos = scheduler.getMonotonicNanos() - Timing.MAX_FLUSH_INTERVAL_NANOS;
  }

  /**
   * Includes {@code queue} in the first flush after its linger. It never flushes inside this call.
   */
  public void requestFlush(Queue queue) {
    if (queues.add(queue)) {
      scheduleFlush(queue, scheduler.getMonotonicNanos());
    }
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
    for (Queue queue : new ArrayList<>(queues)) {
      if (queue.computeLingerNanos(nowNanos) <= 0) {
        queues.remove(queue);
        batchCount += queue.flushMessages() ? 1 : 0;
      }
    }
    long creditNanos = Math.min(nowNanos - nextFlushNanos, Timing.MAX_FLUSH_INTERVAL_NANOS);
    long costNanos =
        Math.min(batchCount * Timing.BATCH_INTERVAL_NANOS, Timing.MAX_FLUSH_INTERVAL_NANOS);
    nextFlushNanos = nowNanos - creditNanos + costNanos;
    isFlushPending = false;
    queues.forEach(queue -> scheduleFlush(queue, nowNanos));
  }
}
