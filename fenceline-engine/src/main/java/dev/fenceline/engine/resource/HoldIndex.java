package dev.fenceline.engine.resource;

import dev.fenceline.engine.calendar.Calendar;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds, among many escrows on one resource, the few that decide a query. It relies on admission:
 * two decisions never acquire overlapping windows or release the same lease.
 */
final class HoldIndex {
  private static final Comparator<Escrow> BY_PROPOSAL =
      Comparator.comparingLong(
          escrow -> Objects.requireNonNull(escrow.newestHold).proposedTimestamp);
  private static final Comparator<Escrow> BY_FLOOR =
      Comparator.<Escrow>comparingLong(escrow -> escrow.getUnion().computeFloor())
          .reversed()
          .thenComparing(BY_PROPOSAL);
  private static final Comparator<Escrow> BY_CEILING =
      Comparator.<Escrow>comparingLong(escrow -> escrow.getUnion().computeCeiling())
          .thenComparing(BY_PROPOSAL);

  /** Every escrow that has a hold. The other collections have only those with a union. */
  final Map<ReservedDecision, Escrow> escrows = new LinkedHashMap<>();

  private final NavigableSet<Escrow> floors = new TreeSet<>(BY_FLOOR);
  private final NavigableSet<Escrow> ceilings = new TreeSet<>(BY_CEILING);

  /** By the end of each acquired window. */
  private final NavigableMap<Long, Escrow> acquirers = new TreeMap<>();

  /** By the start of each committed lease that a hold releases. */
  private final NavigableMap<Long, Escrow> releasers = new TreeMap<>();

  private final Map<ReservedDecision, long[]> releasedStarts = new HashMap<>();

  /** The keys of {@code releasers}, except those whose next lease is known to be a key too. */
  private final NavigableSet<Long> runEnds = new TreeSet<>();

  void addUnion(Escrow escrow) {
    if (escrow.getUnion().computeFloor() != Long.MIN_VALUE) {
      floors.add(escrow);
    }
    if (escrow.getUnion().computeCeiling() != Long.MAX_VALUE) {
      ceilings.add(escrow);
    }
    Windows acquired = escrow.getUnion().acquired;
    for (int index = 0; index < acquired.getCount(); index++) {
      acquirers.put(acquired.getEnd(index), escrow);
    }
    if (escrow.getUnion().released.getCount() > 0) {
      long[] starts =
          escrow.listFootprints().stream()
              .flatMapToLong(Footprint::streamReleasedLeaseStarts)
              .sorted()
              .toArray();
      releasedStarts.put(escrow.decision, starts);
      for (Long start : starts) {
        releasers.put(start, escrow);
        runEnds.add(start);
      }
    }
  }

  /** Requires the holds and the union that {@link #addUnion} saw. */
  void removeUnion(Escrow escrow) {
    floors.remove(escrow);
    ceilings.remove(escrow);
    Windows acquired = escrow.getUnion().acquired;
    for (int index = 0; index < acquired.getCount(); index++) {
      acquirers.remove(acquired.getEnd(index));
    }
    for (long start :
        Objects.requireNonNullElse(
            releasedStarts.remove(escrow.decision), LongArrays.EMPTY_ARRAY)) {
      releasers.remove(start);
      runEnds.remove(start);
      endRunBefore(start);
    }
  }

  /** Records that a lease which no hold releases may start at {@code time}. */
  void endRunBefore(long time) {
    Long previous = releasers.lowerKey(time);
    if (previous != null) {
      runEnds.add(previous);
    }
  }

  /**
   * Tests one rival for each kind of conflict with {@code footprint}: a version, a minimum balance,
   * a maximum balance, an acquired window and a released lease. Any rival serves for the version,
   * since either all of them write or all of them only expect a version.
   */
  boolean hasRival(
      Footprint footprint, @Nullable ReservedDecision own, Predicate<Escrow> isConflict) {
    boolean isFound =
        testFirstRival(escrows.values(), own, isConflict)
            || testFirstRival(floors, own, isConflict)
            || testFirstRival(ceilings, own, isConflict);
    Windows acquired = footprint.acquired;
    for (int index = 0; !isFound && index < acquired.getCount(); index++) {
      isFound = hasAcquirer(acquired.getStart(index), own, isConflict);
    }
    Windows released = footprint.released;
    for (int index = 0; !isFound && index < released.getCount(); index++) {
      isFound =
          testFirstRival(releasers.tailMap(released.getStart(index)).values(), own, isConflict);
    }
    return isFound;
  }

  /** Tests the rival with the first acquired window that ends after {@code time}. */
  boolean hasAcquirer(long time, @Nullable ReservedDecision own, Predicate<Escrow> condition) {
    return testFirstRival(acquirers.tailMap(time, false).values(), own, condition);
  }

  /** Implements {@link Holds#skipReleasedLeases}. A step between two leases is taken only once. */
  boolean skipReleasedLeases(Calendar calendar, long endTime, @Nullable ReservedDecision own) {
    long start = calendar.getStart();
    Escrow releaser = releasers.get(start);
    if (releaser == null || !releaser.isRivalOf(own)) {
      return false;
    }
    long lastStart = Objects.requireNonNull(runEnds.ceiling(start));
    while (lastStart < endTime
        && calendar.seekLease(lastStart)
        && calendar.seekLease(calendar.getEnd())
        && releasers.containsKey(calendar.getStart())) {
      runEnds.remove(lastStart);
      lastStart = Objects.requireNonNull(runEnds.ceiling(lastStart));
    }
    long[] ownStarts = releasedStarts.getOrDefault(own, LongArrays.EMPTY_ARRAY);
    int ownIndex = -Arrays.binarySearch(ownStarts, start) - 1;
    if (ownIndex < ownStarts.length && ownStarts[ownIndex] <= lastStart) {
      lastStart = Objects.requireNonNull(releasers.lowerKey(ownStarts[ownIndex]));
    }
    return calendar.seekLease(lastStart);
  }

  private static boolean testFirstRival(
      Collection<Escrow> ordered, @Nullable ReservedDecision own, Predicate<Escrow> condition) {
    for (Escrow escrow : ordered) {
      if (escrow.isRivalOf(own)) {
        return condition.test(escrow);
      }
    }
    return false;
  }
}
