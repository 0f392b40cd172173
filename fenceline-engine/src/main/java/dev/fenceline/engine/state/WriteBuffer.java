package dev.fenceline.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers writes and deletions, and serves reads until the store has their checkpoint. No read
 * depends on which checkpoints are stored, provided that every change of the rows goes through it.
 */
public final class WriteBuffer {
  @SuppressWarnings("ArrayRecordComponent")
  private record KeyRange(byte[] fromKey, byte[] toKey) {
    boolean containsKey(byte[] key) {
      return Arrays.compareUnsigned(fromKey, key) <= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }
  }

  /** The changes of one checkpoint, in which {@code deletedRanges} follow {@code rows}. */
  private record Generation(long sequence, RowArrays rows, List<KeyRange> deletedRanges) {
    byte @Nullable [] findValue(byte[] key, int hash) {
      for (int index = 0; index < deletedRanges.size(); index++) {
        if (deletedRanges.get(index).containsKey(key)) {
          return DELETED;
        }
      }
      return rows.getValue(key, hash);
    }

    void writeTo(Checkpoint.Writer writer) {
      rows.writeRows(writer);
      deletedRanges.forEach(range -> writer.deleteRange(range.fromKey(), range.toKey()));
    }
  }

  private static final byte[] DELETED = new byte[0];
  private static final int MAX_RECENT_COUNT = 24;

  private final StateReader reader;
  private final long hashSeed;
  private final ArrayDeque<Generation> capturedGenerations = new ArrayDeque<>();

  /** The latest rows, which are often replaced. They move to {@code rows} together. */
  private final Map<RowKey, byte[]> recentRows = new LinkedHashMap<>();

  private final List<KeyRange> deletedRanges = new ArrayList<>();
  private RowArrays rows = new RowArrays(null);

  public WriteBuffer(StateReader reader, long hashSeed) {
    this.reader = reader;
    this.hashSeed = hashSeed;
  }

  public byte @Nullable [] getRow(RowKey key) {
    byte[] value = recentRows.get(key);
    if (value == null) {
      value = findOlderValue(key);
    }
    if (value == null) {
      return reader.get(key.getBytes());
    }
    return value.length == 0 ? null : value;
  }

  /** Returns the first {@code limit} rows in {@code [fromKey, toKey)}, whichever are stored yet. */
  public NavigableMap<RowKey, byte[]> readPage(byte[] fromKey, byte[] toKey, int limit) {
    moveRecentRows();
    NavigableMap<RowKey, byte[]> page = new TreeMap<>();
    reader.scan(
        fromKey,
        toKey,
        (key, storedValue) -> {
          addLatestValue(page, new RowKey(key), storedValue);
          return page.size() < limit;
        });
    byte[] endKey = page.size() < limit ? toKey : page.lastKey().getBytes();
    Consumer<byte[]> addBufferedRow =
        key -> {
          addLatestValue(page, new RowKey(key), DELETED);
          if (page.size() > limit) {
            page.pollLastEntry();
          }
        };
    rows.visitKeys(fromKey, endKey, addBufferedRow);
    capturedGenerations.forEach(
        generation -> generation.rows().visitKeys(fromKey, endKey, addBufferedRow));
    return page;
  }

  /** Requires a value that is not empty. */
  public void putRow(RowKey key, byte[] value) {
    if (recentRows.put(key, value) == null && recentRows.size() >= MAX_RECENT_COUNT) {
      moveRecentRows();
    }
  }

  public void deleteRow(RowKey key) {
    putRow(key, DELETED);
  }

  /** Deletes the rows that {@code [fromKey, toKey)} has at the next {@link #captureChanges}. */
  public void deleteRangeAtCheckpoint(byte[] fromKey, byte[] toKey) {
    deletedRanges.add(new KeyRange(fromKey, toKey));
  }

  public void captureChanges(Checkpoint checkpoint) {
    moveRecentRows();
    Generation captured =
        new Generation(checkpoint.getSequence(), rows, List.copyOf(deletedRanges));
    rows = new RowArrays(rows);
    deletedRanges.clear();
    capturedGenerations.add(captured);
    checkpoint.addChange(captured::writeTo);
  }

  public void onCheckpointStored(long sequence) {
    capturedGenerations.removeIf(generation -> generation.sequence() <= sequence);
  }

  private byte @Nullable [] findOlderValue(RowKey key) {
    int hash = (int) key.computeHash(hashSeed);
    byte[] value = rows.getValue(key.getBytes(), hash);
    for (Iterator<Generation> newestFirst = capturedGenerations.descendingIterator();
        value == null && newestFirst.hasNext(); ) {
      value = newestFirst.next().findValue(key.getBytes(), hash);
    }
    return value;
  }

  private void addLatestValue(Map<RowKey, byte[]> page, RowKey key, byte[] storedValue) {
    byte[] value = Objects.requireNonNullElse(findOlderValue(key), storedValue);
    if (value.length > 0) {
      page.put(key, value);
    }
  }

  private void moveRecentRows() {
    int[] hashes = new int[recentRows.size()];
    int index = 0;
    for (RowKey key : recentRows.keySet()) {
      hashes[index++] = (int) key.computeHash(hashSeed);
    }
    rows.prefetchSlots(hashes);
    index = 0;
    for (Map.Entry<RowKey, byte[]> row : recentRows.entrySet()) {
      rows.putRow(row.getKey().getBytes(), hashes[index++], row.getValue());
    }
    recentRows.clear();
  }
}
