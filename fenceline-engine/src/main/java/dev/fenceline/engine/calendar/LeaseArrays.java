package dev.fenceline.engine.calendar;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Operations on the content of one page, which is one byte array so that a search follows no
 * reference. It has a header, then a slot for each of its disjoint leases in ascending order, then
 * free space, then the holders, each followed by its lease's origin.
 */
final class LeaseArrays {
  static final int CAPACITY = 64;

  /** The page covers the leases that end from here to its highest end. */
  private static final int LOWEST_END = 0;

  /** The first lease's end, and the leases per second after it, from which a search starts. */
  private static final int FIRST_END = 8;

  private static final int DENSITY = 16;
  private static final int HOLDERS_OFFSET = 20;
  private static final int LEASE_COUNT = 22;
  private static final int IS_REFERENCED = 23;
  private static final int CHANGED_GENERATION = 24;
  private static final int HEADER_BYTES = 28;

  /** A slot has the end, the start, and the holder's offset and length. */
  private static final int SLOT_START = 8;

  private static final int SLOT_HOLDER_OFFSET = 16;
  private static final int SLOT_HOLDER_LENGTH = 18;
  private static final int SLOT_BYTES = 19;

  /** What a lease takes besides its holder: a slot and an origin. */
  private static final int LEASE_BYTES = SLOT_BYTES + Long.BYTES;

  static final int FULL_PAGE_BYTES = 3 << 10;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCHED_LINE_COUNT = 8;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle FLOATS =
      MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.nativeOrder());
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());

  private LeaseArrays() {}

  /** Returns an empty page with {@code freeByteCount} bytes for slots and holders. */
  static byte[] createPage(long lowestEnd, int freeByteCount) {
    byte[] page = new byte[HEADER_BYTES + freeByteCount];
    setLowestEnd(page, lowestEnd);
    CHARS.set(page, HOLDERS_OFFSET, (char) page.length);
    return page;
  }

  static long getLowestEnd(byte[] page) {
    return (long) LONGS.get(page, LOWEST_END);
  }

  static void setLowestEnd(byte[] page, long lowestEnd) {
    LONGS.set(page, LOWEST_END, lowestEnd);
  }

  static int getLeaseCount(byte[] page) {
    return page[LEASE_COUNT];
  }

  static int getChangedGeneration(byte[] page) {
    return (int) INTS.get(page, CHANGED_GENERATION);
  }

  static void setChangedGeneration(byte[] page, int generation) {
    INTS.set(page, CHANGED_GENERATION, generation);
  }

  static void markReferenced(byte[] page) {
    if (page[IS_REFERENCED] == 0) {
      page[IS_REFERENCED] = 1;
    }
  }

  /** Returns whether the page was referenced since the last call. */
  static boolean clearReferenced(byte[] page) {
    boolean isReferenced = page[IS_REFERENCED] != 0;
    page[IS_REFERENCED] = 0;
    return isReferenced;
  }

  static long getEnd(byte[] page, int index) {
    return (long) LONGS.get(page, getSlotOffset(index));
  }

  static long getStart(byte[] page, int index) {
    return (long) LONGS.get(page, getSlotOffset(index) + SLOT_START);
  }

  static String getHolder(byte[] page, int index) {
    return new String(
        page, getHolderOffset(page, index), getHolderLength(page, index), StandardCharsets.UTF_8);
  }

  static long getOrigin(byte[] page, int index) {
    return (long) LONGS.get(page, getHolderOffset(page, index) + getHolderLength(page, index));
  }

  static boolean hasHolder(byte[] page, int index, byte[] text, int offset, int length) {
    int holderOffset = getHolderOffset(page, index);
    return Arrays.equals(
        page,
        holderOffset,
        holderOffset + getHolderLength(page, index),
        text,
        offset,
        offset + length);
  }

  /** Returns the index of the first lease that ends after {@code time}, or the lease count. */
  static int findLease(byte[] page, long time) {
    return findLease(page, time, estimateIndex(page, time));
  }

  /** Searches from {@code estimatedIndex}, which is at most the lease count. */
  static int findLease(byte[] page, long time, int estimatedIndex) {
    int index = estimatedIndex;
    while (index > 0 && getEnd(page, index - 1) > time) {
      index--;
    }
    int leaseCount = getLeaseCount(page);
    while (index < leaseCount && getEnd(page, index) <= time) {
      index++;
    }
    return index;
  }

  /** Reads the memory that {@link #findLease} will most likely read, and returns a sum of it. */
  static int prefetchSearch(byte[] page, int estimatedIndex) {
    int offset = getSlotOffset(estimatedIndex);
    return page[Math.max(offset - CACHE_LINE_BYTES / 2, 0)]
        + page[Math.min(offset + CACHE_LINE_BYTES / 2, page.length - 1)];
  }

  /** Reads the memory that an insertion or removal near {@code index} changes; returns a sum. */
  static int prefetchChange(byte[] page, int index) {
    int sum = page[getHoldersOffset(page) - 1];
    int firstOffset = getSlotOffset(index);
    int lastOffset = getSlotOffset(getLeaseCount(page)) - 1;
    // A fixed count avoids a mispredicted branch. The processor prefetches the rest of a long move.
    for (int line = 1; line <= PREFETCHED_LINE_COUNT; line++) {
      sum += page[Math.min(firstOffset + line * CACHE_LINE_BYTES, lastOffset)];
    }
    return sum;
  }

  /** Reads the holder of a lease, or of none if {@code index} is the lease count. */
  static int prefetchHolder(byte[] page, int index) {
    return index < getLeaseCount(page) ? page[getHolderOffset(page, index)] : 0;
  }

  static boolean hasRoom(byte[] page, int holderLength) {
    return getSlotOffset(getLeaseCount(page) + 1) + holderLength + Long.BYTES
        <= getHoldersOffset(page);
  }

  /** Requires {@link #hasRoom}. */
  static void insertLease(
      byte[] page,
      int index,
      long start,
      long end,
      byte[] text,
      int offset,
      int length,
      long origin) {
    int leaseCount = getLeaseCount(page);
    int slotOffset = getSlotOffset(index);
    System.arraycopy(
        page, slotOffset, page, slotOffset + SLOT_BYTES, (leaseCount - index) * SLOT_BYTES);
    writeLease(page, index, start, end, text, offset, length, origin);
    setLeaseCount(page, leaseCount + 1);
  }

  /** The holder's bytes stay in use until {@link #copyLeases}. */
  static void removeLease(byte[] page, int index) {
    int leaseCount = getLeaseCount(page) - 1;
    int slotOffset = getSlotOffset(index);
    System.arraycopy(
        page, slotOffset + SLOT_BYTES, page, slotOffset, (leaseCount - index) * SLOT_BYTES);
    setLeaseCount(page, leaseCount);
  }

  /** Returns the bytes of slots and holders that the leases {@code [fromIndex, toIndex)} need. */
  static int sumLeaseBytes(byte[] page, int fromIndex, int toIndex) {
    int sum = (toIndex - fromIndex) * LEASE_BYTES;
    for (int index = fromIndex; index < toIndex; index++) {
      sum += getHolderLength(page, index);
    }
    return sum;
  }

  /**
   * Returns a page with the same leases and room for one more. It is {@code page} itself if the
   * removed holders make enough room, since a replaced array is garbage in the old generation.
   */
  static byte[] makeRoom(byte[] page, int holderLength) {
    int leaseCount = getLeaseCount(page);
    int requiredBytes = sumLeaseBytes(page, 0, leaseCount) + LEASE_BYTES + holderLength;
    int fullBytes = estimateFullBytes(requiredBytes, leaseCount + 1);
    if (HEADER_BYTES + Math.min(requiredBytes * 9 / 8, requiredBytes * CAPACITY / (leaseCount + 1))
        <= page.length) {
      copyLeases(page.clone(), 0, leaseCount, page);
      return page;
    }
    byte[] grown =
        createPage(getLowestEnd(page), leaseCount < CAPACITY / 4 ? requiredBytes * 2 : fullBytes);
    copyLeases(page, 0, leaseCount, grown);
    return grown;
  }

  /** A page of long holders is split before it has {@link #CAPACITY} leases. */
  private static int estimateFullBytes(int byteCount, int leaseCount) {
    return Math.min(
        byteCount * (CAPACITY + 2) / leaseCount, Math.max(FULL_PAGE_BYTES, byteCount * 5 / 4));
  }

  /** Moves the first {@code count} leases, and the range of ends that they cover, to a new page. */
  static byte[] splitPage(byte[] page, int count) {
    int fullBytes = estimateFullBytes(sumLeaseBytes(page, 0, count), count);
    byte[] lower = createPage(getLowestEnd(page), fullBytes);
    copyLeases(page, 0, count, lower);
    setLowestEnd(page, getEnd(page, count - 1) + 1);
    copyLeases(page.clone(), count, getLeaseCount(page), page);
    return lower;
  }

  /**
   * Encodes varints: the lowest end, the lease count, the total length of the holders, and for each
   * lease its distance from the previous end, its duration and its holder's length, then the
   * holder. Unless all origins are 0, each lease's origin minus the previous one follows.
   */
  static byte[] encodeRow(byte[] page) {
    int leaseCount = getLeaseCount(page);
    int holdersLength = sumLeaseBytes(page, 0, leaseCount) - leaseCount * LEASE_BYTES;
    byte[] buffer = new byte[20 + leaseCount * 32 + holdersLength];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    try {
      output.writeSInt64NoTag(getLowestEnd(page));
      output.writeUInt32NoTag(leaseCount);
      output.writeUInt32NoTag(holdersLength);
      long previousEnd = 0;
      boolean hasOrigin = false;
      for (int index = 0; index < leaseCount; index++) {
        long start = getStart(page, index);
        output.writeUInt64NoTag(start - previousEnd);
        previousEnd = getEnd(page, index);
        output.writeUInt64NoTag(previousEnd - start);
        output.writeUInt32NoTag(getHolderLength(page, index));
        output.writeRawBytes(page, getHolderOffset(page, index), getHolderLength(page, index));
        hasOrigin |= getOrigin(page, index) != 0;
      }
      for (int index = 0; hasOrigin && index < leaseCount; index++) {
        output.writeSInt64NoTag(
            getOrigin(page, index) - (index == 0 ? 0 : getOrigin(page, index - 1)));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Arrays.copyOf(buffer, output.getTotalBytesWritten());
  }

  static byte[] decodeRow(byte[] row) {
    CodedInputStream input = CodedInputStream.newInstance(row);
    try {
      long lowestEnd = input.readSInt64();
      int leaseCount = input.readUInt32();
      byte[] page = createPage(lowestEnd, leaseCount * LEASE_BYTES + input.readUInt32());
      long end = 0;
      for (int index = 0; index < leaseCount; index++) {
        long start = end + input.readUInt64();
        end = start + input.readUInt64();
        int holderLength = input.readUInt32();
        writeLease(page, index, start, end, row, input.getTotalBytesRead(), holderLength, 0);
        input.skipRawBytes(holderLength);
      }
      if (!input.isAtEnd()) {
        long origin = 0;
        for (int index = 0; index < leaseCount; index++) {
          origin += input.readSInt64();
          LONGS.set(page, getHolderOffset(page, index) + getHolderLength(page, index), origin);
        }
      }
      setLeaseCount(page, leaseCount);
      return page;
    } catch (IOException exception) {
      throw new UncheckedIOException("a lease page of the replicated state is corrupt", exception);
    }
  }

  /** Replaces the leases of {@code target}, which is another array than {@code source}. */
  private static void copyLeases(byte[] source, int fromIndex, int toIndex, byte[] target) {
    CHARS.set(target, HOLDERS_OFFSET, (char) target.length);
    for (int index = fromIndex; index < toIndex; index++) {
      writeLease(
          target,
          index - fromIndex,
          getStart(source, index),
          getEnd(source, index),
          source,
          getHolderOffset(source, index),
          getHolderLength(source, index),
          getOrigin(source, index));
    }
    setLeaseCount(target, toIndex - fromIndex);
  }

  private static void writeLease(
      byte[] page,
      int index,
      long start,
      long end,
      byte[] text,
      int offset,
      int length,
      long origin) {
    int slotOffset = getSlotOffset(index);
    int holderOffset = getHoldersOffset(page) - length - Long.BYTES;
    LONGS.set(page, slotOffset, end);
    LONGS.set(page, slotOffset + SLOT_START, start);
    CHARS.set(page, slotOffset + SLOT_HOLDER_OFFSET, (char) holderOffset);
    page[slotOffset + SLOT_HOLDER_LENGTH] = (byte) length;
    System.arraycopy(text, offset, page, holderOffset, length);
    LONGS.set(page, holderOffset + length, origin);
    CHARS.set(page, HOLDERS_OFFSET, (char) holderOffset);
  }

  /** Interpolates. The estimate affects only the speed of a search, so it may overflow. */
  static int estimateIndex(byte[] page, long time) {
    float estimate =
        (float) (time - (long) LONGS.get(page, FIRST_END)) * (float) FLOATS.get(page, DENSITY);
    return Math.min(Math.max((int) estimate, 0), getLeaseCount(page));
  }

  private static void setLeaseCount(byte[] page, int count) {
    page[LEASE_COUNT] = (byte) count;
    if (count > 1) {
      long firstEnd = getEnd(page, 0);
      LONGS.set(page, FIRST_END, firstEnd);
      FLOATS.set(page, DENSITY, count / (float) (getEnd(page, count - 1) - firstEnd));
    }
  }

  private static int getSlotOffset(int index) {
    return HEADER_BYTES + index * SLOT_BYTES;
  }

  private static int getHoldersOffset(byte[] page) {
    return (char) CHARS.get(page, HOLDERS_OFFSET);
  }

  private static int getHolderOffset(byte[] page, int index) {
    return (char) CHARS.get(page, getSlotOffset(index) + SLOT_HOLDER_OFFSET);
  }

  private static int getHolderLength(byte[] page, int index) {
    return page[getSlotOffset(index) + SLOT_HOLDER_LENGTH] & 0xff;
  }
}
