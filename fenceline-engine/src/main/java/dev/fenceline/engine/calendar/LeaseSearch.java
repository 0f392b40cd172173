package dev.fenceline.engine.calendar;

/**
 * Looks up many windows in cached pages. One lookup is a chain of dependent cache misses; taking
 * each step for all lookups together lets those misses overlap. The loops that miss are kept short,
 * because the processor overlaps only the iterations that fit in its reorder buffer.
 */
public final class LeaseSearch {
  public static final int CAPACITY = 128;

  private final Calendar[] calendars = new Calendar[CAPACITY];
  private final byte[][] contents = new byte[CAPACITY][];
  private final long[] starts = new long[CAPACITY];
  private final int[] pageIndexes = new int[CAPACITY];
  private final int[] leaseIndexes = new int[CAPACITY];

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  public void setLookup(int index, Calendar calendar, long start) {
    calendars[index] = calendar;
    starts[index] = start;
  }

  /** Runs the first {@code count} lookups. Their results are valid until a calendar changes. */
  public void runLookups(int count) {
    checksum += prefetchCalendars(count);
    readFingers(count);
    checksum += prefetchDirectories(count);
    findPages(count);
    checksum += prefetchHeaders(count);
    for (int index = 0; index < count; index++) {
      leaseIndexes[index] = LeaseArrays.estimateIndex(contents[index], starts[index]);
    }
    checksum += prefetchLeases(count);
  }

  /** Returns the argument for {@link Calendar#suggestPage}. */
  public int getPageIndex(int index) {
    return pageIndexes[index];
  }

  /** Returns true only if no lease overlaps the window from the lookup's start to {@code end}. */
  public boolean isKnownFree(int index, long end) {
    byte[] content = contents[index];
    long start = starts[index];
    if (LeasePage.isAbsent(content) || start + 1 < LeaseArrays.getLowestEnd(content)) {
      return false;
    }
    LeaseArrays.markReferenced(content);
    int leaseIndex = LeaseArrays.findLease(content, start, leaseIndexes[index]);
    if (leaseIndex < LeaseArrays.getLeaseCount(content)) {
      return LeaseArrays.getStart(content, leaseIndex) >= end;
    }
    Calendar calendar = calendars[index];
    return pageIndexes[index] < calendar.pageCount
        && calendar.highestEnds[pageIndexes[index]] == Long.MAX_VALUE;
  }

  /** Reads the memory that a check of the looked-up lease's holder needs. */
  public void prefetchHolder(int index) {
    byte[] content = contents[index];
    checksum +=
        LeaseArrays.prefetchHolder(
            content, LeaseArrays.findLease(content, starts[index], leaseIndexes[index]));
  }

  /** Reads the memory that inserting or removing a lease at each lookup changes. */
  public void prefetchChanges(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += LeaseArrays.prefetchChange(contents[index], leaseIndexes[index]);
    }
    checksum += sum;
  }

  private long prefetchCalendars(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += calendars[index].pageCount + calendars[index].getInsertionCount();
    }
    return sum;
  }

  private void readFingers(int count) {
    for (int index = 0; index < count; index++) {
      pageIndexes[index] = calendars[index].getFinger(starts[index] + 1);
    }
  }

  private long prefetchDirectories(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      Calendar calendar = calendars[index];
      sum +=
          calendar.highestEnds[pageIndexes[index]]
              + (calendar.contents[pageIndexes[index]] == null ? 1 : 0);
    }
    return sum;
  }

  private void findPages(int count) {
    for (int index = 0; index < count; index++) {
      Calendar calendar = calendars[index];
      int pageIndex = calendar.findCachedPage(starts[index] + 1, pageIndexes[index]);
      pageIndexes[index] = pageIndex;
      contents[index] =
          pageIndex < calendar.pageCount ? calendar.contents[pageIndex] : LeasePage.ABSENT_CONTENT;
    }
  }

  private long prefetchHeaders(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += LeaseArrays.getLeaseCount(contents[index]);
    }
    return sum;
  }

  private long prefetchLeases(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += LeaseArrays.prefetchSearch(contents[index], leaseIndexes[index]);
    }
    return sum;
  }
}
