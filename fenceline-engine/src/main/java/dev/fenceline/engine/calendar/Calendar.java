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
public final class Calendar extends PageDirectory {
  private final byte[] resourceName;
  private final StateReader reader;
  private final RowCache cache;

  private int cursorPageIndex;
  private int cursorLeaseIndex;
  private long insertionCount;

  /** Opens a calendar that has rows in the store. */
  public Calendar(byte[] resourceName, StateReader reader, RowCache cache) {
    this.resourceName = resourceName;
    this.reader = reader;
    this.cache = cache;
  }

  /** The caller inserts a lease at once, which writes the first page. */
  public static Calendar createEmpty(byte[] resourceName, StateReader reader, RowCache cache) {
    Calendar calendar = new Calendar(resourceName, reader, cache);
    calendar.addPage(0, Long.MAX_VALUE, LeaseArrays.createPage(Long.MIN_VALUE, 0));
    return calendar;
  }

  public int getCachedPageCount() {
    return pageCount;
  }

  /** A window that is free stays free until this count changes. */
  public long getInsertionCount() {
    return insertionCount;
  }

  /** Sets the page that the next search tries first. Any non-negative index is safe. */
  public void suggestPage(int pageIndex) {
    cursorPageIndex = pageIndex;
  }

  /** Reads the memory that a change at {@code time} in that page needs, and returns a sum of it. */
  public long prefetchChange(int pageIndex, long time) {
    return pageIndex < pageCount
        ? pages[pageIndex].highestEnd + LeaseArrays.prefetchChange(contents[pageIndex], time)
        : 0;
  }

  /** Moves the cursor to the first lease that ends after {@code time}; false if there is none. */
  public boolean seekLease(long time) {
    for (long after = time; after != Long.MAX_VALUE; after = highestEnds[cursorPageIndex]) {
      cursorPageIndex = findPage(after + 1);
      byte[] content = contents[cursorPageIndex];
      cursorLeaseIndex = LeaseArrays.findLease(content, after);
      if (cursorLeaseIndex < LeaseArrays.getLeaseCount(content)) {
        return true;
      }
    }
    return false;
  }

  public long getStart() {
    return LeaseArrays.getStart(contents[cursorPageIndex], cursorLeaseIndex);
  }

  public long getEnd() {
    return LeaseArrays.getEnd(contents[cursorPageIndex], cursorLeaseIndex);
  }

  public String getHolder() {
    return LeaseArrays.getHolder(contents[cursorPageIndex], cursorLeaseIndex);
  }

  public boolean hasHolder(byte[] text, int offset, int length) {
    return LeaseArrays.hasHolder(contents[cursorPageIndex], cursorLeaseIndex, text, offset, length);
  }

  /** Requires that no lease overlaps {@code [start, end)}. Invalidates the cursor. */
  public void insertLease(long start, long end, byte[] text, int offset, int length) {
    int pageIndex = findPage(end);
    LeasePage page = pages[pageIndex];
    page.startChange(cache);
    byte[] content = contents[pageIndex];
    int leaseIndex = LeaseArrays.findLease(content, start);
    if (LeaseArrays.getLeaseCount(content) == LeaseArrays.CAPACITY) {
      splitPage(pageIndex, leaseIndex);
      insertLease(start, end, text, offset, length);
      return;
    }
    if (!LeaseArrays.hasRoom(content, length)) {
      content = LeaseArrays.makeRoom(content, length);
      contents[pageIndex] = content;
      page.replaceContent(content);
      cache.resizeEntry(page, page.getByteCount());
    }
    LeaseArrays.insertLease(content, leaseIndex, start, end, text, offset, length);
    insertionCount++;
  }

  /** Removes the lease at the cursor, and invalidates the cursor. */
  public void removeLease() {
    LeasePage page = pages[cursorPageIndex];
    byte[] content = contents[cursorPageIndex];
    page.startChange(cache);
    LeaseArrays.removeLease(content, cursorLeaseIndex);
    if (LeaseArrays.getLeaseCount(content) == 0 && page.highestEnd != Long.MAX_VALUE) {
      int successorIndex = findPage(page.highestEnd + 1);
      pages[successorIndex].startChange(cache);
      LeaseArrays.setLowestEnd(contents[successorIndex], LeaseArrays.getLowestEnd(content));
      page.markDeleted();
      forgetPage(page);
    }
  }

  byte[] createPageKey(long highestEnd) {
    return KeySpace.LEASE_PAGE.createKey(resourceName, highestEnd);
  }

  private void splitPage(int pageIndex, int insertionIndex) {
    // Leases that arrive in ascending order leave nearly full pages behind.
    int lowerCount =
        insertionIndex == LeaseArrays.CAPACITY ? insertionIndex - 1 : LeaseArrays.CAPACITY / 2;
    byte[] lower = LeaseArrays.splitPage(contents[pageIndex], lowerCount);
    addPage(pageIndex, LeaseArrays.getEnd(lower, lowerCount - 1), lower).startChange(cache);
  }

  /** Returns the index of the page that covers {@code end}, loading it if necessary. */
  private int findPage(long end) {
    int index =
        isCovering(cursorPageIndex, end) ? cursorPageIndex : findCachedPage(end, getFinger(end));
    if (isCovering(index, end)) {
      LeaseArrays.markReferenced(contents[index]);
    } else {
      loadPage(index, end);
    }
    return index;
  }

  private boolean isCovering(int pageIndex, long end) {
    return pageIndex < pageCount
        && end <= highestEnds[pageIndex]
        && end >= LeaseArrays.getLowestEnd(contents[pageIndex]);
  }

  private void loadPage(int index, long end) {
    byte[] lastKey = createPageKey(Long.MAX_VALUE);
    int expectedPageCount = pageCount + 1;
    reader.scan(
        createPageKey(end),
        Arrays.copyOf(lastKey, lastKey.length + 1),
        (key, row) -> {
          addPage(index, KeySpace.getSignedNumber(key), LeaseArrays.decodeRow(row));
          return false;
        });
    if (pageCount != expectedPageCount || LeaseArrays.getLowestEnd(contents[index]) > end) {
      throw new IllegalStateException(
          "resource %s has no lease page for end=%d"
              .formatted(Names.quote(new String(resourceName, StandardCharsets.UTF_8)), end));
    }
  }

  private LeasePage addPage(int index, long highestEnd, byte[] content) {
    LeasePage page = new LeasePage(this, highestEnd, content);
    insertEntry(index, page, content);
    cache.addEntry(page, page.getByteCount());
    return page;
  }
}
