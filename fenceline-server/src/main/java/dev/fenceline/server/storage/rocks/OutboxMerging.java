package dev.fenceline.server.storage.rocks;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * Bounds the number of the outbox's tables. Its keys ascend, so the tables do not overlap, and
 * compactions would never merge them. A tombstone makes a small table overlap the previous one.
 */
final class OutboxMerging {
  /** The uncompressed size up to which tables are merged. */
  static final long TABLE_BYTES = 16 << 20;

  private final RocksDB rocks;
  private final ColumnFamilyHandle family;

  /** A proper prefix of the highest key at the last flush, so that no row has it. */
  private byte @Nullable [] overlapKey;

  OutboxMerging(RocksDB rocks, ColumnFamilyHandle family) {
    this.rocks = rocks;
    this.family = family;
  }

  void prepareFlush(WriteOptions writeOptions, ReadOptions readOptions) throws RocksDBException {
    if (rocks.getLongProperty(family, "rocksdb.num-entries-active-mem-table") == 0) {
      return;
    }
    if (overlapKey != null
        && rocks.getLongProperty(family, "rocksdb.cur-size-active-mem-table") < TABLE_BYTES) {
      rocks.delete(family, writeOptions, overlapKey);
    }
    try (RocksIterator rows = rocks.newIterator(family, readOptions)) {
      rows.seekToLast();
      rows.status();
      overlapKey = rows.isValid() ? Arrays.copyOf(rows.key(), rows.key().length - 1) : null;
    }
  }
}
