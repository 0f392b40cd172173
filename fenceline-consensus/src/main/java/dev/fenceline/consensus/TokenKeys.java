package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Curve;
import dev.fenceline.protocol.runtime.Environment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * A replica's ephemeral private key, and the key that it shares with each peer. They stay in one
 * buffer that {@link #eraseKeys} zeroes, and every copy is zeroed before its method returns.
 */
final class TokenKeys {
  /**
   * The tokens for one block, in ascending index of the peers in {@code peerMask}.
   *
   * @param own this replica's confirmations to those peers
   * @param expected their confirmations to this replica
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Tokens(int peerMask, byte[] own, byte[] expected) {}

  static final int TOKEN_BYTES = 16;

  private static final String ALGORITHM = "HmacSHA256";
  private static final byte[] LABEL = "fenceline/1/token\0".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] BASE_POINT = Arrays.copyOf(new byte[] {9}, Curve.KEY_BYTES);
  private static final byte[] ZEROS = new byte[Curve.KEY_BYTES];
  private static final SecretKey ZERO_KEY = new SecretKeySpec(ZEROS, ALGORITHM);

  /** Unlike {@link SecretKeySpec}, it makes no copy of its array. */
  @SuppressWarnings("ArrayRecordComponent")
  private record UncopiedKey(byte[] getEncoded, String getAlgorithm, String getFormat)
      implements SecretKey {}

  private final int group;
  private final int ownIndex;
  private final Curve curve;
  private final RandomGenerator random;
  private final Mac mac;
  private final byte[] keyCopy = new byte[Curve.KEY_BYTES];
  private final SecretKey macKey = new UncopiedKey(keyCopy, ALGORITHM, "RAW");

  /** One key for each replica index. The own index holds the private key. */
  private ByteBuffer memory = ByteBuffer.allocate(Consensus.KEY_MEMORY_BYTES);

  private ByteString publicKey = ByteString.EMPTY;
  private int peerMask;
  private long changeCount;

  TokenKeys(Environment environment) {
    group = environment.keyring().getPrincipal().group();
    ownIndex = environment.keyring().getPrincipal().index();
    curve = environment.keyring().getCurve();
    random = environment.random();
    try {
      mac = Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  void setMemory(ByteBuffer newMemory) {
    eraseKeys();
    memory = newMemory;
  }

  boolean hasOwnKey() {
    return !publicKey.isEmpty();
  }

  /** Returns the empty string while there is no private key. */
  ByteString getPublicKey() {
    return publicKey;
  }

  /** Returns a bit for the index of each peer with which a key is shared. */
  int getPeerMask() {
    return peerMask;
  }

  boolean hasPairKey(int peerIndex) {
    return (peerMask & 1 << peerIndex) != 0;
  }

  /** Returns a number that changes whenever a key does. */
  long getChangeCount() {
    return changeCount;
  }

  /** Requires that there is no own key. */
  void generateOwnKey() {
    byte[] point = new byte[Curve.KEY_BYTES];
    random.nextBytes(keyCopy);
    memory.put(ownIndex * Curve.KEY_BYTES, keyCopy);
    curve.multiplyPoint(keyCopy, BASE_POINT, point);
    Arrays.fill(keyCopy, (byte) 0);
    publicKey = ByteString.copyFrom(point);
    changeCount++;
  }

  /** Replaces the key that is shared with a peer. An invalid {@code peerKey} leaves none. */
  void derivePairKey(long epoch, int peerIndex, ByteString peerKey) {
    eraseKey(peerIndex);
    byte[] secret = new byte[Curve.KEY_BYTES];
    memory.get(ownIndex * Curve.KEY_BYTES, keyCopy);
    if (peerKey.size() == Curve.KEY_BYTES
        && curve.multiplyPoint(keyCopy, peerKey.toByteArray(), secret)) {
      boolean isFirst = ownIndex < peerIndex;
      ByteBuffer salt = ByteBuffer.allocate(LABEL.length + 13 + 2 * Curve.KEY_BYTES);
      salt.put(LABEL).putInt(group).putLong(epoch).put((byte) (1 << ownIndex | 1 << peerIndex));
      (isFirst ? publicKey.concat(peerKey) : peerKey.concat(publicKey)).copyTo(salt);
      // HKDF-Extract (RFC 5869).
      initializeMac(new SecretKeySpec(salt.array(), ALGORITHM));
      byte[] pairKey = mac.doFinal(secret);
      memory.put(peerIndex * Curve.KEY_BYTES, pairKey);
      Arrays.fill(pairKey, (byte) 0);
      peerMask |= 1 << peerIndex;
    }
    Arrays.fill(secret, (byte) 0);
    eraseCopies();
  }

  Tokens computeTokens(long sequence, ByteString blockHash) {
    int byteCount = Integer.bitCount(peerMask) * TOKEN_BYTES;
    Tokens tokens = new Tokens(peerMask, new byte[byteCount], new byte[byteCount]);
    // The sender's index, then the block. The pair key binds both indexes, the group and the epoch.
    byte[] message = new byte[1 + Long.BYTES + blockHash.size()];
    blockHash.copyTo(ByteBuffer.wrap(message).position(1).putLong(sequence));
    int offset = 0;
    for (int peerIndex = 0; peerIndex < Quorums.GROUP_SIZE; peerIndex++) {
      if (hasPairKey(peerIndex)) {
        memory.get(peerIndex * Curve.KEY_BYTES, keyCopy);
        initializeMac(macKey);
        message[0] = (byte) ownIndex;
        System.arraycopy(mac.doFinal(message), 0, tokens.own, offset, TOKEN_BYTES);
        message[0] = (byte) peerIndex;
        System.arraycopy(mac.doFinal(message), 0, tokens.expected, offset, TOKEN_BYTES);
        offset += TOKEN_BYTES;
      }
    }
    eraseCopies();
    return tokens;
  }

  void eraseKeys() {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      eraseKey(index);
    }
    publicKey = ByteString.EMPTY;
  }

  private void eraseKey(int index) {
    memory.put(index * Curve.KEY_BYTES, ZEROS);
    peerMask &= ~(1 << index);
    changeCount++;
  }

  /** The Mac retains its padded key, and the state of its last digest. */
  private void eraseCopies() {
    Arrays.fill(keyCopy, (byte) 0);
    initializeMac(ZERO_KEY);
    mac.update((byte) 0);
    mac.reset();
  }

  private void initializeMac(SecretKey key) {
    try {
      mac.init(key);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
