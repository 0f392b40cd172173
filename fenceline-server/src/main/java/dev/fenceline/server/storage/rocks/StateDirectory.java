package dev.fenceline.server.storage.rocks;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a store. It holds one database for each generation, and the file {@code
 * current}, which names the generation in use. Installing a snapshot replaces that file. It owns
 * every database that it opens, so no failure of a user can leave one open after {@link #close}.
 */
final class StateDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateDirectory.class);
  static final String CURRENT_FILE = "current";
  static final String DAMAGE_FILE = "damaged";
  private static final String GENERATION_PREFIX = "generation-";
  static final String GENERATION_PATTERN = GENERATION_PREFIX + "[0-9]{1,18}";

  private final Path path;
  private final RocksOptions options;
  private final List<Database> databases = new ArrayList<>();
  private long lastGeneration;

  StateDirectory(Path path, RocksOptions options) {
    this.path = path;
    this.options = options;
  }

  /** Returns whether {@code exception} shows lost data, as opposed to a full or failing disk. */
  static boolean isDamage(RocksDBException exception) {
    Status status = exception.getStatus();
    String message = String.valueOf(exception.getMessage());
    // RocksDB also reports a file whose size it cannot read as corruption, with the I/O error.
    boolean isCorruption = status != null && status.getCode() == Status.Code.Corruption;
    return (isCorruption && !message.contains("IO error"))
        || message.contains("No such file or directory")
        || message.contains("does not exist")
        || message.contains("Column family not found");
  }

  /** Makes the next start set the database at {@code databasePath} aside. */
  static void markDamaged(Path databasePath) throws IOException {
    DurableFiles.replaceFile(databasePath.resolve(DAMAGE_FILE), new byte[0]);
  }

  Path getPath() {
    return path;
  }

  /** Opens the current database, or an empty one if it is missing or damaged. */
  Database openDatabase() throws IOException, RocksDBException {
    if (DurableFiles.isPresent(path.resolve(CURRENT_FILE))) {
      try {
        return openCurrentGeneration();
      } catch (RocksDBException exception) {
        if (!isDamage(exception)) {
          throw exception;
        }
        close();
        setAside(String.valueOf(exception.getMessage()));
      }
    } else if (DurableFiles.isPresent(path)) {
      setAside("the file 'current' is missing");
    }
    createInitialState();
    return openCurrentGeneration();
  }

  /**
   * Deletes the state that was set aside, unless {@code spareBytes} suffice for a second one of its
   * size. Call it only once 3 peers have vouched for a replacement. Returns whether it deleted one.
   */
  boolean reclaimDamagedState(long spareBytes) throws IOException {
    Path damaged = DurableFiles.getDamagedPath(path);
    if (!DurableFiles.isPresent(damaged)) {
      return false;
    }
    long byteCount;
    try (Stream<Path> files = Files.walk(damaged)) {
      byteCount = files.mapToLong(file -> file.toFile().length()).sum();
    }
    if (byteCount > spareBytes) {
      LOGGER.warn("deleting {}, because the rebuild needs its {} bytes", damaged, byteCount);
      DurableFiles.deleteRecursively(damaged);
    }
    return byteCount > spareBytes;
  }

  synchronized Database createDatabase() throws RocksDBException {
    return openGeneration(path.resolve(GENERATION_PREFIX + ++lastGeneration), /* isNew= */ true);
  }

  /** Returns a new generation with the rows of {@code source}. */
  synchronized Database cloneDatabase(Database source) throws RocksDBException {
    Path target = path.resolve(GENERATION_PREFIX + ++lastGeneration);
    source.linkFiles(target);
    Database clone = openGeneration(target, /* isNew= */ false);
    try {
      // The source may have been in the middle of a large checkpoint.
      StagedBatches.recoverDatabase(clone);
    } catch (RocksDBException | RuntimeException exception) {
      clone.discardDatabase();
      throw exception;
    }
    return clone;
  }

  /** Durably makes {@code database} the one that the next start opens. */
  void selectDatabase(Database database) throws IOException {
    DurableFiles.syncFile(path);
    DurableFiles.replaceFile(
        path.resolve(CURRENT_FILE),
        database.getPath().getFileName().toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Closes every open database and deletes none. No other thread may still use one. */
  @Override
  public synchronized void close() {
    databases.forEach(Database::closeHandles);
    databases.clear();
  }

  private synchronized Database openGeneration(Path databasePath, boolean isNew)
      throws RocksDBException {
    databases.removeIf(Database::isClosed);
    databases.add(new Database(databasePath, options, isNew));
    return databases.getLast();
  }

  /** Atomic, so that an interrupted start leaves nothing that the next one takes for damage. */
  private void createInitialState() throws IOException, RocksDBException {
    StateDirectory initial =
        new StateDirectory(path.resolveSibling(path.getFileName() + ".tmp"), options);
    DurableFiles.deleteRecursively(initial.path);
    DurableFiles.createDirectories(initial.path);
    Database database = initial.createDatabase();
    database.releaseReference();
    initial.selectDatabase(database);
    DurableFiles.renameFile(initial.path, path);
  }

  private Database openCurrentGeneration() throws IOException, RocksDBException {
    Path currentFile = path.resolve(CURRENT_FILE);
    String name = Files.readString(currentFile, StandardCharsets.ISO_8859_1).strip();
    if (!name.matches(GENERATION_PATTERN)) {
      throw createCorruption("the file 'current' has invalid content");
    }
    Path databasePath = path.resolve(name);
    if (DurableFiles.isPresent(databasePath.resolve(DAMAGE_FILE))) {
      throw createCorruption("an earlier process found corrupt data");
    }
    // RocksDB reports a failed lookup of this file as "does not exist".
    if (!DurableFiles.isPresent(databasePath.resolve("CURRENT"))) {
      throw createCorruption("the database has no CURRENT file");
    }
    lastGeneration = Long.parseLong(name.substring(GENERATION_PREFIX.length()));
    Database database = openGeneration(databasePath, /* isNew= */ false);
    database.checkFiles();
    StagedBatches.recoverDatabase(database);
    DurableFiles.syncFile(path);
    for (Path file : DurableFiles.listFiles(path)) {
      if (!file.equals(currentFile) && !file.equals(databasePath)) {
        DurableFiles.deleteRecursively(file);
      }
    }
    return database;
  }

  private void setAside(String reason) throws IOException {
    Path damaged = DurableFiles.setAside(path);
    LOGGER.error(
        "state {} is damaged: {}; moved it to {}, and this replica rebuilds it from its peers",
        path,
        reason,
        damaged);
  }

  private static RocksDBException createCorruption(String message) {
    return new RocksDBException(
        message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
  }
}
