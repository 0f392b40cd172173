package dev.fenceline.ledger.state;

import java.util.LinkedHashSet;
import java.util.function.Supplier;

/**
 * Bounds the heap of a group's lease chunks. The unit on disk is one chunk, so an effect reads at
 * most 2 KiB, whatever the size of its calendar.
 */
final class LeaseCache {
  /** The calendars that have chunks in the heap. The next one to evict is first. */
  private final LinkedHashSet<LeaseCalendar> calendars = new LinkedHashSet<>();

  private final long maxBytes;
  private final Supplier<SpilledResources> database;
  private long byteCount;

  LeaseCache(long maxBytes, Supplier<SpilledResources> database) {
    this.maxBytes = maxBytes;
    this.database = database;
  }

  SpilledResources getDatabase() {
    return database.get();
  }

  /** Notes that {@code calendar} has {@code addedBytes} more in the heap, which may be negative. */
  void onHeapBytesChanged(LeaseCalendar calendar, long addedBytes) {
    byteCount += addedBytes;
    if (calendar.getHeapBytes() > 0) {
      calendars.add(calendar);
    } else {
      calendars.remove(calendar);
    }
  }

  /** Moves the excess to disk. */
  void evictChunks() {
    while (byteCount > maxBytes) {
      calendars.getFirst().spillChunks();
    }
  }
}
