package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.PartReference;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 digests. The first hashed byte is a domain tag that separates their uses. */
public final class Digests {
  public static final int SIZE = 32;

  /** The use of a digest. */
  public enum Domain {
    MERKLE_LEAF(0),
    MERKLE_NODE(1),
    RECEIPT(2),
    PART(3),
    BRANCH(4),
    ATTEMPT(5),
    BATCH(6),
    BLOCK(7),
    ANSWER(8),
    ORDERED_READ(9),
    SNAPSHOT(10),
    PROOF(11),
    REPLICA_KEYS(12),
    TLS_KEY(20),
    MEMBERSHIP_CHANGE(21),
    LOST_RECEIPTS(22),
    SIGNED_STATEMENT(25),
    RECOVERY_PLAN(30),
    REPAIR_NAME(31),
    ZONE_MOVE_REQUEST(32),
    ZONE_PAGE(33),
    TOKEN(40),
    SEALED_RECEIPT(41),
    RELAYED_FRAME(13);

    private final byte tag;

    Domain(int tag) {
      this.tag = (byte) tag;
    }
  }

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Digests::createSha256);

  private Digests() {}

  /**
   * Returns this thread's digest, holding the tag. Finish it before the next call of this class.
   */
  public static MessageDigest startDigest(Domain domain) {
    MessageDigest digest = SHA_256.get();
    digest.reset();
    digest.update(domain.tag);
    return digest;
  }

  /** Ends a digest of {@link #startDigest}, and writes it to {@code target} at {@code offset}. */
  static void finishDigest(MessageDigest digest, byte[] target, int offset) {
    try {
      digest.digest(target, offset, SIZE);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }

  public static ByteString computeDigest(Domain domain, byte[] content) {
    return UnsafeByteOperations.unsafeWrap(startDigest(domain).digest(content));
  }

  public static ByteString computeDigest(Domain domain, ByteString content) {
    MessageDigest digest = startDigest(domain);
    digest.update(ByteStrings.getBuffer(content));
    return UnsafeByteOperations.unsafeWrap(digest.digest());
  }

  /**
   * Returns a branch's id. It hashes the home and the name (each after a 1-byte length), the date
   * (8 bytes), the compensation flag (1), and each part's group (4) and digest, big-endian.
   */
  public static ByteString computeBranchId(DecisionKey decision, Candidate branch) {
    // getHomeBytes would replace the message's string, which the next getHome would decode again.
    byte[] home = decision.getHome().getBytes(StandardCharsets.UTF_8);
    byte[] name = decision.getName().getBytes(StandardCharsets.UTF_8);
    byte[] content = new byte[11 + home.length + name.length + branch.getPartsCount() * (4 + SIZE)];
    ByteBuffer buffer = ByteBuffer.wrap(content);
    buffer.put((byte) home.length).put(home).put((byte) name.length).put(name);
    buffer.putLong(decision.getDate()).put((byte) (decision.getIsCompensation() ? 1 : 0));
    for (PartReference part : branch.getPartsList()) {
      part.getDigest().copyTo(buffer.putInt(part.getGroup()));
    }
    return computeDigest(Domain.BRANCH, content);
  }

  /** Returns the attempt id in the verdict of an abort. Its length differs from any digest's. */
  public static ByteString encodeAbortId(long nonce) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(nonce).array());
  }

  public static String formatHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  /** Returns a new digest without a domain tag, for the checksums of files. */
  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
