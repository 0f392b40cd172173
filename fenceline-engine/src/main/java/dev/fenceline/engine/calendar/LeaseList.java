package dev.fenceline.engine.calendar;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The content of one page: disjoint leases in ascending order, in two flat arrays. */
final class LeaseList {
  static final int CAPACITY = 64;

  /** Each lease is its end, its start, and its holder's offset and length. */
  private static final int STRIDE = 3;

  private static final int LENGTH_BITS = 8;

  /** The page covers the leases that end from here to its highest end. */
  long lowestEnd;

  boolean isDeleted;

  private long[] slots;

  /** Only appended to, so that a copy can share it. */
  private byte[] holders;

  private int holdersLength;
  private int leaseCount;

  /** The first lease's end, and the leases per second after it, from which a search starts. */
  private long firstEnd;

  private float leaseDensity;

  LeaseList(long lowestEnd, int leaseCapacity, int holdersCapacity) {
    this.lowestEnd = lowestEnd;
    this.slots = new long[leaseCapacity * STRIDE];
    this.holders = new byte[holdersCapacity];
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
    int index = estimateIndex(time);
    while (index > 0 && getEnd(index - 1) > time) {
      index--;
    }
    while (index < leaseCount && getEnd(index) <= time) {
      index++;
    }
    return index;
  }

  /** Reads the length of the slots, which every access to them checks. */
  int touchHeader() {
    return slots.length;
  }

  /** Reads the memory that {@link #findLease} will most likely read, and returns a sum of it. */
  long touchLeases(long time) {
    int index = estimateIndex(time);
    long sum = 0;
    for (int distance = -5; distance <= 5 && leaseCount > 0; distance += 2) {
      sum += getEnd(Math.min(Math.max(index + distance, 0), leaseCount - 1));
    }
    return sum;
  }

  void insertLease(int index, long start, long end, byte[] text, int offset, int length) {
    if (holdersLength + length > holders.length) {
      compactHolders(length);
    }
    if (leaseCount * STRIDE == slots.length) {
      slots = Arrays.copyOf(slots, Math.min(leaseCount * 2 + 2, CAPACITY) * STRIDE);
    }
    int slot = index * STRIDE;
    System.arraycopy(slots, slot, slots, slot + STRIDE, (leaseCount - index) * STRIDE);
    slots[slot] = end;
    slots[slot + 1] = start;
    slots[slot + 2] = (long) holdersLength << LENGTH_BITS | length;
    System.arraycopy(text, offset, holders, holdersLength, length);
    holdersLength += length;
    setLeaseCount(leaseCount + 1);
  }

  void removeLeases(int index, int count) {
    int keptCount = leaseCount - index - count;
    System.arraycopy(slots, (index + count) * STRIDE, slots, index * STRIDE, keptCount * STRIDE);
    setLeaseCount(leaseCount - count);
  }

  /** Moves the first {@code count} leases, and the range of ends that they cover, to a new list. */
  LeaseList splitList(int count) {
    LeaseList lower = copyList();
    lower.setLeaseCount(count);
    lower.compactHolders(0);
    lowestEnd = getEnd(count - 1) + 1;
    removeLeases(0, count);
    compactHolders(0);
    return lower;
  }

  /** Afterward only one of the two lists may append to the holders without compacting them. */
  LeaseList copyList() {
    LeaseList copy = new LeaseList(lowestEnd, 0, 0);
    copy.slots = slots.clone();
    copy.holders = holders;
    copy.holdersLength = holdersLength;
    copy.setLeaseCount(leaseCount);
    return copy;
  }

  /**
   * Encodes varints: the lowest end, the lease count, the total length of the holders, and for each
   * lease its distance from the previous end, its duration and its holder's length, then the
   * holder.
   */
  byte[] encodeRow() {
    byte[] buffer = new byte[20 + leaseCount * 22 + holdersLength];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    try {
      output.writeSInt64NoTag(lowestEnd);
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
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Arrays.copyOf(buffer, output.getTotalBytesWritten());
  }

  static LeaseList decodeRow(byte[] row) {
    CodedInputStream input = CodedInputStream.newInstance(row);
    try {
      long lowestEnd = input.readSInt64();
      int leaseCount = input.readUInt32();
      LeaseList leases = new LeaseList(lowestEnd, leaseCount, input.readUInt32());
      long end = 0;
      for (int index = 0; index < leaseCount; index++) {
        long start = end + input.readUInt64();
        end = start + input.readUInt64();
        int holderLength = input.readUInt32();
        leases.insertLease(index, start, end, row, input.getTotalBytesRead(), holderLength);
        input.skipRawBytes(holderLength);
      }
      return leases;
    } catch (IOException exception) {
      throw new UncheckedIOException("a lease page of the replicated state is corrupt", exception);
    }
  }

  /** Interpolates. The estimate affects only the speed of a search, so it may overflow. */
  private int estimateIndex(long time) {
    return Math.min(Math.max((int) ((float) (time - firstEnd) * leaseDensity), 0), leaseCount);
  }

  private void setLeaseCount(int count) {
    leaseCount = count;
    if (count > 1) {
      firstEnd = getEnd(0);
      leaseDensity = count / (float) (getEnd(count - 1) - firstEnd);
    }
  }

  private void compactHolders(int additionalLength) {
    // Capacity for twice the holders, but not for many more than a full page has.
    int requiredLength = sumHolderLengths() + additionalLength;
    int fullLength = requiredLength * (CAPACITY + CAPACITY / 8) / (leaseCount + 1);
    byte[] compacted = new byte[Math.min(requiredLength * 9 / 4, fullLength)];
    holdersLength = 0;
    for (int index = 0; index < leaseCount; index++) {
      int length = getHolderLength(index);
      System.arraycopy(holders, getHolderOffset(index), compacted, holdersLength, length);
      slots[index * STRIDE + 2] = (long) holdersLength << LENGTH_BITS | length;
      holdersLength += length;
    }
    holders = compacted;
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
