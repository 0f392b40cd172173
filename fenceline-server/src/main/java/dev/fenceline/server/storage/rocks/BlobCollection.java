package dev.fenceline.server.storage.rocks;

import java.util.regex.Pattern;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Bounds the number of a column family's blob files, and what their garbage collection writes. A
 * compaction copies the live values of the oldest files, whose share is the age cutoff, before it
 * deletes any.
 */
final class BlobCollection {
  private static final double MAX_AGE_CUTOFF = 0.25;

  /** A smaller flush leaves its values in its table, until a compaction moves those of many. */
  private static final long MIN_BLOB_FLUSH_BYTES = 4 << 20;

  /** The Java API has the sizes of single blob files only in the property rocksdb.sstables. */
  private static final Pattern BLOB_FILE_PATTERN =
      Pattern.compile(" total_blob_bytes: (\\d+) .* garbage_blob_bytes: (\\d+)");

  private final RocksDB rocks;
  private final ColumnFamilyHandle family;

  /** Starts at the value in {@link RocksOptions}. */
  private double ageCutoff;

  private int startingLevel;

  BlobCollection(RocksDB rocks, ColumnFamilyHandle family) {
    this.rocks = rocks;
    this.family = family;
  }

  /** Applies to the compactions that start later. */
  void limitOutputBytes(long maxByteCount) throws RocksDBException {
    double newCutoff = computeAgeCutoff(maxByteCount);
    if (newCutoff != ageCutoff) {
      rocks.setOptions(
          family,
          MutableColumnFamilyOptions.builder()
              .setBlobGarbageCollectionAgeCutoff(newCutoff)
              .build());
      ageCutoff = newCutoff;
    }
  }

  /** Decides whether the flush of the active memtable creates a blob file. */
  void prepareFlush() throws RocksDBException {
    long byteCount = rocks.getLongProperty(family, "rocksdb.cur-size-active-mem-table");
    int newLevel = byteCount < MIN_BLOB_FLUSH_BYTES ? 1 : 0;
    if (newLevel != startingLevel) {
      rocks.setOptions(
          family, MutableColumnFamilyOptions.builder().setBlobFileStartingLevel(newLevel).build());
      startingLevel = newLevel;
    }
  }

  /** Counts the largest files, because each compaction changes which ones are the oldest. */
  private double computeAgeCutoff(long maxByteCount) throws RocksDBException {
    if (rocks.getLongProperty(family, "rocksdb.live-blob-file-size") <= maxByteCount) {
      return MAX_AGE_CUTOFF;
    }
    return computeAgeCutoff(rocks.getProperty(family, "rocksdb.sstables"), maxByteCount);
  }

  /** Returns 0 if {@code fileListing} has no blob file in the expected format. */
  static double computeAgeCutoff(String fileListing, long maxByteCount) {
    long[] liveByteCounts =
        BLOB_FILE_PATTERN
            .matcher(fileListing)
            .results()
            .mapToLong(file -> Long.parseLong(file.group(1)) - Long.parseLong(file.group(2)))
            .sorted()
            .toArray();
    long totalBytes = 0;
    for (int fileCount = 0; fileCount < liveByteCounts.length; fileCount++) {
      totalBytes += liveByteCounts[liveByteCounts.length - 1 - fileCount];
      if (totalBytes > maxByteCount) {
        return Math.min(MAX_AGE_CUTOFF, (double) fileCount / liveByteCounts.length);
      }
    }
    return liveByteCounts.length == 0 ? 0 : MAX_AGE_CUTOFF;
  }
}
