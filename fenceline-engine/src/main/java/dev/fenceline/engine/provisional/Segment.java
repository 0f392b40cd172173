package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.crypto.Digests;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An append-only block of one coordinator's parts, with its own index. A record is its body's
 * length, its entry count (0 once withdrawn), the branch id and the body: each entry's 2-byte slot
 * in {@link HoldCounts}, then the part.
 */
final class Segment {
  static final int HEADER_BYTES = 8 + Digests.SIZE;

  /** Smaller segments live on the heap, where they cost less than a native allocation. */
  private static final int MIN_NATIVE_BYTES = 128 << 10;

  /** The index has one 8-byte slot for each 128 bytes, and is at most half full. */
  private static final int BYTES_PER_SLOT = 128;

  private static final int BRANCH_ID_OFFSET = 8;

  private final @Nullable Arena arena;
  private final ByteBuffer bytes;
  private final int slotCount;
  private long generation;
  private int endOffset;
  private int withdrawnByteCount;
  private int recordCount;
  private int entryCount;

  /** {@code capacity} is a power of two. */
  @SuppressWarnings("MustBeClosedChecker") // free() closes the arena.
  Segment(int capacity, long generation) {
    this.arena = capacity < MIN_NATIVE_BYTES ? null : Arena.ofConfined();
    this.bytes =
        (arena == null ? ByteBuffer.allocate(capacity) : arena.allocate(capacity, 8).asByteBuffer())
            .order(ByteOrder.nativeOrder());
    this.slotCount = capacity / BYTES_PER_SLOT;
    this.generation = generation;
    this.endOffset = slotCount * 8;
  }

  /** Empties the segment for reuse. */
  void reset(long newGeneration) {
    MemorySegment.ofBuffer(bytes).asSlice(0, slotCount * 8L).fill((byte) 0);
    generation = newGeneration;
    endOffset = slotCount * 8;
    withdrawnByteCount = 0;
    recordCount = 0;
    entryCount = 0;
  }

  void free() {
    if (arena != null) {
      arena.close();
    }
  }

  int getCapacity() {
    return bytes.capacity();
  }

  long getGeneration() {
    return generation;
  }

  int getEntryCount() {
    return entryCount;
  }

  boolean hasRoom(int bodyLength) {
    return recordCount < slotCount / 2 && endOffset + HEADER_BYTES + bodyLength <= bytes.capacity();
  }

  static int computeBodyLength(byte[] part, int[] holdSlots) {
    return Character.BYTES * holdSlots.length + part.length;
  }

  void appendRecord(int hash, byte[] branchId, byte[] part, int[] holdSlots) {
    bytes
        .putInt(endOffset, computeBodyLength(part, holdSlots))
        .putInt(endOffset + 4, holdSlots.length);
    bytes.put(endOffset + BRANCH_ID_OFFSET, branchId);
    int position = endOffset + HEADER_BYTES;
    for (int holdSlot : holdSlots) {
      bytes.putChar(position, (char) holdSlot);
      position += Character.BYTES;
    }
    bytes.put(position, part);
    indexRecord(hash);
  }

  /** Returns the size of the records that are not withdrawn. */
  int getLiveByteCount() {
    return endOffset - slotCount * 8 - withdrawnByteCount;
  }

  /** Returns whether at least three quarters of the records' bytes are withdrawn. */
  boolean isSparse() {
    return withdrawnByteCount >= 3 * getLiveByteCount();
  }

  /** Copies each live record to the segment that {@code findTarget} returns for its body length. */
  void copyLiveRecords(IntFunction<Segment> findTarget) {
    for (int slot = 0; slot < slotCount; slot++) {
      int offset = bytes.getInt(slot * 8 + 4);
      if (offset != 0 && bytes.getInt(offset + 4) != 0) {
        int bodyLength = bytes.getInt(offset);
        Segment target = findTarget.apply(bodyLength);
        target.bytes.put(target.endOffset, bytes, offset, HEADER_BYTES + bodyLength);
        target.indexRecord(bytes.getInt(slot * 8));
      }
    }
  }

  /** Returns the offset of the branch's record, or 0 if it is absent or withdrawn. */
  int findRecord(int hash, byte[] branchId) {
    for (int slot = hash & (slotCount - 1); ; slot = (slot + 1) & (slotCount - 1)) {
      int offset = bytes.getInt(slot * 8 + 4);
      if (offset == 0
          || (bytes.getInt(slot * 8) == hash
              && bytes.getInt(offset + 4) != 0
              && hasBytes(offset + BRANCH_ID_OFFSET, branchId))) {
        return offset;
      }
    }
  }

  int[] readHoldSlots(int offset) {
    int[] holdSlots = new int[bytes.getInt(offset + 4)];
    for (int index = 0; index < holdSlots.length; index++) {
      holdSlots[index] = bytes.getChar(offset + HEADER_BYTES + Character.BYTES * index);
    }
    return holdSlots;
  }

  byte[] readPart(int offset) {
    int slotByteCount = Character.BYTES * bytes.getInt(offset + 4);
    byte[] part = new byte[bytes.getInt(offset) - slotByteCount];
    bytes.get(offset + HEADER_BYTES + slotByteCount, part);
    return part;
  }

  /** Marks a record as withdrawn and returns its entry count. */
  int withdrawRecord(int offset) {
    int partEntryCount = bytes.getInt(offset + 4);
    bytes.putInt(offset + 4, 0);
    entryCount -= partEntryCount;
    withdrawnByteCount += HEADER_BYTES + bytes.getInt(offset);
    return partEntryCount;
  }

  /** Adds the record that was just written at {@code endOffset}. */
  private void indexRecord(int hash) {
    int slot = hash & (slotCount - 1);
    while (bytes.getInt(slot * 8 + 4) != 0) {
      slot = (slot + 1) & (slotCount - 1);
    }
    bytes.putInt(slot * 8, hash).putInt(slot * 8 + 4, endOffset);
    recordCount++;
    entryCount += bytes.getInt(endOffset + 4);
    endOffset += HEADER_BYTES + bytes.getInt(endOffset);
  }

  private boolean hasBytes(int offset, byte[] expected) {
    byte[] actual = new byte[expected.length];
    bytes.get(offset, actual);
    return Arrays.equals(actual, expected);
  }
}
