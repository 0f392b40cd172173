package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Names;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The disjoint leases of one resource, in pages that are loaded on demand, with one cursor.
 *
 * <p>Pages partition the lease ends, and only the last page can be empty. A page's key is its
 * highest end, so one forward scan of the store finds the page for a time, and no directory is
 * stored. A changed page stays in the directory until it is stored, so that scan never meets a
 * stale row.
 */
public final class Calendar extends PageDirectory {
  public static final int MAX_PAGE_CAPACITY = LeaseArrays.CAPACITY;

  /** Receives leases, and returns false to stop. */
  public interface LeaseVisitor {
    boolean visitLease(long start, long end, String holder);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record PageContent(long highestEnd, byte[] content) {}

  private final byte[] resourceName;
  final StateReader reader;
  private final RowCache cache;
  private final OccupancyCache occupancy;

  private int cursorPageIndex;
  private int cursorLeaseIndex;
  private long insertionCount;
  private long occupancyKey = OccupancyCache.NO_KEY;

  /** Opens a calendar that has rows in the store. */
  public Calendar(
      byte[] resourceName, StateReader reader, RowCache cache, OccupancyCache occupancy) {
    this.resourceName = resourceName;
    this.reader = reader;
    this.cache = cache;
    this.occupancy = occupancy;
  }

  /** The caller inserts a lease at once, which writes the first page. */
  public static Calendar createEmpty(
      byte[] resourceName, StateReader reader, RowCache cache, OccupancyCache occupancy) {
    Calendar calendar = new Calendar(resourceName, reader, cache, occupancy);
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

  /** Returns the key of this calendar in the {@link OccupancyCache}. A change may replace it. */
  public long getOccupancyKey() {
    return occupancyKey;
  }

  /** Sets the page that the next search tries first. Any non-negative index is safe. */
  public void suggestPage(int pageIndex) {
    cursorPageIndex = pageIndex;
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

  /**
   * Visits the leases that end after {@code time}, and changes neither the cursor nor the cache.
   */
  public void visitLeases(long time, StateReader source, LeaseVisitor visitor) {
    for (long after = time; after != Long.MAX_VALUE; ) {
      PageContent page = peekPage(after + 1, source);
      byte[] content = page.content();
      int leaseCount = LeaseArrays.getLeaseCount(content);
      for (int index = LeaseArrays.findLease(content, after); index < leaseCount; index++) {
        if (!visitor.visitLease(
            LeaseArrays.getStart(content, index),
            LeaseArrays.getEnd(content, index),
            LeaseArrays.getHolder(content, index))) {
          return;
        }
      }
      after = page.highestEnd();
    }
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

  /** Returns the value that tells this lease from others with the same window and holder. */
  public long getOrigin() {
    return LeaseArrays.getOrigin(contents[cursorPageIndex], cursorLeaseIndex);
  }

  public boolean hasHolder(byte[] text, int offset, int length) {
    return LeaseArrays.hasHolder(contents[cursorPageIndex], cursorLeaseIndex, text, offset, length);
  }

  /** Returns the leases with such a holder that fill a page of about 3 KiB. */
  public static int computePageCapacity(int holderLength) {
    return MAX_PAGE_CAPACITY >> (holderLength <= 32 ? 0 : holderLength <= 64 ? 1 : 2);
  }

  /**
   * Requires that no lease overlaps {@code [start, end)}. Invalidates the cursor.
   *
   * @param pageCapacity the lease count at which the lease's page is split first
   */
  public void insertLease(
      long start, long end, byte[] text, int offset, int length, long origin, int pageCapacity) {
    int pageIndex = findPage(end);
    byte[] content = startChange(pageIndex);
    int leaseIndex = LeaseArrays.findLease(content, start);
    if (LeaseArrays.getLeaseCount(content) >= pageCapacity) {
      splitPage(pageIndex, leaseIndex);
      insertLease(start, end, text, offset, length, origin, pageCapacity);
      return;
    }
    if (!LeaseArrays.hasRoom(content, length)) {
      content = LeaseArrays.makeRoom(content, length);
      contents[pageIndex] = content;
      LeasePage page = pages[pageIndex];
      page.replaceContent(content);
      cache.resizeEntry(page, page.getByteCount());
    }
    LeaseArrays.insertLease(content, leaseIndex, start, end, text, offset, length, origin);
    cache.addChangedBytes(LeaseArrays.sumLeaseBytes(content, leaseIndex, leaseIndex + 1));
    cache.recordChangedLease();
    insertionCount++;
    occupancyKey = occupancy.addLease(occupancyKey, start, end);
  }

  /** Removes the lease at the cursor, and invalidates the cursor. */
  public void removeLease() {
    byte[] content = startChange(cursorPageIndex);
    LeaseArrays.removeLease(content, cursorLeaseIndex);
    cache.recordChangedLease();
    if (LeaseArrays.getLeaseCount(content) == 0 && highestEnds[cursorPageIndex] != Long.MAX_VALUE) {
      LeasePage page = pages[cursorPageIndex];
      int successorIndex = findPage(page.highestEnd + 1);
      LeaseArrays.setLowestEnd(startChange(successorIndex), LeaseArrays.getLowestEnd(content));
      page.markDeleted();
      forgetPage(page);
    }
  }

  byte[] createPageKey(long highestEnd) {
    return KeySpace.LEASE_PAGE.createKey(resourceName, highestEnd);
  }

  /** Returns the page's content. Its header repeats the dirty mark, which saves a cache miss. */
  private byte[] startChange(int pageIndex) {
    byte[] content = contents[pageIndex];
    if (LeaseArrays.getChangedGeneration(content) != cache.getGeneration()) {
      pages[pageIndex].startChange(cache);
      LeaseArrays.setChangedGeneration(content, cache.getGeneration());
    }
    return content;
  }

  private void splitPage(int pageIndex, int insertionIndex) {
    // Leases that arrive in ascending order leave nearly full pages behind.
    int leaseCount = LeaseArrays.getLeaseCount(contents[pageIndex]);
    int lowerCount = insertionIndex == leaseCount ? insertionIndex - 1 : leaseCount / 2;
    tuneOccupancy(contents[pageIndex]);
    byte[] lower = LeaseArrays.splitPage(contents[pageIndex], lowerCount);
    addPage(pageIndex, LeaseArrays.getEnd(lower, lowerCount - 1), lower).startChange(cache);
  }

  /** Measures the middle half of a full page, which one distant lease does not distort. */
  private void tuneOccupancy(byte[] content) {
    int leaseCount = LeaseArrays.getLeaseCount(content);
    long halfWidth =
        LeaseArrays.getEnd(content, leaseCount * 3 / 4)
            - LeaseArrays.getEnd(content, leaseCount / 4);
    occupancyKey = occupancy.selectKey(occupancyKey, halfWidth * 2);
  }

  /**
   * Returns the index of the page that covers {@code end}, loading it if necessary. A load may
   * evict pages, and so changes their indexes.
   */
  private int findPage(long end) {
    int index =
        isCovering(cursorPageIndex, end) ? cursorPageIndex : findCachedPage(end, getFinger(end));
    if (isCovering(index, end)) {
      LeaseArrays.markReferenced(contents[index]);
      return index;
    }
    cache.evictDuringRequest();
    index = searchPages(end);
    if (index < pageCount && LeasePage.isAbsent(contents[index])) {
      contents[index] = pages[index].restoreContent(cache, reader);
    }
    if (!isCovering(index, end)) {
      PageContent page = readStoredPage(end, reader);
      addPage(index, page.highestEnd(), page.content());
    }
    cache.addPageLoads(Math.ceilDiv(contents[index].length, LeaseArrays.FULL_PAGE_BYTES));
    return index;
  }

  private boolean isCovering(int pageIndex, long end) {
    return pageIndex < pageCount
        && end <= highestEnds[pageIndex]
        && !LeasePage.isAbsent(contents[pageIndex])
        && end >= LeaseArrays.getLowestEnd(contents[pageIndex]);
  }

  /** Returns the page that covers {@code end}, and caches nothing. */
  private PageContent peekPage(long end, StateReader source) {
    int index = searchPages(end);
    if (index < pageCount) {
      byte[] content =
          LeasePage.isAbsent(contents[index])
              ? pages[index].readSpilledContent(cache, reader)
              : contents[index];
      if (end >= LeaseArrays.getLowestEnd(content)) {
        return new PageContent(highestEnds[index], content);
      }
    }
    return readStoredPage(end, source);
  }

  private PageContent readStoredPage(long end, StateReader source) {
    byte[] lastKey = createPageKey(Long.MAX_VALUE);
    List<PageContent> found = new ArrayList<>(1);
    source.scan(
        createPageKey(end),
        Arrays.copyOf(lastKey, lastKey.length + 1),
        (key, row) -> {
          found.add(new PageContent(KeySpace.getSignedNumber(key), LeaseArrays.decodeRow(row)));
          return false;
        });
    if (found.isEmpty() || LeaseArrays.getLowestEnd(found.getFirst().content()) > end) {
      throw new IllegalStateException(
          "resource %s has no lease page for end=%d"
              .formatted(Names.quote(new String(resourceName, StandardCharsets.UTF_8)), end));
    }
    return found.getFirst();
  }

  private LeasePage addPage(int index, long highestEnd, byte[] content) {
    LeasePage page = new LeasePage(this, highestEnd, content);
    insertEntry(index, page, content);
    cache.addEntry(page, page.getByteCount());
    return page;
  }
}
