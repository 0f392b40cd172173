package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * One end of a key that a client and a replica share, for frames that pass through another replica.
 * A tag is the HMAC-SHA-256 of the direction (1 byte), the sequence (8) and the frame's digest.
 */
public final class RelayAuthenticator {
  public static final int KEY_BYTES = 32;

  private final MacKey key;
  private final boolean isClient;
  private long receivedSequence;

  public RelayAuthenticator(ByteString key, boolean isClient) {
    this.isClient = isClient;
    this.key = new MacKey(key);
  }

  /** Returns the key, which also authenticates the client's batches. */
  public MacKey getKey() {
    return key;
  }

  public static ByteString computeFrameDigest(ByteString frame) {
    return Digests.computeDigest(Digests.Domain.RELAYED_FRAME, frame);
  }

  /** Returns the tag of an outgoing frame. Each needs a higher {@code sequence} than the last. */
  public ByteString createTag(long sequence, ByteString frameDigest) {
    return UnsafeByteOperations.unsafeWrap(computeTag(isClient, sequence, frameDigest));
  }

  /** Returns an incoming frame, or null if it is forged, replayed, out of order or malformed. */
  public @Nullable Frame verifyFrame(
      long sequence, ByteString frame, ByteString tag, ProtocolVersion version) {
    if (sequence <= receivedSequence
        || !MessageDigest.isEqual(
            computeTag(!isClient, sequence, computeFrameDigest(frame)), tag.toByteArray())) {
      return null;
    }
    receivedSequence = sequence;
    try {
      return FrameLimits.parseFrame(
          isClient ? SenderRole.REPLICA_SERVER : SenderRole.COORDINATOR,
          ByteStrings.getArray(frame),
          version);
    } catch (InvalidProtocolBufferException exception) {
      return null;
    }
  }

  private byte[] computeTag(boolean isFromClient, long sequence, ByteString frameDigest) {
    ByteBuffer message = ByteBuffer.allocate(1 + Long.BYTES + Digests.SIZE);
    frameDigest.copyTo(message.put((byte) (isFromClient ? 1 : 0)).putLong(sequence));
    return key.computeTag(message.array());
  }
}
