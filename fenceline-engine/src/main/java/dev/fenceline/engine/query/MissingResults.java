package dev.fenceline.engine.query;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.Query;
import java.util.stream.Stream;

/**
 * Finds the queries that may read a result below the store's {@linkplain StoredHistory backfill
 * boundary}. A query that passes stays answerable in every later state, also after a rollback. So
 * pruned results count as missing while the block that pruned them may be uncommitted.
 */
public final class MissingResults {
  private final GroupState state;
  private final StateReader reader;
  private long lastBoundary = Long.MAX_VALUE;

  public MissingResults(GroupState state, StateReader reader) {
    this.state = state;
    this.reader = reader;
  }

  public boolean lacksResults(Query query) {
    return (query.hasHistory() || query.hasAppliedEffects()) && lacksResults(query, readBoundary());
  }

  public boolean lacksResults(Query query, long boundary) {
    if (boundary == StoredHistory.COMPLETE) {
      return false;
    }
    return query.hasHistory()
        ? lacksHistory(query.getHistory(), boundary)
        : query.hasAppliedEffects() && lacksAppliedEffects(query.getAppliedEffects(), boundary);
  }

  boolean lacksBlocksAfter(long sequence) {
    long boundary = readBoundary();
    return boundary != StoredHistory.COMPLETE && sequence + 1 < boundary;
  }

  public boolean isDecisionMigrationStored() {
    return KeySpace.loadEngineRow(reader).getDecisionMigration().getIsComplete();
  }

  /** Only a snapshot makes a complete history incomplete, and it replaces the engine. */
  private long readBoundary() {
    if (lastBoundary != StoredHistory.COMPLETE) {
      lastBoundary = StoredHistory.readBoundary(reader);
    }
    return lastBoundary;
  }

  private boolean lacksHistory(HistoryQuery query, long boundary) {
    Resource resource;
    try {
      resource = state.resources.getResource(query.getResource());
    } catch (IllegalArgumentException _) {
      // A later configuration may accept the name.
      return true;
    }
    if (resource.version == 0
        || Long.compareUnsigned(query.getFromVersion(), resource.version) > 0) {
      return false;
    }
    return Math.max(1, query.getFromVersion()) < resource.history.findFirstVersion(boundary - 1);
  }

  /** The answer for a decision can also read the results of its compensation. */
  private boolean lacksAppliedEffects(DecisionKey decision, long boundary) {
    return lacksOwnResults(decision, boundary)
        || lacksOwnResults(decision.toBuilder().setIsCompensation(true).build(), boundary)
        || (state.decisions.isPruned(decision) && isPruningUnstored());
  }

  private boolean lacksOwnResults(DecisionKey decision, long boundary) {
    RowKey decisionId = DecisionIds.createDecisionId(decision);
    // The row of a queued commit does not list its earlier results yet.
    return Stream.concat(
            state.commitOrder.listAppliedLocations(decisionId).stream(),
            state.decisions.getRow(decisionId).getAppliedLocationsList().stream())
        .anyMatch(location -> Outbox.getSequence(location) < boundary);
  }

  /** A row can outlive its date, so the date does not tell which checkpoint has pruned it. */
  private boolean isPruningUnstored() {
    return KeySpace.loadEngineRow(reader).getRetention().getPrunedBeforeDate()
        < state.retention.getPrunedBeforeDate();
  }
}
