package dev.fenceline.client.internal.decision;

/**
 * Decides how many new decisions and reads one group can take from this client. There is no limit
 * until the group falls far behind. A short window then keeps it busy without the delay that causes
 * retransmissions. See journal/client-admission.md and journal/overload.md.
 */
final class Backlog {
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** Throttling starts above the number of requests that the group answers in about this time. */
  private static final long TARGET_NANOS = ClientContext.toNanos(750);

  /** It starts no lower than this, which absorbs a burst, a failover or a cold start. */
  private static final int BURST_LIMIT = 1024;

  /** A request of this age is about to expire. Throttling then starts at a lower count. */
  private static final long STALL_AGE_NANOS = ClientContext.toNanos(1500);

  private static final int STALLED_LIMIT = 64;

  /** The window is this time's answers plus a constant, which evens out the clients' shares. */
  private static final long WINDOW_NANOS = ClientContext.toNanos(250);

  private static final int MIN_WINDOW = 16;

  /** Throttling lasts this long after the last refusal at which the group was slow. */
  private static final long THROTTLE_NANOS = ClientContext.toNanos(2000);

  /** A group is stalled once it has left requests unanswered, and answered none, for this time. */
  private static final long STALL_NANOS = ClientContext.toNanos(150);

  private boolean isStalled;
  private boolean hasNewAnswer;
  private long lastAnswerNanos;
  private long remainingThrottleNanos;
  private double recentAnswerCount;
  private long lastCheckNanos;
  private int requestCount;
  private long oldestAgeNanos;

  void recordAnswers(int count) {
    recentAnswerCount += count;
    hasNewAnswer = true;
    isStalled = false;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Counts unanswered requests toward the next {@link #computeAllowance}. */
  void addRequests(int count, long ageNanos) {
    requestCount += count;
    oldestAgeNanos = Math.max(oldestAgeNanos, ageNanos);
  }

  /** Returns whether a request counted since the last {@link #computeAllowance} is queueing. */
  boolean isSlow() {
    return oldestAgeNanos > WINDOW_NANOS / 2;
  }

  /**
   * Returns how many decisions and reads may start before the next call, or {@link #UNLIMITED}.
   *
   * @param wasExhausted whether the last allowance was used up
   */
  int computeAllowance(long nowNanos, boolean wasExhausted) {
    long elapsedNanos = Math.max(0, nowNanos - lastCheckNanos);
    recentAnswerCount *= Math.max(0, 1 - (double) elapsedNanos / TARGET_NANOS);
    int minimumLimit = oldestAgeNanos > STALL_AGE_NANOS ? STALLED_LIMIT : BURST_LIMIT;
    boolean isOverloaded =
        requestCount > Math.max(minimumLimit, recentAnswerCount) || (wasExhausted && isSlow());
    remainingThrottleNanos =
        isOverloaded ? THROTTLE_NANOS : Math.max(0, remainingThrottleNanos - elapsedNanos);
    int window = MIN_WINDOW + (int) (recentAnswerCount * WINDOW_NANOS / TARGET_NANOS);
    int allowance = remainingThrottleNanos == 0 ? UNLIMITED : Math.max(0, window - requestCount);
    lastAnswerNanos = hasNewAnswer ? nowNanos : lastAnswerNanos;
    hasNewAnswer = false;
    isStalled = Math.min(oldestAgeNanos, nowNanos - lastAnswerNanos) > STALL_NANOS;
    lastCheckNanos = nowNanos;
    requestCount = 0;
    oldestAgeNanos = 0;
    return allowance;
  }
}
