package dev.fenceline.engine.decision;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers most lookups of new names without reading the store, where a miss probes every table of
 * level 0. The filter learns the existing keys by a gradual scan, and answers only for the range
 * that the scan has passed. It affects no result. See journal/decision-cost.md.
 */
final class NamedDecisionFilter {
  /** 32 MiB, which still rule out most new names among the 90 million of a week's design load. */
  static final int LAST_LEVEL_WORD_COUNT = 1 << 22;

  /** Deleted keys stay in the filter, so it starts again at this many keys for each word. */
  static final int MAX_KEYS_PER_WORD = 32;

  static final int ROWS_PER_SCAN_STEP = 512;

  /** The scan advances only with the lookups that it would have saved, and costs less than they. */
  static final int LOOKUPS_PER_SCAN_STEP = 128;

  private static final byte[] FIRST_KEY = KeySpace.NAMED_DECISION.createKey(0);

  private final WriteBuffer rows;
  private final int lastLevelWordCount;
  private BloomFilter keys;
  private long keyCount;

  /** The filter has every key of {@code rows} below this one. Null once the scan is complete. */
  private byte @Nullable [] nextScannedKey = FIRST_KEY;

  private int lookupsUntilScanStep;

  NamedDecisionFilter(WriteBuffer rows, int lastLevelWordCount) {
    this.rows = rows;
    this.lastLevelWordCount = lastLevelWordCount;
    keys = new BloomFilter(lastLevelWordCount);
  }

  /** Returns false only if {@code rows} has no row with {@code key}. */
  boolean mayContain(RowKey key) {
    if (keyCount > (long) MAX_KEYS_PER_WORD * lastLevelWordCount) {
      keys = new BloomFilter(lastLevelWordCount);
      keyCount = 0;
      nextScannedKey = FIRST_KEY;
    }
    if (nextScannedKey != null && !isScanned(key) && --lookupsUntilScanStep <= 0) {
      runScanStep(nextScannedKey);
    }
    return !isScanned(key) || keys.mayContain(key);
  }

  /** Must accompany each write of a key that {@code rows} lacks. */
  void addKey(RowKey key) {
    keys.addKey(key);
    keyCount++;
  }

  private boolean isScanned(RowKey key) {
    return nextScannedKey == null || Arrays.compareUnsigned(key.getBytes(), nextScannedKey) < 0;
  }

  private void runScanStep(byte[] fromKey) {
    NavigableMap<RowKey, byte[]> page =
        rows.readPage(fromKey, KeySpace.NAMED_DECISION.createEndKey(), ROWS_PER_SCAN_STEP + 1);
    nextScannedKey =
        page.size() > ROWS_PER_SCAN_STEP ? page.pollLastEntry().getKey().getBytes() : null;
    page.keySet().forEach(this::addKey);
    lookupsUntilScanStep = LOOKUPS_PER_SCAN_STEP;
  }
}
