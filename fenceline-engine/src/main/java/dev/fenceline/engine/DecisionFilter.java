package dev.fenceline.engine;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers most lookups of new decisions without reading the store. It has Bloom filters for the
 * latest dates, provided that the store had no decision of that date when this instance first wrote
 * one.
 */
final class DecisionFilter {
  /** Above the number of days that a group accepts by default, so no request displaces today. */
  private static final int MAX_DATE_COUNT = 32;

  private static final int MAX_TOTAL_WORD_COUNT = 5 << 20;

  /** The filters of one date grow eightfold, from 4 KiB to 16 MiB. The last one then saturates. */
  private static final int FIRST_WORD_COUNT = 1 << 9;

  private static final int LAST_WORD_COUNT = 1 << 21;
  private static final int GROWTH_FACTOR = 8;

  /** A sparse level gives few false positives, each of which costs a read of the store. */
  private static final int KEYS_PER_WORD = 1;

  private static final class DateFilter {
    /** Empty if the date cannot be filtered. */
    final List<long[]> levels = new ArrayList<>();

    long lastLevelKeyCount;
  }

  private final StateReader reader;
  private final TreeMap<Long, DateFilter> filters = new TreeMap<>();
  private long lowestDate;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  DecisionFilter(StateReader reader) {
    this.reader = reader;
  }

  /** Returns false only if the decision has no row. */
  boolean mayContain(RowKey decisionId) {
    DateFilter filter = filters.get(getDate(decisionId));
    if (filter == null || filter.levels.isEmpty()) {
      return true;
    }
    long hash = decisionId.getHash();
    long mask = computeMask(hash);
    boolean isPresent = false;
    for (long[] words : filter.levels) {
      isPresent |= (words[(int) hash & (words.length - 1)] & mask) == mask;
    }
    return isPresent;
  }

  /** Reads the words of decisions that most likely all have one date. */
  void prefetchDecisions(List<RowKey> decisionIds) {
    DateFilter filter = decisionIds.isEmpty() ? null : filters.get(getDate(decisionIds.getFirst()));
    if (filter != null) {
      long sum = 0;
      for (long[] words : filter.levels) {
        for (int index = 0; index < decisionIds.size(); index++) {
          sum += words[(int) decisionIds.get(index).getHash() & (words.length - 1)];
        }
      }
      checksum += sum;
    }
  }

  /** Must precede every write of the decision's row. */
  void addDecision(RowKey decisionId) {
    DateFilter filter = findOrCreateFilter(getDate(decisionId));
    if (filter == null) {
      return;
    }
    long[] words = filter.levels.getLast();
    if (++filter.lastLevelKeyCount > (long) words.length * KEYS_PER_WORD
        && words.length < LAST_WORD_COUNT) {
      words = new long[words.length * GROWTH_FACTOR];
      filter.levels.add(words);
      filter.lastLevelKeyCount = 1;
      evictFilters();
    }
    long hash = decisionId.getHash();
    words[(int) hash & (words.length - 1)] |= computeMask(hash);
  }

  private @Nullable DateFilter findOrCreateFilter(long date) {
    DateFilter filter = filters.get(date);
    if (filter == null && date >= lowestDate) {
      filter = createFilter(date);
      filters.put(date, filter);
      evictFilters();
    }
    return filter == null || filter.levels.isEmpty() ? null : filter;
  }

  private void evictFilters() {
    while (filters.size() > MAX_DATE_COUNT || countWords() > MAX_TOTAL_WORD_COUNT) {
      lowestDate = filters.pollFirstEntry().getKey() + 1;
    }
  }

  private long countWords() {
    return filters.values().stream()
        .flatMap(filter -> filter.levels.stream())
        .mapToLong(words -> words.length)
        .sum();
  }

  private DateFilter createFilter(long date) {
    DateFilter filter = new DateFilter();
    filter.levels.add(new long[FIRST_WORD_COUNT]);
    reader.scan(
        KeySpace.DECISION.createKey(date),
        KeySpace.DECISION.createKey(date + 1),
        (key, value) -> {
          filter.levels.clear();
          return false;
        });
    return filter;
  }

  private static long getDate(RowKey decisionId) {
    return KeySpace.getNumber(decisionId.getBytes());
  }

  /** Selects 5 bits of a word with the hash's high bits; a shift uses 6 bits of its distance. */
  private static long computeMask(long hash) {
    long mask = 0;
    for (int shift = 34; shift < Long.SIZE; shift += 6) {
      mask |= 1L << (hash >>> shift);
    }
    return mask;
  }
}
