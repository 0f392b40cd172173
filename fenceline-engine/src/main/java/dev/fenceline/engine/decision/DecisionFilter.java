package dev.fenceline.engine.decision;

import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers most lookups of new dated decisions without reading the store. It has Bloom filters for
 * the latest dates, provided that the store had no decision of that date when this instance first
 * wrote one.
 */
final class DecisionFilter {
  /** Above the number of days that a group accepts by default, so no request displaces today. */
  private static final int MAX_DATE_COUNT = 32;

  private static final int MAX_TOTAL_WORD_COUNT = 5 << 20;
  private static final int LAST_LEVEL_WORD_COUNT = 1 << 21;

  private static final class DateFilter {
    /** Null if the date cannot be filtered. */
    @Nullable BloomFilter keys = new BloomFilter(LAST_LEVEL_WORD_COUNT);
  }

  private final StateReader reader;
  private final TreeMap<Long, DateFilter> filters = new TreeMap<>();
  private long lowestDate;

  DecisionFilter(StateReader reader) {
    this.reader = reader;
  }

  /** Returns false only if the decision has no row. */
  boolean mayContain(RowKey decisionId) {
    BloomFilter keys = findKeys(decisionId);
    return keys == null || keys.mayContain(decisionId);
  }

  /** Reads the words of decisions that most likely all have one date. */
  void prefetchDecisions(List<RowKey> decisionIds) {
    BloomFilter keys = decisionIds.isEmpty() ? null : findKeys(decisionIds.getFirst());
    if (keys != null) {
      keys.prefetchKeys(decisionIds);
    }
  }

  /** Must precede every write of the decision's row. */
  void addDecision(RowKey decisionId) {
    long date = DecisionIds.getDate(decisionId);
    if (date >= lowestDate && !filters.containsKey(date)) {
      filters.put(date, createFilter(date));
      evictFilters();
    }
    BloomFilter keys = findKeys(decisionId);
    if (keys != null && keys.addKey(decisionId)) {
      evictFilters();
    }
  }

  private @Nullable BloomFilter findKeys(RowKey decisionId) {
    DateFilter filter = filters.get(DecisionIds.getDate(decisionId));
    return filter == null ? null : filter.keys;
  }

  private void evictFilters() {
    while (filters.size() > MAX_DATE_COUNT || countWords() > MAX_TOTAL_WORD_COUNT) {
      lowestDate = filters.pollFirstEntry().getKey() + 1;
    }
  }

  private long countWords() {
    return filters.values().stream()
        .mapToLong(filter -> filter.keys == null ? 0 : filter.keys.countWords())
        .sum();
  }

  private DateFilter createFilter(long date) {
    DateFilter filter = new DateFilter();
    reader.scan(
        KeySpace.DECISION.createKey(date),
        KeySpace.DECISION.createKey(date + 1),
        (key, value) -> {
          filter.keys = null;
          return false;
        });
    return filter;
  }
}
