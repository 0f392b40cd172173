package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * X25519 with a private key that HKDF derives from the signing key, so it needs no file, and is the
 * same after a restart.
 */
final class X25519KeyAgreement implements KeyAgreement {
  private static final String ALGORITHM = "X25519";

  private static final ByteString BASE_POINT = ByteString.fromHex("09" + "00".repeat(31));

  /** The DER encoding of a SubjectPublicKeyInfo, up to the raw key. */
  private static final ByteString PUBLIC_KEY_PREFIX =
      ByteString.fromHex("302a300506032b656e032100");

  private final PrivateKey privateKey;
  private final ByteString publicKey;

  X25519KeyAgreement(PrivateKey signingKey, ByteString clusterId) {
    try {
      byte[] scalar = deriveBytes(signingKey.getEncoded(), "fenceline/1/x25519", clusterId);
      privateKey =
          KeyFactory.getInstance(ALGORITHM)
              .generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, scalar));
      publicKey = ByteString.copyFrom(computeSecret(BASE_POINT));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot derive an X25519 key", exception);
    }
  }

  @Override
  public ByteString getPublicKey() {
    return publicKey;
  }

  @Override
  public @Nullable MacKey deriveKey(ByteString peerPublicKey) {
    boolean isFirst =
        ByteString.unsignedLexicographicalComparator().compare(publicKey, peerPublicKey) < 0;
    ByteString publicKeys =
        isFirst ? publicKey.concat(peerPublicKey) : peerPublicKey.concat(publicKey);
    try {
      return new MacKey(
          ByteString.copyFrom(
              deriveBytes(computeSecret(peerPublicKey), "fenceline/1/mac", publicKeys)));
    } catch (GeneralSecurityException exception) {
      // peerPublicKey is malformed or has small order.
      return null;
    }
  }

  private byte[] computeSecret(ByteString point) throws GeneralSecurityException {
    var agreement = javax.crypto.KeyAgreement.getInstance(ALGORITHM);
    agreement.init(privateKey);
    agreement.doPhase(
        KeyFactory.getInstance(ALGORITHM)
            .generatePublic(new X509EncodedKeySpec(PUBLIC_KEY_PREFIX.concat(point).toByteArray())),
        true);
    return agreement.generateSecret();
  }

  /** HKDF-Extract (RFC 5869), with {@code label} and {@code context} as the salt. */
  private static byte[] deriveBytes(byte[] secret, String label, ByteString context) {
    return new MacKey(ByteString.copyFromUtf8(label + "\0").concat(context)).computeTag(secret);
  }
}
