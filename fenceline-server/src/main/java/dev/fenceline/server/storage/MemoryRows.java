package dev.fenceline.server.storage;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One version of a {@link MemoryStateStore}'s rows. It is not modified once it is published. */
public final class MemoryRows implements StateStore.View, StateStore.Replacement {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(KEY_ORDER);

  private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

  public MemoryRows copyRows() {
    MemoryRows copy = new MemoryRows();
    copy.rows.putAll(rows);
    return copy;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    for (Map.Entry<byte[], byte[]> row : selectRange(fromKey, toKey).entrySet()) {
      if (!visitor.visitRow(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    selectRange(fromKey, toKey).clear();
  }

  @Override
  public void close() {}

  private Map<byte[], byte[]> selectRange(byte[] fromKey, byte[] toKey) {
    return rows.subMap(fromKey, KEY_ORDER.compare(fromKey, toKey) < 0 ? toKey : fromKey);
  }
}
