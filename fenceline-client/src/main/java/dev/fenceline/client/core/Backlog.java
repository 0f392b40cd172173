package dev.fenceline.client.core;

/**
 * Decides whether one group is too far behind to take new decisions from this client. The limit
 * follows the rate at which the group answers, so an overloaded group stays busy with work that
 * will finish before its attempts expire. See journal/client-admission.md.
 */
final class Backlog {
  /** The limit is the number of requests that the group answers in about this time. */
  private static final long TARGET_NANOS = ClientContext.toNanos(750);

  /** The least limit until a request is older than the target. It absorbs bursts and failovers. */
  private static final int BURST_LIMIT = 1024;

  private static final int STALLED_LIMIT = 64;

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
    long elapsedNanos = Math.max(0, Math.min(nowNanos - lastCheckNanos, TARGET_NANOS));
    recentAnswerCount *= 1 - (double) elapsedNanos / TARGET_NANOS;
    int minimumLimit = oldestAgeNanos > TARGET_NANOS ? STALLED_LIMIT : BURST_LIMIT;
    boolean isOverloaded = requestCount > Math.max(minimumLimit, recentAnswerCount);
    lastCheckNanos = nowNanos;
    requestCount = 0;
    oldestAgeNanos = 0;
    return isOverloaded;
  }
}
