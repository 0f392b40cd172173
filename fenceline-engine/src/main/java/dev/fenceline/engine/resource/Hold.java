package dev.fenceline.engine.resource;

import org.jspecify.annotations.Nullable;

/** A reserved candidate's effects on one resource, as a node of that resource's {@link Holds}. */
public final class Hold {
  final Escrow escrow;
  public final long proposedTimestamp;
  public final long timestampLimit;
  final long reservedAtMs;
  public final Footprint footprint;

  /** The resource's holds, in ascending order of proposal. */
  @Nullable Hold previous;

  @Nullable Hold next;

  /** The next older hold of the same escrow. */
  @Nullable Hold sibling;

  Hold(Escrow escrow, ReservedAttempt reserved, Footprint footprint) {
    this.escrow = escrow;
    this.proposedTimestamp = reserved.proposedTimestamp();
    this.timestampLimit = reserved.getTimestampLimit();
    this.reservedAtMs = reserved.reservedAtMs();
    this.footprint = footprint;
  }

  /** Reads the memory that removing this hold changes, and returns a meaningless sum of it. */
  public long prefetchNeighbors() {
    return (previous == null ? 0 : previous.proposedTimestamp)
        + (next == null ? 0 : next.proposedTimestamp)
        + (escrow.union == null ? 0 : 1)
        + footprint.effectCount;
  }
}
