package dev.fenceline.engine.state;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows in a few arrays, with a hash table over them. Unlike a map, it gives the garbage collector
 * no object for each row, and its keys are adjacent for the sort. An empty value is a deletion.
 */
final class RowArrays {
  private static final int MIN_SLOT_COUNT = 64;

  /** The keys or the values of the rows, concatenated. A replaced row stays. */
  private static final class Column {
    /** The offset of each row, and then of the end. */
    final IntArrayList offsets = IntArrayList.of(0);

    byte[] bytes;

    Column(@Nullable Column previous) {
      bytes = new byte[previous == null ? 0 : previous.getByteCount() / 8 * 9];
    }

    int getByteCount() {
      return offsets.getInt(offsets.size() - 1);
    }

    void addElement(byte[] element) {
      int offset = getByteCount();
      bytes = ByteArrays.grow(bytes, offset + element.length);
      System.arraycopy(element, 0, bytes, offset, element.length);
      offsets.add(offset + element.length);
    }

    byte[] copyElement(int row) {
      return Arrays.copyOfRange(bytes, offsets.getInt(row), offsets.getInt(row + 1));
    }

    int compareElement(int row, byte[] other, int fromOffset, int toOffset) {
      return Arrays.compareUnsigned(
          bytes, offsets.getInt(row), offsets.getInt(row + 1), other, fromOffset, toOffset);
    }

    int compareRows(int first, int second) {
      return compareElement(first, bytes, offsets.getInt(second), offsets.getInt(second + 1));
    }
  }

  private final Column keys;
  private final Column values;

  /** Linear probing. A slot has a key's hash above its row's index plus 1, or 0. */
  private long[] slots;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  /** Has room for about as many rows as {@code previous} has. */
  RowArrays(@Nullable RowArrays previous) {
    keys = new Column(previous == null ? null : previous.keys);
    values = new Column(previous == null ? null : previous.values);
    int rowCount = previous == null ? 0 : previous.getRowCount();
    slots = new long[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(rowCount))];
  }

  byte @Nullable [] getValue(byte[] key, int hash) {
    long slot = slots[findSlot(key, hash)];
    return slot == 0 ? null : values.copyElement(getRow(slot));
  }

  /** Reads the first slot of each hash in a short loop, so that the cache misses overlap. */
  void prefetchSlots(int[] hashes) {
    long sum = 0;
    for (int hash : hashes) {
      sum += slots[hash & (slots.length - 1)];
    }
    checksum += sum;
  }

  void putRow(byte[] key, int hash, byte[] value) {
    if (2 * getRowCount() >= slots.length) {
      growTable();
    }
    slots[findSlot(key, hash)] = (long) hash << Integer.SIZE | (getRowCount() + 1);
    keys.addElement(key);
    values.addElement(value);
  }

  /** Visits the keys in {@code [fromKey, toKey)} in any order, each at least once. */
  void visitKeys(byte[] fromKey, byte[] toKey, Consumer<byte[]> visitor) {
    for (int row = 0; row < getRowCount(); row++) {
      if (keys.compareElement(row, fromKey, 0, fromKey.length) >= 0
          && keys.compareElement(row, toKey, 0, toKey.length) < 0) {
        visitor.accept(keys.copyElement(row));
      }
    }
  }

  /** Writes the rows in the order of their keys. It may run on another thread. */
  void writeRows(Checkpoint.Writer writer) {
    int[] rows =
        Arrays.stream(slots).filter(slot -> slot != 0).mapToInt(RowArrays::getRow).toArray();
    // Rows arrive in ascending runs, which the merge then reads sequentially.
    IntArrays.radixSort(rows);
    IntArrays.mergeSort(rows, keys::compareRows);
    for (int row : rows) {
      byte[] key = keys.copyElement(row);
      byte[] value = values.copyElement(row);
      if (value.length == 0) {
        writer.delete(key);
      } else {
        writer.put(key, value);
      }
    }
  }

  private int getRowCount() {
    return keys.offsets.size() - 1;
  }

  /** Returns the index of the slot that has {@code key}, or of the empty one where it belongs. */
  private int findSlot(byte[] key, int hash) {
    int index = hash & (slots.length - 1);
    while (slots[index] != 0
        && !(getHash(slots[index]) == hash && hasKey(getRow(slots[index]), key))) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  private boolean hasKey(int row, byte[] key) {
    return keys.compareElement(row, key, 0, key.length) == 0;
  }

  private void growTable() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    for (long slot : previous) {
      if (slot != 0) {
        int index = getHash(slot) & (slots.length - 1);
        while (slots[index] != 0) {
          index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
      }
    }
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int getRow(long slot) {
    return (int) slot - 1;
  }
}
