package dev.fenceline.protocol.config;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** An exclusive lock among processes and threads. The end of its process releases it. */
public final class LockFile implements AutoCloseable {
  /** Closing any channel of a file releases the process's lock, so none is opened twice. */
  private static final Set<Path> OPEN_FILES = ConcurrentHashMap.newKeySet();

  private static final long POLL_INTERVAL_MS = 50;

  private final Path file;
  private final FileChannel channel;

  private LockFile(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Returns null if the lock is still held after {@code timeout}. */
  public static @Nullable LockFile tryAcquire(Path directory, String name, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    LockFile lock = tryAcquire(directory, name);
    while (lock == null && System.nanoTime() - deadlineNanos < 0) {
      try {
        Thread.sleep(POLL_INTERVAL_MS);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + name);
      }
      lock = tryAcquire(directory, name);
    }
    return lock;
  }

  /** Returns null if the lock is held. {@code directory} must exist. */
  public static @Nullable LockFile tryAcquire(Path directory, String name) throws IOException {
    Path file = directory.toRealPath().resolve(name);
    if (!OPEN_FILES.add(file)) {
      return null;
    }
    FileChannel channel = null;
    LockFile lock = null;
    try {
      channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      lock = channel.tryLock() == null ? null : new LockFile(file, channel);
      return lock;
    } finally {
      if (lock == null) {
        releaseFile(file, channel);
      }
    }
  }

  @Override
  public void close() throws IOException {
    releaseFile(file, channel);
  }

  private static void releaseFile(Path file, @Nullable FileChannel channel) throws IOException {
    try {
      if (channel != null) {
        channel.close();
      }
    } finally {
      OPEN_FILES.remove(file);
    }
  }
}
