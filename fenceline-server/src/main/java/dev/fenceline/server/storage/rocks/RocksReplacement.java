package dev.fenceline.server.storage.rocks;

import dev.fenceline.server.storage.StateStore;
import org.jspecify.annotations.Nullable;

/** A new generation under construction. */
final class RocksReplacement implements StateStore.Replacement {
  private static final long BATCH_BYTES = 1 << 20;

  private final Database database;
  private @Nullable BatchWriter writer;

  RocksReplacement(Database database) {
    this.database = database;
    writer = new BatchWriter(database, Long.MAX_VALUE);
  }

  @Override
  public synchronized void put(byte[] key, byte[] value) {
    BatchWriter openWriter = getWriter();
    openWriter.put(key, value);
    if (openWriter.getByteCount() >= BATCH_BYTES) {
      openWriter.applyChanges();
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

  /** Makes the rows durable and passes the database's ownership to the caller. */
  synchronized Database finishDatabase(long sequence) {
    try (BatchWriter openWriter = getWriter()) {
      writer = null;
      openWriter.putSequence(sequence);
      openWriter.applyChanges();
    }
    database.flushRows();
    return database;
  }

  @Override
  public synchronized void close() {
    if (writer != null) {
      writer.close();
      writer = null;
      database.discardDatabase();
    }
  }

  synchronized boolean isClosed() {
    return writer == null;
  }

  private BatchWriter getWriter() {
    if (writer == null) {
      throw new IllegalStateException("the replacement is installed or closed");
    }
    return writer;
  }
}
