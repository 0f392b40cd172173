package dev.fenceline.testkit.byzantine;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Environment;
import java.util.concurrent.TimeUnit;

/** A random half of all principals, which is drawn again at random intervals. */
final class PeerSubset {
  private static final long MAX_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Environment environment;
  private long members;
  private long expiryNanos;

  PeerSubset(Environment environment) {
    this.environment = environment;
    this.expiryNanos = environment.scheduler().getMonotonicNanos();
  }

  boolean containsPeer(Principal peer) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    if (nowNanos - expiryNanos >= 0) {
      members = environment.random().nextLong();
      expiryNanos =
          nowNanos
              + (environment.random().nextLong(MAX_LIFETIME_NANOS)
                  >> environment.random().nextInt(5));
    }
    return (members >>> Math.floorMod(peer.encode(), 61) & 1) != 0;
  }
}
