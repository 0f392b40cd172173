package dev.fenceline.engine.calendar;

import dev.fenceline.protocol.Limits;

/**
 * Loads the memory of several lease lookups into the processor's cache. One lookup is a chain of
 * dependent cache misses; taking each step for all lookups together lets those misses overlap.
 */
public final class LeasePrefetcher {
  private final Calendar[] calendars = new Calendar[Limits.MAX_EFFECTS_PER_BRANCH];
  private final long[] times = new long[Limits.MAX_EFFECTS_PER_BRANCH];
  private final int[] pageIndexes = new int[Limits.MAX_EFFECTS_PER_BRANCH];
  private int lookupCount;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private long checksum;

  public void addLookup(Calendar calendar, long time) {
    if (calendar.hasCachedPages()) {
      calendars[lookupCount] = calendar;
      times[lookupCount++] = time;
    }
  }

  /** Prefetches for the lookups that were added since the last call. */
  public void prefetchLookups() {
    for (int index = 0; index < lookupCount; index++) {
      pageIndexes[index] = calendars[index].findCachedPage(times[index]);
    }
    long sum = 0;
    for (int index = 0; index < lookupCount; index++) {
      sum += calendars[index].getNearestLeases(pageIndexes[index]).getLeaseCount();
    }
    for (int index = 0; index < lookupCount; index++) {
      sum += calendars[index].getNearestLeases(pageIndexes[index]).touchLeases(times[index]);
    }
    checksum += sum;
    lookupCount = 0;
  }
}
