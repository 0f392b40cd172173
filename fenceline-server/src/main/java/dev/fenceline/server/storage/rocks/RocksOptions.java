package dev.fenceline.server.storage.rocks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.util.Environment;

/** The RocksDB configuration, shared by a store's current database and its replacement. */
final class RocksOptions implements AutoCloseable {
  /** Above the size at which {@link Database} flushes, so that RocksDB rarely does so itself. */
  private static final long WRITE_BUFFER_BYTES = 96 << 20;

  /**
   * Below the launcher's MALLOC_MMAP_THRESHOLD_, so that a memtable reuses the memory of the last
   * one. Mapped blocks would cost a page fault for every 4 KiB written.
   */
  private static final long ARENA_BLOCK_BYTES = 256 << 10;

  /**
   * RocksDB rewrites a last-level table once the views that were open during its compaction close.
   * After this delay, the next compaction has usually replaced the table.
   */
  private static final Duration STATE_REWRITE_DELAY = Duration.ofMinutes(10);

  private static final long MIN_STATE_BLOB_BYTES = 1 << 10;

  /** The trigger of a compaction for each replica index, so that few coincide in a group. */
  private static final List<Integer> LEVEL0_FILE_COUNTS = List.of(12, 13, 14, 15, 9, 10, 11);

  /** Rows that leave this level while an older view is open are compressed a second time. */
  private static final long UNCOMPRESSED_OUTBOX_BYTES = 96 << 20;

  /** Leaves the outbox no further level, in which the tombstones of pruning would wait. */
  private static final double OUTBOX_LEVEL_MULTIPLIER = 1 << 20;

  /**
   * The threads that read a store. The end of each one's read can add a job that deletes files to
   * the pool of flushes, and a hung volume makes no further file obsolete.
   */
  private static final int READER_THREAD_COUNT = 4;

  /** The instances in this process, whose databases all share RocksDB's two thread pools. */
  private static final AtomicInteger OPEN_STORE_COUNT = new AtomicInteger();

  private final Cache cache;
  private final BloomFilter filter = new BloomFilter(10);
  private final CompressionOptions outboxCompression =
      new CompressionOptions().setLevel(1).setEnabled(true);
  private final SstPartitionerFactory keySpacePartitioner = new SstPartitionerFixedPrefixFactory(1);
  private final DBOptions databaseOptions;
  private final ColumnFamilyOptions stateOptions;
  private final ColumnFamilyOptions outboxOptions;

  /** Needs {@link #loadLibrary} first. */
  RocksOptions(long cacheBytes) {
    this(cacheBytes, 0);
  }

  /** Needs {@link #loadLibrary} first. */
  RocksOptions(long cacheBytes, int replicaIndex) {
    OPEN_STORE_COUNT.incrementAndGet();
    cache = new LRUCache(cacheBytes, 2, false, 0.6);
    databaseOptions =
        new DBOptions()
            .setAtomicFlush(true)
            .setAvoidFlushDuringShutdown(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(2)
            .setMaxFileOpeningThreads(1)
            .setMaxOpenFiles(1024)
            .setMaxManifestFileSize(16 << 20)
            // Incremental writeback keeps a table's final sync from delaying the log's.
            .setBytesPerSync(1 << 20)
            // Otherwise RocksDB reserves disk space for a write-ahead log that stays empty.
            .setAllowFAllocate(false)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(3);
    stateOptions =
        createFamilyOptions(STATE_REWRITE_DELAY)
            // Collecting a blob file rewrites each table that refers to it, several times in a row.
            // So no table mixes lease pages with decisions. See journal/compaction-cost.md.
            .setSstPartitionerFactory(keySpacePartitioner)
            // Each compaction of level 0 rewrites most of the next level, so it should be rare.
            .setLevel0FileNumCompactionTrigger(LEVEL0_FILE_COUNTS.get(replicaIndex))
            .setLevel0SlowdownWritesTrigger(36)
            .setLevel0StopWritesTrigger(48)
            .setMemtablePrefixBloomSizeRatio(0.01)
            .setMemtableWholeKeyFiltering(true)
            // The event loop reads these rows and compactions rewrite them, so speed comes first.
            .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
            // Lease pages go to blob files. The tables then stay small, so a seek finds their
            // blocks cached, and a compaction moves few pages. See journal/page-loads.md.
            .setEnableBlobFiles(true)
            .setMinBlobSize(MIN_STATE_BLOB_BYTES)
            .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
            .setEnableBlobGarbageCollection(true)
            // A compaction starts with the database, before BlobCollection has checked the space.
            .setBlobGarbageCollectionAgeCutoff(0)
            .setBlobGarbageCollectionForceThreshold(0.5);
    // Results collect uncompressed in the level above the last. From there each is compressed once,
    // with its neighbors, into a table that only pruning rewrites. See journal/disk-footprint.md.
    outboxOptions =
        createFamilyOptions(Duration.ZERO)
            .setOptimizeFiltersForHits(true)
            .setMaxBytesForLevelBase(UNCOMPRESSED_OUTBOX_BYTES)
            .setMaxBytesForLevelMultiplier(OUTBOX_LEVEL_MULTIPLIER)
            .setTargetFileSizeBase(OutboxMerging.TABLE_BYTES)
            .setTargetFileSizeMultiplier(2)
            // RocksDB's estimate assumes a rewrite of the last level, and would stall writes for
            // it.
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setBottommostCompressionOptions(outboxCompression);
  }

  /**
   * Loads the native library from java.library.path. Otherwise unpacks it under a fixed name in
   * {@code directory} and unlinks it once it is mapped, so that killed processes leave no copies.
   */
  static void loadLibrary(Path directory) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    } catch (UnsatisfiedLinkError error) {
      throw new IOException(
          "cannot load RocksDB, which needs a data volume without the mount option noexec: "
              + error.getMessage(),
          error);
    }
    RocksDB.loadLibrary();
    Files.deleteIfExists(directory.resolve(Environment.getJniLibraryFileName("rocksdb")));
  }

  /** Returns options that the caller closes. New pool threads inherit the caller's priority. */
  DBOptions createDatabaseOptions(boolean isNew) {
    // Each other store may block two threads of a pool, with its database and its replacement.
    int otherStoreCount = OPEN_STORE_COUNT.get() - 1;
    int threadCount = 2 * otherStoreCount + 1;
    Env.getDefault()
        .incBackgroundThreadsIfNeeded(
            threadCount + READER_THREAD_COUNT * otherStoreCount, Priority.HIGH)
        .incBackgroundThreadsIfNeeded(threadCount, Priority.LOW);
    return new DBOptions(databaseOptions)
        .setCreateIfMissing(isNew)
        .setCreateMissingColumnFamilies(isNew);
  }

  /** Returns the state's column family, then the outbox's. */
  List<ColumnFamilyDescriptor> listColumnFamilies() {
    return List.of(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, stateOptions),
        new ColumnFamilyDescriptor("outbox".getBytes(StandardCharsets.UTF_8), outboxOptions));
  }

  @Override
  public void close() {
    OPEN_STORE_COUNT.decrementAndGet();
    outboxOptions.close();
    stateOptions.close();
    databaseOptions.close();
    outboxCompression.close();
    keySpacePartitioner.close();
    filter.close();
    cache.close();
  }

  /** Filters and indexes are partitioned and cached, so memory does not grow with the state. */
  private BlockBasedTableConfig createTableConfig() {
    return new BlockBasedTableConfig()
        .setFilterPolicy(filter)
        .setPartitionFilters(true)
        .setBlockCache(cache)
        .setBlockSize(16 << 10)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private ColumnFamilyOptions createFamilyOptions(Duration rewriteDelay) {
    // The Java API has no setter for this option.
    Properties properties = new Properties();
    properties.setProperty(
        "bottommost_file_compaction_delay", String.valueOf(rewriteDelay.toSeconds()));
    return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
        .setArenaBlockSize(ARENA_BLOCK_BYTES)
        .setTableFormatConfig(createTableConfig())
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(2)
        .setCompressionType(CompressionType.NO_COMPRESSION);
  }
}
