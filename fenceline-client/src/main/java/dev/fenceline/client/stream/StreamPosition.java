package dev.fenceline.client.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.wire.CommitProof;
import org.jspecify.annotations.Nullable;

/**
 * The last block that a consumer has processed.
 *
 * @param proof the proof that was delivered with that block. With it, a resumed stream detects a
 *     group whose history has changed in the meantime.
 */
public record StreamPosition(long sequence, @Nullable CommitProof proof) {
  /** Before the first block. */
  public static final StreamPosition START = new StreamPosition(0, null);

  public static StreamPosition afterSequence(long sequence) {
    return new StreamPosition(sequence, null);
  }

  static StreamPosition fromPosition(Position position) {
    try {
      byte[] proof = position.getProof().orElse(null);
      return new StreamPosition(
          position.getSequence(), proof == null ? null : CommitProof.parseFrom(proof));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a position holds a malformed proof", exception);
    }
  }

  /** Throws {@link IllegalArgumentException} if the proof is for another block. */
  Position toPosition(int group) {
    if (proof == null) {
      return new Position(group, sequence, 0, "");
    }
    Position position = Position.parseProof(proof.toByteArray());
    if (position.getGroup() != group || position.getSequence() != sequence) {
      throw new IllegalArgumentException(
          "the position's proof is not for group=%d sequence=%d".formatted(group, sequence));
    }
    return position;
  }
}
