package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import java.util.Locale;
import java.util.Map;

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
    /** The message names the TLS keys of both sides of a connection. */
    CONNECTION,
    EPOCH_REPORT;

    public String getTag() {
      return "fenceline/1/" + name().toLowerCase(Locale.ROOT);
    }
  }

  Principal getPrincipal();

  /**
   * Returns a keyring in which {@code publicKeys} replace the keys of all members but the replicas.
   * One that uses no keys returns itself.
   */
  default Keyring withPublicKeys(Map<Principal, ByteString> publicKeys) {
    return this;
  }

  ByteString sign(Domain domain, ByteString message);

  /** Returns false for an unknown signer, a malformed signature or an oversized message too. */
  boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature);
}
