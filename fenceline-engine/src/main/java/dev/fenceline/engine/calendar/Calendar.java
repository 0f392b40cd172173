package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Names;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The disjoint leases of one resource, in pages that are loaded on demand, with one cursor.
 *
 * <p>Pages partition the lease ends, and only the last page can be empty. A page's key is its
 * highest end, so one forward scan of the store finds the page for a time, and no directory is
 * stored. A changed page stays cached until it is stored, so that scan never meets a stale row.
 */
public final class Calendar {
  private final byte[] resourceName;
  private final StateReader reader;
  private final RowCache cache;

  /** The cached pages in ascending order, and the highest end of each. */
  private LeasePage[] pages = new LeasePage[1];

  private long[] highestEnds = new long[1];
  private int pageCount;
  private int cursorPageIndex;
  private int cursorLeaseIndex;

  /** Opens a calendar that has rows in the store. */
  public Calendar(byte[] resourceName, StateReader reader, RowCache cache) {
    this.resourceName = resourceName;
    this.reader = reader;
    this.cache = cache;
  }

  /** The caller inserts a lease at once, which writes the first page. */
  public static Calendar createEmpty(byte[] resourceName, StateReader reader, RowCache cache) {
    Calendar calendar = new Calendar(resourceName, reader, cache);
    calendar.addPage(0, Long.MAX_VALUE, new LeaseList(Long.MIN_VALUE, 0, 0));
    return calendar;
  }

  public int getCachedPageCount() {
    return pageCount;
  }

  /** Moves the cursor to the first lease that ends after {@code time}; false if there is none. */
  public boolean seekLease(long time) {
    for (long after = time; after != Long.MAX_VALUE; after = highestEnds[cursorPageIndex]) {
      cursorPageIndex = findPage(after + 1);
      LeaseList leases = pages[cursorPageIndex].leases;
      cursorLeaseIndex = leases.findLease(after);
      if (cursorLeaseIndex < leases.getLeaseCount()) {
        return true;
      }
    }
    return false;
  }

  public long getStart() {
    return pages[cursorPageIndex].leases.getStart(cursorLeaseIndex);
  }

  public long getEnd() {
    return pages[cursorPageIndex].leases.getEnd(cursorLeaseIndex);
  }

  public String getHolder() {
    return pages[cursorPageIndex].leases.getHolder(cursorLeaseIndex);
  }

  public boolean hasHolder(byte[] text, int offset, int length) {
    return pages[cursorPageIndex].leases.hasHolder(cursorLeaseIndex, text, offset, length);
  }

  /** Requires that no lease overlaps {@code [start, end)}. Invalidates the cursor. */
  public void insertLease(long start, long end, byte[] text, int offset, int length) {
    int pageIndex = findPage(end);
    LeasePage page = pages[pageIndex];
    LeaseList leases = page.startChange(cache);
    int leaseIndex = leases.findLease(start);
    if (leases.getLeaseCount() < LeaseList.CAPACITY) {
      leases.insertLease(leaseIndex, start, end, text, offset, length);
    } else {
      // Leases that arrive in ascending order leave nearly full pages behind.
      int lowerCount = leaseIndex == LeaseList.CAPACITY ? leaseIndex - 1 : LeaseList.CAPACITY / 2;
      LeaseList lower = leases.splitList(lowerCount);
      addPage(pageIndex, lower.getEnd(lowerCount - 1), lower).startChange(cache);
      insertLease(start, end, text, offset, length);
    }
    cache.resizeEntry(page, page.getByteCount());
  }

  /** Removes the lease at the cursor, and invalidates the cursor. */
  public void removeLease() {
    LeasePage page = pages[cursorPageIndex];
    LeaseList leases = page.startChange(cache);
    leases.removeLeases(cursorLeaseIndex, 1);
    if (leases.getLeaseCount() == 0 && page.highestEnd != Long.MAX_VALUE) {
      int successorIndex = findPage(page.highestEnd + 1);
      pages[successorIndex].startChange(cache).lowestEnd = leases.lowestEnd;
      leases.isDeleted = true;
      forgetPage(page);
    }
  }

  byte[] createPageKey(long highestEnd) {
    return KeySpace.LEASE_PAGE.createKey(resourceName, highestEnd);
  }

  void forgetPage(LeasePage page) {
    int index = findCachedPage(page.highestEnd);
    pageCount--;
    System.arraycopy(pages, index + 1, pages, index, pageCount - index);
    System.arraycopy(highestEnds, index + 1, highestEnds, index, pageCount - index);
    Arrays.fill(pages, pageCount, pageCount + 1, null);
    if (pageCount * 4 < pages.length - 4) {
      resizeDirectory();
    }
  }

  /** Returns the index of the first cached page whose highest end is at least {@code end}. */
  private int findCachedPage(long end) {
    int index = Arrays.binarySearch(highestEnds, 0, pageCount, end);
    return index >= 0 ? index : -index - 1;
  }

  long getHighestEnd(int pageIndex) {
    return highestEnds[pageIndex];
  }

  /** Returns a cached page, and makes it the first that the next lookup tries. */
  LeasePage selectPage(int pageIndex) {
    cursorPageIndex = pageIndex;
    return pages[pageIndex];
  }

  /** Returns the index of the page that covers {@code end}, loading it if necessary. */
  private int findPage(long end) {
    int index = isCovering(cursorPageIndex, end) ? cursorPageIndex : findCachedPage(end);
    if (isCovering(index, end)) {
      pages[index].markReferenced();
    } else {
      loadPage(index, end);
    }
    return index;
  }

  private boolean isCovering(int pageIndex, long end) {
    return pageIndex < pageCount
        && end <= highestEnds[pageIndex]
        && end >= pages[pageIndex].leases.lowestEnd;
  }

  private void loadPage(int index, long end) {
    byte[] lastKey = createPageKey(Long.MAX_VALUE);
    int expectedPageCount = pageCount + 1;
    reader.scan(
        createPageKey(end),
        Arrays.copyOf(lastKey, lastKey.length + 1),
        (key, row) -> {
          addPage(index, KeySpace.getSignedNumber(key), LeaseList.decodeRow(row));
          return false;
        });
    if (pageCount != expectedPageCount || pages[index].leases.lowestEnd > end) {
      throw new IllegalStateException(
          "resource %s has no lease page for end=%d"
              .formatted(Names.quote(new String(resourceName, StandardCharsets.UTF_8)), end));
    }
  }

  private LeasePage addPage(int index, long highestEnd, LeaseList leases) {
    if (pageCount == pages.length) {
      resizeDirectory();
    }
    System.arraycopy(pages, index, pages, index + 1, pageCount - index);
    System.arraycopy(highestEnds, index, highestEnds, index + 1, pageCount - index);
    LeasePage page = new LeasePage(this, highestEnd, leases);
    pages[index] = page;
    highestEnds[index] = highestEnd;
    pageCount++;
    cache.addEntry(page, page.getByteCount());
    return page;
  }

  private void resizeDirectory() {
    pages = Arrays.copyOf(pages, pageCount * 2 + 1);
    highestEnds = Arrays.copyOf(highestEnds, pages.length);
  }
}
