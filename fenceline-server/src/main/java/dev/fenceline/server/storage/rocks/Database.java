package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB instance, without RocksDB's write-ahead log: after a crash it holds the rows of its
 * last flush. It closes when its last reference is released, or with its {@link StateDirectory}.
 */
final class Database {
  /** The empty key belongs to no key space. Its value is the checkpoint's sequence. */
  static final byte[] SEQUENCE_KEY = {};

  static final long FLUSH_THRESHOLD_BYTES = 40 << 20;
  private static final long MAX_MEMTABLE_BYTES = 48 << 20;

  /** Two memtables of this size, and a row writer's batch for each, fit in the limit. */
  private static final long EARLY_FLUSH_BYTES = 20 << 20;

  /** Approximate memtable bytes per row, beyond its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final Path path;
  private final DBOptions databaseOptions;
  private final RocksDB rocks;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final BlobCollection blobCollection;
  private final OutboxMerging outboxMerging;
  private final CompactionSpace stateCompactions;
  private final CompactionSpace outboxCompactions;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ReadOptions latestRows = new ReadOptions();
  private final ReadOptions latestResults = new ReadOptions().setFillCache(false);
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile boolean isObsolete;
  private long memtableBytes;

  /** The size of the memtables that {@link #startEarlyFlush} last passed to RocksDB. */
  private long flushingBytes;

  /** The bytes written since the last {@link #flushRows}. */
  private long unflushedBytes;

  Database(Path path, RocksOptions options, boolean isNew) throws RocksDBException {
    this.path = path;
    databaseOptions = options.createDatabaseOptions(isNew);
    try {
      rocks =
          RocksDB.open(databaseOptions, path.toString(), options.listColumnFamilies(), families);
    } catch (RocksDBException exception) {
      closeOptions();
      throw exception;
    }
    blobCollection = new BlobCollection(rocks, families.getFirst());
    outboxMerging = new OutboxMerging(rocks, families.get(1));
    stateCompactions = new CompactionSpace(rocks, families.getFirst(), true);
    outboxCompactions = new CompactionSpace(rocks, families.get(1), false);
  }

  Path getPath() {
    return path;
  }

  /** Returns the options for a read at {@code key}. Results must not evict the cached state. */
  ReadOptions selectLatestRows(byte[] key) {
    return isOutboxKey(key) ? latestResults : latestRows;
  }

  ColumnFamilyHandle selectFamily(byte[] key) {
    return selectFamily(families, key);
  }

  static ColumnFamilyHandle selectFamily(List<ColumnFamilyHandle> families, byte[] key) {
    return families.get(isOutboxKey(key) ? 1 : 0);
  }

  private static boolean isOutboxKey(byte[] key) {
    return key.length > 0 && key[0] == StateReader.OUTBOX_SPACE;
  }

  /** Returns the sequence of the last checkpoint that was written, or 0. */
  long readSequence() throws RocksDBException {
    return readSequence(rocks);
  }

  static long readSequence(RocksDB rocks) throws RocksDBException {
    byte[] value = rocks.get(SEQUENCE_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Throws if a live file is missing. RocksDB itself opens a blob file only on its first read. */
  void checkFiles() throws IOException, RocksDBException {
    // A compaction starts with the database, and would delete files of the list during the loop.
    rocks.disableFileDeletions();
    try {
      for (String name : rocks.getLiveFiles(false).files) {
        if (!DurableFiles.isPresent(Path.of(path + name))) {
          throw new RocksDBException(path + name + " does not exist");
        }
      }
    } finally {
      rocks.enableFileDeletions();
    }
    readSequence();
  }

  byte @Nullable [] get(ReadOptions source, byte[] key) {
    try {
      return rocks.get(selectFamily(key), source, key);
    } catch (RocksDBException exception) {
      throw reportFailure("read", exception);
    }
  }

  long estimateBytes(byte[] fromKey, byte[] toKey) {
    try (Slice start = new Slice(fromKey);
        Slice end = new Slice(toKey)) {
      return rocks
          .getApproximateSizes(
              selectFamily(fromKey),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  void scan(ReadOptions source, byte[] fromKey, byte[] toKey, StateReader.RowVisitor visitor) {
    try {
      scanRows(rocks, families, source, fromKey, toKey, visitor);
    } catch (RocksDBException exception) {
      throw reportFailure("read", exception);
    }
  }

  static void scanRows(
      RocksDB rocks,
      List<ColumnFamilyHandle> families,
      ReadOptions source,
      byte[] fromKey,
      byte[] toKey,
      StateReader.RowVisitor visitor)
      throws RocksDBException {
    try (Slice upperBound = new Slice(toKey);
        ReadOptions options = new ReadOptions(source).setIterateUpperBound(upperBound);
        RocksIterator rows = rocks.newIterator(selectFamily(families, fromKey), options)) {
      rows.seek(fromKey.length == 0 ? new byte[1] : fromKey);
      while (rows.isValid() && visitor.visitRow(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
    }
  }

  /** Flushes first if the memtables would exceed their limit. */
  synchronized void writeBatch(WriteBatch batch) {
    long usedBytes = memtableBytes + flushingBytes;
    if (usedBytes > 0 && usedBytes + batch.getDataSize() > MAX_MEMTABLE_BYTES) {
      flushMemtables(true);
    }
    try {
      rocks.write(writeOptions, batch);
      long byteCount = batch.getDataSize() + (long) batch.count() * ROW_OVERHEAD_BYTES;
      unflushedBytes += byteCount;
      memtableBytes += byteCount;
    } catch (RocksDBException exception) {
      throw reportFailure("write", exception);
    }
  }

  synchronized long getUnflushedBytes() {
    return unflushedBytes;
  }

  /** Makes every written row durable, atomically across the column families. */
  synchronized void flushRows() {
    flushMemtables(true);
    unflushedBytes = 0;
  }

  /**
   * Starts a flush if the memtables are almost half full, so that a bulk writer fills the next ones
   * meanwhile. It waits only for the previous flush.
   */
  synchronized void startEarlyFlush() {
    if (memtableBytes >= EARLY_FLUSH_BYTES) {
      flushMemtables(false);
    }
  }

  /**
   * Fits the blob values that later compactions copy into {@code freeBytes}, and returns the space
   * that their tables need. Until the first call they copy no blob values.
   */
  synchronized long limitCompactions(long freeBytes, long pendingWriteBytes) {
    try {
      // One compaction runs at a time.
      long tableBytes =
          Math.max(stateCompactions.estimateOutputBytes(), outboxCompactions.estimateOutputBytes());
      // The other half is for concurrent writes.
      blobCollection.limitOutputBytes((freeBytes - pendingWriteBytes - tableBytes) / 2);
      return tableBytes;
    } catch (RocksDBException exception) {
      throw reportFailure("configure", exception);
    }
  }

  /** Creates a database at {@code target} that shares this one's files through hard links. */
  synchronized void linkFiles(Path target) {
    try (Checkpoint files = Checkpoint.create(rocks)) {
      files.createCheckpoint(target.toString());
    } catch (RocksDBException exception) {
      throw reportFailure("clone", exception);
    }
  }

  private void flushMemtables(boolean awaitsFlush) {
    try (FlushOptions options = new FlushOptions().setWaitForFlush(awaitsFlush)) {
      blobCollection.prepareFlush();
      outboxMerging.prepareFlush(writeOptions, latestResults);
      rocks.flush(options, families);
      flushingBytes = awaitsFlush ? 0 : memtableBytes;
      memtableBytes = 0;
    } catch (RocksDBException exception) {
      throw reportFailure("flush", exception);
    }
  }

  /** Returns a snapshot, which holds a reference until {@link #releaseSnapshot}. */
  Snapshot createSnapshot() {
    referenceCount.incrementAndGet();
    return rocks.getSnapshot();
  }

  void releaseSnapshot(Snapshot snapshot) {
    rocks.releaseSnapshot(snapshot);
    releaseReference();
  }

  /** Releases the owner's reference. The files are deleted once the database closes. */
  void discardDatabase() {
    isObsolete = true;
    releaseReference();
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() > 0) {
      return;
    }
    closeHandles();
    try {
      if (isObsolete) {
        DurableFiles.deleteRecursively(path);
      }
    } catch (IOException exception) {
      throw new StorageException("delete database " + path, exception);
    }
  }

  boolean isClosed() {
    return !rocks.isOwningHandle();
  }

  /** Closes the files and ends RocksDB's work on them, whatever references remain. Idempotent. */
  void closeHandles() {
    families.forEach(ColumnFamilyHandle::close);
    rocks.close();
    closeOptions();
  }

  private void closeOptions() {
    latestRows.close();
    latestResults.close();
    writeOptions.close();
    databaseOptions.close();
  }

  StorageException reportFailure(String operation, RocksDBException cause) {
    StorageException failure = new StorageException(operation + " database " + path, cause);
    try {
      if (StateDirectory.isDamage(cause)) {
        StateDirectory.markDamaged(path);
      }
    } catch (IOException exception) {
      failure.addSuppressed(exception);
    }
    return failure;
  }
}
