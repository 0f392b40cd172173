package dev.fenceline.engine.calendar;

import java.util.Arrays;

/**
 * Proves most free windows free with one memory access, where a search of the calendar takes six.
 *
 * <p>A calendar's time is divided into cells of about a twentieth of the distance between its
 * leases. An entry of this direct-mapped cache has one bit for each of 384 consecutive cells, which
 * is set if a lease may overlap the cell. A removed lease keeps its bits. The cache affects only
 * speed: a window that it cannot prove free is searched.
 */
public final class OccupancyCache {
  /** An entry is the calendar's key, the bucket of cells, and the bits. */
  private static final int ENTRY_WORDS = 8;

  private static final int FIRST_BITS_WORD = 2;
  private static final int BUCKET_CELLS = (ENTRY_WORDS - FIRST_BITS_WORD) * Long.SIZE;
  private static final int MAX_WORD_COUNT = 4 << 20;

  /**
   * A key is a serial number, and in the low bits, which a shift uses, the log of the cell width.
   */
  private static final int SHIFT_BITS = 6;

  private static final int SHIFT_MASK = (1 << SHIFT_BITS) - 1;

  /** The logarithm of the cells that a full page spans at least. */
  private static final int PAGE_CELLS_SHIFT = 10;

  /** A longer lease, or a denser bucket, is not worth recording. */
  private static final int MAX_LEASE_BUCKETS = 4;

  private static final int MAX_BUCKET_LEASES = 128;

  /** The key of a calendar without entries. */
  public static final long NO_KEY = 0;

  private final int wordCount;
  private long[] words = new long[ENTRY_WORDS];
  private long keyCount;

  /** Uses at most {@code capacityBytes}, from when the first page is full. */
  public OccupancyCache(long capacityBytes) {
    wordCount =
        Integer.highestOneBit(
            Math.clamp(capacityBytes / Long.BYTES, 16 * ENTRY_WORDS, MAX_WORD_COUNT));
  }

  /** Returns the position that {@link #prefetchEntry} takes. */
  public int locateEntry(long key, long time) {
    return getOffset(key, Math.floorDiv(time >> key, BUCKET_CELLS));
  }

  /** Reads an entry's memory, and returns a sum of it. */
  public long prefetchEntry(int offset) {
    return words[offset] + words[offset + ENTRY_WORDS - 1];
  }

  /**
   * Returns true only if no lease overlaps {@code [start, end)}. May move the calendar's cursor.
   */
  public boolean isKnownFree(Calendar calendar, long start, long end) {
    long key = calendar.getOccupancyKey();
    long firstCell = start >> key;
    long bucket = Math.floorDiv(firstCell, BUCKET_CELLS);
    int cellIndex = (int) (firstCell - bucket * BUCKET_CELLS);
    long extraCellCount = ((end - 1) >> key) - firstCell;
    if (key == NO_KEY
        || Long.compareUnsigned(extraCellCount, Long.SIZE - 1 - (cellIndex & 63)) > 0) {
      return false;
    }
    int offset = getOffset(key, bucket);
    if (!hasEntry(offset, key, bucket)) {
      fillEntry(offset, calendar, key, bucket);
    }
    long cells = words[offset + FIRST_BITS_WORD + (cellIndex >>> 6)] >>> cellIndex;
    return (cells & ((2L << extraCellCount) - 1)) == 0;
  }

  /** Records a new lease, and returns the calendar's key from now on. */
  long addLease(long key, long start, long end) {
    if (key == NO_KEY) {
      return key;
    }
    long firstBucket = Math.floorDiv(start >> key, BUCKET_CELLS);
    long lastBucket = Math.floorDiv((end - 1) >> key, BUCKET_CELLS);
    if (lastBucket - firstBucket >= MAX_LEASE_BUCKETS) {
      return NO_KEY;
    }
    for (long bucket = firstBucket; bucket <= lastBucket; bucket++) {
      int offset = getOffset(key, bucket);
      if (hasEntry(offset, key, bucket)) {
        setCells(offset, key, bucket, start, end);
      }
    }
    return key;
  }

  /** Returns the key for a calendar in which a full page spans {@code pageWidth}. */
  long selectKey(long key, long pageWidth) {
    int shift =
        Math.max(Long.SIZE - 1 - Long.numberOfLeadingZeros(pageWidth) - PAGE_CELLS_SHIFT, 0);
    // A new key drops the entries. Cells narrow sooner than they widen, since pages fill over time.
    int change = shift - (int) (key & SHIFT_MASK);
    if (key != NO_KEY && change >= -1 && change <= 4) {
      return key;
    }
    if (words.length < wordCount) {
      words = new long[wordCount];
    }
    return ++keyCount << SHIFT_BITS | shift;
  }

  private boolean hasEntry(int offset, long key, long bucket) {
    return words[offset] == key && words[offset + 1] == bucket;
  }

  private int getOffset(long key, long bucket) {
    return (int) ((((key * 0x9e3779b97f4a7c15L) >>> 32) + bucket) * ENTRY_WORDS)
        & (words.length - 1);
  }

  private void fillEntry(int offset, Calendar calendar, long key, long bucket) {
    words[offset] = NO_KEY;
    // The times of the first and the last bucket may exceed 64 bits.
    long firstCell = bucket * BUCKET_CELLS;
    boolean isComplete =
        firstCell < (Long.MAX_VALUE >> key) - BUCKET_CELLS && firstCell > Long.MIN_VALUE >> key;
    Arrays.fill(words, offset + FIRST_BITS_WORD, offset + ENTRY_WORDS, 0);
    long endTime = (firstCell + BUCKET_CELLS) << key;
    long time = firstCell << key;
    for (int count = 1;
        isComplete && calendar.seekLease(time) && calendar.getStart() < endTime;
        count++) {
      time = calendar.getEnd();
      setCells(offset, key, bucket, calendar.getStart(), time);
      isComplete = count < MAX_BUCKET_LEASES;
    }
    if (!isComplete) {
      Arrays.fill(words, offset + FIRST_BITS_WORD, offset + ENTRY_WORDS, -1);
    }
    words[offset] = key;
    words[offset + 1] = bucket;
  }

  /** Requires a lease that overlaps the bucket. */
  private void setCells(int offset, long key, long bucket, long start, long end) {
    int firstIndex = getCellIndex(start >> key, bucket);
    int lastIndex = getCellIndex((end - 1) >> key, bucket);
    for (int word = firstIndex >>> 6; word <= lastIndex >>> 6; word++) {
      long fromFirst = -1L << Math.max(firstIndex - word * Long.SIZE, 0);
      long toLast = -1L >>> Math.max(word * Long.SIZE + 63 - lastIndex, 0);
      words[offset + FIRST_BITS_WORD + word] |= fromFirst & toLast;
    }
  }

  /** Returns the index of the bucket's cell that is closest to {@code cell}. */
  private static int getCellIndex(long cell, long bucket) {
    long cellBucket = Math.floorDiv(cell, BUCKET_CELLS);
    return cellBucket < bucket
        ? 0
        : cellBucket > bucket ? BUCKET_CELLS - 1 : (int) (cell - bucket * BUCKET_CELLS);
  }
}
