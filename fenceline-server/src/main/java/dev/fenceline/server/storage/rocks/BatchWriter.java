package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.Checkpoint;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Collects changes to a {@link Database} and applies them atomically. It keeps its buffer for the
 * next changes, because the page faults of a new one cost more than the writes.
 */
final class BatchWriter implements Checkpoint.Writer, AutoCloseable {
  private final Database database;
  private final WriteBatch batch = new WriteBatch();

  BatchWriter(Database database) {
    this.database = database;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    try {
      batch.put(database.selectFamily(key), key, value);
    } catch (RocksDBException exception) {
      throw database.reportFailure("write", exception);
    }
  }

  @Override
  public void delete(byte[] key) {
    try {
      batch.delete(database.selectFamily(key), key);
    } catch (RocksDBException exception) {
      throw database.reportFailure("write", exception);
    }
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    try {
      if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
        batch.deleteRange(database.selectFamily(fromKey), fromKey, toKey);
      }
    } catch (RocksDBException exception) {
      throw database.reportFailure("write", exception);
    }
  }

  void putSequence(long sequence) {
    put(Database.SEQUENCE_KEY, ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
  }

  long getByteCount() {
    return batch.getDataSize();
  }

  void applyChanges() {
    database.writeBatch(batch);
    batch.clear();
  }

  @Override
  public void close() {
    batch.close();
  }
}
