package dev.fenceline.protocol.crypto;

import static dev.fenceline.protocol.crypto.FieldElement.LIMB_COUNT;
import static dev.fenceline.protocol.crypto.FieldElement.MODULUS;

import java.math.BigInteger;

/**
 * A mutable point of edwards25519 in the extended coordinates of RFC 8032, section 5.1.4. A new one
 * is the identity. The operations do not take constant time, so they must never see a secret.
 *
 * <p>An <i>addend</i> is an affine point as the limbs of (y + x) / 2, (y - x) / 2 and d * x * y.
 */
final class EdwardsPoint {
  static final int ADDEND_LENGTH = 3 * LIMB_COUNT;

  private static final int SIGN_BIT = 255;
  private static final BigInteger D =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(MODULUS));
  private static final FieldElement D_ELEMENT = FieldElement.fromInteger(D);
  private static final FieldElement HALF =
      FieldElement.fromInteger(BigInteger.TWO.modInverse(MODULUS));
  private static final long[] LIMBS_OF_ONE = {1, 0, 0, 0, 0};

  private final FieldElement x = new FieldElement();
  private final FieldElement y = new FieldElement().loadLimbs(LIMBS_OF_ONE, 0);
  private final FieldElement z = new FieldElement().loadLimbs(LIMBS_OF_ONE, 0);
  private final FieldElement t = new FieldElement();

  // Temporaries, with the names that they have in the RFC's addition.
  private final FieldElement a = new FieldElement();
  private final FieldElement b = new FieldElement();
  private final FieldElement c = new FieldElement();
  private final FieldElement e = new FieldElement();
  private final FieldElement f = new FieldElement();
  private final FieldElement g = new FieldElement();
  private final FieldElement h = new FieldElement();

  /** Inverts {@link #encodePoint}. Throws {@link IllegalArgumentException} for any other value. */
  static EdwardsPoint decodePoint(BigInteger encoding) {
    BigInteger y = encoding.clearBit(SIGN_BIT);
    BigInteger denominator = D.multiply(y.pow(2)).add(BigInteger.ONE);
    BigInteger square =
        y.pow(2).subtract(BigInteger.ONE).multiply(denominator.modInverse(MODULUS)).mod(MODULUS);
    BigInteger x = square.modPow(MODULUS.add(BigInteger.valueOf(3)).shiftRight(3), MODULUS);
    if (!x.pow(2).mod(MODULUS).equals(square)) {
      x = x.multiply(BigInteger.TWO.modPow(MODULUS.shiftRight(2), MODULUS)).mod(MODULUS);
    }
    var point = new EdwardsPoint();
    point.x.setProduct(
        point.z,
        FieldElement.fromInteger(x.testBit(0) == encoding.testBit(SIGN_BIT) ? x : x.negate()));
    point.y.setProduct(point.z, FieldElement.fromInteger(y));
    point.t.setProduct(point.x, point.y);
    if (!x.pow(2).mod(MODULUS).equals(square) || !point.encodePoint().equals(encoding)) {
      throw new IllegalArgumentException(
          "encoding=" + encoding.toString(16) + " is not a canonical point");
    }
    return point;
  }

  /** Returns y, with the lowest bit of x as bit 255. */
  BigInteger encodePoint() {
    FieldElement inverse = z.computeInverse();
    BigInteger affineY = a.setProduct(y, inverse).toInteger();
    return a.setProduct(x, inverse).toInteger().testBit(0) ? affineY.setBit(SIGN_BIT) : affineY;
  }

  /**
   * Adds or subtracts the addend at {@code offset}. The formula is complete: it has no exceptional
   * inputs. Each temporary is half of the RFC's, which scales all coordinates alike.
   */
  void addPoint(long[] addends, int offset, boolean isNegated) {
    a.setProduct(
        a.setDifference(y, x), e.loadLimbs(addends, offset + (isNegated ? 0 : LIMB_COUNT)));
    b.setProduct(b.setSum(y, x), f.loadLimbs(addends, offset + (isNegated ? LIMB_COUNT : 0)));
    c.setProduct(t, g.loadLimbs(addends, offset + 2 * LIMB_COUNT));
    e.setDifference(b, a);
    (isNegated ? g : f).setDifference(z, c);
    (isNegated ? f : g).setSum(z, c);
    h.setSum(b, a);
    x.setProduct(e, f);
    y.setProduct(g, h);
    t.setProduct(e, h);
    z.setProduct(f, g);
  }

  /** Returns 1 to {@code count} times this point as consecutive addends, with two inversions. */
  long[] computeMultiples(int count) {
    long[] addends = new long[count * ADDEND_LENGTH];
    long[] first = new long[ADDEND_LENGTH];
    storeAddend(x, y, z.computeInverse(), first, 0);

    // Each multiple is first stored as x * p, y * p and z, where p is the product of all earlier z.
    var multiple = new EdwardsPoint();
    FieldElement product = new FieldElement().loadLimbs(LIMBS_OF_ONE, 0);
    for (int offset = 0; offset < addends.length; offset += ADDEND_LENGTH) {
      multiple.addPoint(first, 0, false);
      a.setProduct(multiple.x, product).storeLimbs(addends, offset);
      a.setProduct(multiple.y, product).storeLimbs(addends, offset + LIMB_COUNT);
      multiple.z.storeLimbs(addends, offset + 2 * LIMB_COUNT);
      product.setProduct(product, multiple.z);
    }
    FieldElement inverse = product.computeInverse();
    for (int offset = addends.length - ADDEND_LENGTH; offset >= 0; offset -= ADDEND_LENGTH) {
      g.loadLimbs(addends, offset + 2 * LIMB_COUNT);
      storeAddend(
          e.loadLimbs(addends, offset),
          f.loadLimbs(addends, offset + LIMB_COUNT),
          inverse,
          addends,
          offset);
      inverse.setProduct(inverse, g);
    }
    return addends;
  }

  /** Stores the affine point ({@code scaledX * scale}, {@code scaledY * scale}). */
  private void storeAddend(
      FieldElement scaledX, FieldElement scaledY, FieldElement scale, long[] addends, int offset) {
    a.setProduct(scaledX, scale);
    b.setProduct(scaledY, scale);
    c.setProduct(c.setSum(b, a), HALF).storeLimbs(addends, offset);
    c.setProduct(c.setDifference(b, a), HALF).storeLimbs(addends, offset + LIMB_COUNT);
    c.setProduct(c.setProduct(a, b), D_ELEMENT).storeLimbs(addends, offset + 2 * LIMB_COUNT);
  }
}
