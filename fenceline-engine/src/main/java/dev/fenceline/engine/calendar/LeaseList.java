package dev.fenceline.engine.calendar;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Disjoint leases in ascending order, in two flat arrays that copies share until a write. */
final class LeaseList {
  /** Each lease is its end, its start, and its holder's offset and length. */
  private static final int STRIDE = 3;

  private static final int LENGTH_BITS = 8;

  private long[] slots;

  /** Only appended to, so that a copy stays valid. */
  private byte[] holders;

  private int holdersLength;
  private int leaseCount;
  private boolean areSlotsShared;

  LeaseList(int leaseCapacity, int holdersCapacity) {
    this(new long[leaseCapacity * STRIDE], new byte[holdersCapacity]);
  }

  private LeaseList(long[] slots, byte[] holders) {
    this.slots = slots;
    this.holders = holders;
  }

  int getLeaseCount() {
    return leaseCount;
  }

  int getByteCount() {
    return slots.length * Long.BYTES + holders.length;
  }

  long getEnd(int index) {
    return slots[index * STRIDE];
  }

  long getStart(int index) {
    return slots[index * STRIDE + 1];
  }

  String getHolder(int index) {
    return new String(
        holders, getHolderOffset(index), getHolderLength(index), StandardCharsets.UTF_8);
  }

  boolean hasHolder(int index, byte[] text, int offset, int length) {
    int holderOffset = getHolderOffset(index);
    return Arrays.equals(
        holders,
        holderOffset,
        holderOffset + getHolderLength(index),
        text,
        offset,
        offset + length);
  }

  /** Returns the index of the first lease that ends after {@code time}, or the lease count. */
  int findLease(long time) {
    if (leaseCount == 0 || getEnd(leaseCount - 1) <= time) {
      return leaseCount;
    }
    int index = 0;
    for (int length = leaseCount; length > 1; ) {
      int half = length >>> 1;
      index += getEnd(index + half - 1) <= time ? half : 0;
      length -= half;
    }
    return index;
  }

  void insertLease(int index, long start, long end, byte[] text, int offset, int length) {
    if (holdersLength + length > holders.length) {
      compactHolders(length);
    }
    if (leaseCount * STRIDE == slots.length) {
      slots = Arrays.copyOf(slots, Math.min(leaseCount * 2 + 2, LeasePage.CAPACITY) * STRIDE);
      areSlotsShared = false;
    }
    unshareSlots();
    int slot = index * STRIDE;
    System.arraycopy(slots, slot, slots, slot + STRIDE, (leaseCount - index) * STRIDE);
    slots[slot] = end;
    slots[slot + 1] = start;
    slots[slot + 2] = (long) holdersLength << LENGTH_BITS | length;
    System.arraycopy(text, offset, holders, holdersLength, length);
    holdersLength += length;
    leaseCount++;
  }

  void removeLease(int index) {
    unshareSlots();
    leaseCount--;
    int slot = index * STRIDE;
    System.arraycopy(slots, slot + STRIDE, slots, slot, (leaseCount - index) * STRIDE);
  }

  /** Returns a new list of the leases at {@code [fromIndex, toIndex)}. */
  LeaseList copyRange(int fromIndex, int toIndex) {
    LeaseList copy = new LeaseList(new long[slots.length], holders);
    copy.leaseCount = toIndex - fromIndex;
    System.arraycopy(slots, fromIndex * STRIDE, copy.slots, 0, copy.leaseCount * STRIDE);
    copy.compactHolders(0);
    return copy;
  }

  /** Returns a read-only copy in constant time. Any thread may read it. */
  LeaseList createSnapshot() {
    LeaseList snapshot = new LeaseList(slots, holders);
    snapshot.leaseCount = leaseCount;
    snapshot.holdersLength = holdersLength;
    areSlotsShared = true;
    return snapshot;
  }

  /**
   * Encodes varints: the lease count, the total length of the holders, and for each lease its
   * distance from the previous end, its duration and its holder's length, followed by the holder.
   */
  void writeLeases(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(leaseCount);
    output.writeUInt32NoTag(sumHolderLengths());
    long previousEnd = 0;
    for (int index = 0; index < leaseCount; index++) {
      output.writeUInt64NoTag(getStart(index) - previousEnd);
      previousEnd = getEnd(index);
      output.writeUInt64NoTag(previousEnd - getStart(index));
      output.writeUInt32NoTag(getHolderLength(index));
      output.writeRawBytes(holders, getHolderOffset(index), getHolderLength(index));
    }
  }

  int getMaximumEncodedLength() {
    return 10 + leaseCount * 22 + holdersLength;
  }

  /** Reverses {@link #writeLeases}. {@code input} reads all of {@code row}. */
  static LeaseList readLeases(CodedInputStream input, byte[] row) throws IOException {
    int leaseCount = input.readUInt32();
    LeaseList leases = new LeaseList(leaseCount, input.readUInt32());
    long end = 0;
    for (int index = 0; index < leaseCount; index++) {
      long start = end + input.readUInt64();
      end = start + input.readUInt64();
      int holderLength = input.readUInt32();
      leases.insertLease(index, start, end, row, input.getTotalBytesRead(), holderLength);
      input.skipRawBytes(holderLength);
    }
    return leases;
  }

  private void compactHolders(int additionalLength) {
    unshareSlots();
    byte[] compacted = new byte[(sumHolderLengths() + additionalLength) * 2];
    holdersLength = 0;
    for (int index = 0; index < leaseCount; index++) {
      int length = getHolderLength(index);
      System.arraycopy(holders, getHolderOffset(index), compacted, holdersLength, length);
      slots[index * STRIDE + 2] = (long) holdersLength << LENGTH_BITS | length;
      holdersLength += length;
    }
    holders = compacted;
  }

  private void unshareSlots() {
    if (areSlotsShared) {
      slots = slots.clone();
      areSlotsShared = false;
    }
  }

  private int sumHolderLengths() {
    int sum = 0;
    for (int index = 0; index < leaseCount; index++) {
      sum += getHolderLength(index);
    }
    return sum;
  }

  private int getHolderOffset(int index) {
    return (int) (slots[index * STRIDE + 2] >>> LENGTH_BITS);
  }

  private int getHolderLength(int index) {
    return (int) slots[index * STRIDE + 2] & ((1 << LENGTH_BITS) - 1);
  }
}
