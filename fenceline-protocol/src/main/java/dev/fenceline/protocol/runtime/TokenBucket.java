package dev.fenceline.protocol.runtime;

/** Limits a rate, with a burst of {@code capacity} tokens. It starts full. Not thread-safe. */
public final class TokenBucket {
  private final Scheduler clock;
  private final double tokensPerSecond;
  private final double capacity;
  private double tokenCount;
  private long refillNanos;

  public TokenBucket(Scheduler clock, double tokensPerSecond, double capacity) {
    this.clock = clock;
    this.tokensPerSecond = tokensPerSecond;
    this.capacity = capacity;
    this.tokenCount = capacity;
    this.refillNanos = clock.getMonotonicNanos();
  }

  public boolean hasTokens(int count) {
    refillTokens();
    return tokenCount >= count;
  }

  /** Takes tokens even if there are too few, down to a deficit of {@code capacity}. */
  public void takeTokens(int count) {
    refillTokens();
    tokenCount = Math.max(-capacity, tokenCount - count);
  }

  public boolean tryTakeTokens(int count) {
    boolean hasTokens = hasTokens(count);
    tokenCount -= hasTokens ? count : 0;
    return hasTokens;
  }

  private void refillTokens() {
    long nowNanos = clock.getMonotonicNanos();
    tokenCount =
        Math.min(capacity, tokenCount + tokensPerSecond * (double) (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
  }
}
