package dev.fenceline.engine.decision;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of the latest named decision rows, and of the keys without one. A commit reads
 * its row about ten times and changes it three times, over several blocks. With this cache, it
 * costs at most one lookup in the store, and one serialization. See journal/decision-cost.md.
 */
final class DecisionRowCache {
  /** Covers the rounds of a multi-group commit in a saturated group. */
  static final int MAX_ROW_COUNT = 1024;

  private static final class Entry {
    final RowKey key;
    NamedDecisionRow row;
    boolean isDirty;

    /** Whether the write buffer lacks the key. */
    boolean isAbsent;

    Entry(RowKey key, NamedDecisionRow row, boolean isAbsent) {
      this.key = key;
      this.isAbsent = isAbsent;
      this.row = row;
    }
  }

  private final WriteBuffer rows;
  private final NamedDecisionFilter filter;
  private final NamedDecisionRow absentRow;
  private final LinkedHashMap<RowKey, Entry> entries =
      LinkedHashMap.newLinkedHashMap(MAX_ROW_COUNT);

  /** The entry of the last call, which most calls repeat. It is always in {@code entries}. */
  private @Nullable Entry lastEntry;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  /** {@code absentRow} stands for each row that does not exist. */
  DecisionRowCache(WriteBuffer rows, NamedDecisionRow absentRow) {
    this.rows = rows;
    this.filter = new NamedDecisionFilter(rows, NamedDecisionFilter.LAST_LEVEL_WORD_COUNT);
    this.absentRow = absentRow;
  }

  NamedDecisionRow getRow(RowKey key) {
    return getEntry(key).row;
  }

  /** Reads the cached rows in a short loop, so that the cache misses overlap. */
  void prefetchRows(RowKey[] keys) {
    long sum = 0;
    for (RowKey key : keys) {
      Entry entry = entries.get(key);
      sum += entry == null ? 0 : entry.row.getDate();
    }
    checksum += sum;
  }

  void putRow(RowKey key, NamedDecisionRow row) {
    Entry entry = getEntry(key);
    entry.row = row;
    entry.isDirty = true;
  }

  void deleteRow(RowKey key) {
    entries.remove(key);
    lastEntry = null;
    rows.deleteRow(key);
  }

  /** Passes all changes to the write buffer. It must precede a scan or a capture of that buffer. */
  void flushRows() {
    entries.values().forEach(this::flushEntry);
  }

  private Entry getEntry(RowKey key) {
    Entry entry = lastEntry != null && lastEntry.key.equals(key) ? lastEntry : entries.get(key);
    if (entry == null) {
      byte[] value = filter.mayContain(key) ? rows.getRow(key) : null;
      entry =
          value == null
              ? new Entry(key, absentRow, /* isAbsent= */ true)
              : new Entry(
                  key, KeySpace.parseRow(NamedDecisionRow.parser(), value), /* isAbsent= */ false);
      if (entries.size() == MAX_ROW_COUNT) {
        flushEntry(entries.pollFirstEntry().getValue());
      }
      entries.put(key, entry);
    }
    lastEntry = entry;
    return entry;
  }

  private void flushEntry(Entry entry) {
    if (entry.isDirty) {
      if (entry.isAbsent) {
        filter.addKey(entry.key);
        entry.isAbsent = false;
      }
      rows.putRow(entry.key, entry.row.toByteArray());
      entry.isDirty = false;
    }
  }
}
