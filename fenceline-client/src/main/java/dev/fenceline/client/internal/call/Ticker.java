package dev.fenceline.client.internal.call;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** The one timer behind every timeout of a client. It stops while no listener needs it. */
public final class Ticker {
  /** A component with timeouts. */
  public interface Listener {
    /** Returns whether it needs another tick. */
    boolean onTick(long nowNanos);
  }

  private final Scheduler scheduler;
  private final List<Listener> listeners = new ArrayList<>();
  private long dueNanos;
  private long lastLagNanos;
  private long smoothedLagNanos;
  private long totalLagNanos;
  private boolean isScheduled;
  private boolean isStopped;

  public Ticker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Returns the mean lateness of the ticks, which grows as the client's thread saturates. */
  public long getLagNanos() {
    return smoothedLagNanos;
  }

  /**
   * Returns the time on a clock that stops while a tick is overdue. Retransmissions use it, since a
   * client that is paused or saturated has not read the replies that have arrived.
   */
  public long getResponsiveNanos() {
    long nowNanos = getNowNanos();
    return (isScheduled && nowNanos - dueNanos > 0 ? dueNanos : nowNanos) - totalLagNanos;
  }

  /** Returns the lateness of the latest tick. */
  long getLastLagNanos() {
    return lastLagNanos;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public void requestTick() {
    if (!isScheduled && !isStopped) {
      isScheduled = true;
      dueNanos = getNowNanos() + Timing.TICK_NANOS;
      scheduler.schedule(Timing.TICK_NANOS, this::runTick);
    }
  }

  public void stopTicks() {
    isStopped = true;
  }

  private void runTick() {
    isScheduled = false;
    long nowNanos = getNowNanos();
    lastLagNanos = nowNanos - dueNanos;
    totalLagNanos += lastLagNanos;
    // The cap keeps one pause from counting as sustained load.
    smoothedLagNanos += (Math.min(lastLagNanos, Timing.TICK_NANOS) - smoothedLagNanos) / 16;
    // A callback may add a listener, so this loop cannot use an iterator.
    for (int index = 0; index < listeners.size() && !isStopped; index++) {
      if (listeners.get(index).onTick(nowNanos)) {
        requestTick();
      }
    }
  }
}
