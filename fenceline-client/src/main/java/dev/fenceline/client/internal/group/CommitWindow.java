package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;

/**
 * Keeps new commits in the client while a group has enough of its requests to stay busy. In the
 * group's queue they would lengthen every reservation, whose conflicts and timeouts then lower the
 * group's capacity. See journal/commit-window.md.
 */
public final class CommitWindow {
  /** A commit that has sent no request yet. */
  public interface Waiter {
    void onWindowOpen();
  }

  /** The least limit on the cost of the unanswered requests. */
  public static final int MIN_LIMIT = 64;

  /** Added to what the group answers in the target time, so that the clients' shares converge. */
  private static final int LIMIT_INCREMENT = 16;

  /** A request costs 1, and 1 more for each this many bytes of its parts. */
  private static final int PART_BYTES_PER_COST = 1024;

  private final Scheduler scheduler;
  private final Ticker ticker;
  private final ReplicaHealth health;

  /** The waiting commits and their arrival times, oldest first. */
  private final LinkedHashMap<Waiter, Long> waiters = new LinkedHashMap<>();

  private int unansweredCost;

  /** The cost of the answered requests. It decays with {@link Timing#STALL_NANOS}. */
  private double recentCost;

  private long decayNanos;
  private boolean isResumeScheduled;

  CommitWindow(Scheduler scheduler, Ticker ticker, ReplicaHealth health) {
    this.health = health;
    this.scheduler = scheduler;
    this.ticker = ticker;
    decayNanos = ticker.getNowNanos();
  }

  /** Returns whether a commit may start now. Otherwise it queues {@code waiter}. */
  public boolean passOrWait(Waiter waiter) {
    if (waiters.isEmpty() && hasRoom()) {
      return true;
    }
    waiters.put(waiter, ticker.getResponsiveNanos());
    return false;
  }

  public void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }

  int getWaiterCount() {
    return waiters.size();
  }

  long getLongestWaitNanos() {
    return waiters.isEmpty() ? 0 : ticker.getResponsiveNanos() - waiters.values().iterator().next();
  }

  /** Returns the request's cost, for {@link #removeRequest}. */
  int addRequest(int partByteCount) {
    int cost = 1 + partByteCount / PART_BYTES_PER_COST;
    unansweredCost += cost;
    return cost;
  }

  void removeRequest(int cost, boolean isAnswered) {
    unansweredCost -= cost;
    decayRecentCost();
    recentCost += isAnswered ? cost : 0;
    if (!waiters.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.execute(this::resumeWaiters);
    }
  }

  private void resumeWaiters() {
    isResumeScheduled = false;
    while (!waiters.isEmpty() && hasRoom()) {
      Waiter oldest = waiters.keySet().iterator().next();
      waiters.remove(oldest);
      oldest.onWindowOpen();
    }
  }

  private boolean hasRoom() {
    if (unansweredCost < MIN_LIMIT) {
      return true;
    }
    decayRecentCost();
    long targetNanos = Timing.TARGET_DELAY_NANOS / 2 + health.getDistanceNanos();
    return unansweredCost < LIMIT_INCREMENT + recentCost * targetNanos / Timing.STALL_NANOS;
  }

  private void decayRecentCost() {
    long nowNanos = ticker.getNowNanos();
    recentCost *= Math.max(0, 1 - (double) (nowNanos - decayNanos) / Timing.STALL_NANOS);
    decayNanos = nowNanos;
  }
}
