package dev.fenceline.protocol.crypto;

import static java.lang.Math.multiplyHigh;

import java.math.BigInteger;
import org.bouncycastle.util.BigIntegers;

/**
 * A mutable integer modulo 2^255 - 19, as 5 signed limbs in radix 2^51. The operations do not take
 * constant time, so they must never see a secret.
 *
 * <p>An element is <i>reduced</i> if no limb's magnitude exceeds 2^51 + 2^15. A factor must be the
 * sum or difference of at most 2 reduced elements.
 */
final class FieldElement {
  static final BigInteger MODULUS = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final int LIMB_COUNT = 5;

  private static final int LIMB_BITS = 51;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  private long limb0;
  private long limb1;
  private long limb2;
  private long limb3;
  private long limb4;

  /** Returns a reduced element. */
  static FieldElement fromInteger(BigInteger value) {
    BigInteger residue = value.mod(MODULUS);
    long[] limbs = new long[LIMB_COUNT];
    for (int index = 0; index < LIMB_COUNT; index++) {
      limbs[index] = residue.shiftRight(index * LIMB_BITS).longValue() & LIMB_MASK;
    }
    return new FieldElement().loadLimbs(limbs, 0);
  }

  /** Returns the least non-negative residue. */
  BigInteger toInteger() {
    BigInteger value = BigInteger.ZERO;
    for (long limb : new long[] {limb4, limb3, limb2, limb1, limb0}) {
      value = value.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limb));
    }
    return value.mod(MODULUS);
  }

  FieldElement loadLimbs(long[] source, int offset) {
    return setLimbs(
        source[offset],
        source[offset + 1],
        source[offset + 2],
        source[offset + 3],
        source[offset + 4]);
  }

  void storeLimbs(long[] target, int offset) {
    target[offset] = limb0;
    target[offset + 1] = limb1;
    target[offset + 2] = limb2;
    target[offset + 3] = limb3;
    target[offset + 4] = limb4;
  }

  FieldElement setSum(FieldElement a, FieldElement b) {
    return setLimbs(
        a.limb0 + b.limb0,
        a.limb1 + b.limb1,
        a.limb2 + b.limb2,
        a.limb3 + b.limb3,
        a.limb4 + b.limb4);
  }

  FieldElement setDifference(FieldElement a, FieldElement b) {
    return setLimbs(
        a.limb0 - b.limb0,
        a.limb1 - b.limb1,
        a.limb2 - b.limb2,
        a.limb3 - b.limb3,
        a.limb4 - b.limb4);
  }

  /**
   * Sets this element, which may be one of the factors, to their reduced product.
   *
   * <p>Column k of the product is {@code highK * 2^51 + lowK}. The factors are shifted by 13 bits
   * in all, so that each 128-bit product splits at that bit, and {@code 0 <= lowK < 5 * 2^51}. A
   * column has at most 1 + 4 * 19 times a product of two limbs, so {@code |highK| < 2^60}; the last
   * has 5, so {@code |19 * high4| < 2^60}. Each carry is therefore at most 2^9 in magnitude, and 19
   * times that is below 2^15.
   */
  FieldElement setProduct(FieldElement a, FieldElement b) {
    long a0 = a.limb0 << 8;
    long a1 = a.limb1 << 8;
    long a2 = a.limb2 << 8;
    long a3 = a.limb3 << 8;
    long a4 = a.limb4 << 8;
    long b0 = b.limb0 << 5;
    long b1 = b.limb1 << 5;
    long b2 = b.limb2 << 5;
    long b3 = b.limb3 << 5;
    long b4 = b.limb4 << 5;
    // Columns 5 to 8 wrap around, since 2^255 is congruent to 19.
    long w1 = 19 * b1;
    long w2 = 19 * b2;
    long w3 = 19 * b3;
    long w4 = 19 * b4;
    long high0 =
        multiplyHigh(a0, b0)
            + multiplyHigh(a1, w4)
            + multiplyHigh(a2, w3)
            + multiplyHigh(a3, w2)
            + multiplyHigh(a4, w1);
    long low0 =
        (a0 * b0 >>> 13)
            + (a1 * w4 >>> 13)
            + (a2 * w3 >>> 13)
            + (a3 * w2 >>> 13)
            + (a4 * w1 >>> 13);
    long high1 =
        multiplyHigh(a0, b1)
            + multiplyHigh(a1, b0)
            + multiplyHigh(a2, w4)
            + multiplyHigh(a3, w3)
            + multiplyHigh(a4, w2);
    long low1 =
        (a0 * b1 >>> 13)
            + (a1 * b0 >>> 13)
            + (a2 * w4 >>> 13)
            + (a3 * w3 >>> 13)
            + (a4 * w2 >>> 13);
    long high2 =
        multiplyHigh(a0, b2)
            + multiplyHigh(a1, b1)
            + multiplyHigh(a2, b0)
            + multiplyHigh(a3, w4)
            + multiplyHigh(a4, w3);
    long low2 =
        (a0 * b2 >>> 13)
            + (a1 * b1 >>> 13)
            + (a2 * b0 >>> 13)
            + (a3 * w4 >>> 13)
            + (a4 * w3 >>> 13);
    long high3 =
        multiplyHigh(a0, b3)
            + multiplyHigh(a1, b2)
            + multiplyHigh(a2, b1)
            + multiplyHigh(a3, b0)
            + multiplyHigh(a4, w4);
    long low3 =
        (a0 * b3 >>> 13)
            + (a1 * b2 >>> 13)
            + (a2 * b1 >>> 13)
            + (a3 * b0 >>> 13)
            + (a4 * w4 >>> 13);
    long high4 =
        multiplyHigh(a0, b4)
            + multiplyHigh(a1, b3)
            + multiplyHigh(a2, b2)
            + multiplyHigh(a3, b1)
            + multiplyHigh(a4, b0);
    long low4 =
        (a0 * b4 >>> 13)
            + (a1 * b3 >>> 13)
            + (a2 * b2 >>> 13)
            + (a3 * b1 >>> 13)
            + (a4 * b0 >>> 13);
    long sum0 = low0 + 19 * high4;
    long sum1 = low1 + high0;
    long sum2 = low2 + high1;
    long sum3 = low3 + high2;
    long sum4 = low4 + high3;
    return setLimbs(
        (sum0 & LIMB_MASK) + 19 * (sum4 >> LIMB_BITS),
        (sum1 & LIMB_MASK) + (sum0 >> LIMB_BITS),
        (sum2 & LIMB_MASK) + (sum1 >> LIMB_BITS),
        (sum3 & LIMB_MASK) + (sum2 >> LIMB_BITS),
        (sum4 & LIMB_MASK) + (sum3 >> LIMB_BITS));
  }

  /** Returns the reduced inverse. Throws {@link ArithmeticException} for 0. */
  FieldElement computeInverse() {
    return fromInteger(BigIntegers.modOddInverseVar(MODULUS, toInteger()));
  }

  private FieldElement setLimbs(long new0, long new1, long new2, long new3, long new4) {
    limb0 = new0;
    limb1 = new1;
    limb2 = new2;
    limb3 = new3;
    limb4 = new4;
    return this;
  }
}
