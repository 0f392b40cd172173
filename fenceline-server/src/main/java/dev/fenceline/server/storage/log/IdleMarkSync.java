package dev.fenceline.server.storage.log;

import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.StorageThread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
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
  private final CountDownLatch closeRequest = new CountDownLatch(1);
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
      thread.execute(this::syncWhenIdle);
    }
  }

  /** Syncs a mark that is still waiting. */
  @Override
  public void close() {
    closeRequest.countDown();
    thread.close();
  }

  /** It waits on its own thread, since a timer would wake two threads for each check. */
  private void syncWhenIdle() {
    try {
      long remainingNanos;
      do {
        remainingNanos = lastWriteNanos + IDLE_NANOS - System.nanoTime();
      } while (remainingNanos > 0 && !closeRequest.await(remainingNanos, TimeUnit.NANOSECONDS));
      isScheduled.set(false);
      segments.persistSyncMark();
    } catch (IOException | InterruptedException exception) {
      throw new StorageException("sync the sync mark of log " + directory, exception);
    }
  }
}
