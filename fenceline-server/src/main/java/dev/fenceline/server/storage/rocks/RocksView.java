package dev.fenceline.server.storage.rocks;

import dev.fenceline.server.storage.StateStore;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot. Its reads bypass the block cache, which belongs to the live state. */
final class RocksView implements StateStore.View {
  private final Database database;
  private final Snapshot snapshot;
  private final ReadOptions rows;
  private final Executor releaseExecutor;
  private final Set<RocksView> openViews;

  /**
   * Creates a view of the latest rows.
   *
   * @param openViews a concurrent set that holds this view until it is released
   */
  RocksView(Database database, Executor releaseExecutor, Set<RocksView> openViews) {
    this.database = database;
    this.releaseExecutor = releaseExecutor;
    this.openViews = openViews;
    snapshot = database.createSnapshot();
    rows = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    openViews.add(this);
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return database.get(getRows(), key);
  }

  @Override
  public synchronized void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    database.scan(getRows(), fromKey, toKey, visitor);
  }

  /** Releases the snapshot in the background, because that takes RocksDB's global mutex. */
  @Override
  public void close() {
    releaseExecutor.execute(this::releaseSnapshot);
  }

  synchronized void releaseSnapshot() {
    if (openViews.remove(this)) {
      rows.close();
      database.releaseSnapshot(snapshot);
    }
  }

  private ReadOptions getRows() {
    if (!rows.isOwningHandle()) {
      throw new IllegalStateException("the view is closed");
    }
    return rows;
  }
}
