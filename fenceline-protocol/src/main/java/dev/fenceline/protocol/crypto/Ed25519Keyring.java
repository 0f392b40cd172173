package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ed25519 through the Amazon Corretto provider. There is no fallback provider: verifiers disagree
 * on edge cases, and a faulty signer could use the difference to split the replicas.
 */
public final class Ed25519Keyring implements Keyring {
  private static final String ALGORITHM = "Ed25519";
  private static final int SIGNATURE_BYTES = 64;

  /**
   * Above the longest signed message, a receipt. The provider throws an unchecked exception for a
   * message above 1 MiB, so a peer's message must not reach it unchecked.
   */
  private static final int MAX_MESSAGE_BYTES = 4096;

  /** The DER encoding of a SubjectPublicKeyInfo, up to the raw key. */
  private static final ByteString PUBLIC_KEY_PREFIX =
      ByteString.fromHex("302a300506032b6570032100");

  private static final ByteString IDENTITY_POINT = ByteString.fromHex("01" + "00".repeat(31));

  /** The replicas of a process verify many of the same proofs: journal/shared-process.md. */
  private static final SignatureCache REPLICA_SIGNATURES = new SignatureCache();

  private final Membership membership;
  private final Principal principal;
  private final @Nullable Signature signer;
  private final Supplier<@Nullable KeyAgreement> agreementFactory;
  private final Map<Domain, byte[]> messagePrefixes = new EnumMap<>(Domain.class);

  /** Initialized instances, so that each key is converted to its native form once. */
  private final Map<ByteString, Signature> verifiers = new ConcurrentHashMap<>();

  private final SignatureCache validSignatures;

  /** A null {@code privateKey} gives a keyring that only verifies. */
  public Ed25519Keyring(
      ClusterConfig config, Principal principal, @Nullable PrivateKey privateKey) {
    this(new Membership(config), principal, privateKey);
  }

  /** Creates a keyring that follows the keys of {@code membership}. */
  public Ed25519Keyring(
      Membership membership, Principal principal, @Nullable PrivateKey privateKey) {
    NativeCrypto.getProvider().assertHealthy();
    ClusterConfig config = membership.getConfig();
    this.membership = membership;
    this.principal = principal;
    validSignatures =
        principal.role() == Principal.Role.REPLICA ? REPLICA_SIGNATURES : new SignatureCache();
    this.signer = privateKey == null ? null : createSigner(privateKey);
    agreementFactory =
        () -> privateKey == null ? null : new X25519KeyAgreement(privateKey, config.clusterId());
    for (Domain domain : Domain.values()) {
      ByteString tag = ByteString.copyFromUtf8(domain.getTag() + "\0");
      messagePrefixes.put(domain, tag.concat(config.clusterId()).toByteArray());
    }
  }

  /** Returns a keyring that cannot sign, for offline verification. */
  public static Keyring createVerifier(ClusterConfig config) {
    return new Ed25519Keyring(config, Principal.OPERATOR, null);
  }

  public static KeyPair generateKeyPair() {
    try {
      return KeyPairGenerator.getInstance(ALGORITHM, NativeCrypto.getProvider()).generateKeyPair();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot generate an Ed25519 key", exception);
    }
  }

  /**
   * Returns whether the signature's R is the identity, the only point of small order with which a
   * signature can be valid. Only a faulty signer uses it, and some libraries reject it. {@link
   * #verify} accepts it, because saved certificates and blocks may contain it.
   */
  public static boolean hasIdentityCommitment(ByteString signature) {
    return signature.startsWith(IDENTITY_POINT);
  }

  /** Returns the 32-byte form that the cluster file holds. */
  public static ByteString encodePublicKey(PublicKey key) {
    return ByteString.copyFrom(key.getEncoded()).substring(PUBLIC_KEY_PREFIX.size());
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public @Nullable KeyAgreement createKeyAgreement() {
    return agreementFactory.get();
  }

  @Override
  public ByteString sign(Domain domain, ByteString message) {
    if (signer == null) {
      throw new IllegalStateException("this keyring has no private key");
    }
    byte[] content = buildSignedContent(domain, message);
    try {
      synchronized (signer) {
        signer.update(content);
        return UnsafeByteOperations.unsafeWrap(signer.sign());
      }
    } catch (SignatureException exception) {
      throw new IllegalStateException("cannot sign as " + principal, exception);
    }
  }

  @Override
  public boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature) {
    return verifyWithKey(
        signer, membership.getConfig().getPublicKey(signer), domain, message, signature);
  }

  @Override
  public boolean verifyWithKey(
      Principal signer,
      ByteString publicKey,
      Domain domain,
      ByteString message,
      ByteString signature) {
    if (publicKey.isEmpty()
        || signature.size() != SIGNATURE_BYTES
        || message.size() > MAX_MESSAGE_BYTES) {
      return false;
    }
    Signature verifier = verifiers.computeIfAbsent(publicKey, Ed25519Keyring::createKeyVerifier);
    byte[] content = buildSignedContent(domain, message);
    byte[] signatureBytes = signature.toByteArray();
    if (validSignatures.containsSignature(publicKey, content, signatureBytes)) {
      return true;
    }
    try {
      synchronized (verifier) {
        verifier.update(content);
        if (!verifier.verify(signatureBytes)) {
          return false;
        }
      }
      validSignatures.addSignature(publicKey, content, signatureBytes);
      return true;
    } catch (SignatureException exception) {
      // The state of the instance is unspecified after an exception.
      verifiers.remove(publicKey);
      return false;
    }
  }

  private byte[] buildSignedContent(Domain domain, ByteString message) {
    byte[] prefix = Objects.requireNonNull(messagePrefixes.get(domain));
    byte[] content = Arrays.copyOf(prefix, prefix.length + message.size());
    message.copyTo(content, prefix.length);
    return content;
  }

  private static Signature createSigner(PrivateKey privateKey) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM, NativeCrypto.getProvider());
      signature.initSign(privateKey);
      return signature;
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException("privateKey is not an Ed25519 key", exception);
    }
  }

  private static Signature createKeyVerifier(ByteString publicKey) {
    byte[] encoded = PUBLIC_KEY_PREFIX.concat(publicKey).toByteArray();
    try {
      Signature signature = Signature.getInstance(ALGORITHM, NativeCrypto.getProvider());
      signature.initVerify(
          KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(encoded)));
      return signature;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(
          "cannot load the public key " + Digests.formatHex(publicKey), exception);
    }
  }
}
