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
  private static final int STAGED_BATCH_BYTES = 1 << 20;

  private final Database database;
  private final WriteBatch batch = new WriteBatch();

  private final StagedBatches staged;
  private final long maxBatchBytes;
  private long putByteCount;
  private boolean isStaging;

  /** Changes beyond {@code maxBatchBytes} go through {@link StagedBatches}. */
  BatchWriter(Database database, long maxBatchBytes) {
    this.database = database;
    this.staged = new StagedBatches(database);
    this.maxBatchBytes = maxBatchBytes;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    try {
      if (putByteCount >= (isStaging ? STAGED_BATCH_BYTES : maxBatchBytes)) {
        isStaging = true;
        staged.addBatch(batch);
        clearBatch();
      }
      putByteCount += key.length + value.length;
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

  /** Announces the size of the next changes, so that too many are staged in small batches only. */
  void expectBytes(long byteCount) {
    isStaging = byteCount > maxBatchBytes;
  }

  void putSequence(long sequence) {
    put(Database.SEQUENCE_KEY, ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
  }

  long getByteCount() {
    return batch.getDataSize();
  }

  void applyChanges() {
    if (staged.isEmpty()) {
      database.writeBatch(batch);
    } else {
      try {
        staged.addBatch(batch);
        staged.applyBatches();
      } catch (RocksDBException exception) {
        throw database.reportFailure("write", exception);
      }
    }
    clearBatch();
  }

  private void clearBatch() {
    batch.clear();
    putByteCount = 0;
  }

  @Override
  public void close() {
    batch.close();
  }
}
