package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A message and its signature, as the subject of MACs. The signer adds an <b>authenticator</b>: one
 * MAC for each replica of a group, in index order. A valid MAC shows its recipient that the signer
 * made the statement. It shows nothing to others, and a faulty signer can put one on an invalid
 * signature.
 */
public record SignedStatement(
    Principal signer, Keyring.Domain domain, ByteString message, ByteString signature) {
  public static final int MAC_BYTES = 16;
  public static final int AUTHENTICATOR_BYTES = Quorums.GROUP_SIZE * MAC_BYTES;

  /** Separates these MACs from the tags of {@link RelayAuthenticator}, which start with 0 or 1. */
  private static final byte MAC_PREFIX = 2;

  /** {@code keys} maps a replica's index to its key. The MAC of a replica without one is zero. */
  public ByteString createAuthenticator(int group, IntFunction<@Nullable MacKey> keys) {
    byte[] digest = computeDigest();
    byte[] authenticator = new byte[AUTHENTICATOR_BYTES];
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      MacKey key = keys.apply(index);
      if (key != null) {
        byte[] mac = computeMac(key, Principal.ofReplica(group, index), digest);
        System.arraycopy(mac, 0, authenticator, index * MAC_BYTES, MAC_BYTES);
      }
    }
    return UnsafeByteOperations.unsafeWrap(authenticator);
  }

  public boolean hasValidMac(ByteString authenticator, Principal recipient, @Nullable MacKey key) {
    if (key == null || authenticator.size() != AUTHENTICATOR_BYTES) {
      return false;
    }
    int offset = recipient.index() * MAC_BYTES;
    return MessageDigest.isEqual(
        computeMac(key, recipient, computeDigest()),
        authenticator.substring(offset, offset + MAC_BYTES).toByteArray());
  }

  private byte[] computeDigest() {
    MessageDigest digest = Digests.startDigest(Digests.Domain.SIGNED_STATEMENT);
    byte[] domainName = domain.name().getBytes(StandardCharsets.US_ASCII);
    digest.update(
        ByteBuffer.allocate(domainName.length + 1 + Integer.BYTES)
            .put(domainName)
            .put((byte) 0)
            .putInt(message.size())
            .array());
    digest.update(ByteStrings.getBuffer(message));
    return digest.digest(ByteStrings.getArray(signature));
  }

  private byte[] computeMac(MacKey key, Principal recipient, byte[] digest) {
    ByteBuffer content = ByteBuffer.allocate(1 + 2 * Integer.BYTES + Digests.SIZE);
    content.put(MAC_PREFIX).putInt(signer.encode()).putInt(recipient.encode()).put(digest);
    return Arrays.copyOf(key.computeTag(content.array()), MAC_BYTES);
  }
}
