package dev.fenceline.server.storage.log;

import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.StorageThread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Syncs the {@link SyncMark} once the log is idle. In a busy log the next write's headers prove the
 * previous sync, so no vote waits for a second one.
 */
final class IdleMarkSync implements AutoCloseable {
  /** Above twice the default max_block_interval_us, the longest gap in a busy log. */
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

  private final Path directory;
  private final Segments segments;
  private final StorageThread thread;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private volatile long lastWriteNanos;

  IdleMarkSync(Path directory, Segments segments, Consumer<Throwable> onFailure) {
    this.directory = directory;
    this.segments = segments;
    thread = new StorageThread("log-sync-mark", onFailure);
  }

  /** Any thread may call it. */
  void onMarkWritten() {
    lastWriteNanos = System.nanoTime();
    if (!isScheduled.getAndSet(true)) {
      scheduleSync(IDLE_NANOS);
    }
  }

  /** Syncs a mark that is still waiting. */
  @Override
  public void close() throws IOException {
    thread.close();
    if (isScheduled.getAndSet(false)) {
      segments.persistSyncMark();
    }
  }

  private void scheduleSync(long delayNanos) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, thread)
        .execute(this::syncIfIdle);
  }

  private void syncIfIdle() {
    long remainingNanos = lastWriteNanos + IDLE_NANOS - System.nanoTime();
    if (remainingNanos > 0) {
      scheduleSync(remainingNanos);
      return;
    }
    isScheduled.set(false);
    try {
      segments.persistSyncMark();
    } catch (IOException exception) {
      throw new StorageException("sync the sync mark of log " + directory, exception);
    }
  }
}
