package dev.fenceline.client.internal.group;

import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;

/** The state of the relay that all groups of a client share. See journal/relay-stability.md. */
final class RelayPolicy {
  /** This covers the choices that a leader delays by holding launches, at the design load. */
  private static final int BYPASSES_PER_SECOND = 32;

  private static final int BYPASS_BURST = 16;

  /**
   * A retry budget for requests that skip an available relay. Without it, lateness would add work,
   * and a client that had once fallen behind would stay saturated.
   */
  private final TokenBucket bypasses;

  private final Batcher batcher;

  boolean isEnabled;

  RelayPolicy(Scheduler clock, Batcher batcher) {
    this.bypasses = new TokenBucket(clock, BYPASSES_PER_SECOND, BYPASS_BURST);
    this.batcher = batcher;
  }

  /** With TCP's acknowledgements, a bypass costs up to 28 packets. */
  boolean tryBypass(int requestCount) {
    return !isSaturated() && bypasses.tryTakeTokens(requestCount);
  }

  boolean isSaturated() {
    return batcher.isSaturated();
  }
}
