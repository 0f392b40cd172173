package dev.fenceline.server.process;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.backup.DroppedBlocks;
import dev.fenceline.server.storage.backup.LogSummary;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The open data directory of a replica, with its log and its state. */
public record ReplicaStorage(DataDirectory directory, FileLog log, RocksStateStore store)
    implements AutoCloseable {
  /** With a spare core, the sync thread pays for its wake-ups at a lower load. */
  private static final int MULTICORE_INLINE_SYNC_DIVISOR = 2;

  /** {@code heapBytes} is this replica's share of the heap. */
  public static ReplicaStorage open(
      Path path,
      Environment environment,
      boolean hasSpareCore,
      long heapBytes,
      Consumer<Throwable> onFailure)
      throws IOException {
    DataDirectory directory =
        DataDirectory.open(
            path, environment.config().clusterId(), environment.keyring().getPrincipal());
    try {
      return openFiles(directory, environment, hasSpareCore, heapBytes, onFailure);
    } catch (IOException | RuntimeException exception) {
      try (directory) {
        throw exception;
      }
    }
  }

  private static ReplicaStorage openFiles(
      DataDirectory directory,
      Environment environment,
      boolean hasSpareCore,
      long heapBytes,
      Consumer<Throwable> onFailure)
      throws IOException {
    ClusterConfig config = environment.config();
    Principal replica = environment.keyring().getPrincipal();
    directory.recordProtocolVersion(config.getProtocolVersion());
    environment
        .membership()
        .addListener(
            changed -> {
              try {
                directory.recordProtocolVersion(changed.getProtocolVersion());
              } catch (IOException exception) {
                onFailure.accept(exception);
              }
            });
    int inlineSyncBytes = (int) config.getSetting(Setting.LOG_INLINE_SYNC_BYTES);
    FileLog.Options logOptions =
        new FileLog.Options(
            FileLog.DEFAULT_SEGMENT_BYTES,
            hasSpareCore ? inlineSyncBytes / MULTICORE_INLINE_SYNC_DIVISOR : inlineSyncBytes);
    RocksStateStore.Options storeOptions =
        new RocksStateStore.Options(
            config.getSetting(Setting.ROCKSDB_CACHE_BYTES),
            config.getSetting(Setting.STATE_FLUSH_INTERVAL_MS),
            config.getSetting(Setting.MIN_FREE_DISK_BYTES),
            (replica.index() + 1.0) / Quorums.GROUP_SIZE,
            (int) config.getSetting(Setting.STATE_THREAD_NICE),
            heapBytes,
            replica.index());
    FileLog log = FileLog.open(directory, logOptions, environment.scheduler()::execute, onFailure);
    try {
      return new ReplicaStorage(
          directory,
          log,
          RocksStateStore.open(
              directory, storeOptions, environment.scheduler()::execute, onFailure));
    } catch (IOException | RuntimeException exception) {
      try (log) {
        throw exception;
      }
    }
  }

  /** Returns whether one of the group's signed {@code restores} keeps this data from rejoining. */
  boolean isSuperseded(List<Restore> restores) throws IOException {
    long directoryEpoch = RestartMarker.readEpoch(directory);
    Receipt checkpoint = KeySpace.loadEngineRow(store).getLastReceipt();
    for (Restore restore : restores) {
      if (restore.getRestartEpoch() > directoryEpoch
          && (Restores.isLost(restore, checkpoint.getEpoch(), checkpoint.getSequence())
              || (log.mayHaveLostRecords()
                  ? hasDroppedCommit(restore)
                  : RestartMarker.precedesEpoch(directory, restore.getRestartEpoch())))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasDroppedCommit(Restore restore) throws IOException {
    return DroppedBlocks.findRestorePoint(
            LogSummary.readSummary(directory.getLogPath()), List.of(restore))
        .isPresent();
  }

  /** Leaves the files as a crash would, unless the caller has flushed the checkpoints. */
  @Override
  public void close() throws IOException {
    try (directory;
        log) {
      store.close();
    }
  }
}
