package dev.fenceline.client.internal.call;

import dev.fenceline.client.FencelineException;

/**
 * Refuses new decisions and reads while the client's own thread is overloaded, which is when its
 * {@link TaskQueue} holds a second of work and does not shrink. It then keeps the queue short,
 * until the excess ends. See journal/bug-saturated-coordinator.md.
 */
final class TaskAdmission {
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int MIN_LENGTH_LIMIT = 2 * TaskQueue.TASKS_PER_TURN;

  private final TaskQueue queue;
  private volatile int lengthLimit = UNLIMITED;
  private volatile boolean hasRefused;
  private long remainingLimitNanos;

  /** The time for which a backlog is still excused by the start or by a pause. */
  private long remainingGraceNanos = Timing.BACKLOG_GRACE_NANOS;

  // The current sampling period.
  private long periodNanos;
  private long firstStartedCount;
  private int minLength = UNLIMITED;

  private int previousMinLength;

  TaskAdmission(TaskQueue queue) {
    this.queue = queue;
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if the queue is at its limit. Any thread may call this. */
  void checkCapacity() {
    int limit = lengthLimit;
    if (limit != UNLIMITED && queue.getLength() >= limit) {
      hasRefused = true;
      throw new FencelineException(
          FencelineException.Code.RESOURCE_EXHAUSTED,
          "this coordinator is overloaded: calls arrive faster than its client's thread runs them");
    }
  }

  /** Samples the queue in a tick that is {@code lagNanos} late. Returns whether it needs more. */
  boolean sampleQueue(long lagNanos) {
    long elapsedNanos = Timing.TICK_NANOS + lagNanos;
    remainingGraceNanos = Math.max(0, remainingGraceNanos - elapsedNanos);
    if (previousMinLength < MIN_LENGTH_LIMIT) {
      // The calls that a pause has held up arrive after it, and at first faster than they run.
      remainingGraceNanos =
          Math.max(remainingGraceNanos, Math.min(lagNanos, Timing.BACKLOG_GRACE_NANOS));
    }
    minLength = Math.min(minLength, queue.getLength());
    periodNanos += elapsedNanos;
    if (periodNanos >= Timing.BACKLOG_PERIOD_NANOS) {
      endPeriod();
    }
    return lengthLimit != UNLIMITED || previousMinLength >= MIN_LENGTH_LIMIT;
  }

  private void endPeriod() {
    long startedCount = queue.getStartedCount();
    double tasksPerNano = (double) (startedCount - firstStartedCount) / periodNanos;
    boolean isOverloaded =
        remainingGraceNanos == 0
            && minLength >= previousMinLength
            && previousMinLength
                > Math.max(MIN_LENGTH_LIMIT, tasksPerNano * Timing.MAX_BACKLOG_NANOS);
    // A refusal while the queue also ran empty shows a burst above the limit, not an overload.
    remainingLimitNanos =
        isOverloaded || (hasRefused && minLength > 0)
            ? Timing.MAX_BACKLOG_NANOS
            : Math.max(0, remainingLimitNanos - periodNanos);
    hasRefused = false;
    lengthLimit =
        remainingLimitNanos == 0
            ? UNLIMITED
            : (int) Math.max(MIN_LENGTH_LIMIT, tasksPerNano * Timing.TARGET_BACKLOG_NANOS);
    previousMinLength = minLength;
    minLength = UNLIMITED;
    firstStartedCount = startedCount;
    periodNanos = 0;
  }
}
