package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.StateReader;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class BlobCollectionTest {
  private static final int FILE_KIB = 100;

  @TempDir Path path;

  /** A quarter of the 10 files is 2 of them. */
  @ParameterizedTest
  @CsvSource({"-1, 0", "99, 0", "101, 1", "199, 1", "201, 2", "900, 2", "2000, 2"})
  void copiesTheFilesThatFitTheLimit(long limitKib, int expectedFileCount)
      throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksOptions options = new RocksOptions(1 << 20);
        DBOptions databaseOptions = options.createDatabaseOptions(true);
        FlushOptions flushOptions = new FlushOptions();
        RocksDB rocks =
            RocksDB.open(
                databaseOptions, path.toString(), options.listColumnFamilies(), families)) {
      for (int index = 0; index < 10; index++) {
        rocks.put(
            StateReader.createSequenceKey((byte) 1, index),
            StorageFixture.createRandomBytes(FILE_KIB << 10));
        // A common key prevents a compaction that only moves the tables.
        rocks.put(new byte[1], new byte[1]);
        rocks.flush(flushOptions);
      }
      List<String> inputFiles = rocks.getLiveFiles(false).files;

      new BlobCollection(rocks, families.getFirst()).limitOutputBytes(limitKib << 10);
      rocks.compactRange();

      List<String> outputFiles = rocks.getLiveFiles(false).files;
      assertThat(inputFiles)
          .filteredOn(name -> name.endsWith(".blob") && !outputFiles.contains(name))
          .hasSize(expectedFileCount);
    }
  }
}
