package dev.fenceline.ledger.state;

import dev.fenceline.protocol.wire.LeaseRecord;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One resource's disjoint leases, in sorted chunks. A copy shares the chunks, and a shared chunk is
 * cloned before its first change, so a snapshot costs one step for each chunk. A {@link LeaseCache}
 * can move chunks to disk, where the resource's index and the chunk's end identify each.
 */
final class LeaseCalendar {
  /** The headers of a chunk and of its array, and its share of the cache's set. */
  private static final int CHUNK_OVERHEAD_BYTES = 96;

  private final @Nullable LeaseCache cache;
  private final int resourceIndex;

  /** No chunk is empty. One on disk is null. */
  private @Nullable LeaseChunk[] chunks = new LeaseChunk[0];

  /** The end of each chunk's last lease, so that a search reads one array. */
  private long[] chunkEnds = new long[0];

  private int chunkCount;
  private long heapBytes;

  /** Keeps every chunk in the heap. */
  LeaseCalendar() {
    this(null, -1);
  }

  LeaseCalendar(@Nullable LeaseCache cache, int resourceIndex) {
    this.cache = cache;
    this.resourceIndex = resourceIndex;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Adds the lease, unless it overlaps another. The holder is a range of {@code source}. */
  boolean addLease(long start, long end, byte[] source, int holderOffset, int holderLength) {
    int leaseBytes = LeaseChunk.computeLeaseBytes(holderLength);
    if (chunkCount == 0) {
      insertChunk(0, new LeaseChunk(leaseBytes));
    }
    int chunkIndex = Math.min(findChunkIndex(start), chunkCount - 1);
    LeaseChunk chunk = loadChunk(chunkIndex);
    int index = chunk.findIndex(start);
    if (index < chunk.getSize() && chunk.getStart(index) < end) {
      return false;
    }
    if (chunk.getFreeBytes() < leaseBytes) {
      growOrSplitChunk(chunkIndex, leaseBytes);
      return addLease(start, end, source, holderOffset, holderLength);
    }
    getWritableChunk(chunkIndex).insertLease(index, start, end, source, holderOffset, holderLength);
    updateChunkEnd(chunkIndex);
    return true;
  }

  /** Removes the lease that the holder has from {@code start}, and returns whether it existed. */
  boolean removeLease(long start, byte[] source, int holderOffset, int holderLength) {
    int chunkIndex = findChunkIndex(start);
    if (chunkIndex == chunkCount) {
      return false;
    }
    LeaseChunk chunk = loadChunk(chunkIndex);
    int index = chunk.findIndex(start);
    if (chunk.getStart(index) != start
        || !chunk.isHeldBy(index, source, holderOffset, holderLength)) {
      return false;
    }
    if (chunk.getSize() == 1) {
      setChunk(chunkIndex, null);
      moveChunks(chunkIndex + 1, chunkIndex);
      chunks[chunkCount] = null;
    } else {
      getWritableChunk(chunkIndex).removeLease(index);
      updateChunkEnd(chunkIndex);
    }
    return true;
  }

  /** Returns up to {@code limit} leases that overlap {@code [from, to)}, in start order. */
  List<LeaseRecord> listLeases(long from, long to, int limit) {
    List<LeaseRecord> leases = new ArrayList<>();
    for (int chunkIndex = findChunkIndex(from); chunkIndex < chunkCount; chunkIndex++) {
      LeaseChunk chunk = readChunk(chunkIndex);
      for (int index = chunk.findIndex(from); index < chunk.getSize(); index++) {
        if (leases.size() == limit || chunk.getStart(index) >= to) {
          return leases;
        }
        leases.add(
            LeaseRecord.newBuilder()
                .setStart(chunk.getStart(index))
                .setEnd(chunk.getEnd(index))
                .setHolder(chunk.getHolder(index))
                .build());
      }
    }
    return leases;
  }

  /** Reads the cache lines at which a search starts. */
  long prefetchIndex() {
    return chunkCount == 0 ? 0 : chunkEnds[chunkCount - 1] + chunks.length;
  }

  /** Returns the chunk for a lease from {@code start}, or null if it is not in the heap. */
  @Nullable LeaseChunk findChunk(long start) {
    return chunkCount == 0 ? null : chunks[Math.min(findChunkIndex(start), chunkCount - 1)];
  }

  /** Makes this calendar a copy of {@code original}, for {@link #writeTo}. */
  void copyFrom(LeaseCalendar original) {
    chunkCount = original.chunkCount;
    chunks = Arrays.copyOf(original.chunks, chunkCount);
    chunkEnds = Arrays.copyOf(original.chunkEnds, chunkCount);
    for (LeaseChunk chunk : chunks) {
      if (chunk != null) {
        chunk.isShared = true;
      }
    }
  }

  /** Writes every chunk. {@code view} has those that were on disk when this copy was made. */
  void writeTo(DataOutput output, SpilledResources.@Nullable View view) throws IOException {
    output.writeInt(chunkCount);
    for (int index = 0; index < chunkCount; index++) {
      LeaseChunk chunk = chunks[index];
      if (chunk == null) {
        chunk = Objects.requireNonNull(view).readChunk(resourceIndex, chunkEnds[index]);
      }
      chunk.writeTo(output);
    }
  }

  void readFrom(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      insertChunk(chunkCount, LeaseChunk.readFrom(input));
      if (cache != null) {
        cache.evictChunks();
      }
    }
  }

  /** Moves every chunk to disk. Requires a cache. */
  void spillChunks() {
    for (int index = chunkCount - 1; heapBytes > 0; index--) {
      LeaseChunk chunk = chunks[index];
      if (chunk != null) {
        getDatabase().writeChunk(resourceIndex, chunkEnds[index], chunk);
        setChunk(index, null);
      }
    }
  }

  /** Writes the end of each chunk. Requires that all chunks are on disk. */
  void writeChunkEnds(DataOutput output) throws IOException {
    output.writeInt(chunkCount);
    for (int index = 0; index < chunkCount; index++) {
      output.writeLong(chunkEnds[index]);
    }
  }

  /** Requires an empty calendar. */
  void readChunkEnds(DataInput input) throws IOException {
    chunkCount = input.readInt();
    chunks = new LeaseChunk[chunkCount];
    chunkEnds = new long[chunkCount];
    for (int index = 0; index < chunkCount; index++) {
      chunkEnds[index] = input.readLong();
    }
  }

  private SpilledResources getDatabase() {
    return Objects.requireNonNull(cache).getDatabase();
  }

  /** Returns a chunk, and leaves it on disk if it is there. */
  private LeaseChunk readChunk(int chunkIndex) {
    LeaseChunk chunk = chunks[chunkIndex];
    return chunk != null ? chunk : getDatabase().readChunk(resourceIndex, chunkEnds[chunkIndex]);
  }

  /** Returns a chunk, and moves it to the heap, since a change of its end would change its key. */
  private LeaseChunk loadChunk(int chunkIndex) {
    LeaseChunk chunk = readChunk(chunkIndex);
    if (chunks[chunkIndex] == null) {
      getDatabase().deleteChunk(resourceIndex, chunkEnds[chunkIndex]);
      setChunk(chunkIndex, chunk);
    }
    return chunk;
  }

  private void setChunk(int chunkIndex, @Nullable LeaseChunk chunk) {
    long addedBytes = computeHeapBytes(chunk) - computeHeapBytes(chunks[chunkIndex]);
    chunks[chunkIndex] = chunk;
    heapBytes += addedBytes;
    if (cache != null) {
      cache.onHeapBytesChanged(this, addedBytes);
    }
  }

  private static long computeHeapBytes(@Nullable LeaseChunk chunk) {
    return chunk == null ? 0 : chunk.getCapacity() + CHUNK_OVERHEAD_BYTES;
  }

  /** Returns the index of the first chunk with a lease that ends after {@code time}. */
  private int findChunkIndex(long time) {
    // Most bookings are near the end of the calendar, so the search starts there.
    int high = chunkCount;
    int low = high - 1;
    for (int step = 2; low > 0 && chunkEnds[low] > time; step *= 2) {
      high = low;
      low -= step;
    }
    int index = Arrays.binarySearch(chunkEnds, Math.max(low, 0), high, time);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private void growOrSplitChunk(int chunkIndex, int leaseBytes) {
    LeaseChunk chunk = loadChunk(chunkIndex);
    int size = chunk.getSize();
    int requiredBytes = chunk.countLiveBytes() + leaseBytes;
    if (requiredBytes <= LeaseChunk.MAX_CAPACITY / 4 * 3) {
      setChunk(
          chunkIndex,
          chunk.copyRange(0, size, Math.min(2 * requiredBytes, LeaseChunk.MAX_CAPACITY)));
    } else {
      setChunk(chunkIndex, chunk.copyRange(size / 2, size, LeaseChunk.MAX_CAPACITY));
      insertChunk(chunkIndex, chunk.copyRange(0, size / 2, LeaseChunk.MAX_CAPACITY));
    }
  }

  private LeaseChunk getWritableChunk(int chunkIndex) {
    LeaseChunk chunk = loadChunk(chunkIndex);
    if (chunk.isShared) {
      chunk = chunk.copyRange(0, chunk.getSize(), chunk.getCapacity());
      setChunk(chunkIndex, chunk);
    }
    return chunk;
  }

  private void insertChunk(int chunkIndex, LeaseChunk chunk) {
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkCount + 1);
      chunkEnds = Arrays.copyOf(chunkEnds, chunks.length);
    }
    moveChunks(chunkIndex, chunkIndex + 1);
    chunks[chunkIndex] = null;
    setChunk(chunkIndex, chunk);
    if (chunk.getSize() > 0) {
      updateChunkEnd(chunkIndex);
    }
  }

  /** Moves the chunks from {@code fromIndex} to the last, so that they start at {@code toIndex}. */
  private void moveChunks(int fromIndex, int toIndex) {
    System.arraycopy(chunks, fromIndex, chunks, toIndex, chunkCount - fromIndex);
    System.arraycopy(chunkEnds, fromIndex, chunkEnds, toIndex, chunkCount - fromIndex);
    chunkCount += toIndex - fromIndex;
  }

  private void updateChunkEnd(int chunkIndex) {
    LeaseChunk chunk = Objects.requireNonNull(chunks[chunkIndex]);
    chunkEnds[chunkIndex] = chunk.getEnd(chunk.getSize() - 1);
  }
}
