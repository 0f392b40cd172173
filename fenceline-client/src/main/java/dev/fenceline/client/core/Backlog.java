package dev.fenceline.client.core;

/**
 * Decides whether one group is too far behind to take new decisions from this client. The limit
 * follows the rate at which the group answers, so an overloaded group stays busy with work that
 * will finish before its attempts expire. See journal/client-admission.md.
 */
final class Backlog {
  /** The limit is the number of requests that the group answers in about this time. */
  private static final long TARGET_NANOS = ClientContext.toNanos(750);

  /** The least limit. It absorbs a burst, a failover or a cold start without a refusal. */
  private static final int BURST_LIMIT = 1024;

  /** A request of this age is about to expire. The least limit is then lower, for some time. */
  private static final long STALL_AGE_NANOS = ClientContext.toNanos(1500);

  private static final long STALL_MEMORY_NANOS = ClientContext.toNanos(3000);
  private static final int STALLED_LIMIT = 64;

  private long remainingStallNanos;
  private double recentAnswerCount;
  private long lastCheckNanos;
  private int requestCount;
  private long oldestAgeNanos;

  void recordAnswers(int count) {
    recentAnswerCount += count;
  }

  /** Counts unanswered requests toward the next {@link #checkOverload}. */
  void addRequests(int count, long ageNanos) {
    requestCount += count;
    oldestAgeNanos = Math.max(oldestAgeNanos, ageNanos);
  }

  /** Returns whether the requests added since the last call exceed the limit. */
  boolean checkOverload(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - lastCheckNanos);
    recentAnswerCount *= Math.max(0, 1 - (double) elapsedNanos / TARGET_NANOS);
    remainingStallNanos =
        oldestAgeNanos > STALL_AGE_NANOS
            ? STALL_MEMORY_NANOS
            : Math.max(0, remainingStallNanos - elapsedNanos);
    int minimumLimit = remainingStallNanos > 0 ? STALLED_LIMIT : BURST_LIMIT;
    boolean isOverloaded = requestCount > Math.max(minimumLimit, recentAnswerCount);
    lastCheckNanos = nowNanos;
    requestCount = 0;
    oldestAgeNanos = 0;
    return isOverloaded;
  }
}
