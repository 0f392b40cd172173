package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The congestion controller: it limits a client's unanswered requests to one group, by refusing new
 * decisions and reads. There is no window until the group falls far behind or refuses launches. A
 * late group then gets a window that keeps it busy without retransmissions, and a timely one gets a
 * growing window, until that is no limit again. See journal/overload.md.
 */
public final class AdmissionWindow {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** With the answers of {@link Timing#BURST_NANOS}, it absorbs a burst or a leader change. */
  private static final int BURST_REQUEST_COUNT = 1024;

  /** Each client of a late group adds this to its window, so that their shares converge. */
  private static final int BASE_WINDOW = 16;

  /** While calls are refused, the window grows by one request for this many answers. */
  private static final int ANSWERS_PER_INCREMENT = 8;

  /** A late group's window approaches its target with this multiple of {@code STALL_NANOS}. */
  private static final int DECAY_MULTIPLE = 4;

  /** The calls that may start before the next tick. It is negative once one has been refused. */
  private final AtomicInteger allowance = new AtomicInteger(UNLIMITED);

  private double window = UNLIMITED;
  private double recentAnswerCount;
  private int grantedAllowance = UNLIMITED;
  private int unansweredCount;
  private int newAnswerCount;
  private long lastTickNanos;

  /** Counts a new decision or read against the window, if it has room. Any thread may call this. */
  boolean tryAdmit() {
    return allowance.getAndDecrement() > 0;
  }

  void recordAnswers(int count) {
    newAnswerCount += count;
  }

  /**
   * Records a launch that the replicas refused as excess, and sets the window below its current
   * use. A refusal in the client costs the group nothing, while 7 replicas parse a refused launch.
   */
  public void recordRefusal() {
    int remainingCount = Math.max(0, allowance.getAndSet(-1));
    int usedWindow = unansweredCount + grantedAllowance - remainingCount;
    grantedAllowance -= remainingCount;
    window = Math.max(1, Math.min(window, usedWindow) - 1);
  }

  /** Renews the allowance, and returns whether there is a window, which needs further ticks. */
  boolean updateWindow(long nowNanos, int newUnansweredCount, long oldestAgeNanos) {
    double elapsedNanos = Math.max(0, nowNanos - lastTickNanos);
    recentAnswerCount =
        recentAnswerCount * Math.max(0, 1 - elapsedNanos / Timing.BURST_NANOS) + newAnswerCount;
    lastTickNanos = nowNanos;
    unansweredCount = newUnansweredCount;

    double burstLimit = BURST_REQUEST_COUNT + recentAnswerCount;
    double targetWindow =
        BASE_WINDOW + recentAnswerCount * Timing.TARGET_DELAY_NANOS / Timing.BURST_NANOS;
    boolean isLate = oldestAgeNanos > Timing.TARGET_DELAY_NANOS / 2;
    boolean hasRefusedCall = allowance.get() < 0;
    if (unansweredCount > burstLimit
        || oldestAgeNanos > Timing.STALL_NANOS
        || (isLate && hasRefusedCall)) {
      window = targetWindow;
    } else if (isLate) {
      // A stall's backlog drains before this decay binds, but a standing queue does not.
      double excess = Math.min(window, burstLimit) - targetWindow;
      window =
          targetWindow
              + excess * Math.max(0, 1 - elapsedNanos / Timing.STALL_NANOS / DECAY_MULTIPLE);
    } else {
      window +=
          hasRefusedCall
              ? (double) newAnswerCount / ANSWERS_PER_INCREMENT
              : newAnswerCount + BASE_WINDOW;
      window = window > burstLimit ? UNLIMITED : window;
    }
    newAnswerCount = 0;
    grantedAllowance = Math.max(0, (int) window - unansweredCount);
    allowance.set(grantedAllowance);
    return window < UNLIMITED;
  }
}
