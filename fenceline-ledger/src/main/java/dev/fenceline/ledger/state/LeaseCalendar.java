package dev.fenceline.ledger.state;

import dev.fenceline.protocol.wire.LeaseRecord;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One resource's disjoint leases, in sorted chunks. A copy shares the chunks, and a shared chunk is
 * cloned before its first change, so a snapshot costs one step for each chunk.
 */
final class LeaseCalendar {
  /** No chunk is empty. */
  private LeaseChunk[] chunks = new LeaseChunk[0];

  /** The end of each chunk's last lease, so that a search reads one array. */
  private long[] chunkEnds = new long[0];

  private int chunkCount;

  /** Adds the lease, unless it overlaps another. The holder is a range of {@code source}. */
  boolean addLease(long start, long end, byte[] source, int holderOffset, int holderLength) {
    int leaseBytes = LeaseChunk.computeLeaseBytes(holderLength);
    if (chunkCount == 0) {
      insertChunk(0, new LeaseChunk(leaseBytes));
    }
    int chunkIndex = Math.min(findChunkIndex(start), chunkCount - 1);
    LeaseChunk chunk = chunks[chunkIndex];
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
    LeaseChunk chunk = chunks[chunkIndex];
    int index = chunk.findIndex(start);
    if (chunk.getStart(index) != start
        || !chunk.isHeldBy(index, source, holderOffset, holderLength)) {
      return false;
    }
    if (chunk.getSize() == 1) {
      moveChunks(chunkIndex + 1, chunkIndex);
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
      LeaseChunk chunk = chunks[chunkIndex];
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

  /** Returns the chunk for a lease from {@code start}, or null if the calendar is empty. */
  @Nullable LeaseChunk findChunk(long start) {
    return chunkCount == 0 ? null : chunks[Math.min(findChunkIndex(start), chunkCount - 1)];
  }

  /** Makes this calendar a copy of {@code original}. */
  void copyFrom(LeaseCalendar original) {
    chunkCount = original.chunkCount;
    chunks = Arrays.copyOf(original.chunks, chunkCount);
    chunkEnds = Arrays.copyOf(original.chunkEnds, chunkCount);
    for (LeaseChunk chunk : chunks) {
      chunk.isShared = true;
    }
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(chunkCount);
    for (int index = 0; index < chunkCount; index++) {
      chunks[index].writeTo(output);
    }
  }

  void readFrom(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      insertChunk(chunkCount, LeaseChunk.readFrom(input));
    }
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
    LeaseChunk chunk = chunks[chunkIndex];
    int size = chunk.getSize();
    int requiredBytes = chunk.countLiveBytes() + leaseBytes;
    if (requiredBytes <= LeaseChunk.MAX_CAPACITY / 4 * 3) {
      chunks[chunkIndex] =
          chunk.copyRange(0, size, Math.min(2 * requiredBytes, LeaseChunk.MAX_CAPACITY));
    } else {
      chunks[chunkIndex] = chunk.copyRange(size / 2, size, LeaseChunk.MAX_CAPACITY);
      insertChunk(chunkIndex, chunk.copyRange(0, size / 2, LeaseChunk.MAX_CAPACITY));
    }
  }

  private LeaseChunk getWritableChunk(int chunkIndex) {
    LeaseChunk chunk = chunks[chunkIndex];
    if (chunk.isShared) {
      chunks[chunkIndex] = chunk.copyRange(0, chunk.getSize(), chunk.getCapacity());
    }
    return chunks[chunkIndex];
  }

  private void insertChunk(int chunkIndex, LeaseChunk chunk) {
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkCount + 1);
      chunkEnds = Arrays.copyOf(chunkEnds, chunks.length);
    }
    moveChunks(chunkIndex, chunkIndex + 1);
    chunks[chunkIndex] = chunk;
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
    chunkEnds[chunkIndex] = chunks[chunkIndex].getEnd(chunks[chunkIndex].getSize() - 1);
  }
}
