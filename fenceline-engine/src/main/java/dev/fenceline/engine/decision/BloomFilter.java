package dev.fenceline.engine.decision;

import dev.fenceline.engine.state.RowKey;
import java.util.Arrays;
import java.util.List;

/**
 * A Bloom filter that grows by levels, each eight times as large as the one before. The last level
 * saturates. A key has 3 bits in one word of a level, so a lookup reads one word of each.
 */
final class BloomFilter {
  private static final int GROWTH_FACTOR = 8;
  private static final int LAST_TO_FIRST_LEVEL_RATIO = 1 << 12;

  /** A sparse level gives few false positives, each of which costs a read of the store. */
  private static final int KEYS_PER_WORD = 2;

  private final int lastLevelWordCount;
  private long[][] levels;
  private long lastLevelKeyCount;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  /** {@code lastLevelWordCount} is a power of 2, and at least 4,096. */
  BloomFilter(int lastLevelWordCount) {
    this.lastLevelWordCount = lastLevelWordCount;
    levels = new long[][] {new long[lastLevelWordCount / LAST_TO_FIRST_LEVEL_RATIO]};
  }

  /** Returns false only if {@code key} was never added. */
  boolean mayContain(RowKey key) {
    long mask = computeMask(key.getHash());
    boolean isPresent = false;
    for (long[] words : levels) {
      isPresent |= (words[getWordIndex(words, key)] & mask) == mask;
    }
    return isPresent;
  }

  /** Returns whether it has added a level. */
  boolean addKey(RowKey key) {
    long[] words = levels[levels.length - 1];
    boolean isGrowing =
        ++lastLevelKeyCount > (long) words.length * KEYS_PER_WORD
            && words.length < lastLevelWordCount;
    if (isGrowing) {
      words = new long[words.length * GROWTH_FACTOR];
      levels = Arrays.copyOf(levels, levels.length + 1);
      levels[levels.length - 1] = words;
      lastLevelKeyCount = 1;
    }
    words[getWordIndex(words, key)] |= computeMask(key.getHash());
    return isGrowing;
  }

  /** Reads the words of {@code keys} in short loops, so that the cache misses overlap. */
  void prefetchKeys(List<RowKey> keys) {
    long sum = 0;
    for (long[] words : levels) {
      for (int index = 0; index < keys.size(); index++) {
        sum += words[getWordIndex(words, keys.get(index))];
      }
    }
    checksum += sum;
  }

  long countWords() {
    return Arrays.stream(levels).mapToLong(words -> words.length).sum();
  }

  private static int getWordIndex(long[] words, RowKey key) {
    return (int) key.getHash() & (words.length - 1);
  }

  /** Selects 3 bits of a word with the hash's high bits; a shift uses 6 bits of its distance. */
  private static long computeMask(long hash) {
    return 1L << (hash >>> 46) | 1L << (hash >>> 52) | 1L << (hash >>> 58);
  }
}
