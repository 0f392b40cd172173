package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.limit.MessageLimits;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Fragment;
import dev.fenceline.protocol.wire.StreamPage;
import org.jspecify.annotations.Nullable;

/** Joins one source's fragments of one block. The result is as unverified as any other page. */
public final class FragmentAssembler {
  private static final MessageLimits BLOCK_LIMITS =
      MessageLimits.compileType(BlockResults.getDescriptor());

  private ByteString received = ByteString.EMPTY;

  /** Returns the {@code fragment_offset} of the next request. */
  public int getOffset() {
    return received.size();
  }

  /** Discards the fragments. Call it when the source or the requested sequence changes. */
  void reset() {
    received = ByteString.EMPTY;
  }

  /**
   * Returns a page without a fragment, or null if the block needs further fragments.
   *
   * @throws IllegalArgumentException if the fragment is not the expected one
   */
  public @Nullable StreamPage addPage(StreamPage page) {
    ByteString prefix = received;
    reset();
    if (!page.hasFragment() && prefix.isEmpty()) {
      return page;
    }
    Fragment fragment = page.getFragment();
    int totalBytes = fragment.getTotalBytes();
    int dataBytes = fragment.getData().size();
    if (fragment.getOffset() != prefix.size()
        || totalBytes <= prefix.size()
        || totalBytes > Limits.MAX_ASSEMBLED_BYTES
        || dataBytes != Math.min(totalBytes - prefix.size(), Limits.MAX_FRAGMENT_BYTES)) {
      throw new IllegalArgumentException(
          "a fragment has offset=%s, total_bytes=%s and %s bytes of data, after %s received bytes"
              .formatted(fragment.getOffset(), totalBytes, dataBytes, prefix.size()));
    }
    ByteString joined = prefix.concat(fragment.getData());
    if (!Fragments.isLast(fragment)) {
      received = joined;
      return null;
    }
    try {
      // The receipt decides whether the content is valid, under any protocol version.
      BLOCK_LIMITS.checkMessage(joined.newCodedInput(), ProtocolVersion.LATEST);
      return page.toBuilder()
          .clearFragment()
          .clearBlocks()
          .addBlocks(BlockResults.parseFrom(joined))
          .build();
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("the fragments form no BlockResults message", exception);
    }
  }
}
