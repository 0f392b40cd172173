package dev.fenceline.engine.decision;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.DecisionKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** The decision rows of rules versions 1 to 3, ordered by date. Later versions only read them. */
public final class DatedDecisionRows {
  /** No serialized decision key starts with a zero byte. */
  private static final ByteString DECLINE_KEY_PREFIX = ByteString.copyFrom(new byte[1]);

  public final DecisionNameIndex names;

  private final WriteBuffer rows;
  private final DecisionFilter filter;
  private final DecisionDates dates;
  private final Retention retention;

  DatedDecisionRows(
      ClusterConfig config,
      StateReader reader,
      WriteBuffer rows,
      Retention retention,
      long firstIndexedDate) {
    this.rows = rows;
    this.filter = new DecisionFilter(reader);
    this.dates = new DecisionDates(reader, retention);
    this.names = new DecisionNameIndex(config, rows, dates, firstIndexedDate);
    this.retention = retention;
  }

  /** The row is among the decisions, so that their filter answers most lookups. */
  static RowKey createDeclineKey(ParsedAttempt attempt) {
    return DecisionIds.createDecisionId(attempt.getDate(), DECLINE_KEY_PREFIX.concat(attempt.id()));
  }

  static boolean isDeclineKey(RowKey key) {
    return key.getBytes()[1 + Long.BYTES] == 0;
  }

  boolean hasDate(long date) {
    return dates.findNextDate(date) == date && !retention.isPruned(date);
  }

  boolean isEmpty() {
    return dates.findNextDate(retention.getPrunedBeforeDate()) == DecisionDates.NO_DATE;
  }

  /** Returns a serialized {@code DecisionRow}, which is empty if it is absent or pruned. */
  ByteString getRow(RowKey decisionId) {
    byte[] value =
        !hasDate(DecisionIds.getDate(decisionId)) || !filter.mayContain(decisionId)
            ? null
            : rows.getRow(decisionId);
    return value == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(value);
  }

  void putRow(RowKey decisionId, byte[] value) {
    filter.addDecision(decisionId);
    dates.addDate(DecisionIds.getDate(decisionId));
    rows.putRow(decisionId, value);
  }

  /** Reads the memory that {@link #getRow} needs for new decisions. */
  public void prefetchDecisions(List<RowKey> decisionIds) {
    filter.prefetchDecisions(decisionIds);
  }

  /** Lists the dates on which the home and name of {@code decision} may have an outcome. */
  LongArrayList listCandidateDates(DecisionKey decision, long minimumDate, ExecutionRules rules) {
    return rules.indexesDecisionNames()
        ? names.listCandidateDates(decision, minimumDate)
        : dates.listNearDates(decision.getDate());
  }
}
