package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A key that two processes share, for HMAC-SHA-256. Not thread-safe. */
public final class MacKey {

  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  public MacKey(ByteString key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  byte[] computeTag(byte[] message) {
    return mac.doFinal(message);
  }
}
