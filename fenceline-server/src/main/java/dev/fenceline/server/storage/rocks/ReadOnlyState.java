package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads a state directory that no process uses, without changing it. */
public final class ReadOnlyState implements StateReader, AutoCloseable {
  private static final long CACHE_BYTES = 8 << 20;

  private final Path path;
  private final RocksOptions options;
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final RocksDB rocks;

  /** RocksDB's native library may be unpacked in {@code libraryDirectory}. */
  public ReadOnlyState(Path stateDirectory, Path libraryDirectory) throws IOException {
    RocksOptions.loadLibrary(libraryDirectory);
    path = stateDirectory.resolve(StateFiles.readGeneration(stateDirectory));
    options = new RocksOptions(CACHE_BYTES);
    databaseOptions = options.createDatabaseOptions(false);
    try {
      rocks =
          RocksDB.openReadOnly(
              databaseOptions, path.toString(), options.listColumnFamilies(), families);
    } catch (RocksDBException exception) {
      databaseOptions.close();
      options.close();
      throw createError(exception);
    }
  }

  /** Returns the sequence of the checkpoint, or 0. */
  public long readSequence() throws IOException {
    try {
      return Database.readSequence(rocks);
    } catch (RocksDBException exception) {
      throw createError(exception);
    }
  }

  /** Reads every row, and throws if a file is missing or fails a checksum. */
  public void verifyChecksums() throws IOException {
    try (ReadOptions uncached = new ReadOptions().setFillCache(false)) {
      // This covers the tables' data, index and filter blocks, but no blob file.
      rocks.verifyChecksum();
      for (ColumnFamilyHandle family : families) {
        try (RocksIterator rows = rocks.newIterator(family, uncached)) {
          // Each step reads the row's blob and verifies its checksum.
          rows.seekToFirst();
          while (rows.isValid()) {
            rows.next();
          }
          rows.status();
        }
      }
    } catch (RocksDBException exception) {
      throw createError(exception);
    }
  }

  /** Returns the results of the block with {@code sequence}, unless they are pruned. */
  public @Nullable BlockResults findResults(long sequence) throws IOException {
    byte[] row = get(StateReader.createSequenceKey(OUTBOX_SPACE, sequence));
    return row == null ? null : BlockResults.parseFrom(row);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return rocks.get(Database.selectFamily(families, key), key);
    } catch (RocksDBException exception) {
      throw new StorageException("read database " + path, exception);
    }
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    try (ReadOptions uncached = new ReadOptions().setFillCache(false)) {
      Database.scanRows(rocks, families, uncached, fromKey, toKey, visitor);
    } catch (RocksDBException exception) {
      throw new StorageException("read database " + path, exception);
    }
  }

  @Override
  public void close() {
    families.forEach(ColumnFamilyHandle::close);
    rocks.close();
    databaseOptions.close();
    options.close();
  }

  private static IOException createError(RocksDBException cause) {
    return new IOException("the state is unreadable: " + cause.getMessage(), cause);
  }
}
