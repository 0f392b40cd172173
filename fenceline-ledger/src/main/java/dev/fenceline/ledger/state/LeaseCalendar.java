package dev.fenceline.ledger.state;

import dev.fenceline.protocol.wire.LeaseRecord;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One resource's disjoint leases, in sorted chunks of primitives. A copy shares the chunks, and a
 * shared chunk is cloned before its first change, so a snapshot costs one step for each chunk.
 */
final class LeaseCalendar {
  private static final int CHUNK_CAPACITY = 64;

  private static final class Chunk {
    /** The start and the end of each lease, interleaved. */
    long[] bounds;

    String[] holders;
    int size;
    boolean isShared;

    Chunk(int capacity) {
      bounds = new long[2 * capacity];
      holders = new String[capacity];
    }

    Chunk copyRange(int from, int to) {
      Chunk copy = new Chunk(0);
      copy.bounds = Arrays.copyOfRange(bounds, 2 * from, 2 * to);
      copy.holders = Arrays.copyOfRange(holders, from, to);
      copy.size = to - from;
      return copy;
    }

    /** Returns the index of the first lease that ends after {@code time}, or {@code size}. */
    int findIndex(long time) {
      int low = 0;
      for (int high = size; low < high; ) {
        int middle = (low + high) >>> 1;
        if (bounds[2 * middle + 1] > time) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    void insertLease(int index, long start, long end, String holder) {
      if (size == holders.length) {
        holders = Arrays.copyOf(holders, Math.min(CHUNK_CAPACITY, size + 8));
        bounds = Arrays.copyOf(bounds, 2 * holders.length);
      }
      moveTail(index, index + 1);
      bounds[2 * index] = start;
      bounds[2 * index + 1] = end;
      holders[index] = holder;
    }

    void moveTail(int from, int to) {
      System.arraycopy(bounds, 2 * from, bounds, 2 * to, 2 * (size - from));
      System.arraycopy(holders, from, holders, to, size - from);
      size += to - from;
    }
  }

  /** No chunk is empty. */
  private final List<Chunk> chunks = new ArrayList<>();

  /** The end of each chunk's last lease, so that a search reads one array. */
  private long[] chunkEnds = new long[0];

  /** Adds the lease, unless it overlaps another. */
  boolean addLease(long start, long end, String holder) {
    int chunkIndex = Math.min(findChunkIndex(start), chunks.size() - 1);
    if (chunkIndex < 0) {
      insertChunk(++chunkIndex, new Chunk(1));
    }
    Chunk chunk = chunks.get(chunkIndex);
    int index = chunk.findIndex(start);
    if (index < chunk.size && chunk.bounds[2 * index] < end) {
      return false;
    }
    if (chunk.size == CHUNK_CAPACITY) {
      chunks.set(chunkIndex, chunk.copyRange(CHUNK_CAPACITY / 2, CHUNK_CAPACITY));
      insertChunk(chunkIndex, chunk.copyRange(0, CHUNK_CAPACITY / 2));
      return addLease(start, end, holder);
    }
    getWritableChunk(chunkIndex).insertLease(index, start, end, holder);
    updateChunkEnd(chunkIndex);
    return true;
  }

  /**
   * Removes the lease that {@code holder} has from {@code start}, and returns whether it existed.
   */
  boolean removeLease(long start, String holder) {
    int chunkIndex = findChunkIndex(start);
    if (chunkIndex == chunks.size()) {
      return false;
    }
    Chunk chunk = chunks.get(chunkIndex);
    int index = chunk.findIndex(start);
    if (chunk.bounds[2 * index] != start || !chunk.holders[index].equals(holder)) {
      return false;
    }
    if (chunk.size == 1) {
      chunks.remove(chunkIndex);
      System.arraycopy(
          chunkEnds, chunkIndex + 1, chunkEnds, chunkIndex, chunks.size() - chunkIndex);
    } else {
      getWritableChunk(chunkIndex).moveTail(index + 1, index);
      updateChunkEnd(chunkIndex);
    }
    return true;
  }

  /** Returns up to {@code limit} leases that overlap {@code [from, to)}, in start order. */
  List<LeaseRecord> listLeases(long from, long to, int limit) {
    List<LeaseRecord> leases = new ArrayList<>();
    for (Chunk chunk : chunks.subList(findChunkIndex(from), chunks.size())) {
      for (int index = chunk.findIndex(from); index < chunk.size; index++) {
        if (leases.size() == limit || chunk.bounds[2 * index] >= to) {
          return leases;
        }
        leases.add(
            LeaseRecord.newBuilder()
                .setStart(chunk.bounds[2 * index])
                .setEnd(chunk.bounds[2 * index + 1])
                .setHolder(chunk.holders[index])
                .build());
      }
    }
    return leases;
  }

  /** Makes this empty calendar a copy of {@code original}. */
  void copyFrom(LeaseCalendar original) {
    original.chunks.forEach(chunk -> chunk.isShared = true);
    chunks.addAll(original.chunks);
    chunkEnds = original.chunkEnds.clone();
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(chunks.stream().mapToInt(chunk -> chunk.size).sum());
    for (Chunk chunk : chunks) {
      for (int index = 0; index < chunk.size; index++) {
        output.writeLong(chunk.bounds[2 * index]);
        output.writeLong(chunk.bounds[2 * index + 1]);
        output.writeUTF(chunk.holders[index]);
      }
    }
  }

  /** {@code holders} makes equal holders share one string, as they did before the snapshot. */
  void readFrom(DataInput input, Map<String, String> holders) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      addLease(
          input.readLong(),
          input.readLong(),
          holders.computeIfAbsent(input.readUTF(), Function.identity()));
    }
  }

  /** Returns the index of the first chunk with a lease that ends after {@code time}. */
  private int findChunkIndex(long time) {
    int index = Arrays.binarySearch(chunkEnds, 0, chunks.size(), time);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private Chunk getWritableChunk(int chunkIndex) {
    Chunk chunk = chunks.get(chunkIndex);
    if (chunk.isShared) {
      chunk = chunk.copyRange(0, chunk.size);
      chunks.set(chunkIndex, chunk);
    }
    return chunk;
  }

  private void insertChunk(int chunkIndex, Chunk chunk) {
    if (chunks.size() == chunkEnds.length) {
      chunkEnds = Arrays.copyOf(chunkEnds, 2 * chunks.size() + 1);
    }
    System.arraycopy(chunkEnds, chunkIndex, chunkEnds, chunkIndex + 1, chunks.size() - chunkIndex);
    chunks.add(chunkIndex, chunk);
    if (chunk.size > 0) {
      updateChunkEnd(chunkIndex);
    }
  }

  private void updateChunkEnd(int chunkIndex) {
    Chunk chunk = chunks.get(chunkIndex);
    chunkEnds[chunkIndex] = chunk.bounds[2 * chunk.size - 1];
  }
}
