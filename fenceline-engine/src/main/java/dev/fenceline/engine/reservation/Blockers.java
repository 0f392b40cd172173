package dev.fenceline.engine.reservation;

import dev.fenceline.engine.resource.Hold;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The reservations that barriers wait for, identified by their proposed timestamps. It is local to
 * a replica, and affects no result.
 */
public final class Blockers {
  /** The blocker that the settlement of any reservation releases, and any step of a backlog. */
  public static final long ANY_RESERVATION = Long.MAX_VALUE;

  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final Long2LongOpenHashMap limitsByProposal = new Long2LongOpenHashMap();
  private final LongArrayList released = new LongArrayList();

  /** A lower bound of the values of {@code limitsByProposal}. */
  private long lowestLimit = NO_LIMIT;

  /** Returns a blocker that is released when the reservation is settled. */
  public long awaitSettlement(long proposal) {
    limitsByProposal.putIfAbsent(proposal, NO_LIMIT);
    return proposal;
  }

  /** Returns a blocker that is also released when the clock reaches the hold's timestamp limit. */
  public long awaitSettlementOrLimit(Hold hold) {
    limitsByProposal.put(hold.proposedTimestamp, hold.timestampLimit);
    lowestLimit = Math.min(lowestLimit, hold.timestampLimit);
    return hold.proposedTimestamp;
  }

  public void onSettled(long proposal) {
    releaseBlocker(proposal);
    releaseBlocker(ANY_RESERVATION);
  }

  /** Returns and forgets the blockers that are released at the hybrid clock's {@code timestamp}. */
  public long[] takeReleased(long timestamp) {
    if (timestamp >= lowestLimit) {
      releaseElapsed(timestamp);
    }
    long[] blockers = released.toLongArray();
    released.clear();
    return blockers;
  }

  private void releaseBlocker(long proposal) {
    if (limitsByProposal.containsKey(proposal)) {
      limitsByProposal.remove(proposal);
      released.add(proposal);
    }
  }

  private void releaseElapsed(long timestamp) {
    lowestLimit = NO_LIMIT;
    for (var iterator = limitsByProposal.long2LongEntrySet().fastIterator(); iterator.hasNext(); ) {
      Long2LongMap.Entry entry = iterator.next();
      if (entry.getLongValue() <= timestamp) {
        released.add(entry.getLongKey());
        iterator.remove();
      } else {
        lowestLimit = Math.min(lowestLimit, entry.getLongValue());
      }
    }
  }
}
