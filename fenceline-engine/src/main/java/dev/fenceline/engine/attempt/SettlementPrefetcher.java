package dev.fenceline.engine.attempt;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Hold;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.state.RowKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads what the settlements of several decisions will read. An earlier block made their
 * reservations, so each step from a reservation to its lease pages is a cache miss. Taking each
 * step for all decisions together lets those misses overlap. It affects no result.
 */
final class SettlementPrefetcher {
  private final GroupState state;
  private final List<ReservedDecision> decisions = new ArrayList<>();
  private final List<ReservedAttempt> attempts = new ArrayList<>();
  private final List<ResolvedPart> parts = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  SettlementPrefetcher(GroupState state) {
    this.state = state;
  }

  void prefetchSettlements(RowKey[] decisionIds) {
    for (RowKey decisionId : decisionIds) {
      ReservedDecision decision = state.reservations.findDecision(decisionId);
      if (decision != null) {
        decisions.add(decision);
      }
    }
    for (int index = 0; index < decisions.size(); index++) {
      attempts.add(decisions.get(index).attempts.getLast());
    }
    checksum += prefetchAttempts() + prefetchHolds();
    state.decisions.prefetchRows(decisionIds);
    state.resources.prefetchCommits(parts);
    decisions.clear();
    attempts.clear();
    parts.clear();
    holds.clear();
  }

  private long prefetchAttempts() {
    long sum = 0;
    for (int index = 0; index < attempts.size(); index++) {
      sum += attempts.get(index).attempt().prefetchFields();
    }
    for (int index = 0; index < attempts.size(); index++) {
      sum += attempts.get(index).tally().prefetchVotes();
    }
    for (int index = 0; index < attempts.size(); index++) {
      ResolvedPart part = attempts.get(index).findFirstPart();
      if (part != null) {
        parts.add(part);
      }
    }
    for (int index = 0; index < parts.size(); index++) {
      sum += parts.get(index).prefetchBytes();
    }
    return sum;
  }

  private long prefetchHolds() {
    for (int index = 0; index < decisions.size(); index++) {
      List<Hold> decisionHolds = decisions.get(index).holds;
      for (int holdIndex = 0; holdIndex < decisionHolds.size(); holdIndex++) {
        holds.add(decisionHolds.get(holdIndex));
      }
    }
    long sum = 0;
    for (int index = 0; index < holds.size(); index++) {
      sum += holds.get(index).prefetchNeighbors();
    }
    for (int index = 0; index < holds.size(); index++) {
      sum += holds.get(index).footprint.chain.resource.version;
    }
    for (int index = 0; index < holds.size(); index++) {
      Contention contention = holds.get(index).footprint.chain.resource.getOrCreateContention();
      sum += contention.holds.prefetchBucket() + contention.queue.prefetchFirst();
    }
    return sum;
  }
}
