package dev.fenceline.server.storage.rocks;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractEventListener.EnabledEventCallback;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.TableFileDeletionInfo;

class SharedThreadPoolsTest {
  /** The number of flushes after which replica 0 compacts. */
  private static final int FLUSH_COUNT = 12;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Blocks a background thread, as a hung volume does. */
  private static final class BlockingListener extends AbstractEventListener {
    final Semaphore permits = new Semaphore(0);

    BlockingListener(EnabledEventCallback callback) {
      super(callback);
    }

    @Override
    public void onFlushBegin(RocksDB rocks, FlushJobInfo job) {
      permits.acquireUninterruptibly();
    }

    @Override
    public void onTableFileDeleted(TableFileDeletionInfo table) {
      permits.acquireUninterruptibly();
    }

    @Override
    public void onCompactionBegin(RocksDB rocks, CompactionJobInfo job) {
      permits.acquireUninterruptibly();
    }
  }

  @TempDir Path path;

  @ParameterizedTest
  @EnumSource(names = {"ON_FLUSH_BEGIN", "ON_COMPACTION_BEGIN"})
  void flushesAndCompactsWhileAJobOfAnotherStoreHangs(EnabledEventCallback callback)
      throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    // Earlier tests may have enlarged the pools.
    Env.getDefault().setBackgroundThreads(1, Priority.HIGH).setBackgroundThreads(1, Priority.LOW);
    try (BlockingListener listener = new BlockingListener(callback);
        RocksOptions hungOptions = new RocksOptions(1 << 20);
        DBOptions hungDatabaseOptions =
            hungOptions.createDatabaseOptions(true).setListeners(List.of(listener));
        RocksDB hung = openDatabase("hung", hungOptions, hungDatabaseOptions);
        RocksOptions options = new RocksOptions(1 << 20);
        DBOptions databaseOptions = options.createDatabaseOptions(true);
        RocksDB neighbor = openDatabase("neighbor", options, databaseOptions)) {
      try {
        flushRows(hung, callback == EnabledEventCallback.ON_FLUSH_BEGIN ? 1 : FLUSH_COUNT);
        await().atMost(TIMEOUT).until(listener.permits::hasQueuedThreads);

        for (int number = 1; number <= FLUSH_COUNT; number++) {
          flushRows(neighbor, 1);
          awaitZero(neighbor, "rocksdb.num-immutable-mem-table");
        }

        awaitZero(neighbor, "rocksdb.num-files-at-level0");
      } finally {
        listener.permits.release(Integer.MAX_VALUE / 2);
      }
    }
  }

  @Test
  void flushesWhileTheDeletionsOfFourReadersOfAnotherStoreHang()
      throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    Env.getDefault().setBackgroundThreads(1, Priority.HIGH);
    try (BlockingListener listener =
            new BlockingListener(EnabledEventCallback.ON_TABLE_FILE_DELETED);
        RocksOptions hungOptions = new RocksOptions(1 << 20);
        DBOptions hungDatabaseOptions =
            hungOptions.createDatabaseOptions(true).setListeners(List.of(listener));
        RocksDB hung = openDatabase("hung", hungOptions, hungDatabaseOptions);
        RocksOptions options = new RocksOptions(1 << 20);
        DBOptions databaseOptions = options.createDatabaseOptions(true);
        RocksDB neighbor = openDatabase("neighbor", options, databaseOptions)) {
      List<RocksIterator> readers = new ArrayList<>();
      try {
        for (int count = 0; count < 4; count++) {
          // Tables with only one key would be moved instead of rewritten.
          hung.put(new byte[2], new byte[1]);
          flushRows(hung, 1);
          awaitZero(hung, "rocksdb.num-immutable-mem-table");
          readers.add(hung.newIterator());
        }
        // After the compaction, each reader is the last to hold one of its input tables.
        hung.compactRange();

        readers.reversed().forEach(RocksIterator::close);
        await().atMost(TIMEOUT).until(() -> listener.permits.getQueueLength() >= 3);

        flushRows(neighbor, 1);
        awaitZero(neighbor, "rocksdb.num-immutable-mem-table");
      } finally {
        listener.permits.release(Integer.MAX_VALUE / 2);
        readers.forEach(RocksIterator::close);
      }
    }
  }

  private RocksDB openDatabase(String name, RocksOptions options, DBOptions databaseOptions)
      throws RocksDBException {
    return RocksDB.open(
        databaseOptions,
        path.resolve(name).toString(),
        options.listColumnFamilies(),
        new ArrayList<>());
  }

  private static void awaitZero(RocksDB rocks, String property) {
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(TIMEOUT)
        .until(() -> rocks.getProperty(property).equals("0"));
  }

  /** Does not wait for the last flush. */
  private static void flushRows(RocksDB rocks, int flushCount) throws RocksDBException {
    try (FlushOptions options = new FlushOptions().setAllowWriteStall(true)) {
      for (int number = 1; number <= flushCount; number++) {
        rocks.put(new byte[1], new byte[1]);
        rocks.flush(options.setWaitForFlush(number < flushCount));
      }
    }
  }
}
