package dev.fenceline.protocol.crypto;

import static dev.fenceline.protocol.crypto.EdwardsPoint.ADDEND_LENGTH;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.bouncycastle.util.Arrays;

/**
 * Precomputed multiples of one public key, with which a verification is at most 86 point additions
 * and no doubling. It takes 165 kB. Thread-safe. See journal/signature-tables.md.
 */
final class Ed25519Table {
  static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private static final int POINT_BYTES = 32;
  private static final int DIGIT_BITS = 6;
  private static final int MAX_DIGIT = 1 << (DIGIT_BITS - 1);

  /** A scalar has 253 bits, and its signed digits can carry into one more. */
  private static final int DIGIT_COUNT = 253 / DIGIT_BITS + 1;

  private static final long[][] BASE_MULTIPLES =
      computeMultiples(new BigInteger("66".repeat(31) + "58", 16));

  private final byte[] publicKey;
  private final long[][] keyMultiples;
  private final MessageDigest sha512;

  /** Throws {@link IllegalArgumentException} unless {@code publicKey} is a canonical point. */
  Ed25519Table(byte[] publicKey) {
    this.publicKey = publicKey;
    this.keyMultiples = computeMultiples(decodeInteger(publicKey, 0, POINT_BYTES));
    try {
      this.sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /**
   * Returns whether the 64 bytes of {@code signature} are R and S such that S is below the group's
   * order and R is the canonical encoding of [S]B - [k]A. That is the provider's rule: RFC 8032,
   * section 5.1.7, without the cofactor.
   */
  synchronized boolean verifySignature(byte[] content, byte[] signature) {
    BigInteger response = decodeInteger(signature, POINT_BYTES, 2 * POINT_BYTES);
    if (response.compareTo(GROUP_ORDER) >= 0) {
      return false;
    }
    sha512.update(signature, 0, POINT_BYTES);
    sha512.update(publicKey);
    BigInteger challenge =
        decodeInteger(sha512.digest(content), 0, 2 * POINT_BYTES).mod(GROUP_ORDER);
    var sum = new EdwardsPoint();
    addMultiple(sum, keyMultiples, challenge, true);
    addMultiple(sum, BASE_MULTIPLES, response, false);
    return sum.encodePoint().equals(decodeInteger(signature, 0, POINT_BYTES));
  }

  /** Row i has the addends for 1 to {@code MAX_DIGIT} times 2^(i * DIGIT_BITS) times the point. */
  private static long[][] computeMultiples(BigInteger encodedPoint) {
    EdwardsPoint point = EdwardsPoint.decodePoint(encodedPoint);
    long[][] rows = new long[DIGIT_COUNT][];
    for (int index = 0; index < DIGIT_COUNT; index++) {
      rows[index] = point.computeMultiples(MAX_DIGIT);
      point = new EdwardsPoint();
      point.addPoint(rows[index], (MAX_DIGIT - 1) * ADDEND_LENGTH, false);
      point.addPoint(rows[index], (MAX_DIGIT - 1) * ADDEND_LENGTH, false);
    }
    return rows;
  }

  private static void addMultiple(
      EdwardsPoint sum, long[][] rows, BigInteger scalar, boolean isNegated) {
    int[] digits = computeSignedDigits(scalar);
    // Copying all addends first lets their cache misses overlap.
    long[] addends = new long[DIGIT_COUNT * ADDEND_LENGTH];
    for (int index = 0; index < DIGIT_COUNT; index++) {
      int offset = Math.max(0, Math.abs(digits[index]) - 1) * ADDEND_LENGTH;
      System.arraycopy(rows[index], offset, addends, index * ADDEND_LENGTH, ADDEND_LENGTH);
    }
    for (int index = 0; index < DIGIT_COUNT; index++) {
      if (digits[index] != 0) {
        sum.addPoint(addends, index * ADDEND_LENGTH, isNegated != (digits[index] < 0));
      }
    }
  }

  /** Returns digits in (-MAX_DIGIT, MAX_DIGIT], the least significant first. */
  private static int[] computeSignedDigits(BigInteger scalar) {
    byte[] bytes = scalar.toByteArray();
    int[] digits = new int[DIGIT_COUNT];
    int byteIndex = bytes.length;
    int pendingValue = 0;
    int pendingBitCount = 0;
    for (int index = 0; index < DIGIT_COUNT; index++) {
      if (pendingBitCount < DIGIT_BITS && byteIndex > 0) {
        pendingValue += Byte.toUnsignedInt(bytes[--byteIndex]) << pendingBitCount;
        pendingBitCount += Byte.SIZE;
      }
      digits[index] = ((pendingValue + MAX_DIGIT - 1) & (2 * MAX_DIGIT - 1)) - (MAX_DIGIT - 1);
      pendingValue = (pendingValue - digits[index]) >> DIGIT_BITS;
      pendingBitCount -= DIGIT_BITS;
    }
    return digits;
  }

  /** Decodes an unsigned little-endian integer. */
  private static BigInteger decodeInteger(byte[] bytes, int from, int to) {
    return new BigInteger(1, Arrays.reverseInPlace(Arrays.copyOfRange(bytes, from, to)));
  }
}
