package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Names;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
  private final List<LeasePage> pages = new ArrayList<>(1);

  private final LongArrayList highestEnds = new LongArrayList(1);
  private int cursorPageIndex;
  private int cursorLeaseIndex;

  /** Opens a calendar that has rows in the store. */
  public Calendar(byte[] resourceName, StateReader reader, RowCache cache) {
    this.resourceName = resourceName;
    this.reader = reader;
    this.cache = cache;
  }

  public static Calendar createEmpty(byte[] resourceName, StateReader reader, RowCache cache) {
    Calendar calendar = new Calendar(resourceName, reader, cache);
    LeasePage page = new LeasePage(calendar, Long.MIN_VALUE, Long.MAX_VALUE, new LeaseList(0, 0));
    calendar.addPage(0, page);
    cache.markDirty(page);
    return calendar;
  }

  public boolean hasCachedPages() {
    return !pages.isEmpty();
  }

  /** Moves the cursor to the first lease that ends after {@code time}; false if there is none. */
  public boolean seekLease(long time) {
    if (time == Long.MAX_VALUE) {
      return false;
    }
    cursorPageIndex = findPage(time + 1);
    LeasePage page = pages.get(cursorPageIndex);
    cursorLeaseIndex = page.leases.findLease(time);
    return cursorLeaseIndex < page.leases.getLeaseCount() || seekLease(page.highestEnd);
  }

  public long getStart() {
    return pages.get(cursorPageIndex).leases.getStart(cursorLeaseIndex);
  }

  public long getEnd() {
    return pages.get(cursorPageIndex).leases.getEnd(cursorLeaseIndex);
  }

  public String getHolder() {
    return pages.get(cursorPageIndex).leases.getHolder(cursorLeaseIndex);
  }

  public boolean hasHolder(byte[] text, int offset, int length) {
    return pages.get(cursorPageIndex).leases.hasHolder(cursorLeaseIndex, text, offset, length);
  }

  /** Requires that no lease overlaps {@code [start, end)}. Invalidates the cursor. */
  public void insertLease(long start, long end, byte[] text, int offset, int length) {
    int pageIndex = findPage(end);
    LeasePage page = pages.get(pageIndex);
    int leaseIndex = page.leases.findLease(start);
    if (page.leases.getLeaseCount() == LeasePage.CAPACITY) {
      // Leases that arrive in ascending order leave nearly full pages behind.
      splitPage(
          pageIndex, leaseIndex == LeasePage.CAPACITY ? leaseIndex - 1 : LeasePage.CAPACITY / 2);
      insertLease(start, end, text, offset, length);
    } else {
      page.leases.insertLease(leaseIndex, start, end, text, offset, length);
      markChanged(page);
    }
  }

  /** Removes the lease at the cursor, and invalidates the cursor. */
  public void removeLease() {
    LeasePage page = pages.get(cursorPageIndex);
    page.leases.removeLease(cursorLeaseIndex);
    markChanged(page);
    if (page.leases.getLeaseCount() == 0 && page.highestEnd != Long.MAX_VALUE) {
      LeasePage successor = pages.get(findPage(page.highestEnd + 1));
      successor.lowestEnd = page.lowestEnd;
      markChanged(successor);
      page.isDeleted = true;
      forgetPage(page);
    }
  }

  byte[] createPageKey(long highestEnd) {
    return KeySpace.LEASE_PAGE.createKey(resourceName, highestEnd);
  }

  void forgetPage(LeasePage page) {
    int index = findCachedPage(page.highestEnd);
    pages.remove(index);
    highestEnds.removeLong(index);
  }

  private void splitPage(int pageIndex, int lowerLeaseCount) {
    LeasePage upper = pages.get(pageIndex);
    LeaseList lowerLeases = upper.leases.copyRange(0, lowerLeaseCount);
    LeasePage lower =
        new LeasePage(this, upper.lowestEnd, lowerLeases.getEnd(lowerLeaseCount - 1), lowerLeases);
    upper.lowestEnd = lower.highestEnd + 1;
    upper.leases = upper.leases.copyRange(lowerLeaseCount, LeasePage.CAPACITY);
    addPage(pageIndex, lower);
    markChanged(lower);
    markChanged(upper);
  }

  /** Returns the index of the page that covers {@code end}, loading it if necessary. */
  private int findPage(long end) {
    int index = findCachedPage(end);
    if (index < pages.size() && pages.get(index).lowestEnd <= end) {
      pages.get(index).markReferenced();
    } else {
      addPage(index, loadPage(end));
    }
    return index;
  }

  /** Returns the index of the first cached page whose highest end is at least {@code end}. */
  private int findCachedPage(long end) {
    int index = Arrays.binarySearch(highestEnds.elements(), 0, highestEnds.size(), end);
    return index >= 0 ? index : -index - 1;
  }

  private LeasePage loadPage(long end) {
    byte[] lastKey = createPageKey(Long.MAX_VALUE);
    List<LeasePage> found = new ArrayList<>(1);
    reader.scan(
        createPageKey(end),
        Arrays.copyOf(lastKey, lastKey.length + 1),
        (key, row) -> {
          found.add(LeasePage.decodePage(this, key, row));
          return false;
        });
    if (found.isEmpty() || found.getFirst().lowestEnd > end) {
      throw new IllegalStateException(
          "resource %s has no lease page for end=%d"
              .formatted(Names.quote(new String(resourceName, StandardCharsets.UTF_8)), end));
    }
    return found.getFirst();
  }

  private void addPage(int index, LeasePage page) {
    pages.add(index, page);
    highestEnds.add(index, page.highestEnd);
    cache.addEntry(page, page.getByteCount());
  }

  private void markChanged(LeasePage page) {
    cache.markDirty(page);
    cache.resizeEntry(page, page.getByteCount());
  }
}
