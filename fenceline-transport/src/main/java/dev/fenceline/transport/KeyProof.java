package dev.fenceline.transport;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import java.security.cert.Certificate;

/**
 * Binds a TLS connection to the keys in the cluster file. Each side signs its role and both TLS
 * public keys, so a certificate is useless without its member's current signing key, and a
 * signature is useless toward any other peer.
 *
 * @param isClient whether this side opened the connection
 */
record KeyProof(Certificate ownCertificate, Certificate peerCertificate, boolean isClient) {
  static final int SIGNATURE_BYTES = 64;

  ByteString createSignature(Keyring keyring) {
    return keyring.sign(
        Keyring.Domain.CONNECTION, encodeStatement(isClient, ownCertificate, peerCertificate));
  }

  boolean verifyPeerSignature(Keyring keyring, Principal peer, ByteString signature) {
    return keyring.verify(
        peer,
        Keyring.Domain.CONNECTION,
        encodeStatement(!isClient, peerCertificate, ownCertificate),
        signature);
  }

  private static ByteString encodeStatement(
      boolean isSignerClient, Certificate signer, Certificate recipient) {
    return ByteString.copyFrom(new byte[] {(byte) (isSignerClient ? 1 : 0)})
        .concat(computeKeyDigest(signer))
        .concat(computeKeyDigest(recipient));
  }

  private static ByteString computeKeyDigest(Certificate certificate) {
    return Digests.computeDigest(Digests.Domain.TLS_KEY, certificate.getPublicKey().getEncoded());
  }
}
