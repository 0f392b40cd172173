package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.protocol.Quorums;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class CompactionScheduleTest {
  private static final int FLUSH_COUNT = 29;

  @TempDir Path path;

  @Test
  void compactsEachReplicaOfAGroupAfterOtherFlushes() throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    List<Integer> flushNumbers = new ArrayList<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      List<Integer> replicaFlushNumbers = listCompactingFlushes(index);
      assertThat(replicaFlushNumbers).isNotEmpty();
      flushNumbers.addAll(replicaFlushNumbers);
    }

    assertThat(flushNumbers).doesNotHaveDuplicates();
  }

  private List<Integer> listCompactingFlushes(int replicaIndex) throws RocksDBException {
    List<Integer> flushNumbers = new ArrayList<>();
    try (RocksOptions options = new RocksOptions(1 << 20, replicaIndex);
        DBOptions databaseOptions = options.createDatabaseOptions(true);
        FlushOptions flushOptions = new FlushOptions();
        RocksDB rocks =
            RocksDB.open(
                databaseOptions,
                path.resolve("replica-" + replicaIndex).toString(),
                options.listColumnFamilies(),
                new ArrayList<>())) {
      for (int number = 1; number <= FLUSH_COUNT; number++) {
        rocks.put(new byte[1], new byte[1]);
        rocks.flush(flushOptions);
        await()
            .pollInterval(Duration.ofMillis(1))
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    rocks.getLongProperty("rocksdb.compaction-pending") == 0
                        && rocks.getLongProperty("rocksdb.num-running-compactions") == 0);
        if (rocks.getProperty("rocksdb.num-files-at-level0").equals("0")) {
          flushNumbers.add(number);
        }
      }
    }
    return flushNumbers;
  }
}
