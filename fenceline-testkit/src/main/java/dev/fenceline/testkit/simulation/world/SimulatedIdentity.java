package dev.fenceline.testkit.simulation.world;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.SignedChange;

/** The key with which a process greets its peers, and what it knows of theirs. */
record SimulatedIdentity(Membership membership, Keyring keyring, ByteString publicKey) {
  MembershipLog getLog() {
    return membership.getConfig().log();
  }

  boolean refusesPeer(SimulatedIdentity peer) {
    return getLog().isRetired(peer.publicKey);
  }

  void receiveChange(SignedChange change) {
    try {
      membership.learnChange(change, keyring);
    } catch (ConfigException _) {
      // A faulty peer sent it.
    }
  }
}
