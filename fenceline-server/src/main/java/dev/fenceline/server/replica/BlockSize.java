package dev.fenceline.server.replica;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.ParsedBatch;
import org.jspecify.annotations.Nullable;

/** The size of a block in each measure that has a limit, for its leader and its followers. */
final class BlockSize {
  /** Bounds the time that one block takes to execute, and the size of its results. */
  static final int MAX_REQUEST_COUNT = 1024;

  /** Unlike parts, batches take many times their size once they are parsed. */
  static final int MAX_BATCH_BYTES = 1 << 20;

  private int requestCount;
  private int batchByteCount;
  private long byteCount;

  /** Counts the batch against the limits on batches and requests only. */
  void addBatch(ParsedBatch batch) {
    requestCount += batch.requests().size();
    batchByteCount += batch.signed().getSerializedSize();
  }

  /** Counts bytes of the payload or of a part. */
  void addBytes(int addedByteCount) {
    byteCount += addedByteCount;
  }

  /** Describes an exceeded limit, or returns null. */
  @Nullable String findExcess() {
    if (batchByteCount > MAX_BATCH_BYTES) {
      return "the block's batches exceed " + MAX_BATCH_BYTES + " bytes";
    }
    if (requestCount > MAX_REQUEST_COUNT) {
      return "the block has more than " + MAX_REQUEST_COUNT + " requests";
    }
    return byteCount > Limits.MAX_BLOCK_BYTES ? "the block is too large: bytes=" + byteCount : null;
  }

  /** Throws {@link IllegalArgumentException} if a limit is exceeded. */
  void checkLimits() {
    String excess = findExcess();
    if (excess != null) {
      throw new IllegalArgumentException(excess);
    }
  }
}
