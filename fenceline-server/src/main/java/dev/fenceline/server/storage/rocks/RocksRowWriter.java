package dev.fenceline.server.storage.rocks;

import dev.fenceline.server.storage.StateStore;
import org.jspecify.annotations.Nullable;

/** Writes rows to a database in small batches, which are not atomic together. */
class RocksRowWriter implements StateStore.RowWriter {
  private static final long BATCH_BYTES = 1 << 20;

  private final Database database;
  private @Nullable BatchWriter writer;

  RocksRowWriter(Database database) {
    this.database = database;
    writer = new BatchWriter(database, Long.MAX_VALUE);
  }

  @Override
  public synchronized void put(byte[] key, byte[] value) {
    BatchWriter openWriter = getWriter();
    openWriter.put(key, value);
    if (openWriter.getByteCount() >= BATCH_BYTES) {
      openWriter.applyChanges();
      database.startEarlyFlush();
    }
  }

  @Override
  public synchronized void delete(byte[] key) {
    getWriter().delete(key);
  }

  @Override
  public synchronized void deleteRange(byte[] fromKey, byte[] toKey) {
    getWriter().deleteRange(fromKey, toKey);
  }

  @Override
  public synchronized void close() {
    if (writer != null) {
      try (BatchWriter openWriter = writer) {
        writer = null;
        openWriter.applyChanges();
      }
    }
  }

  /** Closes without a write, which would throw once the database has a background error. */
  synchronized void discardChanges() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  final synchronized boolean isClosed() {
    return writer == null;
  }

  final synchronized BatchWriter getWriter() {
    if (writer == null) {
      throw new IllegalStateException("the row writer is closed");
    }
    return writer;
  }
}
