package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The congestion controller: it limits a client's unanswered requests to one group, by refusing new
 * decisions and reads. There is no limit until the group falls far behind or refuses launches. A
 * short window then keeps it busy without retransmissions. See journal/client-admission.md.
 */
public final class AdmissionWindow {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** A burst may queue this many requests beyond those that a stall of the group explains. */
  private static final int BURST_REQUEST_COUNT = 1024;

  /** This many requests may wait for a slow or stopped group without starting a window. */
  private static final int STALLED_REQUEST_COUNT = 64;

  private static final int BASE_WINDOW = 16;
  private static final int AGE_SMOOTHING_TICKS = 8;

  /** A window is concave in the answer rate, so the clients' shares of a group converge. */
  private static final int SQUARE_ROOT_WEIGHT = 8;

  /**
   * These limit the growth of the allowance in one tick. A launch causes a commit only after its
   * think time, so filling an empty window at once would make the load oscillate with that period.
   */
  private static final int BASE_CALLS_PER_TICK = 14;

  private static final double CALLS_PER_ANSWER = 0.65;
  private static final double CALLS_PER_PEAK_ANSWER = 0.55;
  private static final int PEAK_MEMORY_MULTIPLE = 3;

  /**
   * The window lasts this many times as long while it refuses calls, which would flood the group.
   */
  private static final int EXCESS_DEMAND_MULTIPLE = 4;

  /**
   * Rarer refusals, of under a fifth of the decisions, come from short stalls and renew no window.
   */
  private static final int ANSWERS_PER_TOLERATED_REFUSAL = 10;

  /** The calls that may start before the next tick. It is negative once one has been refused. */
  private final AtomicInteger allowance = new AtomicInteger(UNLIMITED);

  /** A count that decays with the time constant {@link Timing#STALL_NANOS}. */
  private double recentAnswerCount;

  private double recentRefusalCount;

  /**
   * The recent maximum of {@code recentAnswerCount}, toward which the calls return after a stall.
   */
  private double peakAnswerCount;

  private long remainingCongestionNanos;

  /** For how long the group has been late with a queue that does not drain. */
  private long lateDurationNanos;

  private long smoothedAgeNanos;
  private long lastTickNanos;

  /** Counts a new decision or read against the window, if it has room. Any thread may call this. */
  boolean tryAdmit() {
    return allowance.getAndDecrement() > 0;
  }

  void recordAnswers(int count) {
    recentAnswerCount += count;
  }

  /**
   * Records a launch that the replicas refused as excess, which offsets a decision's two answers. A
   * refusal in the client costs the group nothing, while 7 replicas parse a refused launch.
   */
  public void recordRefusal() {
    recentAnswerCount = Math.max(0, recentAnswerCount - 2);
    remainingCongestionNanos = Timing.CONGESTION_NANOS;
    allowance.accumulateAndGet(BASE_WINDOW, Math::min);
  }

  /**
   * Renews the allowance, and returns whether there is a limit, which needs further ticks. {@code
   * oldestAgeNanos} excludes {@code distanceNanos}, the time that any request spends between
   * distant sites.
   */
  boolean updateWindow(
      long nowNanos, int unansweredCount, long oldestAgeNanos, long distanceNanos) {

    long elapsedNanos = Math.max(0, nowNanos - lastTickNanos);
    lastTickNanos = nowNanos;
    double decayFactor = Math.max(0, 1 - (double) elapsedNanos / Timing.STALL_NANOS);
    int refusedCount = Math.max(0, -allowance.get());
    recentAnswerCount *= decayFactor;
    recentRefusalCount = recentRefusalCount * decayFactor + refusedCount;

    peakAnswerCount =
        Math.max(
            recentAnswerCount,
            peakAnswerCount
                * (1 - (double) elapsedNanos / Timing.STANDING_QUEUE_NANOS / PEAK_MEMORY_MULTIPLE));

    boolean isLate = oldestAgeNanos > Timing.TARGET_DELAY_NANOS * 2 / 3;
    boolean hasExcessDemand =
        refusedCount > 0 && recentRefusalCount * ANSWERS_PER_TOLERATED_REFUSAL > recentAnswerCount;
    smoothedAgeNanos += (oldestAgeNanos - smoothedAgeNanos) / AGE_SMOOTHING_TICKS;
    boolean isDraining = oldestAgeNanos < smoothedAgeNanos;
    lateDurationNanos = isLate ? lateDurationNanos + (isDraining ? 0 : Timing.TICK_NANOS) : 0;
    // While the calls keep their usual rate, the queue is that rate times its age.
    double explainedCount =
        peakAnswerCount
            * (oldestAgeNanos + Timing.TARGET_DELAY_NANOS + distanceNanos)
            / Timing.STALL_NANOS;
    boolean isQueueing =
        lateDurationNanos > Timing.STALL_NANOS && oldestAgeNanos > 2 * Timing.TARGET_DELAY_NANOS;
    boolean isSlow =
        oldestAgeNanos > Timing.STALL_NANOS || lateDurationNanos > Timing.STANDING_QUEUE_NANOS;
    boolean isCongested =
        unansweredCount > BURST_REQUEST_COUNT + explainedCount
            || (isQueueing && unansweredCount > BURST_REQUEST_COUNT)
            || (isSlow && unansweredCount > STALLED_REQUEST_COUNT)
            || (isLate && hasExcessDemand);
    long recoveryNanos = Timing.TICK_NANOS / (hasExcessDemand ? EXCESS_DEMAND_MULTIPLE : 1);
    remainingCongestionNanos =
        isCongested
            ? Timing.CONGESTION_NANOS
            : Math.max(0, remainingCongestionNanos - recoveryNanos);
    allowance.set(
        remainingCongestionNanos == 0
            ? UNLIMITED
            : computeAllowance(unansweredCount, distanceNanos));
    return remainingCongestionNanos > 0;
  }

  private int computeAllowance(int unansweredCount, long distanceNanos) {
    double answersPerNano = recentAnswerCount / Timing.STALL_NANOS;
    double targetCount = answersPerNano * (Timing.TARGET_DELAY_NANOS + distanceNanos);
    double window = BASE_WINDOW + targetCount + SQUARE_ROOT_WEIGHT * Math.sqrt(targetCount);
    int unusedCount = Math.max(0, allowance.get());
    double recentCallCount =
        Math.max(CALLS_PER_ANSWER * recentAnswerCount, CALLS_PER_PEAK_ANSWER * peakAnswerCount);
    double addedCount =
        BASE_CALLS_PER_TICK + recentCallCount * Timing.TICK_NANOS / Timing.STALL_NANOS;
    return (int) Math.max(0, Math.min(window - unansweredCount, unusedCount + addedCount));
  }
}
