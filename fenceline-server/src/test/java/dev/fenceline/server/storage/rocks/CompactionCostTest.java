package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

class CompactionCostTest {
  /** The number of flushes after which replica 0 compacts. */
  private static final int FLUSH_COUNT = 12;

  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private RocksOptions options;
  private DBOptions databaseOptions;
  private RocksDB rocks;

  @BeforeEach
  void openDatabase(@TempDir Path path) throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    options = new RocksOptions(1 << 20);
    databaseOptions = options.createDatabaseOptions(true);
    rocks = RocksDB.open(databaseOptions, path.toString(), options.listColumnFamilies(), families);
  }

  @AfterEach
  void closeDatabase() {
    rocks.close();
    databaseOptions.close();
    options.close();
  }

  @Test
  void collectsBlobFilesWithoutRewritingDecisions() throws RocksDBException {
    writeAndCompact();
    List<String> decisionTables = listTables(KeySpace.NAMED_DECISION);
    List<String> pageTables = listTables(KeySpace.LEASE_PAGE);

    new BlobCollection(rocks, families.getFirst()).limitOutputBytes(Long.MAX_VALUE);
    awaitCompactions();

    assertThat(listTables(KeySpace.LEASE_PAGE)).doesNotContainAnyElementsOf(pageTables);
    assertThat(listTables(KeySpace.NAMED_DECISION)).isNotEmpty().isEqualTo(decisionTables);
  }

  @Test
  void keepsTheTablesOfACompactionWhenAnOlderViewCloses() throws RocksDBException {
    Snapshot view = rocks.getSnapshot();
    writeAndCompact();
    List<String> decisionTables = listTables(KeySpace.NAMED_DECISION);
    // RocksDB does not rewrite the table that has the latest write.
    rocks.put(KeySpace.ENGINE.createKey(0), new byte[1]);

    rocks.releaseSnapshot(view);
    awaitCompactions();

    assertThat(listTables(KeySpace.NAMED_DECISION)).isNotEmpty().isEqualTo(decisionTables);
  }

  /** Leaves blob files in which three of four pages are garbage. */
  private void writeAndCompact() throws RocksDBException {
    try (FlushOptions flushOptions = new FlushOptions()) {
      for (int number = 1; number <= FLUSH_COUNT; number++) {
        for (long pageNumber : new long[] {0, 1, 2, 2 + number}) {
          rocks.put(
              KeySpace.LEASE_PAGE.createKey(pageNumber), StorageFixture.createRandomBytes(2 << 10));
        }
        rocks.put(KeySpace.NAMED_DECISION.createKey(number), new byte[100]);
        rocks.flush(flushOptions);
      }
    }
    awaitCompactions();
    assertThat(rocks.getProperty("rocksdb.num-files-at-level0")).isEqualTo("0");
  }

  private void awaitCompactions() {
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                rocks.getLongProperty("rocksdb.compaction-pending") == 0
                    && rocks.getLongProperty("rocksdb.num-running-compactions") == 0);
  }

  /** Lists the tables whose key range includes {@code space}. */
  private List<String> listTables(KeySpace space) {
    byte prefix = space.createKey(0)[0];
    return rocks.getLiveFilesMetaData().stream()
        .filter(table -> table.smallestKey()[0] <= prefix && prefix <= table.largestKey()[0])
        .map(LiveFileMetaData::fileName)
        .toList();
  }
}
