package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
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

  /** Whether {@code path} is a private copy, which {@link #close} deletes. */
  private final boolean isTemporary;

  /**
   * Opens the rows as they are stored, which may be in the middle of a {@link StagedBatches staged}
   * checkpoint. RocksDB's native library may be unpacked in {@code libraryDirectory}.
   */
  public static ReadOnlyState openStoredRows(Path stateDirectory, Path libraryDirectory)
      throws IOException {
    RocksOptions.loadLibrary(libraryDirectory);
    return new ReadOnlyState(
        stateDirectory.resolve(StateFiles.readGeneration(stateDirectory)), false);
  }

  /** Opens the rows with which a replica would start. */
  public static ReadOnlyState openRecoveredRows(Path stateDirectory, Path libraryDirectory)
      throws IOException {
    ReadOnlyState stored = openStoredRows(stateDirectory, libraryDirectory);
    if (!StagedBatches.hasBatches(stored)) {
      return stored;
    }
    stored.close();
    Path copy = Files.createTempDirectory("fenceline-state");
    try {
      recoverCopy(stored.path, copy);
      return new ReadOnlyState(copy, true);
    } catch (IOException | RuntimeException exception) {
      DurableFiles.deleteRecursively(copy);
      throw exception;
    }
  }

  /** RocksDB never changes a table or a blob file, so {@code copy} only links to those. */
  private static void recoverCopy(Path source, Path copy) throws IOException {
    for (Path file : DurableFiles.listFiles(source)) {
      Path target = copy.resolve(file.getFileName());
      if (StateFiles.isImmutable(file)) {
        Files.createSymbolicLink(target, file.toAbsolutePath());
      } else {
        Files.copy(file, target);
      }
    }
    try (RocksOptions options = new RocksOptions(CACHE_BYTES)) {
      Database database = new Database(copy, options, /* isNew= */ false);
      try {
        StagedBatches.recoverDatabase(database);
      } finally {
        database.releaseReference();
      }
    } catch (RocksDBException exception) {
      throw createError(exception);
    }
  }

  private ReadOnlyState(Path path, boolean isTemporary) throws IOException {
    this.path = path;
    this.isTemporary = isTemporary;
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
    try {
      if (isTemporary) {
        DurableFiles.deleteRecursively(path);
      }
    } catch (IOException exception) {
      throw new StorageException("delete database " + path, exception);
    }
  }

  private static IOException createError(RocksDBException cause) {
    return new IOException("the state is unreadable: " + cause.getMessage(), cause);
  }
}
