package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Keyring;

/** Everything through which a deterministic node reaches the outside. */
public record Environment(
    ClusterConfig config,
    Keyring keyring,
    Scheduler scheduler,
    Network network,
    java.util.random.RandomGenerator random) {
  public Environment withKeyring(Keyring newKeyring) {
    return new Environment(config, newKeyring, scheduler, network, random);
  }
}
