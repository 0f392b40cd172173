package dev.fenceline.consensus;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time, and the events that are due in it. */
final class EventQueue {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;

  private record Event(long dueNanos, long number, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::number));
  private long nowNanos = SECOND;
  private long eventCount;

  long getNowNanos() {
    return nowNanos;
  }

  void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  /** Runs the next event if it is due by {@code deadlineNanos}; otherwise advances to that time. */
  boolean runNextEvent(long deadlineNanos) {
    if (events.isEmpty() || events.element().dueNanos() > deadlineNanos) {
      nowNanos = deadlineNanos;
      return false;
    }
    Event event = events.remove();
    nowNanos = event.dueNanos();
    event.task().run();
    return true;
  }
}
