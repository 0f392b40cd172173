package dev.fenceline.engine.state;

import java.nio.ByteBuffer;
import java.util.Arrays;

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

  /** Returns a writer that also indexes its changes in the interval up to {@code lastSequence}. */
  static Checkpoint.Writer createIndexingWriter(Checkpoint.Writer writer, long lastSequence) {
    return new Checkpoint.Writer() {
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
        writer.put(startKey(key.length).put(key).array(), EMPTY_VALUE);
      }

      private ByteBuffer startKey(int suffixLength) {
        return KeySpace.CHANGE_INDEX.startKey(lastSequence, suffixLength);
      }
    };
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
