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
  private final int[] searchLengths = new int[Limits.MAX_EFFECTS_PER_BRANCH];
  private int lookupCount;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private long checksum;

  public void addLookup(Calendar calendar, long time) {
    calendars[lookupCount] = calendar;
    times[lookupCount++] = time;
  }

  /** Prefetches for the lookups that were added since the last call. */
  public void prefetchLookups() {
    searchDirectories();
    long sum = 0;
    for (int index = 0; index < lookupCount; index++) {
      sum += calendars[index].selectPage(pageIndexes[index]).highestEnd;
    }
    for (int index = 0; index < lookupCount; index++) {
      sum += calendars[index].selectPage(pageIndexes[index]).leases.touchHeader();
    }
    for (int index = 0; index < lookupCount; index++) {
      sum += calendars[index].selectPage(pageIndexes[index]).leases.touchLeases(times[index]);
    }
    checksum += sum;
    lookupCount = 0;
  }

  /** Runs the binary searches level by level, and drops the lookups without a cached page. */
  private void searchDirectories() {
    int keptCount = 0;
    int maximumLength = 0;
    for (int index = 0; index < lookupCount; index++) {
      int pageCount = calendars[index].getCachedPageCount();
      if (pageCount > 0) {
        calendars[keptCount] = calendars[index];
        times[keptCount] = times[index];
        pageIndexes[keptCount] = 0;
        searchLengths[keptCount++] = pageCount;
        maximumLength = Math.max(maximumLength, pageCount);
      }
    }
    lookupCount = keptCount;
    for (; maximumLength > 1; maximumLength -= maximumLength >>> 1) {
      for (int index = 0; index < keptCount; index++) {
        int half = searchLengths[index] >>> 1;
        long highestEnd =
            calendars[index].getHighestEnd(pageIndexes[index] + Math.max(half - 1, 0));
        // The sign of a difference avoids a branch. An overflow costs only the prefetch.
        pageIndexes[index] += half & (int) ((highestEnd - times[index] - 1) >> 63);
        searchLengths[index] -= half;
      }
    }
  }
}
