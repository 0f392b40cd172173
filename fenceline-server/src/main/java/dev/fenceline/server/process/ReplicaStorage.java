package dev.fenceline.server.process;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The open data directory of a replica, with its log and its state. */
public record ReplicaStorage(DataDirectory directory, FileLog log, RocksStateStore store)
    implements AutoCloseable {
  /** With a spare core, the sync thread pays for its wake-ups at a lower load. */
  private static final int MULTICORE_INLINE_SYNC_DIVISOR = 2;

  public static ReplicaStorage open(
      Path path, Environment environment, boolean hasSpareCore, Consumer<Throwable> onFailure)
      throws IOException {
    ClusterConfig config = environment.config();
    Principal replica = environment.keyring().getPrincipal();
    DataDirectory directory = DataDirectory.open(path, config.clusterId(), replica);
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
            Runtime.getRuntime().maxMemory());
    return new ReplicaStorage(
        directory,
        FileLog.open(directory, logOptions, environment.scheduler()::execute, onFailure),
        RocksStateStore.open(directory, storeOptions, environment.scheduler()::execute, onFailure));
  }

  /** Flushes the state first, so that the next start has little to execute again. */
  @Override
  public void close() throws IOException {
    store.flushCheckpoints();
    store.close();
    log.close();
    directory.close();
  }
}
