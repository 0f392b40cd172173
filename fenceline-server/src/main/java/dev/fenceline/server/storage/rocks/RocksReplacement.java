package dev.fenceline.server.storage.rocks;

import dev.fenceline.server.storage.StateStore;

/** A new generation under construction. */
final class RocksReplacement extends RocksRowWriter implements StateStore.Replacement {
  private final Database database;

  RocksReplacement(Database database) {
    super(database);
    this.database = database;
  }

  @Override
  public synchronized void flushRows() {
    getWriter().applyChanges();
    database.flushRows();
  }

  /** Makes the rows durable and passes the database's ownership to the caller. */
  synchronized Database finishDatabase(long sequence) {
    getWriter().putSequence(sequence);
    super.close();
    database.flushRows();
    return database;
  }

  @Override
  public synchronized void close() {
    discardChanges();
  }

  @Override
  synchronized void discardChanges() {
    if (!isClosed()) {
      super.discardChanges();
      database.discardDatabase();
    }
  }
}
