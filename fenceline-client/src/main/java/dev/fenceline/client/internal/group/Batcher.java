package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the queues of all groups together, in one wake-up. A request waits at one place. A client
 * that is busy flushes once in each block interval, and each flush starts its groups' blocks. A
 * group with a longer interval gets every second or third flush. Any other client flushes at once,
 * and leaves the batching to the leaders. See journal/block-cost.md.
 */
public final class Batcher {
  /** Messages for one group that wait for a flush. */
  public interface Queue {
    int getGroup();

    /** Returns the time for which the messages must still wait, or at most 0 if they are due. */
    default long computeLingerNanos(long nowNanos) {
      return 0;
    }

    /** Returns the number of queued requests for the group's log. */
    default int getRequestCount() {
      return 0;
    }

    /** Returns whether the messages leave with the next flush, whatever their group's interval. */
    default boolean isUrgent() {
      return false;
    }

    void flushMessages();
  }

  private static final int LAG_MULTIPLE = 2;

  /** A group's requests follow its launches, and send their packet before the next group's turn. */
  private static final Comparator<Queue> FLUSH_ORDER =
      Comparator.comparingInt(Queue::getGroup).thenComparingInt(Queue::getRequestCount);

  private final Scheduler scheduler;
  private final long intervalNanos;
  private final LongSupplier lagNanos;
  private final Set<Queue> queues = new LinkedHashSet<>();
  private final Map<Integer, Integer> intervalMultiplesByGroup = new HashMap<>();
  private Scheduler.@Nullable Timer timer;
  private long timerDueNanos;
  private long nextFlushNanos;

  /** When the leaky bucket of the flushed requests is empty. */
  private long drainNanos;

  private boolean isFlushPending;
  private boolean isBusy;
  private long lastSlot;

  /** {@code lagNanos} grows as the client's thread saturates, and lengthens the interval. */
  Batcher(Scheduler scheduler, long intervalNanos, LongSupplier lagNanos) {
    this.intervalNanos = intervalNanos;
    this.lagNanos = lagNanos;
    this.scheduler = scheduler;
    this.nextFlushNanos = scheduler.getMonotonicNanos();
    this.drainNanos = nextFlushNanos;
  }

  /**
   * Includes {@code queue} in the first flush after its linger. It never flushes inside this call.
   */
  public void requestFlush(Queue queue) {
    queues.add(queue);
    scheduleFlush(queue, scheduler.getMonotonicNanos());
  }

  /** Returns whether the client's thread is so busy that an extra flush would delay the others. */
  public boolean isSaturated() {
    return lagNanos.getAsLong() > Timing.SATURATED_LAG_NANOS;
  }

  /** Takes a leader's block interval. It is unproven, so it is bounded. */
  void setIntervalMultiple(int group, int multiple) {
    intervalMultiplesByGroup.put(
        group, Math.max(1, Math.min(multiple, Limits.MAX_BLOCK_INTERVAL_MULTIPLE)));
  }

  /** Returns the time until the next flush to {@code group}, or 0 unless the client is busy. */
  long getNextFlushDelayNanos(int group) {
    long delayNanos = nextFlushNanos - scheduler.getMonotonicNanos();
    return delayNanos <= 0
        ? 0
        : delayNanos + Math.floorMod(-getSlot(delayNanos), getMultiple(group)) * intervalNanos;
  }

  private int getMultiple(int group) {
    return intervalMultiplesByGroup.getOrDefault(group, 1);
  }

  /** Returns the wall clock after {@code delayNanos}, in intervals, rounded to the nearest. */
  private long getSlot(long delayNanos) {
    long wallClockNanos = Timing.toNanos(scheduler.getWallClockMillis()) + delayNanos;
    return Math.floorDiv(wallClockNanos + intervalNanos / 2, Math.max(1, intervalNanos));
  }

  /**
   * Returns whether no multiple of the interval of the queue's group has passed since the last
   * flush.
   */
  private boolean isBeforeGroupSlot(Queue queue, long slot) {
    int multiple = getMultiple(queue.getGroup());
    return isBusy
        && intervalNanos > 0
        && multiple > 1
        && !queue.isUrgent()
        && Math.floorDiv(slot, multiple) == Math.floorDiv(lastSlot, multiple);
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
    List<Queue> dueQueues = new ArrayList<>(queues);
    dueQueues.removeIf(queue -> queue.computeLingerNanos(nowNanos) > 0);
    long slot = getSlot(0);
    boolean hasHeldQueue = dueQueues.removeIf(queue -> isBeforeGroupSlot(queue, slot));
    lastSlot = slot;
    dueQueues.sort(FLUSH_ORDER);
    nextFlushNanos = nowNanos + recordFlush(dueQueues, nowNanos);
    if (hasHeldQueue && nextFlushNanos == nowNanos) {
      nextFlushNanos += computeAlignedDelayNanos();
    }
    for (Queue queue : dueQueues) {
      queues.remove(queue);
      queue.flushMessages();
    }
    isFlushPending = false;
    queues.forEach(queue -> scheduleFlush(queue, nowNanos));
  }

  /**
   * Returns the time until the wall clock's next multiple of the interval that is at least half an
   * interval away. The coordinators of a group then flush together, and share its blocks.
   */
  private long computeAlignedDelayNanos() {
    if (intervalNanos == 0) {
      return 0;
    }
    long wallClockNanos = Timing.toNanos(scheduler.getWallClockMillis());
    return intervalNanos * 3 / 2 - Math.floorMod(wallClockNanos + intervalNanos / 2, intervalNanos);
  }

  /** Returns the interval until the next flush. */
  private long recordFlush(List<Queue> dueQueues, long nowNanos) {
    int requestCount = 0;
    for (Queue queue : dueQueues) {
      requestCount += queue.getRequestCount();
    }
    if (requestCount == 0) {
      return 0;
    }
    long levelNanos =
        Math.max(0, drainNanos - nowNanos) + requestCount * Timing.BUSY_REQUEST_INTERVAL_NANOS;
    drainNanos = nowNanos + Math.min(levelNanos, 2 * Timing.BUSY_BURST_NANOS);
    isBusy = levelNanos > Timing.BUSY_BURST_NANOS;
    return (isBusy ? computeAlignedDelayNanos() : 0)
        + (isSaturated() ? LAG_MULTIPLE * lagNanos.getAsLong() : 0);
  }
}
