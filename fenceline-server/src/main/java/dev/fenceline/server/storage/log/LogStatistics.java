package dev.fenceline.server.storage.log;

import java.util.concurrent.atomic.AtomicLong;

/** Counters of a {@link FileLog} since it was opened. Any thread may read them. */
public final class LogStatistics {
  private final AtomicLong syncCount = new AtomicLong();
  private final AtomicLong syncNanos = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong damagedReadCount = new AtomicLong();

  public long getSyncCount() {
    return syncCount.get();
  }

  public long getSyncNanos() {
    return syncNanos.get();
  }

  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  public long getDamagedReadCount() {
    return damagedReadCount.get();
  }

  void countSync(int byteCount, long durationNanos) {
    syncCount.incrementAndGet();
    syncNanos.addAndGet(durationNanos);
    writtenBytes.addAndGet(byteCount);
  }

  /** Returns the new count. */
  long countDamagedRead() {
    return damagedReadCount.incrementAndGet();
  }
}
