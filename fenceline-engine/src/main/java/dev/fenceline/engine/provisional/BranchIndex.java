package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.crypto.Digests;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A hash table with linear probing over one coordinator's records. An element is one {@code long}:
 * the 30-bit hash of a branch id, a segment id and an offset. The value 0 is an empty slot.
 */
final class BranchIndex {
  private static final int MIN_SLOT_COUNT = 64;
  private static final int OFFSET_BITS =
      Integer.numberOfTrailingZeros(Segment.MAX_BYTES / Segment.ALIGNMENT);
  private static final int SEGMENT_BITS = 19;
  private static final int HASH_SHIFT = OFFSET_BITS + SEGMENT_BITS;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private long[] elements = new long[MIN_SLOT_COUNT];
  private int elementCount;

  /**
   * Returns a hash with bit 29 set, so that no element is 0. Branch ids are unverified here, so
   * {@code seed} protects against chosen collisions.
   */
  static int hashBranchId(long seed, byte[] source, int idOffset) {
    long hash = seed;
    for (int position = 0; position < Digests.SIZE; position += Long.BYTES) {
      hash = (hash ^ (long) LONGS.get(source, idOffset + position)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return (int) (hash >>> 35) | 1 << 29;
  }

  static long createElement(int hash, int segmentId, int offset) {
    return (long) hash << HASH_SHIFT | (long) segmentId << OFFSET_BITS | offset / Segment.ALIGNMENT;
  }

  static int getHash(long element) {
    return (int) (element >>> HASH_SHIFT);
  }

  static int getSegmentId(long element) {
    return (int) (element >>> OFFSET_BITS) & (1 << SEGMENT_BITS) - 1;
  }

  static int getOffset(long element) {
    return ((int) element & (1 << OFFSET_BITS) - 1) * Segment.ALIGNMENT;
  }

  /** Returns the element at {@code slot} modulo the slot count. Probing starts at the hash. */
  long getElement(int slot) {
    return elements[slot & (elements.length - 1)];
  }

  /** Returns the first slot from {@code slot} on that is empty or has {@code hash}. */
  int findSlot(int hash, int slot) {
    while (getElement(slot) != 0 && getHash(getElement(slot)) != hash) {
      slot++;
    }
    return slot;
  }

  void addElement(long element) {
    if (++elementCount > elements.length / 2) {
      resize(2 * elements.length);
    }
    elements[findElement(getHash(element), 0)] = element;
  }

  /** Both elements have the same hash. */
  void replaceElement(long element, long replacement) {
    elements[findElement(getHash(element), element)] = replacement;
  }

  /** Moves later elements of the probe sequence back, so that the table needs no tombstones. */
  void removeElement(long element) {
    int mask = elements.length - 1;
    int emptySlot = findElement(getHash(element), element);
    for (int slot = (emptySlot + 1) & mask; elements[slot] != 0; slot = (slot + 1) & mask) {
      if (((slot - getHash(elements[slot])) & mask) >= ((slot - emptySlot) & mask)) {
        elements[emptySlot] = elements[slot];
        emptySlot = slot;
      }
    }
    elements[emptySlot] = 0;
    elementCount--;
  }

  void shrinkIfSparse() {
    if (elements.length > MIN_SLOT_COUNT && elementCount < elements.length / 16) {
      resize(Math.max(MIN_SLOT_COUNT, 8 * Integer.highestOneBit(elementCount)));
    }
  }

  private int findElement(int hash, long element) {
    int slot = hash;
    for (; getElement(slot) != element; slot++) {
      if (getElement(slot) == 0) {
        throw new IllegalStateException("the branch index lacks element=" + element);
      }
    }
    return slot & (elements.length - 1);
  }

  private void resize(int slotCount) {
    long[] previous = elements;
    elements = new long[slotCount];
    for (long element : previous) {
      if (element != 0) {
        elements[findElement(getHash(element), 0)] = element;
      }
    }
  }
}
