package dev.fenceline.engine.resource;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Rules out most conflicts with the holds on one resource, without the cache misses of visiting
 * them. It never forgets a hold, so one that is settled can only cause a false positive.
 */
final class HoldSummary {
  /** The start and the end of each acquired window, and of each released lease's first second. */
  private final LongArrayList bounds = new LongArrayList();

  private long highestFloor = Long.MIN_VALUE;
  private long lowestCeiling = Long.MAX_VALUE;
  private boolean excludesWriters;
  private int effectCount;

  int getEffectCount() {
    return effectCount;
  }

  void addFootprint(Footprint footprint) {
    addWindows(footprint.acquired);
    addWindows(footprint.released);
    highestFloor = Math.max(highestFloor, footprint.computeFloor());
    lowestCeiling = Math.min(lowestCeiling, footprint.computeCeiling());
    excludesWriters |= footprint.excludesWriters;
    effectCount += footprint.effectCount;
  }

  /**
   * Returns false only if no hold conflicts with {@code footprint}.
   *
   * @param balances a range that {@code footprint} accepts, if it has a ledger line
   */
  boolean mayConflict(Footprint footprint, @Nullable BalanceRange balances) {
    return excludesWriters
        || footprint.excludesWriters
        || (balances != null
            && (balances.low - footprint.debit < highestFloor
                || balances.high + footprint.credit > lowestCeiling))
        || overlapsWindows(footprint.acquired)
        || overlapsWindows(footprint.released);
  }

  private void addWindows(Windows windows) {
    for (int index = 0; index < windows.getCount(); index++) {
      bounds.add(windows.getStart(index));
      bounds.add(windows.getEnd(index));
    }
  }

  private boolean overlapsWindows(Windows windows) {
    for (int index = 0; index < windows.getCount(); index++) {
      long start = windows.getStart(index);
      long end = windows.getEnd(index);
      for (int offset = 0; offset < bounds.size(); offset += 2) {
        if (Math.max(start, bounds.getLong(offset)) < Math.min(end, bounds.getLong(offset + 1))) {
          return true;
        }
      }
    }
    return false;
  }
}
