package dev.fenceline.engine;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.HistoryChunk;
import dev.fenceline.protocol.wire.ResourceRow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Maps each version of one resource to the location of its {@link Applied} result. Full chunks are
 * rows of their own; the versions after them are part of the resource's row.
 */
final class ResourceHistory {
  static final int CHUNK_SIZE = 64;

  private final byte[] resourceName;
  private final WriteBuffer rows;

  /** Only appended to, and replaced when it is full, so that a flush can share it. */
  private long[] tail;

  private int tailLength;
  private long chunkCount;
  private long firstChunkIndex;

  /** A lower bound of the last sequence in the first chunk, which saves reading that chunk. */
  private long firstChunkSequence = 1;

  ResourceHistory(byte[] resourceName, WriteBuffer rows, ResourceRow row) {
    this.resourceName = resourceName;
    this.rows = rows;
    this.tail = decodeChunk(row.getHistoryTail()).toLongArray();
    this.tailLength = tail.length;
    this.chunkCount = row.getVersion() / CHUNK_SIZE;
    this.firstChunkIndex = row.getFirstChunkIndex();
  }

  void appendLocation(long location, long prunedSequence) {
    if (tailLength == tail.length) {
      tail = Arrays.copyOf(tail, Math.min(tailLength * 2 + 4, CHUNK_SIZE));
    }
    tail[tailLength++] = location;
    if (tailLength == CHUNK_SIZE) {
      rows.putRow(createChunkKey(chunkCount++), encodeChunk(tail, CHUNK_SIZE).toByteArray());
      tail = new long[CHUNK_SIZE];
      tailLength = 0;
      // Deleting two chunks for each new one bounds the work and lets a backlog shrink.
      pruneFirstChunk(prunedSequence);
      pruneFirstChunk(prunedSequence);
    }
  }

  int getTailLength() {
    return tailLength;
  }

  /** Reads the memory that {@link #appendLocation} changes, and returns a value from it. */
  long prefetchTail() {
    return tailLength < tail.length ? tail[tailLength] : 0;
  }

  /** Returns the first version after {@code prunedSequence}, or the last version plus 1. */
  long findFirstVersion(long prunedSequence) {
    long low = firstChunkIndex * CHUNK_SIZE + 1;
    long high = prunedSequence == 0 ? low : chunkCount * CHUNK_SIZE + tailLength + 1;
    if (tailLength > 0 && Outbox.getSequence(tail[0]) <= prunedSequence) {
      // A recent sequence needs no chunk.
      low = Outbox.getSequence(tail[tailLength - 1]) <= prunedSequence ? high : high - tailLength;
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (Outbox.getSequence(listLocations(middle, 1).getLong(0)) <= prunedSequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Requires that all {@code count} versions exist and are not pruned. */
  LongArrayList listLocations(long fromVersion, int count) {
    LongArrayList locations = new LongArrayList(count);
    while (locations.size() < count) {
      long index = fromVersion - 1 + locations.size();
      LongArrayList chunk = readChunk(index / CHUNK_SIZE);
      int offset = (int) (index % CHUNK_SIZE);
      int length = Math.min(CHUNK_SIZE - offset, count - locations.size());
      locations.addAll(chunk.subList(offset, offset + length));
    }
    return locations;
  }

  /** Returns a function that adds the current state to a row, and may run on another thread. */
  Consumer<ResourceRow.Builder> captureState() {
    long[] capturedTail = tail;
    int capturedLength = tailLength;
    long capturedIndex = firstChunkIndex;
    return row ->
        row.setFirstChunkIndex(capturedIndex)
            .setHistoryTail(encodeChunk(capturedTail, capturedLength));
  }

  private void pruneFirstChunk(long prunedSequence) {
    if (firstChunkIndex < chunkCount && firstChunkSequence <= prunedSequence) {
      firstChunkSequence = Outbox.getSequence(readChunk(firstChunkIndex).getLong(CHUNK_SIZE - 1));
      if (firstChunkSequence <= prunedSequence) {
        rows.deleteRow(createChunkKey(firstChunkIndex++));
      }
    }
  }

  private LongArrayList readChunk(long index) {
    if (index == chunkCount) {
      return LongArrayList.wrap(tail, tailLength);
    }
    byte[] row = Objects.requireNonNull(rows.getRow(createChunkKey(index)), "history chunk");
    return decodeChunk(KeySpace.parseRow(HistoryChunk.parser(), row));
  }

  private RowKey createChunkKey(long index) {
    return new RowKey(KeySpace.HISTORY.createKey(resourceName, index));
  }

  private static HistoryChunk encodeChunk(long[] locations, int count) {
    HistoryChunk.Builder chunk = HistoryChunk.newBuilder();
    long previous = 0;
    for (int index = 0; index < count; index++) {
      chunk.addLocationDeltas(locations[index] - previous);
      previous = locations[index];
    }
    return chunk.build();
  }

  private static LongArrayList decodeChunk(HistoryChunk chunk) {
    LongArrayList locations = new LongArrayList(chunk.getLocationDeltasCount());
    long location = 0;
    for (int index = 0; index < chunk.getLocationDeltasCount(); index++) {
      location += chunk.getLocationDeltas(index);
      locations.add(location);
    }
    return locations;
  }
}
