package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.StateReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Applies a checkpoint that is too large for one write batch and one memtable. Its batches are
 * first stored as rows. A marker row after the last makes the checkpoint atomic: after a crash, a
 * database with the marker applies all batches again, and one without it discards them.
 */
final class StagedBatches {
  /** No row of the state is in or below this space, so no seek for one reads a staged batch. */
  static final byte KEY_SPACE = 0;

  private static final byte[] MARKER_KEY = createKey(-1);

  private final Database database;
  private int batchCount;

  StagedBatches(Database database) {
    this.database = database;
  }

  /** Completes or discards the checkpoint that a crash or a backup has interrupted. */
  static void recoverDatabase(Database database) throws RocksDBException {
    StagedBatches staged = new StagedBatches(database);
    while (staged.readRow(createKey(staged.batchCount)) != null) {
      staged.batchCount++;
    }
    if (staged.isEmpty()) {
      return;
    }
    if (staged.readRow(MARKER_KEY) == null) {
      staged.deleteBatches();
    } else {
      staged.applyBatches();
    }
    database.flushRows();
  }

  static boolean hasBatches(StateReader state) {
    return state.get(createKey(0)) != null;
  }

  boolean isEmpty() {
    return batchCount == 0;
  }

  void addBatch(WriteBatch batch) throws RocksDBException {
    writeRow(createKey(batchCount++), batch.data());
  }

  void applyBatches() throws RocksDBException {
    writeRow(MARKER_KEY, new byte[0]);
    for (int index = 0; index < batchCount; index++) {
      try (WriteBatch batch = new WriteBatch(Objects.requireNonNull(readRow(createKey(index))))) {
        database.writeBatch(batch);
      }
    }
    deleteBatches();
  }

  private void deleteBatches() throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      batch.delete(MARKER_KEY);
      while (batchCount > 0) {
        batch.delete(createKey(--batchCount));
      }
      database.writeBatch(batch);
    }
  }

  private void writeRow(byte[] key, byte[] value) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(key, value);
      database.writeBatch(batch);
    }
  }

  private byte @Nullable [] readRow(byte[] key) {
    try (ReadOptions options = new ReadOptions().setFillCache(false)) {
      return database.get(options, key);
    }
  }

  private static byte[] createKey(int index) {
    return StateReader.createSequenceKey(KEY_SPACE, index);
  }
}
