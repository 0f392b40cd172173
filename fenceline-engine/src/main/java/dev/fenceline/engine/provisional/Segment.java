package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.PartRecords;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An append-only block of one coordinator's parts. Its records have the format of {@link
 * PartRecords}.
 */
final class Segment {
  static final int MIN_BYTES = 4 << 10;
  static final int MAX_BYTES = 1 << 20;

  /** Records start at multiples of this. */
  static final int ALIGNMENT = 32;

  /** Smaller segments live on the heap, where they cost less than a native allocation. */
  private static final int MIN_NATIVE_BYTES = 128 << 10;

  /** Bounds the record count, and so the size of the {@link BranchIndex} for a given quota. */
  private static final int MIN_MEAN_RECORD_BYTES = 256;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The index of the segment in its {@link Account}. */
  int id;

  long generation;

  private final @Nullable Arena arena;
  private final ByteBuffer bytes;

  /** The offsets of the records that are not removed, divided by {@link #ALIGNMENT}. */
  private final BitSet liveRecords;

  private int endOffset;
  private int liveByteCount;
  private int recordCount;

  @SuppressWarnings("MustBeClosedChecker") // free() closes the arena.
  Segment(int capacity) {
    arena = capacity < MIN_NATIVE_BYTES ? null : Arena.ofConfined();
    bytes =
        (arena == null
                ? ByteBuffer.allocate(capacity)
                : arena.allocate(capacity, 64).asByteBuffer())
            .order(ByteOrder.LITTLE_ENDIAN);
    liveRecords = new BitSet(capacity / ALIGNMENT);
  }

  /** Empties the segment for reuse. */
  void clear() {
    liveRecords.clear();
    endOffset = 0;
    liveByteCount = 0;
    recordCount = 0;
  }

  void free() {
    if (arena != null) {
      arena.close();
    }
  }

  int getCapacity() {
    return bytes.capacity();
  }

  int getLiveByteCount() {
    return liveByteCount;
  }

  /** Returns whether at least three quarters of the records' bytes are removed. */
  boolean isSparse() {
    return endOffset >= 4 * liveByteCount;
  }

  boolean hasRoom(int recordLength) {
    return recordCount < bytes.capacity() / MIN_MEAN_RECORD_BYTES
        && endOffset + recordLength <= bytes.capacity();
  }

  /** Returns the offset of the new record. */
  int appendRecord(PartRecords records, int index) {
    int length = records.getLength(index);
    int offset = allocateRecord(length);
    bytes.put(offset, records.getBytes(), records.getOffset(index), length);
    return offset;
  }

  /** Appends a copy of a record of {@code source}, and returns its offset. */
  int copyRecord(Segment source, int sourceOffset) {
    int length = source.getRecordLength(sourceOffset);
    int offset = allocateRecord(length);
    bytes.put(offset, source.bytes, sourceOffset, length);
    return offset;
  }

  /** Removes a record and its holds, and returns its entry count. */
  int removeRecord(int offset, HoldCounts holds) {
    int entryCount = bytes.getInt(offset + PartRecords.EFFECT_COUNT_OFFSET);
    for (int index = 0; index < entryCount; index++) {
      holds.removeHold(bytes.getChar(offset + PartRecords.computePartOffset(index)));
    }
    liveRecords.clear(offset / ALIGNMENT);
    liveByteCount -= alignLength(getRecordLength(offset));
    return entryCount;
  }

  int[] listLiveOffsets() {
    int[] offsets = new int[liveRecords.cardinality()];
    for (int index = 0, bit = -1; index < offsets.length; index++) {
      bit = liveRecords.nextSetBit(bit + 1);
      offsets[index] = bit * ALIGNMENT;
    }
    return offsets;
  }

  int getRecordLength(int offset) {
    return bytes.getInt(offset);
  }

  void readBranchId(int offset, byte[] target, int targetOffset) {
    bytes.get(offset + PartRecords.BRANCH_ID_OFFSET, target, targetOffset, Digests.SIZE);
  }

  /** Loads a cache line at or after the start of a record, and returns a meaningless value. */
  int prefetchLine(int offset) {
    return bytes.get(Math.min(offset, bytes.capacity() - 1));
  }

  boolean hasBranchId(int offset, byte[] source, int idOffset) {
    long difference = 0;
    for (int position = 0; position < Digests.SIZE; position += Long.BYTES) {
      difference |=
          bytes.getLong(offset + PartRecords.BRANCH_ID_OFFSET + position)
              ^ (long) LONGS.get(source, idOffset + position);
    }
    return difference == 0;
  }

  byte[] readPart(int offset) {
    int partOffset =
        PartRecords.computePartOffset(bytes.getInt(offset + PartRecords.EFFECT_COUNT_OFFSET));
    byte[] part = new byte[getRecordLength(offset) - partOffset];
    bytes.get(offset + partOffset, part);
    return part;
  }

  private int allocateRecord(int length) {
    int offset = endOffset;
    liveRecords.set(offset / ALIGNMENT);
    endOffset += alignLength(length);
    liveByteCount += alignLength(length);
    recordCount++;
    return offset;
  }

  private static int alignLength(int length) {
    return (length + ALIGNMENT - 1) & -ALIGNMENT;
  }
}
