package dev.fenceline.engine.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads with ascending keys from a buffer of the next rows, since a seek in the store costs
 * as much as about 20 further rows. The buffer shows the store as of an earlier time. That is safe
 * until {@link #clearRows}, because the engine keeps each changed row until it is reported as
 * stored.
 */
public final class ReadAhead implements StateReader {
  /** A range holds this many rows for each read that its predecessor has served. */
  private static final int ROWS_PER_READ = 4;

  private static final int MAX_ROW_COUNT = 64;
  private static final int MAX_BYTES = 64 << 10;

  /** Consecutive rows of one key space, and every row from {@code fromKey} to the last of them. */
  private final class Range {
    private final byte[] fromKey;
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private boolean hasLastRow = true;
    private int byteCount;
    private int readCount;

    Range(byte[] fromKey, int rowLimit) {
      this.fromKey = fromKey;
      store.scan(
          fromKey,
          new byte[] {fromKey[0], (byte) 0xff},
          (key, value) -> {
            rows.put(key, value);
            byteCount += value.length;
            hasLastRow = rows.size() < rowLimit && byteCount < MAX_BYTES;
            return hasLastRow;
          });
    }

    boolean coversKey(byte[] key) {
      return Arrays.compareUnsigned(key, fromKey) >= 0
          && (hasLastRow || Arrays.compareUnsigned(key, rows.lastKey()) <= 0);
    }
  }

  private final StateReader store;
  private final Map<Byte, Range> rangesBySpace = new HashMap<>();

  /** It reads only the key spaces that are keyed by a resource name. */
  public ReadAhead(StateReader store) {
    this.store = store;
  }

  /** Call it whenever a checkpoint is reported as stored. */
  public void clearRows() {
    rangesBySpace.clear();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return findRange(key).rows.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    Map.Entry<byte[], byte[]> row = findRange(fromKey).rows.ceilingEntry(fromKey);
    while (row != null
        && Arrays.compareUnsigned(row.getKey(), toKey) < 0
        && visitor.visitRow(row.getKey(), row.getValue())) {
      byte[] nextKey = Arrays.copyOf(row.getKey(), row.getKey().length + 1);
      row = findRange(nextKey).rows.ceilingEntry(nextKey);
    }
  }

  private Range findRange(byte[] key) {
    Range range = rangesBySpace.get(key[0]);
    if (range == null || !range.coversKey(key)) {
      int readCount = range == null ? 1 : Math.min(range.readCount, MAX_ROW_COUNT / ROWS_PER_READ);
      range = new Range(key, readCount * ROWS_PER_READ);
      rangesBySpace.put(key[0], range);
    }
    range.readCount++;
    return range;
  }
}
