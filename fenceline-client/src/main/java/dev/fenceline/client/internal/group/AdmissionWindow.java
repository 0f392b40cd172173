package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Timing;

/**
 * Refuses new decisions and reads while a group cannot keep up with this client's commits. It
 * admits them at a rate that holds the backlog at half of its limit. A limit on the backlog alone
 * would oscillate, since a launch causes a commit only after its think time. See
 * journal/overload-control.md.
 */
public final class AdmissionWindow {
  /**
   * The work that a group owes this client.
   *
   * @param commitCount the waiting commits and the unanswered ordered requests
   * @param commitAgeNanos the age of the oldest of those
   * @param launchCount the unanswered launches
   * @param launchAgeNanos the age of the oldest of those
   */
  record Backlog(int commitCount, long commitAgeNanos, int launchCount, long launchAgeNanos) {
    int getCount() {
      return commitCount + launchCount;
    }

    long getAgeNanos() {
      return Math.max(commitAgeNanos, launchAgeNanos);
    }
  }

  /** The backlog's limit is this many commits, plus the answers in {@link Timing#STALL_NANOS}. */
  private static final int BASE_LIMIT = 4;

  /** This many requests may wait for a stopped group. */
  private static final int STALLED_REQUEST_COUNT = 64;

  /** A backlog up to this count may be twice as old as a larger one, since it can be chance. */
  private static final int SMALL_BACKLOG_COUNT = 32;

  /** An outage leaves a backlog of at most this many times the limit. */
  private static final int MAX_STALL_OCCUPANCY = 3;

  /** Calls start at no more than twice this share of the answer rate. */
  private static final double MAX_HEADROOM = 0.65;

  /** The rate of calls is concave in the answer rate, so the shares of busy clients converge. */
  private static final int SQUARE_ROOT_WEIGHT = 4;

  /** The highest answer rate is remembered for this many times as long as the recent one. */
  private static final int PEAK_MEMORY_MULTIPLE = 8;

  /** The rate aims at half of the limit, so an overload keeps returning to this occupancy. */
  private static final double MIN_CONGESTED_OCCUPANCY = 0.4;

  public final LaunchPacer pacer = new LaunchPacer();

  private final CallAllowance allowance = new CallAllowance();

  /** A count that decays with the time constant {@link Timing#STALL_NANOS}. */
  private double recentAnswerCount;

  private double peakAnswerCount;
  private long answerAgeNanos = Timing.STALL_NANOS;
  private long remainingCongestionNanos;
  private long lowOccupancyNanos;

  /** For how long the backlog has been above its limit, and what it was at the start. */
  private long excessNanos;

  private Backlog excessStart = new Backlog(0, 0, 0, 0);
  private long lastTickNanos;

  /** Counts a new decision against the window, if it has room. Any thread may call this. */
  boolean tryAdmit() {
    return pacer.allowance.tryTakeCall() && allowance.tryTakeCall();
  }

  /** Any thread may call this. */
  boolean hasRoom() {
    return pacer.allowance.hasRoom() && allowance.hasRoom();
  }

  /** Records that the group has answered {@code count} ordered requests. */
  void recordAnswers(int count) {
    recentAnswerCount += count;
    answerAgeNanos = 0;
  }

  /**
   * Renews the allowance, and returns whether there is a limit, which needs further ticks. {@code
   * distanceNanos} is the part of each age that distant sites and slow disks explain.
   */
  boolean updateWindow(long nowNanos, Backlog backlog, long distanceNanos) {
    double decayFactor =
        Math.exp(-(double) Math.max(0, nowNanos - lastTickNanos) / Timing.STALL_NANOS);
    lastTickNanos = nowNanos;
    recentAnswerCount *= decayFactor;
    peakAnswerCount =
        Math.max(
            recentAnswerCount, peakAnswerCount * Math.pow(decayFactor, 1.0 / PEAK_MEMORY_MULTIPLE));
    answerAgeNanos += Timing.TICK_NANOS;
    double occupancy = computeOccupancy(backlog, distanceNanos);
    long ageNanos = backlog.getAgeNanos() - distanceNanos;
    boolean hasQueue = ageNanos > Timing.TARGET_DELAY_NANOS / 2;
    lowOccupancyNanos =
        occupancy > MIN_CONGESTED_OCCUPANCY ? 0 : lowOccupancyNanos + Timing.TICK_NANOS;
    boolean hasExcessDemand = allowance.pollRefusal() && remainingCongestionNanos > 0;
    remainingCongestionNanos =
        isFallingBehind(backlog, hasQueue ? occupancy : 0, ageNanos)
                || (hasQueue && hasExcessDemand && lowOccupancyNanos < Timing.MAX_LOW_BACKLOG_NANOS)
            ? Timing.CONGESTION_NANOS
            : Math.max(0, remainingCongestionNanos - Timing.TICK_NANOS);
    boolean isStopped =
        ageNanos > Timing.OUTAGE_NANOS
            && backlog.getCount() > STALLED_REQUEST_COUNT
            && !isAnswering();
    if (isStopped) {
      allowance.addCalls(0, 0);
    } else if (remainingCongestionNanos > 0) {
      addCalls(occupancy);
    } else {
      allowance.removeLimit();
    }
    return pacer.onTick(decayFactor) || isStopped || remainingCongestionNanos > 0;
  }

  /** Returns the backlog as a share of its limit. Launches get half of the commits' time. */
  private double computeOccupancy(Backlog backlog, long distanceNanos) {
    double commitLimit =
        BASE_LIMIT + recentAnswerCount * (Timing.STALL_NANOS + distanceNanos) / Timing.STALL_NANOS;
    return Math.max(
        backlog.commitCount() / commitLimit,
        2.0 * (backlog.launchAgeNanos() - distanceNanos) / Timing.STALL_NANOS);
  }

  private void addCalls(double occupancy) {
    double concaveCount =
        Math.min(SQUARE_ROOT_WEIGHT * Math.sqrt(peakAnswerCount), peakAnswerCount / 4);
    double headroomCount =
        (BASE_LIMIT + peakAnswerCount + concaveCount)
            * Math.min(Math.max(0, 1 - occupancy), MAX_HEADROOM);
    allowance.addCalls(
        2 * headroomCount * Timing.TICK_NANOS / Timing.STALL_NANOS, headroomCount / 2);
  }

  private boolean isAnswering() {
    return answerAgeNanos < Timing.STALL_NANOS / 2;
  }

  /**
   * Returns whether an excessive backlog has grown although the group answers. The backlog that a
   * stall leaves behind is bounded, and shrinks.
   */
  private boolean isFallingBehind(Backlog backlog, double occupancy, long ageNanos) {
    if (occupancy <= 1 || !isAnswering()) {
      excessNanos = 0;
      return false;
    }
    excessStart = excessNanos == 0 ? backlog : excessStart;
    excessNanos += Timing.TICK_NANOS;
    long minAgeNanos = Timing.STALL_NANOS / (backlog.getCount() > SMALL_BACKLOG_COUNT ? 2 : 1);
    if (excessNanos < Timing.BACKLOG_GROWTH_NANOS || ageNanos < minAgeNanos) {
      return false;
    }
    excessNanos = 0;
    return backlog.commitCount() > MAX_STALL_OCCUPANCY * (BASE_LIMIT + recentAnswerCount)
        || backlog.commitCount() > excessStart.commitCount() + BASE_LIMIT
        || backlog.getCount() > excessStart.getCount() + BASE_LIMIT;
  }
}
