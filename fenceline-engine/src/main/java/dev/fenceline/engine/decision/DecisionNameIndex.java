package dev.fenceline.engine.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.DecisionKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * Finds the dates on which a home and name may have an outcome. If a retention period has many
 * dates, rules version 3 keeps a bitmap of them for each name and interval of dates. Every date
 * without that index is a candidate.
 */
public final class DecisionNameIndex {
  private static final int INTERVALS_PER_RETENTION = 16;

  private final WriteBuffer rows;
  private final DecisionDates dates;
  private final long granularitySeconds;
  private final long datesPerRetention;
  private final long intervalSeconds;

  /** The dates below it have outcomes that are not indexed. */
  private long firstIndexedDate;

  /** {@code storedFirstIndexedDate} is 0 if the group has no index. */
  DecisionNameIndex(
      ClusterConfig config, WriteBuffer rows, DecisionDates dates, long storedFirstIndexedDate) {
    this.rows = rows;
    this.dates = dates;
    granularitySeconds = config.getSetting(Setting.DATE_GRANULARITY_SECONDS);
    datesPerRetention = config.getSetting(Setting.RETENTION_SECONDS) / granularitySeconds;
    intervalSeconds = (datesPerRetention / INTERVALS_PER_RETENTION + 1) * granularitySeconds;
    firstIndexedDate = storedFirstIndexedDate == 0 ? Long.MAX_VALUE : storedFirstIndexedDate;
  }

  /** Starts the index above every date that has a row, unless it is started or not needed. */
  public void startIndex() {
    if (firstIndexedDate == Long.MAX_VALUE
        && datesPerRetention > DecisionDates.MAX_SEARCHED_COUNT) {
      firstIndexedDate = dates.getLastDate() + 1;
    }
  }

  /** Returns the value for the constructor. */
  long captureFirstIndexedDate() {
    return firstIndexedDate == Long.MAX_VALUE ? 0 : firstIndexedDate;
  }

  void addOutcome(RowKey decisionId) {
    long date = KeySpace.getNumber(decisionId.getBytes());
    if (date < firstIndexedDate) {
      return;
    }
    long startDate = date - date % intervalSeconds;
    RowKey key = createKey(startDate, DecisionIds.parseDecision(decisionId));
    BitSet bitmap = readBitmap(key);
    bitmap.set(Math.toIntExact((date - startDate) / granularitySeconds));
    rows.putRow(key, bitmap.toByteArray());
  }

  /** Returns the candidates from {@code minimumDate} on, in ascending order. */
  LongArrayList listCandidateDates(DecisionKey decision, long minimumDate) {
    LongArrayList candidates = new LongArrayList();
    long date = dates.findNextDate(minimumDate);
    for (; date < firstIndexedDate; date = dates.findNextDate(date + 1)) {
      candidates.add(date);
    }
    while (date != DecisionDates.NO_DATE) {
      long startDate = date - date % intervalSeconds;
      readBitmap(createKey(startDate, decision)).stream()
          .mapToLong(index -> startDate + index * granularitySeconds)
          .filter(decidedDate -> decidedDate >= minimumDate)
          .forEach(candidates::add);
      date = dates.findNextDate(startDate + intervalSeconds);
    }
    return candidates;
  }

  private BitSet readBitmap(RowKey key) {
    byte[] value = rows.getRow(key);
    return value == null ? new BitSet() : BitSet.valueOf(value);
  }

  /** The key has the interval's last date, so that the row is pruned with that date. */
  private RowKey createKey(long startDate, DecisionKey decision) {
    ByteString name = decision.toBuilder().clearDate().clearIsCompensation().build().toByteString();
    return new RowKey(
        KeySpace.DECISION_NAME
            .startKey(startDate + intervalSeconds - granularitySeconds, name.size())
            .put(name.toByteArray())
            .array());
  }
}
