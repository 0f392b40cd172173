package dev.fenceline.engine.resource;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.HistoryChunk;
import dev.fenceline.protocol.wire.ResourceRow;
import dev.fenceline.protocol.wire.VersionGap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps each version of one resource to the location of its {@link Applied} result. Full chunks are
 * rows of their own; the versions after them are part of the resource's row. The versions that
 * other groups have given take no entry, so an entry's ordinal can be below its version.
 */
public final class ResourceHistory {
  static final int CHUNK_SIZE = 64;

  private final byte[] resourceName;
  private final WriteBuffer rows;

  /** Only appended to, and replaced when it is full, so that a flush can share it. */
  private long[] tail;

  private int tailLength;
  private List<VersionGap> gaps;
  private long importedVersion;
  private long chunkCount;
  private long firstChunkIndex;

  /** A lower bound of the last sequence in the first chunk, which saves reading that chunk. */
  private long firstChunkSequence = 1;

  public ResourceHistory(byte[] resourceName, WriteBuffer rows, ResourceRow row) {
    this.resourceName = resourceName;
    this.rows = rows;
    this.tail = decodeChunk(row.getHistoryTail()).toLongArray();
    this.tailLength = tail.length;
    this.gaps = row.getVersionGapsList();
    this.importedVersion = row.getImportedVersion();
    this.chunkCount = toOrdinal(row.getVersion()) / CHUNK_SIZE;
    this.firstChunkIndex = row.getFirstChunkIndex();
  }

  public void appendLocation(long location, long prunedSequence) {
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

  public int getTailLength() {
    return tailLength;
  }

  /** Reads the memory that {@link #appendLocation} changes, and returns a value from it. */
  public long prefetchTail() {
    return tailLength < tail.length ? tail[tailLength] : 0;
  }

  /** Returns the first version after {@code prunedSequence}, or the last version plus 1. */
  public long findFirstVersion(long prunedSequence) {
    long low = firstChunkIndex * CHUNK_SIZE + 1;
    long high = prunedSequence == 0 ? low : chunkCount * CHUNK_SIZE + tailLength + 1;
    if (tailLength > 0 && Outbox.getSequence(tail[0]) <= prunedSequence) {
      // A recent sequence needs no chunk.
      low = Outbox.getSequence(tail[tailLength - 1]) <= prunedSequence ? high : high - tailLength;
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (Outbox.getSequence(listEntries(middle, 1).getLong(0)) <= prunedSequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return toVersion(low);
  }

  /** Reads no chunk, and so returns false if the last version has just filled one. */
  public boolean hasVersionAfter(long sequence) {
    return tailLength > 0 && Outbox.getSequence(tail[tailLength - 1]) > sequence;
  }

  /** Returns the last version whose results were pruned before a restore imported it, or 0. */
  public long getImportedVersion() {
    return importedVersion;
  }

  public void setImportedVersion(long version) {
    importedVersion = version;
  }

  /** Returns the first gap that ends at or after {@code version}, or null. */
  public @Nullable VersionGap findGap(long version) {
    return gaps.stream().filter(gap -> gap.getLastVersion() >= version).findFirst().orElse(null);
  }

  /**
   * Records that other groups have given the versions after the last entry, through {@code
   * version}. Returns the resource's version, which is never below that entry's.
   */
  public long skipVersions(long version) {
    long lastOwnVersion = toVersion(chunkCount * CHUNK_SIZE + tailLength);
    List<VersionGap> newGaps = new ArrayList<>(gaps);
    newGaps.removeIf(gap -> gap.getFirstVersion() > lastOwnVersion);
    if (version > lastOwnVersion) {
      newGaps.add(
          VersionGap.newBuilder()
              .setFirstVersion(lastOwnVersion + 1)
              .setLastVersion(version)
              .build());
    }
    gaps = newGaps;
    return Math.max(version, lastOwnVersion);
  }

  /** Requires that this group has given all {@code count} versions, and that none is pruned. */
  public LongArrayList listLocations(long fromVersion, int count) {
    return listEntries(toOrdinal(fromVersion), count);
  }

  /** Requires a version that is in no gap, or ends one. */
  private long toOrdinal(long version) {
    long ordinal = version;
    for (VersionGap gap : gaps) {
      ordinal -= gap.getLastVersion() <= version ? countVersions(gap) : 0;
    }
    return ordinal;
  }

  private long toVersion(long ordinal) {
    long version = ordinal;
    for (VersionGap gap : gaps) {
      version += gap.getFirstVersion() <= version ? countVersions(gap) : 0;
    }
    return version;
  }

  private static long countVersions(VersionGap gap) {
    return gap.getLastVersion() - gap.getFirstVersion() + 1;
  }

  private LongArrayList listEntries(long fromOrdinal, int count) {
    LongArrayList locations = new LongArrayList(count);
    while (locations.size() < count) {
      long index = fromOrdinal - 1 + locations.size();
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
    List<VersionGap> capturedGaps = gaps;
    long capturedImportedVersion = importedVersion;
    return row ->
        row.setFirstChunkIndex(capturedIndex)
            .addAllVersionGaps(capturedGaps)
            .setImportedVersion(capturedImportedVersion)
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
