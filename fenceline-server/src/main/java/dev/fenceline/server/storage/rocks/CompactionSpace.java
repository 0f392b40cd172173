package dev.fenceline.server.storage.rocks;

import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Estimates the space of a column family's largest compaction, which writes its output before it
 * frees its input. The estimate includes pruned rows, so it must never delay a compaction.
 */
final class CompactionSpace {
  private final RocksDB rocks;
  private final ColumnFamilyHandle family;
  private final boolean rewritesLowerLevels;

  /**
   * @param rewritesLowerLevels false if keys ascend, so that only the tombstones of pruning overlap
   *     the last level, and their compaction writes almost nothing
   */
  CompactionSpace(RocksDB rocks, ColumnFamilyHandle family, boolean rewritesLowerLevels) {
    this.rocks = rocks;
    this.family = family;
    this.rewritesLowerLevels = rewritesLowerLevels;
  }

  /** Counts the memtables twice, for their flush and as an input. */
  long estimateOutputBytes() throws RocksDBException {
    List<LevelMetaData> levels = rocks.getColumnFamilyMetaData(family).levels();
    int baseLevel = (int) rocks.getLongProperty(family, "rocksdb.base-level");
    long byteCount = sumBytes(levels.getFirst().files()) + sumBytes(levels.get(baseLevel).files());
    for (int level = baseLevel; rewritesLowerLevels && level + 1 < levels.size(); level++) {
      byteCount =
          Math.max(
              byteCount,
              findLargestOverlapBytes(levels.get(level).files(), levels.get(level + 1).files()));
    }
    return byteCount + 2 * rocks.getLongProperty(family, "rocksdb.cur-size-all-mem-tables");
  }

  /** Returns the largest sum of a table and those that it overlaps. Both lists are sorted. */
  private static long findLargestOverlapBytes(
      List<SstFileMetaData> upper, List<SstFileMetaData> lower) {
    long byteCount = 0;
    int fromIndex = 0;
    int toIndex = 0;
    for (SstFileMetaData table : upper) {
      while (fromIndex < lower.size()
          && Arrays.compareUnsigned(lower.get(fromIndex).largestKey(), table.smallestKey()) < 0) {
        fromIndex++;
      }
      while (toIndex < lower.size()
          && Arrays.compareUnsigned(lower.get(toIndex).smallestKey(), table.largestKey()) <= 0) {
        toIndex++;
      }
      byteCount =
          Math.max(
              byteCount, sumBytes(List.of(table)) + sumBytes(lower.subList(fromIndex, toIndex)));
    }
    return byteCount;
  }

  /** Omits the input of a running compaction, whose output already lowers the free space. */
  private static long sumBytes(List<SstFileMetaData> tables) {
    return tables.stream()
        .filter(table -> !table.beingCompacted())
        .mapToLong(SstFileMetaData::size)
        .sum();
  }
}
