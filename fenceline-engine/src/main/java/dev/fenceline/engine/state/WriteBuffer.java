package dev.fenceline.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Buffers writes of single rows, and serves reads of them until the store has their checkpoint. */
public final class WriteBuffer {
  /** An empty value marks a deleted row. */
  private record Generation(long sequence, Map<RowKey, byte[]> rows) {}

  private static final byte[] DELETED = new byte[0];

  private final StateReader reader;
  private final ArrayDeque<Generation> capturedGenerations = new ArrayDeque<>();
  private Map<RowKey, byte[]> rows = new HashMap<>();

  public WriteBuffer(StateReader reader) {
    this.reader = reader;
  }

  public byte @Nullable [] getRow(RowKey key) {
    byte[] value = rows.get(key);
    for (Iterator<Generation> newestFirst = capturedGenerations.descendingIterator();
        value == null && newestFirst.hasNext(); ) {
      value = newestFirst.next().rows().get(key);
    }
    if (value == null) {
      return reader.get(key.getBytes());
    }
    return value.length == 0 ? null : value;
  }

  /** Requires a value that is not empty. */
  public void putRow(RowKey key, byte[] value) {
    rows.put(key, value);
  }

  public void deleteRow(RowKey key) {
    rows.put(key, DELETED);
  }

  public void captureChanges(Checkpoint checkpoint) {
    Map<RowKey, byte[]> captured = rows;
    rows = HashMap.newHashMap(captured.size());
    capturedGenerations.add(new Generation(checkpoint.getSequence(), captured));
    checkpoint.addChange(writer -> writeRows(captured, writer));
  }

  public void onCheckpointStored(long sequence) {
    capturedGenerations.removeIf(generation -> generation.sequence() <= sequence);
  }

  private static void writeRows(Map<RowKey, byte[]> rows, Checkpoint.Writer writer) {
    List<Map.Entry<RowKey, byte[]>> sorted = new ArrayList<>(rows.entrySet());
    sorted.sort(Map.Entry.comparingByKey());
    for (Map.Entry<RowKey, byte[]> row : sorted) {
      if (row.getValue().length == 0) {
        writer.delete(row.getKey().getBytes());
      } else {
        writer.put(row.getKey().getBytes(), row.getValue());
      }
    }
  }
}
