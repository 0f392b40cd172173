package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A replica's static Diffie-Hellman key, by which two replicas share a secret without a connection.
 */
public interface KeyAgreement {
  ByteString getPublicKey();

  /**
   * Returns the key that the owner of {@code peerPublicKey} derives too, or null if that is
   * invalid.
   */
  @Nullable MacKey deriveKey(ByteString peerPublicKey);
}
