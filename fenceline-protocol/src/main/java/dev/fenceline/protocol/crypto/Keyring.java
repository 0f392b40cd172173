package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Signs as one principal and verifies the signatures of all. The signed bytes are the domain's
 * ASCII tag, a zero byte, the cluster id and the message. Implementations are thread-safe.
 */
public interface Keyring {
  /** The use of a signature. */
  enum Domain {
    /** The message is a batch's digest. */
    BATCH,
    PREPARE,
    /** The message is a serialized receipt. */
    COMMIT,
    SUSPECT,
    /** The operator accepts a restore of a group. */
    RESTORE,
    /** The message is the digest of a membership change, which the operator authorizes. */
    MEMBERSHIP,
    /** The message names the TLS keys of both sides of a connection. */
    CONNECTION,
    EPOCH_REPORT,
    /** The message is the public key of a {@link KeyAgreement}. */
    AGREEMENT_KEY,
    /** The message is that of a prepare vote at sequence 0, for the id of a log without votes. */
    LOG_ID;

    public String getTag() {
      return "fenceline/1/" + name().toLowerCase(Locale.ROOT);
    }
  }

  Principal getPrincipal();

  /** Returns null if the keyring has no private key, in which case nobody uses MACs with it. */
  default @Nullable KeyAgreement createKeyAgreement() {
    return null;
  }

  /** Returns the function for ephemeral keys, which are independent of the signing key. */
  default Curve getCurve() {
    return Curve.CURVE_25519;
  }

  ByteString sign(Domain domain, ByteString message);

  /** Returns false for an unknown signer, a malformed signature or an oversized message too. */
  boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature);

  /**
   * Like {@link #verify}, for a key that {@code signer} has or had. A keyring without keys ignores
   * it.
   */
  default boolean verifyWithKey(
      Principal signer,
      ByteString publicKey,
      Domain domain,
      ByteString message,
      ByteString signature) {
    return verify(signer, domain, message, signature);
  }
}
