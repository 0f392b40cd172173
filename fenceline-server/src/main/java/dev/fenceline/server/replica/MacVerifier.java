package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MacKey;
import dev.fenceline.protocol.crypto.SignedStatement;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the leader presents to this follower. It accepts a signer's MAC in place of its
 * signature, and verifies the signature if the MAC is missing or wrong. What it accepts is
 * authentic but may hold invalid signatures, so the caller must never propose, forward or export
 * it.
 */
final class MacVerifier {
  /** The keys that coordinators have sent on their open connections. */
  interface SessionKeys {
    @Nullable MacKey findKey(Principal sender, long sessionId);
  }

  private final CertificateVerifier verifier;
  private final Principal self;
  private final KeyExchange replicaKeys;
  private final SessionKeys sessionKeys;
  private final ConfigService configService;

  MacVerifier(
      CertificateVerifier verifier,
      KeyExchange replicaKeys,
      SessionKeys sessionKeys,
      ConfigService configService) {
    this.configService = configService;
    this.verifier = verifier;
    this.self = verifier.getKeyring().getPrincipal();
    this.replicaKeys = replicaKeys;
    this.sessionKeys = sessionKeys;
  }

  /** Throws {@link IllegalArgumentException} unless a proposed batch is authentic. */
  void checkBatch(ParsedBatch batch) {
    if (!hasValidMac(batch)
        && !batch.hasValidSignature(verifier.getKeyring())
        && !configService.isSignedWithRetiringKey(batch)) {
      throw new IllegalArgumentException("a batch lacks a valid signature of " + batch.sender());
    }
  }

  /** Returns whether 5 replicas have voted for the proof's last receipt. */
  boolean isAuthentic(CommitProof proof, List<ByteString> authenticators) {
    try {
      verifier.authenticateProof(
          proof,
          (position, vote) ->
              position < authenticators.size()
                  && vote.hasValidMac(
                      authenticators.get(position), self, replicaKeys.findKey(vote.signer())));
      return true;
    } catch (InvalidCertificateException exception) {
      return false;
    }
  }

  private boolean hasValidMac(ParsedBatch batch) {
    SignedBatch signed = batch.signed();
    return new SignedStatement(
            batch.sender(), Keyring.Domain.BATCH, batch.digest(), signed.getSignature())
        .hasValidMac(
            signed.getAuthenticator(),
            self,
            sessionKeys.findKey(batch.sender(), signed.getSessionId()));
  }
}
