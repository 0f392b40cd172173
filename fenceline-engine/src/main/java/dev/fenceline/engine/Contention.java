package dev.fenceline.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The unsettled entries and the claims on one resource. */
final class Contention {
  /** A reserved candidate's effects on the resource. */
  record Hold(
      ReservedDecision decision,
      long proposedTimestamp,
      long timestampLimit,
      Footprint footprint) {}

  /** A commit's effects on the resource, which wait for a hold with a lower proposal. */
  record QueuedChain(Commit commit, ResolvedEffect chain) implements Comparable<QueuedChain> {
    @Override
    public int compareTo(QueuedChain other) {
      return Long.compare(commit.timestamp, other.commit.timestamp);
    }
  }

  /** In ascending order of proposal. */
  final List<Hold> holds = new ArrayList<>(2);

  /** In order of creation. */
  final List<Claim.Entry> claims = new ArrayList<>();

  final PriorityQueue<QueuedChain> queue = new PriorityQueue<>(1);

  boolean isEmpty() {
    return holds.isEmpty() && claims.isEmpty() && queue.isEmpty();
  }

  long getLowestProposal() {
    return holds.isEmpty() ? Long.MAX_VALUE : holds.getFirst().proposedTimestamp();
  }

  /**
   * Returns whether a hold that existed at {@code arrivalTimestamp} may still commit with a
   * timestamp above {@code currentTimestamp}.
   */
  boolean hasHoldAbove(long arrivalTimestamp, long currentTimestamp) {
    for (Hold hold : holds) {
      if (hold.proposedTimestamp() > arrivalTimestamp) {
        return false;
      }
      if (hold.timestampLimit() > currentTimestamp) {
        return true;
      }
    }
    return false;
  }

  /** Returns the timestamp at which the oldest reservation or queued commit was admitted. */
  long findOldestAdmission() {
    long oldest = getLowestProposal();
    for (QueuedChain queued : queue) {
      oldest = Math.min(oldest, queued.commit().admittedTimestamp);
    }
    return oldest;
  }

  /** Returns the holds, except those of {@code excluded}: at most one of its branches commits. */
  List<Hold> listHolds(@Nullable ReservedDecision excluded) {
    if (excluded == null) {
      return holds;
    }
    List<Hold> others = new ArrayList<>(holds);
    others.removeIf(hold -> hold.decision().equals(excluded));
    return others;
  }
}
