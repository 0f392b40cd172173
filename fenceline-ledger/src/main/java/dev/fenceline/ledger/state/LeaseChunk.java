package dev.fenceline.ledger.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Consecutive leases of a calendar, in one byte array, which the garbage collector need not scan.
 * Sorted entries (start, end, holder offset) grow from the front, and holders (length, UTF-8 bytes)
 * from the back. A removed lease's holder remains until the next copy.
 */
final class LeaseChunk {
  static final int MAX_CAPACITY = 2048;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int END_OFFSET = Long.BYTES;
  private static final int HOLDER_OFFSET = 2 * Long.BYTES;
  private static final int ENTRY_BYTES = HOLDER_OFFSET + Character.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  /** Whether a snapshot refers to the chunk, which then must not change. */
  boolean isShared;

  private final byte[] bytes;
  private int size;
  private int holdersOffset;

  LeaseChunk(int capacity) {
    bytes = new byte[capacity];
    holdersOffset = capacity;
  }

  static int computeLeaseBytes(int holderLength) {
    return ENTRY_BYTES + 1 + holderLength;
  }

  int getSize() {
    return size;
  }

  int getCapacity() {
    return bytes.length;
  }

  int getFreeBytes() {
    return holdersOffset - size * ENTRY_BYTES;
  }

  /** Returns the bytes that a copy of all leases occupies. */
  int countLiveBytes() {
    int byteCount = 0;
    for (int index = 0; index < size; index++) {
      byteCount += computeLeaseBytes(getHolderLength(getHolderOffset(index)));
    }
    return byteCount;
  }

  long getStart(int index) {
    return (long) LONGS.get(bytes, index * ENTRY_BYTES);
  }

  long getEnd(int index) {
    return (long) LONGS.get(bytes, index * ENTRY_BYTES + END_OFFSET);
  }

  String getHolder(int index) {
    int offset = getHolderOffset(index);
    return new String(bytes, offset, getHolderLength(offset), StandardCharsets.UTF_8);
  }

  boolean isHeldBy(int index, byte[] source, int sourceOffset, int length) {
    int offset = getHolderOffset(index);
    return Arrays.equals(
        bytes,
        offset,
        offset + getHolderLength(offset),
        source,
        sourceOffset,
        sourceOffset + length);
  }

  /** Returns the index of the first lease that ends after {@code time}, or the size. */
  int findIndex(long time) {
    // Unlike a binary search, a scan lets the processor load the cache lines in parallel.
    int index = 0;
    while (index < size && getEnd(index) <= time) {
      index++;
    }
    return index;
  }

  /** Reads each cache line that a search or an insertion needs. */
  long prefetchEntries() {
    long sum = bytes[Math.max(0, holdersOffset - 1)];
    for (int offset = 0; offset < size * ENTRY_BYTES; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  /** Requires room. The holder is {@code length} bytes of {@code source}. */
  void insertLease(int index, long start, long end, byte[] source, int sourceOffset, int length) {
    int offset = index * ENTRY_BYTES;
    System.arraycopy(bytes, offset, bytes, offset + ENTRY_BYTES, (size - index) * ENTRY_BYTES);
    size++;
    holdersOffset -= 1 + length;
    bytes[holdersOffset] = (byte) length;
    System.arraycopy(source, sourceOffset, bytes, holdersOffset + 1, length);
    LONGS.set(bytes, offset, start);
    LONGS.set(bytes, offset + END_OFFSET, end);
    CHARS.set(bytes, offset + HOLDER_OFFSET, (char) (holdersOffset + 1));
  }

  void removeLease(int index) {
    int offset = index * ENTRY_BYTES;
    size--;
    System.arraycopy(bytes, offset + ENTRY_BYTES, bytes, offset, (size - index) * ENTRY_BYTES);
  }

  LeaseChunk copyRange(int fromIndex, int toIndex, int capacity) {
    LeaseChunk copy = new LeaseChunk(capacity);
    for (int index = fromIndex; index < toIndex; index++) {
      int offset = getHolderOffset(index);
      copy.insertLease(
          copy.size, getStart(index), getEnd(index), bytes, offset, getHolderLength(offset));
    }
    return copy;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeChar(bytes.length);
    output.writeChar(size);
    output.writeChar(holdersOffset);
    output.write(bytes, 0, size * ENTRY_BYTES);
    output.write(bytes, holdersOffset, bytes.length - holdersOffset);
  }

  static LeaseChunk readFrom(DataInput input) throws IOException {
    LeaseChunk chunk = new LeaseChunk(input.readChar());
    chunk.size = input.readChar();
    chunk.holdersOffset = input.readChar();
    input.readFully(chunk.bytes, 0, chunk.size * ENTRY_BYTES);
    input.readFully(chunk.bytes, chunk.holdersOffset, chunk.bytes.length - chunk.holdersOffset);
    return chunk;
  }

  private int getHolderOffset(int index) {
    return (char) CHARS.get(bytes, index * ENTRY_BYTES + HOLDER_OFFSET);
  }

  private int getHolderLength(int holderOffset) {
    return bytes[holderOffset - 1] & 0xff;
  }
}
