package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.SpillFile;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.StorageThread;
import dev.fenceline.server.storage.SystemCalls;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The committed state in RocksDB. One thread applies checkpoints and flushes them by size and by
 * time, which bounds the blocks that a restart executes again.
 */
public final class RocksStateStore implements StateStore, AutoCloseable {
  /** {@link #storeCheckpoint} blocks while the queued checkpoints have this many permits. */
  private static final int CHECKPOINT_PERMIT_COUNT = 8;

  /** The heap's size, divided by these, limits the queued checkpoints and one write batch. */
  private static final int HEAP_PER_PENDING_BYTE = 20;

  private static final int HEAP_PER_BATCH_BYTE = 32;

  private static final long FREE_SPACE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How a store is opened.
   *
   * @param flushIntervalMs the time after a flush from which a checkpoint triggers the next one
   * @param minFreeDiskBytes the available space below which the store is nearly full
   * @param firstFlushShare the share of the usual time or size after which the first flush is due.
   *     Replicas with different shares flush at different times, so a quorum is never delayed.
   * @param niceIncrement how far the priority of the store's and RocksDB's threads is lowered
   * @param heapBytes the size of the heap, with which the buffers for checkpoints grow
   * @param replicaIndex selects the number of flushes between two compactions
   */
  public record Options(
      long cacheBytes,
      long flushIntervalMs,
      long minFreeDiskBytes,
      double firstFlushShare,
      int niceIncrement,
      long heapBytes,
      int replicaIndex) {}

  /** Reads the usable bytes of a volume. */
  interface FreeSpaceReader {
    long readFreeBytes(FileStore volume) throws IOException;
  }

  private final Options options;
  private final RocksOptions rocksOptions;
  private final StateDirectory directory;
  private final FileStore volume;
  private final FreeSpaceReader freeSpaceReader;
  private final Executor scheduler;
  private final StorageThread checkpointThread;
  private final StorageThread backgroundThread;
  private final Set<RocksView> openViews = ConcurrentHashMap.newKeySet();
  private final List<RocksRowWriter> rowWriters = new CopyOnWriteArrayList<>();

  /** Weak, because a rollback leaves its engine's file to the garbage collector. */
  private final Set<SpillFile> spillFiles =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Semaphore checkpointPermits = new Semaphore(CHECKPOINT_PERMIT_COUNT);
  private final AtomicInteger pendingCheckpointCount = new AtomicInteger();
  private volatile Database database;
  private volatile BatchWriter checkpointWriter;
  private volatile long durableSequence;
  private volatile long writtenSequence;
  private double flushShare;
  private long lastFlushNanos = System.nanoTime();
  private long freeSpaceDeadlineNanos = System.nanoTime();
  private volatile long pendingWriteBytes;

  /** 0 until the first estimate. */
  private volatile long compactionBytes;

  private boolean isNearlyFull;

  private RocksStateStore(
      DataDirectory data,
      Options options,
      Executor scheduler,
      Consumer<Throwable> onFailure,
      FreeSpaceReader freeSpaceReader)
      throws IOException, RocksDBException {
    this.freeSpaceReader = freeSpaceReader;
    this.options = options;
    this.scheduler = scheduler;
    flushShare = options.firstFlushShare;
    volume = Files.getFileStore(data.getPath());
    rocksOptions = new RocksOptions(options.cacheBytes, options.replicaIndex);
    directory = new StateDirectory(data.getStatePath(), rocksOptions);
    try {
      database = openInBackground(directory, options.niceIncrement);
      durableSequence = database.readSequence();
      checkpointWriter = createCheckpointWriter();
    } catch (Throwable failure) {
      try (rocksOptions;
          directory) {
        throw failure;
      }
    }
    writtenSequence = durableSequence;
    Consumer<Throwable> onCheckpointFailure =
        failure -> {
          // Unblocks storeCheckpoint, whose later checkpoints the failed thread skips.
          checkpointPermits.release(Integer.MAX_VALUE / 2);
          onFailure.accept(failure);
        };
    checkpointThread = new StorageThread("state-checkpoints", onCheckpointFailure);
    backgroundThread = new StorageThread("state-background", onFailure);
    checkpointThread.execute(() -> SystemCalls.lowerPriority(options.niceIncrement));
    backgroundThread.execute(() -> SystemCalls.lowerPriority(options.niceIncrement));
  }

  /** RocksDB's threads inherit the priority of the thread that first opens a database. */
  private static Database openInBackground(StateDirectory directory, int niceIncrement)
      throws IOException {
    FutureTask<Database> opening =
        new FutureTask<>(
            () -> {
              SystemCalls.lowerPriority(niceIncrement);
              return directory.openDatabase();
            });
    Thread.ofPlatform().name("state-open").start(opening);
    try {
      return opening.get();
    } catch (ExecutionException | InterruptedException exception) {
      throw new IOException(
          "cannot open state "
              + directory.getPath()
              + ": "
              + Objects.requireNonNullElse(exception.getCause(), exception),
          exception);
    }
  }

  /**
   * Opens the state of {@code data}. A missing or damaged one is replaced by the initial state.
   *
   * @param onFailure receives a failure of background work, on any thread
   */
  public static RocksStateStore open(
      DataDirectory data, Options options, Executor scheduler, Consumer<Throwable> onFailure)
      throws IOException {
    return open(data, options, scheduler, onFailure, FileStore::getUsableSpace);
  }

  static RocksStateStore open(
      DataDirectory data,
      Options options,
      Executor scheduler,
      Consumer<Throwable> onFailure,
      FreeSpaceReader freeSpaceReader)
      throws IOException {
    RocksOptions.loadLibrary(data.getPath());
    try {
      return new RocksStateStore(data, options, scheduler, onFailure, freeSpaceReader);
    } catch (RocksDBException exception) {
      throw new IOException(
          "cannot open state " + data.getStatePath() + ": " + exception.getMessage(), exception);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Database current = database;
    return current.get(current.selectLatestRows(key), key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    Database current = database;
    current.scan(current.selectLatestRows(fromKey), fromKey, toKey, visitor);
  }

  @Override
  public SpillFile createSpillFile() {
    SpillFile file = new DiskSpillFile(directory.getPath());
    spillFiles.add(file);
    return file;
  }

  @Override
  public void storeCheckpoint(Checkpoint checkpoint, Consumer<View> onStored) {
    long permitBytes = options.heapBytes / HEAP_PER_PENDING_BYTE / CHECKPOINT_PERMIT_COUNT;
    int permitCount =
        Math.clamp(
            Math.ceilDiv(checkpoint.getRetainedByteCount(), permitBytes),
            1,
            CHECKPOINT_PERMIT_COUNT);
    checkpointPermits.acquireUninterruptibly(permitCount);
    pendingCheckpointCount.incrementAndGet();
    checkpointThread.execute(
        () -> {
          checkpointWriter.expectBytes(checkpoint.getFlushedByteCount());
          checkpoint.writeTo(checkpointWriter);
          checkpointWriter.putSequence(checkpoint.getSequence());
          checkpointWriter.applyChanges();
          View view = new RocksView(database, backgroundThread, openViews);
          scheduler.execute(() -> onStored.accept(view));
          pendingCheckpointCount.decrementAndGet();
          checkpointPermits.release(permitCount);
          writtenSequence = checkpoint.getSequence();
          flushIfDue();
        });
  }

  @Override
  public void awaitCheckpoints() {
    checkpointThread.awaitTasks();
  }

  /** Blocks until every checkpoint passed so far is durable. */
  public void flushCheckpoints() {
    checkpointThread.execute(this::flushDatabase);
    awaitCheckpoints();
  }

  @Override
  public void flushRows(ObjLongConsumer<View> onDurable) {
    checkpointThread.execute(
        () -> {
          flushDatabase();
          long sequence = writtenSequence;
          View view = new RocksView(database, backgroundThread, openViews);
          scheduler.execute(() -> onDurable.accept(view, sequence));
        });
  }

  @Override
  public long getDurableSequence() {
    return durableSequence;
  }

  @Override
  public Replacement createReplacement() {
    backgroundThread.execute(this::reclaimDamagedState);
    try {
      return trackWriter(new RocksReplacement(directory.createDatabase()));
    } catch (RocksDBException exception) {
      throw new StorageException("create a database for a snapshot", exception);
    }
  }

  @Override
  public Replacement cloneState() {
    flushCheckpoints();
    try {
      return trackWriter(new RocksReplacement(directory.cloneDatabase(database)));
    } catch (RocksDBException exception) {
      throw new StorageException("clone the database for a snapshot", exception);
    }
  }

  @Override
  public RowWriter openWriter() {
    return trackWriter(new RocksRowWriter(database));
  }

  private <T extends RocksRowWriter> T trackWriter(T writer) {
    rowWriters.removeIf(RocksRowWriter::isClosed);
    rowWriters.add(writer);
    return writer;
  }

  @Override
  public void installReplacement(Replacement replacement, long sequence) {
    awaitCheckpoints();
    Database installed = ((RocksReplacement) replacement).finishDatabase(sequence);
    try {
      directory.selectDatabase(installed);
    } catch (IOException exception) {
      throw new StorageException("install database " + installed.getPath(), exception);
    }
    backgroundThread.execute(database::discardDatabase);
    database = installed;
    checkpointWriter.close();
    checkpointWriter = createCheckpointWriter();
    writtenSequence = sequence;
    durableSequence = sequence;
  }

  @Override
  public boolean isNearlyFull() {
    long nowNanos = System.nanoTime();
    if (nowNanos - freeSpaceDeadlineNanos >= 0) {
      freeSpaceDeadlineNanos = nowNanos + FREE_SPACE_INTERVAL_NANOS;
      isNearlyFull = getAvailableDiskBytes() < options.minFreeDiskBytes;
      if (isNearlyFull || compactionBytes == 0) {
        // No flush may follow, and space may have been added or a compaction may have ended.
        checkpointThread.execute(this::limitCompactions);
      }
    }
    return isNearlyFull;
  }

  @Override
  public void setPendingWriteBytes(long byteCount) {
    pendingWriteBytes = byteCount;
  }

  @Override
  public long estimateBytes(byte[] fromKey, byte[] toKey) {
    return database.estimateBytes(fromKey, toKey);
  }

  @Override
  public long getAvailableDiskBytes() {
    return getFreeDiskBytes() - pendingWriteBytes - compactionBytes;
  }

  /** Any thread may call it. */
  @Override
  public long getFreeDiskBytes() {
    try {
      return freeSpaceReader.readFreeBytes(volume);
    } catch (IOException exception) {
      throw new StorageException("read the free space of " + volume, exception);
    }
  }

  /** Any thread may call it. */
  public int getPendingCheckpointCount() {
    return pendingCheckpointCount.get();
  }

  @Override
  public void runInBackground(Runnable work, Runnable onDone) {
    backgroundThread.execute(
        () -> {
          work.run();
          scheduler.execute(onDone);
        });
  }

  /** Closes the store and its views without a flush, as in a crash. Stop the scheduler first. */
  @Override
  public void close() {
    // A clone on the background thread waits for the checkpoint thread.
    backgroundThread.close();
    checkpointThread.close();
    checkpointWriter.close();
    // Each of these steps can fail on a faulty disk.
    try (rocksOptions;
        directory) {
      openViews.forEach(RocksView::releaseSnapshot);
      rowWriters.forEach(RocksRowWriter::discardChanges);
      spillFiles.forEach(SpillFile::close);
    }
  }

  @Override
  public boolean reclaimDamagedState() {
    try {
      return directory.reclaimDamagedState(getFreeDiskBytes() - options.minFreeDiskBytes);
    } catch (IOException exception) {
      throw new StorageException("delete the damaged copy of " + directory.getPath(), exception);
    }
  }

  private BatchWriter createCheckpointWriter() {
    return new BatchWriter(database, options.heapBytes / HEAP_PER_BATCH_BYTE);
  }

  private void flushIfDue() {
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastFlushNanos);
    if (database.getUnflushedBytes() >= flushShare * Database.FLUSH_THRESHOLD_BYTES
        || elapsedMs >= flushShare * options.flushIntervalMs) {
      flushDatabase();
    }
  }

  private void limitCompactions() {
    compactionBytes = database.limitCompactions(getFreeDiskBytes(), pendingWriteBytes);
  }

  private void flushDatabase() {
    flushShare = 1;
    // A flush can start a compaction.
    limitCompactions();
    database.flushRows();
    durableSequence = writtenSequence;
    lastFlushNanos = System.nanoTime();
  }
}
