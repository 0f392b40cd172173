package dev.fenceline.engine.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records which keys each interval of blocks has changed, so that a peer can send a replica only
 * the rows that it has missed. A key has one empty row for each interval, however often it changes.
 * A deleted range has a row with the byte 0 before its first key, whose value is its end. Outbox
 * rows need no index, since their keys are sequences. See journal/incremental-catch-up.md.
 */
public final class ChangeIndex {
  public static final byte SPACE = KeySpace.CHANGE_INDEX.createKey(0)[0];

  private static final int PREFIX_BYTES = 1 + Long.BYTES;
  private static final byte RANGE_MARKER = 0;
  private static final byte DELETED = 0;
  private static final byte PRESENT = 1;
  private static final byte[] EMPTY_VALUE = {};

  private ChangeIndex() {}

  /** A writer that also indexes its changes in the interval up to {@code lastSequence}. */
  static final class IndexingWriter implements Checkpoint.Writer {
    /** RocksDB inserts a key fastest next to the last one, so index rows are written in runs. */
    private static final int RUN_LENGTH = 1024;

    private final Checkpoint.Writer writer;
    private final long lastSequence;
    private final List<byte[]> unwrittenKeys = new ArrayList<>();

    IndexingWriter(Checkpoint.Writer writer, long lastSequence) {
      this.writer = writer;
      this.lastSequence = lastSequence;
    }

    /** Must follow the last change. */
    void flushIndexRows() {
      unwrittenKeys.sort(Arrays::compareUnsigned);
      unwrittenKeys.forEach(key -> writer.put(key, EMPTY_VALUE));
      unwrittenKeys.clear();
    }

    @Override
    public void put(byte[] key, byte[] value) {
      writer.put(key, value);
      if (key[0] != StateReader.OUTBOX_SPACE) {
        indexKey(key);
      }
    }

    @Override
    public void delete(byte[] key) {
      writer.delete(key);
      indexKey(key);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
      writer.deleteRange(fromKey, toKey);
      writer.put(startKey(1 + fromKey.length).put(RANGE_MARKER).put(fromKey).array(), toKey);
    }

    private void indexKey(byte[] key) {
      unwrittenKeys.add(startKey(key.length).put(key).array());
      if (unwrittenKeys.size() == RUN_LENGTH) {
        flushIndexRows();
      }
    }

    private ByteBuffer startKey(int suffixLength) {
      return KeySpace.CHANGE_INDEX.startKey(lastSequence, suffixLength);
    }
  }

  /** Returns the change that brings the keys of one index row to their state in {@code view}. */
  public static byte[] readChange(StateReader view, byte[] indexKey, byte[] indexValue) {
    if (indexKey[PREFIX_BYTES] == RANGE_MARKER) {
      return indexValue;
    }
    byte[] value = view.get(Arrays.copyOfRange(indexKey, PREFIX_BYTES, indexKey.length));
    return value == null
        ? new byte[] {DELETED}
        : ByteBuffer.allocate(1 + value.length).put(PRESENT).put(value).array();
  }

  /**
   * Writes a result of {@link #readChange}, and its index row. The changes of one view commute,
   * because the engine never writes to a range that it has deleted.
   */
  public static void writeChange(Checkpoint.Writer writer, byte[] indexKey, byte[] change) {
    if (indexKey[PREFIX_BYTES] == RANGE_MARKER) {
      writer.put(indexKey, change);
      writer.deleteRange(Arrays.copyOfRange(indexKey, PREFIX_BYTES + 1, indexKey.length), change);
      return;
    }
    writer.put(indexKey, EMPTY_VALUE);
    byte[] key = Arrays.copyOfRange(indexKey, PREFIX_BYTES, indexKey.length);
    if (change[0] == DELETED) {
      writer.delete(key);
    } else {
      writer.put(key, Arrays.copyOfRange(change, 1, change.length));
    }
  }
}
