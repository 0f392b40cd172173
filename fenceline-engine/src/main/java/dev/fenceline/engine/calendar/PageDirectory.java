package dev.fenceline.engine.calendar;

import java.util.Arrays;

/**
 * The cached pages of a calendar, in ascending order of their highest ends.
 *
 * <p>A finger remembers, for one bucket of time, where the last search in it ended. Planners book
 * within a narrow horizon, so the next search usually ends within a few entries of it. Any finger
 * is safe: a stale one only causes a binary search.
 */
abstract class PageDirectory {
  private static final int MAX_FINGER_COUNT = 1024;
  private static final int MAX_FINGER_DISTANCE = 8;

  /** A binary search adds this to a score, and a search near its finger subtracts 1. */
  private static final int MISS_SCORE = 4;

  /** At this score the bucket width is set to 2 to 4 times the width of the pages nearby. */
  private static final int RETUNE_SCORE = 256;

  long[] highestEnds = new long[1];
  byte[][] contents = new byte[1][];
  LeasePage[] pages = new LeasePage[1];
  int pageCount;
  private int[] fingers = new int[1];
  private int fingerMask;
  private int bucketShift = Long.SIZE - 1;
  private int missScore;

  final int getFinger(long end) {
    return Math.min(fingers[(int) (end >> bucketShift) & fingerMask], Math.max(pageCount - 1, 0));
  }

  /**
   * Returns the index of the first page whose highest end is at least {@code end}, or the count.
   */
  final int findCachedPage(long end, int finger) {
    int index = finger;
    int lowestIndex = Math.max(finger - MAX_FINGER_DISTANCE, 0);
    while (index > lowestIndex && highestEnds[index - 1] >= end) {
      index--;
    }
    int highestIndex = Math.min(finger + MAX_FINGER_DISTANCE, pageCount);
    while (index < highestIndex && highestEnds[index] < end) {
      index++;
    }
    if (Math.abs(index - finger) == MAX_FINGER_DISTANCE) {
      index = searchPages(end);
      recordMiss(index);
    } else {
      missScore = Math.max(missScore - 1, 0);
    }
    fingers[(int) (end >> bucketShift) & fingerMask] = index;
    return index;
  }

  /** Like {@link #findCachedPage}, for an end that later searches are unlikely to be near. */
  final int searchPages(long end) {
    int index = Arrays.binarySearch(highestEnds, 0, pageCount, end);
    return index >= 0 ? index : -index - 1;
  }

  final void insertEntry(int index, LeasePage page, byte[] content) {
    if (pageCount == pages.length) {
      resizeArrays();
    }
    moveEntries(index, index + 1);
    pages[index] = page;
    contents[index] = content;
    highestEnds[index] = page.highestEnd;
  }

  final void forgetPage(LeasePage page) {
    int index = searchPages(page.highestEnd);
    moveEntries(index + 1, index);
    Arrays.fill(pages, pageCount, pageCount + 1, null);
    Arrays.fill(contents, pageCount, pageCount + 1, null);
    if (pageCount * 4 < pages.length - 4) {
      resizeArrays();
    }
  }

  private void recordMiss(int index) {
    missScore += MISS_SCORE;
    if (missScore >= RETUNE_SCORE) {
      // A miss implies MAX_FINGER_DISTANCE pages. The last page has no width.
      int lastIndex = Math.clamp(index, MAX_FINGER_DISTANCE / 2, pageCount - 2);
      long width = highestEnds[lastIndex] - highestEnds[lastIndex - MAX_FINGER_DISTANCE / 2];
      bucketShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(width);
      missScore = 0;
    }
  }

  /** Moves the entries from {@code fromIndex} on, and changes the page count to match. */
  private void moveEntries(int fromIndex, int toIndex) {
    int count = pageCount - fromIndex;
    System.arraycopy(pages, fromIndex, pages, toIndex, count);
    System.arraycopy(contents, fromIndex, contents, toIndex, count);
    System.arraycopy(highestEnds, fromIndex, highestEnds, toIndex, count);
    pageCount = toIndex + count;
  }

  private void resizeArrays() {
    pages = Arrays.copyOf(pages, pageCount * 2 + 1);
    contents = Arrays.copyOf(contents, pages.length);
    highestEnds = Arrays.copyOf(highestEnds, pages.length);
    int fingerCount = Math.min(Integer.highestOneBit(pages.length), MAX_FINGER_COUNT);
    if (fingerCount != fingers.length) {
      int[] resized = new int[fingerCount];
      Arrays.setAll(resized, index -> fingers[index & fingerMask]);
      fingers = resized;
      fingerMask = fingerCount - 1;
    }
  }
}
