package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.KeyAgreement;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MacKey;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.AgreementKey;
import dev.fenceline.protocol.wire.AgreementKeys;
import dev.fenceline.protocol.wire.Frame;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives a MAC key for each replica of this group. Every connection between them carries all the
 * signed public keys that its sender has.
 */
final class KeyExchange {
  /** A derivation takes milliseconds in a new process, so other events run between two. */
  private static final long DERIVATION_INTERVAL_NANOS = 2_000_000;

  private final Keyring keyring;
  private final Scheduler scheduler;
  private final Principal self;
  private final Membership membership;
  private final @Nullable KeyAgreement agreement;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final AgreementKeys.Builder ownGroupKeys = AgreementKeys.newBuilder();

  /** The signing key with which each replica has announced its agreement key. */
  private final Map<Principal, ByteString> signingKeys = new HashMap<>();

  private final Map<Principal, MacKey> macKeys = new HashMap<>();
  private int pendingDerivationCount;
  private boolean isBroadcastDue;

  KeyExchange(Environment environment) {
    keyring = environment.keyring();
    scheduler = environment.scheduler();
    self = keyring.getPrincipal();
    agreement = keyring.createKeyAgreement();
    membership = environment.membership();
    membership.addListener(this::dropRetiredKeys);
  }

  private void dropRetiredKeys(ClusterConfig config) {
    signingKeys
        .entrySet()
        .removeIf(entry -> !entry.getValue().equals(config.getPublicKey(entry.getKey())));
    macKeys.keySet().retainAll(signingKeys.keySet());
    List<AgreementKey> retainedKeys =
        ownGroupKeys.getKeysList().stream()
            .filter(
                key ->
                    signingKeys.containsKey(
                        Principal.ofReplica(self.group(), key.getReplicaIndex())))
            .toList();
    ownGroupKeys.clearKeys().addAllKeys(retainedKeys);
  }

  void start() {
    if (agreement != null) {
      ByteString publicKey = agreement.getPublicKey();
      addKey(
          self,
          AgreementKey.newBuilder()
              .setReplicaIndex(self.index())
              .setPublicKey(publicKey)
              .setSignature(keyring.sign(Keyring.Domain.AGREEMENT_KEY, publicKey))
              .build());
    }
  }

  @Nullable MacKey findKey(Principal replica) {
    return macKeys.get(replica);
  }

  boolean isEnabled() {
    return agreement != null;
  }

  void onConnected(Connection connection) {
    if (isKeyPeer(connection.getPeer())) {
      connections.add(connection);
      sendKeys(connection);
    }
  }

  void onDisconnected(Connection connection) {
    connections.remove(connection);
  }

  void onTick() {
    if (isBroadcastDue) {
      isBroadcastDue = false;
      List.copyOf(connections).forEach(this::sendKeys);
    }
  }

  /**
   * Keeps each replica's first valid key. Only a faulty one signs two, which makes its MACs wrong.
   */
  void onKeys(Principal sender, AgreementKeys keys) {
    if (!isKeyPeer(sender)) {
      return;
    }
    for (AgreementKey key : keys.getKeysList()) {
      Principal owner = Principal.ofReplica(sender.group(), key.getReplicaIndex());
      if (!signingKeys.containsKey(owner)) {
        if (!keyring.verify(
            owner, Keyring.Domain.AGREEMENT_KEY, key.getPublicKey(), key.getSignature())) {
          return;
        }
        addKey(owner, key);
      }
    }
  }

  private boolean isKeyPeer(Principal peer) {
    return isEnabled() && peer.isReplicaOf(self.group()) && !peer.equals(self);
  }

  private void addKey(Principal owner, AgreementKey key) {
    ByteString signingKey = membership.getConfig().getPublicKey(owner);
    signingKeys.put(owner, signingKey);
    ownGroupKeys.addKeys(key);
    isBroadcastDue |= !owner.equals(self);
    scheduler.schedule(
        ++pendingDerivationCount * DERIVATION_INTERVAL_NANOS,
        () -> deriveKey(owner, signingKey, key.getPublicKey()));
  }

  private void deriveKey(Principal owner, ByteString signingKey, ByteString publicKey) {
    pendingDerivationCount--;
    MacKey key = Objects.requireNonNull(agreement).deriveKey(publicKey);
    if (key != null && signingKey.equals(signingKeys.get(owner))) {
      macKeys.put(owner, key);
    }
  }

  private void sendKeys(Connection connection) {
    connection.send(Frame.newBuilder().setAgreementKeys(ownGroupKeys).build());
  }
}
