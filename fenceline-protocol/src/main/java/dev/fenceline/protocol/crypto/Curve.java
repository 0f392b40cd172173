package dev.fenceline.protocol.crypto;

import org.bouncycastle.math.ec.rfc7748.X25519;

/** A Diffie-Hellman function on arrays, which the caller can zero, unlike the JDK's key objects. */
public interface Curve {
  /** The size of a scalar and of a point. */
  int KEY_BYTES = 32;

  Curve CURVE_25519 =
      (scalar, point, product) -> X25519.calculateAgreement(scalar, 0, point, 0, product, 0);

  /** Writes to {@code product}, and returns false if {@code point} has small order. */
  boolean multiplyPoint(byte[] scalar, byte[] point, byte[] product);
}
