package dev.fenceline.testkit.simulation.world;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Simulated time and its pending events. Events with equal times run in insertion order. */
public final class EventQueue {
  /** A pending event. */
  static final class Event implements Scheduler.Timer, Comparable<Event> {
    private final long timeNanos;
    private final long order;
    private final @Nullable SimulatedProcess process;
    private @Nullable Runnable task;

    private Event(long timeNanos, long order, @Nullable SimulatedProcess process, Runnable task) {
      this.timeNanos = timeNanos;
      this.order = order;
      this.process = process;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    void runTask() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextOrder;
  private long executedCount;

  public long getNowNanos() {
    return nowNanos;
  }

  public long getExecutedCount() {
    return executedCount;
  }

  /** Schedules a task that belongs to no process, so that no fault delays or drops it. */
  public void schedule(long delayNanos, Runnable task) {
    scheduleAt(nowNanos + delayNanos, null, task);
  }

  Event scheduleAt(long timeNanos, @Nullable SimulatedProcess process, Runnable task) {
    Event event = new Event(Math.max(timeNanos, nowNanos), nextOrder++, process, task);
    events.add(event);
    return event;
  }

  /** Runs the next event up to {@code deadlineNanos}; if none, advances there and returns false. */
  public boolean runNextEvent(long deadlineNanos) {
    Event event = events.peek();
    if (event == null || event.timeNanos > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return false;
    }
    events.poll();
    if (event.task != null) {
      nowNanos = event.timeNanos;
      executedCount++;
      if (event.process == null) {
        event.runTask();
      } else {
        event.process.dispatchEvent(event);
      }
    }
    return true;
  }
}
