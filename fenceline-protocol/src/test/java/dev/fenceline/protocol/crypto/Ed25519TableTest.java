package dev.fenceline.protocol.crypto;

import static dev.fenceline.protocol.crypto.FieldElement.MODULUS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.MessageDigest;
import java.security.Signature;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;

final class Ed25519TableTest {
  /** The base point, whose private scalar is 1. */
  private static final byte[] BASE_KEY = encodeInteger(new BigInteger("66".repeat(31) + "58", 16));

  private final Random random = new Random(1);

  @Test
  void multipliesLikeBigIntegerUpToTheBoundOfTheLimbs() {
    for (int count = 0; count < 50_000; count++) {
      FieldElement first = createFactor();
      FieldElement second = createFactor();
      BigInteger expected = first.toInteger().multiply(second.toInteger()).mod(MODULUS);
      long[] limbs = new long[FieldElement.LIMB_COUNT];
      first.setProduct(first, second).storeLimbs(limbs, 0);
      assertThat(first.toInteger()).isEqualTo(expected);
      for (long limb : limbs) {
        assertThat(Math.abs(limb)).isLessThanOrEqualTo((1L << 51) + (1 << 15));
      }
    }
  }

  @Test
  void acceptsTheProvidersSignaturesAndRejectsEachFlippedBit() throws GeneralSecurityException {
    for (int keyCount = 0; keyCount < 8; keyCount++) {
      KeyPair pair = Ed25519Keyring.generateKeyPair();
      var table = new Ed25519Table(Ed25519Keyring.encodePublicKey(pair.getPublic()).toByteArray());
      Signature signer = Signature.getInstance("Ed25519", NativeCrypto.getProvider());
      signer.initSign(pair.getPrivate());
      for (int bit = 0; bit < 512; bit++) {
        byte[] content = new byte[bit];
        random.nextBytes(content);
        signer.update(content);
        byte[] signature = signer.sign();
        assertThat(table.verifySignature(content, signature)).isTrue();
        assertThat(table.verifySignature(Arrays.copyOf(content, bit + 1), signature)).isFalse();
        signature[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThat(table.verifySignature(content, signature)).isFalse();
      }
    }
  }

  /** Each R is a point of small order, so a verifier with the cofactor would accept them all. */
  @Test
  void acceptsOnlyTheCanonicalIdentityAndAReducedScalar() throws GeneralSecurityException {
    BigInteger identity = BigInteger.ONE;
    assertThat(verifyWithZeroNonce(identity, BigInteger.ZERO)).isTrue();
    assertThat(verifyWithZeroNonce(identity, Ed25519Table.GROUP_ORDER)).isFalse();
    for (BigInteger commitment :
        List.of(
            identity.setBit(255),
            identity.add(MODULUS),
            MODULUS.subtract(identity),
            BigInteger.ZERO)) {
      assertThat(verifyWithZeroNonce(commitment, BigInteger.ZERO)).isFalse();
    }
  }

  @Test
  void keepsTablesOnlyForTheMostRecentBusyKeys() {
    var tables = new Ed25519Tables();
    List<ByteString> keys =
        Stream.generate(
                () -> Ed25519Keyring.encodePublicKey(Ed25519Keyring.generateKeyPair().getPublic()))
            .limit(Ed25519Tables.MAX_TABLE_COUNT + 1)
            .toList();
    for (ByteString key : keys) {
      for (int count = 0; count < Ed25519Tables.MIN_SIGNATURE_COUNT; count++) {
        assertThat(tables.findTable(key)).isNull();
        tables.recordSignature(key);
      }
      assertThat(tables.findTable(keys.get(0))).isNotNull();
    }
    assertThat(keys).filteredOn(key -> tables.findTable(key) == null).containsExactly(keys.get(1));
  }

  private static boolean verifyWithZeroNonce(BigInteger commitment, BigInteger addedScalar)
      throws GeneralSecurityException {
    byte[] digest =
        MessageDigest.getInstance("SHA-512")
            .digest(Arrays.concatenate(encodeInteger(commitment), BASE_KEY));
    BigInteger challenge = new BigInteger(1, Arrays.reverse(digest)).mod(Ed25519Table.GROUP_ORDER);
    byte[] signature =
        Arrays.concatenate(encodeInteger(commitment), encodeInteger(challenge.add(addedScalar)));
    return new Ed25519Table(BASE_KEY).verifySignature(new byte[0], signature);
  }

  private FieldElement createFactor() {
    long bound = (1L << 52) + (1 << 16);
    long[] limbs = new long[FieldElement.LIMB_COUNT];
    for (int index = 0; index < limbs.length; index++) {
      limbs[index] =
          random.nextInt(3) == 0 ? random.nextLong(-bound, bound) : bound * random.nextInt(-1, 2);
    }
    return new FieldElement().loadLimbs(limbs, 0);
  }

  private static byte[] encodeInteger(BigInteger value) {
    return Arrays.reverse(BigIntegers.asUnsignedByteArray(32, value));
  }
}
