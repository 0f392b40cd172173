package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.StateReader;
import java.nio.ByteBuffer;
import java.util.Comparator;

/** The start of a chunk: the lower bound of its keys, and the offset in a fragmented value. */
record ChunkPosition(ByteString key, int offset) implements Comparable<ChunkPosition> {
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;
  private static final Comparator<ChunkPosition> ORDER =
      Comparator.comparing(ChunkPosition::key, ByteString.unsignedLexicographicalComparator())
          .thenComparingInt(ChunkPosition::offset);

  /** No chunk starts in the space of proofs, so its first byte marks a position with an offset. */
  static ChunkPosition decodeKey(ByteString fromKey) {
    return fromKey.size() > PREFIX_BYTES && fromKey.byteAt(0) == StateReader.PROOF_SPACE
        ? new ChunkPosition(
            fromKey.substring(PREFIX_BYTES), fromKey.substring(1).asReadOnlyByteBuffer().getInt())
        : new ChunkPosition(fromKey, 0);
  }

  ByteString encodeKey() {
    ByteBuffer prefix =
        ByteBuffer.allocate(PREFIX_BYTES).put(StateReader.PROOF_SPACE).putInt(offset);
    return offset == 0 ? key : ByteString.copyFrom(prefix.array()).concat(key);
  }

  @Override
  public int compareTo(ChunkPosition other) {
    return ORDER.compare(this, other);
  }
}
