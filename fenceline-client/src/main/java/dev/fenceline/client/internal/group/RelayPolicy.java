package dev.fenceline.client.internal.group;

import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;

/** The state of the relay that all groups of a client share. See journal/relay-stability.md. */
final class RelayPolicy {
  /** A direct request costs 14 packets, so this rate takes about 5% of a small host. */
  private static final int BYPASSES_PER_SECOND = 32;

  private static final int BYPASS_BURST = 16;

  /**
   * A retry budget for requests that skip an available relay. Without it, lateness would add work,
   * and a client that had once fallen behind would stay saturated.
   */
  final TokenBucket bypasses;

  boolean isEnabled;

  RelayPolicy(Scheduler clock) {
    bypasses = new TokenBucket(clock, BYPASSES_PER_SECOND, BYPASS_BURST);
  }
}
