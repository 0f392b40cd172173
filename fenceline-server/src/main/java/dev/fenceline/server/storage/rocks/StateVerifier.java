package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.retention.StoredHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Checks every checksum of a state directory that no process uses, without changing it. */
public final class StateVerifier {
  private static final long CACHE_BYTES = 8 << 20;

  private StateVerifier() {}

  /** A state's checkpoint, and whether it has the results of every retained block. */
  public record Summary(long sequence, boolean hasCompleteHistory) {}

  /**
   * Reads every row.
   *
   * @param libraryDirectory where RocksDB's native library may be unpacked
   * @throws IOException if a file is missing or fails a checksum
   */
  public static Summary verifyState(Path stateDirectory, Path libraryDirectory) throws IOException {
    RocksOptions.loadLibrary(libraryDirectory);
    Path database = stateDirectory.resolve(StateFiles.readGeneration(stateDirectory));
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksOptions options = new RocksOptions(CACHE_BYTES);
        DBOptions databaseOptions = options.createDatabaseOptions(false);
        RocksDB rocks =
            RocksDB.openReadOnly(
                databaseOptions, database.toString(), options.listColumnFamilies(), families)) {
      // This covers the tables' data, index and filter blocks, but no blob file.
      rocks.verifyChecksum();
      for (ColumnFamilyHandle family : families) {
        readValues(rocks, family);
      }
      return new Summary(
          Database.readSequence(rocks), rocks.get(StoredHistory.createBoundaryKey()) == null);
    } catch (RocksDBException exception) {
      throw new IOException("the state is unreadable: " + exception.getMessage(), exception);
    }
  }

  private static void readValues(RocksDB rocks, ColumnFamilyHandle family) throws RocksDBException {
    try (ReadOptions options = new ReadOptions().setFillCache(false);
        RocksIterator rows = rocks.newIterator(family, options)) {
      // Each step reads the row's blob and verifies its checksum.
      rows.seekToFirst();
      while (rows.isValid()) {
        rows.next();
      }
      rows.status();
    }
  }
}
