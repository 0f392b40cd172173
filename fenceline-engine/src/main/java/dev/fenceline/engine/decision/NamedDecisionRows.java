package dev.fenceline.engine.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.DecidedDate;
import dev.fenceline.protocol.wire.DecisionSweepState;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The decision rows of rules version 4, ordered by home and name, so that one lookup finds a
 * decision of any date. The first date of a name has its primary row. Each other date has a
 * secondary row, which the primary row lists and outlives. See journal/retention-by-lease.md.
 */
public final class NamedDecisionRows {
  /** Above the number of days on which one name can have a retained outcome. */
  public static final int MAX_LISTED_DATE_COUNT = 512;

  public static final int MIN_SWEPT_ROW_COUNT = 1024;

  /** Above 1, so that the sweep overtakes any rate of new rows. */
  private static final int SWEPT_ROWS_PER_NEW_ROW = 2;

  /** Matches no date, and is always expired. */
  private static final NamedDecisionRow NO_ROW =
      NamedDecisionRow.newBuilder()
          .setDate(-1)
          .setLastLeaseEnd(-1)
          .setLastSecondaryRetentionDate(-1)
          .build();

  private final WriteBuffer rows;
  private final Retention retention;
  private final DecisionRowCache cache;
  private final DecisionSweepState.Builder sweep;
  private int newRowCount;
  private @Nullable RowKey lastDecisionId;
  private @Nullable RowKey lastPrimaryKey;

  NamedDecisionRows(WriteBuffer rows, Retention retention, DecisionSweepState sweep) {
    this.rows = rows;
    this.cache = new DecisionRowCache(rows, NO_ROW);
    this.retention = retention;
    this.sweep = sweep.toBuilder();
  }

  /** Returns the row of a decision and its compensation, or null if it is absent or pruned. */
  @Nullable NamedDecisionRow findRow(RowKey decisionId) {
    long date = DecisionIds.getDate(decisionId);
    RowKey primaryKey = getPrimaryKey(decisionId);
    NamedDecisionRow row = cache.getRow(primaryKey);
    if (row.getDate() != date && row.getLastSecondaryRetentionDate() >= date) {
      row = cache.getRow(createSecondaryKey(primaryKey, date));
    }
    return row.getDate() == date && !retention.isPruned(computeRetentionDate(row)) ? row : null;
  }

  void prefetchRows(RowKey[] decisionIds) {
    RowKey[] keys = new RowKey[decisionIds.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = DecisionIds.createNameKey(decisionIds[index]);
    }
    cache.prefetchRows(keys);
  }

  /** Stores {@code row}, which is new or derived from {@link #findRow}, unless it is pruned. */
  void putRow(RowKey decisionId, NamedDecisionRow row) {
    if (retention.isPruned(computeRetentionDate(row))) {
      return;
    }
    RowKey primaryKey = getPrimaryKey(decisionId);
    NamedDecisionRow primary = cache.getRow(primaryKey);
    if (isExpired(primary)) {
      newRowCount++;
      cache.putRow(primaryKey, row);
    } else if (primary.getDate() != row.getDate()) {
      putSecondaryRow(primaryKey, primary, row);
    } else if (primary.getLastSecondaryRetentionDate() == row.getLastSecondaryRetentionDate()) {
      cache.putRow(primaryKey, row);
    } else {
      // A commit that settles late replaces a pruned decision, which only listed the other dates.
      cache.putRow(
          primaryKey,
          row.toBuilder()
              .addAllSecondaryDates(primary.getSecondaryDatesList())
              .setLastSecondaryRetentionDate(primary.getLastSecondaryRetentionDate())
              .build());
    }
  }

  /** Adds each date on which the name may have an outcome retained from {@code dateFloor} on. */
  void addCandidateDates(RowKey decisionId, long dateFloor, LongArrayList dates) {
    NamedDecisionRow primary = cache.getRow(getPrimaryKey(decisionId));
    if (computeRetentionDate(primary) >= dateFloor) {
      dates.add(primary.getDate());
    }
    for (DecidedDate secondary : primary.getSecondaryDatesList()) {
      if (secondary.getRetentionDate() >= dateFloor) {
        dates.add(secondary.getDate());
      }
    }
  }

  long computeRetentionDate(NamedDecisionRow row) {
    return retention.policy.computeRetentionDate(row.getDate(), row.getLastLeaseEnd());
  }

  /** Must precede a scan of the write buffer. */
  void flushRows() {
    cache.flushRows();
  }

  /** Must precede each checkpoint of the write buffer. */
  void prepareCheckpoint() {
    cache.flushRows();
    sweepRows();
  }

  /** Deletes the expired rows among the next ones. A pass starts once pruning has advanced. */
  private void sweepRows() {
    int rowCount = MIN_SWEPT_ROW_COUNT + SWEPT_ROWS_PER_NEW_ROW * newRowCount;
    newRowCount = 0;
    if (sweep.getNextKey().isEmpty()) {
      if (sweep.getPrunedBeforeDate() == retention.getPrunedBeforeDate()) {
        return;
      }
      sweep
          .setPrunedBeforeDate(retention.getPrunedBeforeDate())
          .setNextKey(ByteString.copyFrom(KeySpace.NAMED_DECISION.createKey(0)));
    }
    NavigableMap<RowKey, byte[]> page =
        rows.readPage(
            sweep.getNextKey().toByteArray(), KeySpace.NAMED_DECISION.createEndKey(), rowCount + 1);
    sweep.setNextKey(
        page.size() > rowCount
            ? ByteString.copyFrom(page.pollLastEntry().getKey().getBytes())
            : ByteString.EMPTY);
    page.forEach(
        (key, value) -> {
          if (isExpired(KeySpace.parseRow(NamedDecisionRow.parser(), value))) {
            cache.deleteRow(key);
          }
        });
  }

  DecisionSweepState captureState() {
    return sweep.build();
  }

  private void putSecondaryRow(RowKey primaryKey, NamedDecisionRow primary, NamedDecisionRow row) {
    newRowCount++;
    cache.putRow(createSecondaryKey(primaryKey, row.getDate()), row);

    long retentionDate = computeRetentionDate(row);
    List<DecidedDate> dates = new ArrayList<>(primary.getSecondaryDatesList());
    dates.removeIf(
        listed ->
            listed.getDate() == row.getDate() || retention.isPruned(listed.getRetentionDate()));
    if (DecisionIndex.isClosed(DecisionIndex.parseRow(row.getDecision()))) {
      dates.add(
          DecidedDate.newBuilder().setDate(row.getDate()).setRetentionDate(retentionDate).build());
    }
    if (dates.size() > MAX_LISTED_DATE_COUNT) {
      // The name is still found for as long, by a date that outlasts this one.
      dates.remove(Collections.min(dates, Comparator.comparingLong(DecidedDate::getRetentionDate)));
    }
    cache.putRow(
        primaryKey,
        primary.toBuilder()
            .clearSecondaryDates()
            .addAllSecondaryDates(dates)
            .setLastSecondaryRetentionDate(
                Math.max(primary.getLastSecondaryRetentionDate(), retentionDate))
            .build());
  }

  private boolean isExpired(NamedDecisionRow row) {
    return retention.isPruned(
        Math.max(computeRetentionDate(row), row.getLastSecondaryRetentionDate()));
  }

  /** Consecutive calls are mostly for one decision, so the last key is kept. */
  private RowKey getPrimaryKey(RowKey decisionId) {
    if (lastPrimaryKey == null || !Objects.equals(decisionId, lastDecisionId)) {
      lastDecisionId = decisionId;
      lastPrimaryKey = DecisionIds.createNameKey(decisionId);
    }
    return lastPrimaryKey;
  }

  private static RowKey createSecondaryKey(RowKey primaryKey, long date) {
    byte[] prefix = primaryKey.getBytes();
    return new RowKey(
        ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(date).array());
  }
}
