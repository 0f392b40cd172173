package dev.fenceline.transport;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Keyring;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Signs and checks the greetings of one session, once its TLS handshake has named the peer. */
final class PeerAuthenticator {
  private record Handshake(String peerName, KeyProof proof) {}

  private final Keyring keyring;
  private final TlsContext tls;

  private @Nullable Handshake handshake;

  PeerAuthenticator(Keyring keyring, TlsContext tls) {
    this.keyring = keyring;
    this.tls = tls;
  }

  /** Returns the name in the peer's certificate. */
  String finishHandshake(SSLEngine engine) throws SSLPeerUnverifiedException {
    handshake = new Handshake(TlsContext.getPeerName(engine), tls.createKeyProof(engine));
    return handshake.peerName();
  }

  @Nullable String getPeerName() {
    return handshake == null ? null : handshake.peerName();
  }

  ByteString createSignature() {
    return Objects.requireNonNull(handshake).proof().createSignature(keyring);
  }

  boolean isMemberSignature(ByteString signature) {
    if (handshake == null) {
      return false;
    }
    Principal peer = Principal.parseName(handshake.peerName());
    return peer != null && handshake.proof().verifyPeerSignature(keyring, peer, signature);
  }
}
