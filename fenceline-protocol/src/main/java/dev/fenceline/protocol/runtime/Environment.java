package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Keyring;
import java.util.random.RandomGenerator;

/** Everything through which a deterministic node reaches the outside. */
public record Environment(
    Membership membership,
    Keyring keyring,
    Scheduler scheduler,
    Network network,
    RandomGenerator random) {
  /** Creates the environment of a node whose network passes on no membership change. */
  public Environment(
      ClusterConfig config,
      Keyring keyring,
      Scheduler scheduler,
      Network network,
      RandomGenerator random) {
    this(new Membership(config), keyring, scheduler, network, random);
  }

  /** Returns the current configuration. Its members and terminals change while the node runs. */
  public ClusterConfig config() {
    return membership.getConfig();
  }

  /** Returns a verifier that follows the membership. */
  public CertificateVerifier createVerifier() {
    return new CertificateVerifier(membership, keyring);
  }

  public Environment withKeyring(Keyring newKeyring) {
    return new Environment(membership, newKeyring, scheduler, network, random);
  }
}
