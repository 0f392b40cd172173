package dev.fenceline.engine.resource;

import dev.fenceline.engine.calendar.Calendar;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The holds on one resource. Each query leaves out the decision {@code own}, and takes amortized
 * logarithmic time in the number of other decisions. See journal/hold-indexes.md.
 */
public final class Holds {
  /** Up to this many effects, a scan is faster than maintaining an index. */
  public static final int MAX_SCANNED_EFFECTS = 16;

  /** A summary is scanned too, but in one array. It can grow to twice this size. */
  private static final int MAX_SUMMARIZED_EFFECTS = 256;

  /** The fields of {@code ReservedResources}, which has this object while it is not empty. */
  public char nameHash;

  public @Nullable Holds previousInBucket;
  public @Nullable Holds nextInBucket;

  /** The index of this object in the last {@code HashedLaunchBarrier} that matched it. */
  public int matchIndex;

  private @Nullable Hold first;
  private @Nullable Hold last;

  /** The clock has reached the timestamp limit of every hold before this one. */
  private @Nullable Hold firstUnelapsed;

  private @Nullable Escrow firstStale;
  private @Nullable HoldSummary summary;

  /** Created by a query that the summary cannot answer. */
  private @Nullable HoldIndex index;

  /** The effects added since a query used {@code index}. */
  private int unqueriedEffectCount;

  private int effectCount;

  /** Sums over the unions of the escrows. */
  private long debitSum;

  private long creditSum;
  private int writerCount;

  public boolean isEmpty() {
    return first == null;
  }

  long getLowestProposal() {
    return first == null ? Long.MAX_VALUE : first.proposedTimestamp;
  }

  /** Reads the memory that removing the last hold changes, and returns a meaningless sum of it. */
  public long prefetchBucket() {
    return effectCount + debitSum + (nextInBucket == null ? 0 : nextInBucket.nameHash);
  }

  /** Requires a proposal that is not below that of any other hold. */
  public Hold addHold(ReservedDecision decision, ReservedAttempt reserved, Footprint footprint) {
    dropStaleCaches();
    // The holds of a decision's only attempt are the newest ones.
    boolean isNew =
        last == null
            || (decision.attempts.size() == 1
                && last.proposedTimestamp != reserved.proposedTimestamp());
    Escrow escrow = isNew ? null : findEscrow(decision);
    Hold hold = new Hold(escrow == null ? new Escrow(decision) : escrow, reserved, footprint);
    invalidateUnion(hold.escrow);
    hold.escrow.addHold(hold);
    if (escrow == null) {
      if (index != null) {
        index.escrows.put(decision, hold.escrow);
      }
      setUnion(hold.escrow, footprint);
    }
    if (summary != null) {
      summary.addFootprint(footprint);
    }
    linkHolds(last, hold);
    last = hold;
    firstUnelapsed = firstUnelapsed == null ? hold : firstUnelapsed;
    effectCount += footprint.effectCount;
    unqueriedEffectCount += footprint.effectCount;
    return hold;
  }

  public void removeHold(Hold hold) {
    invalidateUnion(hold.escrow);
    hold.escrow.removeHold(hold);
    if (hold.escrow.newestHold == null && hold.escrow.equals(firstStale)) {
      firstStale = hold.escrow.nextStale;
    }
    linkHolds(hold.previous, hold.next);
    firstUnelapsed = hold.equals(firstUnelapsed) ? hold.next : firstUnelapsed;
    effectCount -= hold.footprint.effectCount;
    if (first == null) {
      summary = null;
      index = null;
      firstStale = null;
    } else if (index != null && hold.escrow.newestHold == null) {
      index.escrows.remove(hold.escrow.decision);
    }
  }

  /**
   * Returns a hold that existed at {@code arrivalTimestamp} and may still commit with a timestamp
   * above {@code currentTimestamp}, which must not decrease between calls. It prefers the newest
   * hold of the resource.
   */
  public @Nullable Hold findHoldAbove(long arrivalTimestamp, long currentTimestamp) {
    if (last != null
        && last.proposedTimestamp <= arrivalTimestamp
        && last.timestampLimit > currentTimestamp) {
      return last;
    }
    while (firstUnelapsed != null && firstUnelapsed.timestampLimit <= currentTimestamp) {
      firstUnelapsed = firstUnelapsed.next;
    }
    return firstUnelapsed != null && firstUnelapsed.proposedTimestamp <= arrivalTimestamp
        ? firstUnelapsed
        : null;
  }

  /** Returns the balances under any outcome. Admission keeps both ends within 64 bits. */
  public BalanceRange computeBalances(long balance, @Nullable ReservedDecision own) {
    Footprint excluded = findUnion(own);
    return new BalanceRange(
        balance - debitSum + (excluded == null ? 0 : excluded.debit),
        balance + creditSum - (excluded == null ? 0 : excluded.credit));
  }

  /** Returns the number of decisions that may give the resource a version. */
  public int countWriters(@Nullable ReservedDecision own) {
    Footprint excluded = findUnion(own);
    return writerCount - (excluded != null && excluded.hasWrite() ? 1 : 0);
  }

  /** Returns false only if {@link #hasRival} would for the conflicts of {@link HoldSummary}. */
  public boolean mayConflict(Footprint footprint, @Nullable BalanceRange balances) {
    if (summary == null && effectCount > 1 && effectCount <= MAX_SUMMARIZED_EFFECTS) {
      summary = new HoldSummary();
      for (Hold hold = first; hold != null; hold = hold.next) {
        summary.addFootprint(hold.footprint);
      }
    }
    return summary == null ? first != null : summary.mayConflict(footprint, balances);
  }

  /**
   * Returns whether an escrow satisfies {@code isConflict}, which must be one of the conditions
   * that {@link HoldIndex#hasRival} lists for {@code footprint}.
   */
  public boolean hasRival(
      Footprint footprint, @Nullable ReservedDecision own, Predicate<Escrow> isConflict) {
    prepareSearch();
    return index == null ? scanRivals(own, isConflict) : index.hasRival(footprint, own, isConflict);
  }

  /** Scans the holds that were reserved up to {@code maxReservedAtMs}, in linear time. */
  public boolean hasOldRival(
      long maxReservedAtMs, @Nullable ReservedDecision own, Predicate<Footprint> isConflict) {
    for (Hold hold = first;
        hold != null && hold.reservedAtMs <= maxReservedAtMs;
        hold = hold.next) {
      if (hold.escrow.isRivalOf(own) && isConflict.test(hold.footprint)) {
        return true;
      }
    }
    return false;
  }

  /** A decision that changes blocked windows excludes all others, so the first rival tells. */
  public boolean changesBlockedWindows(@Nullable ReservedDecision own) {
    refreshUnions();
    Hold hold = first;
    while (hold != null && !hold.escrow.isRivalOf(own)) {
      hold = hold.next;
    }
    return hold != null && hold.escrow.getUnion().changesBlockedWindows;
  }

  /** Returns whether a hold acquires the lease that {@code release} names. */
  public boolean acquiresLease(ResolvedEffect release, @Nullable ReservedDecision own) {
    prepareSearch();
    Predicate<Escrow> isAcquirer = escrow -> escrow.acquiresLease(release);
    return index == null
        ? scanRivals(own, isAcquirer)
        : index.hasAcquirer(release.first, own, isAcquirer);
  }

  /**
   * Returns whether a hold releases the lease at the calendar's cursor. If so, it may advance the
   * cursor over consecutive leases that holds release too, toward {@code endTime}.
   */
  boolean skipReleasedLeases(Calendar calendar, long endTime, @Nullable ReservedDecision own) {
    prepareSearch();
    long start = calendar.getStart();
    return index == null
        ? scanRivals(own, escrow -> escrow.getUnion().releasesLease(start))
        : index.skipReleasedLeases(calendar, endTime, own);
  }

  /** Must follow each commit of a chain on the resource. */
  public void onCommitted(ResolvedEffect chain) {
    for (ResolvedEffect effect = chain; index != null && effect != null; effect = effect.next) {
      if (effect.isAcquire()) {
        index.endRunBefore(effect.first);
      }
    }
  }

  private boolean scanRivals(@Nullable ReservedDecision own, Predicate<Escrow> condition) {
    for (Hold hold = first; hold != null; hold = hold.next) {
      if (hold.escrow.isRivalOf(own) && condition.test(hold.escrow)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Footprint findUnion(@Nullable ReservedDecision decision) {
    Escrow escrow = decision == null ? null : findEscrow(decision);
    refreshUnions();
    return escrow == null ? null : escrow.union;
  }

  private @Nullable Escrow findEscrow(ReservedDecision decision) {
    if (last != null && !last.escrow.isRivalOf(decision)) {
      return last.escrow;
    }
    createIndexIfLarge();
    if (index != null) {
      return index.escrows.get(decision);
    }
    Hold hold = last;
    while (hold != null && hold.escrow.isRivalOf(decision)) {
      hold = hold.previous;
    }
    return hold == null ? null : hold.escrow;
  }

  private void linkHolds(@Nullable Hold previous, @Nullable Hold next) {
    if (previous == null) {
      first = next;
    } else {
      previous.next = next;
    }
    if (next == null) {
      last = previous;
    } else {
      next.previous = previous;
    }
  }

  /** The effects that were added or removed since then pay for creating either one again. */
  private void dropStaleCaches() {
    if (unqueriedEffectCount > effectCount) {
      index = null;
    }
    if (summary != null
        && summary.getEffectCount()
            > 2 * Math.clamp(effectCount, MAX_SCANNED_EFFECTS, MAX_SUMMARIZED_EFFECTS)) {
      summary = null;
    }
  }

  private void prepareSearch() {
    createIndexIfLarge();
    refreshUnions();
  }

  private void createIndexIfLarge() {
    unqueriedEffectCount = 0;
    if (index != null || effectCount <= MAX_SCANNED_EFFECTS) {
      return;
    }
    HoldIndex created = new HoldIndex();
    for (Hold hold = first; hold != null; hold = hold.next) {
      invalidateUnion(hold.escrow);
      created.escrows.put(hold.escrow.decision, hold.escrow);
    }
    index = created;
  }

  private void invalidateUnion(Escrow escrow) {
    if (escrow.union != null) {
      addToSums(escrow.union, -1);
      if (index != null) {
        index.removeUnion(escrow);
      }
      escrow.union = null;
      escrow.nextStale = firstStale;
      firstStale = escrow;
    }
  }

  /** It runs before a query, so an attempt's candidates are merged once rather than one by one. */
  private void refreshUnions() {
    while (firstStale != null) {
      Escrow escrow = firstStale;
      firstStale = escrow.nextStale;
      escrow.nextStale = null;
      Hold hold = escrow.newestHold;
      if (hold != null) {
        setUnion(
            escrow,
            hold.sibling == null ? hold.footprint : Footprint.createUnion(escrow.listFootprints()));
      }
    }
  }

  private void setUnion(Escrow escrow, Footprint union) {
    escrow.union = union;
    addToSums(union, 1);
    if (index != null) {
      index.addUnion(escrow);
    }
  }

  private void addToSums(Footprint union, int sign) {
    debitSum += sign * union.debit;
    creditSum += sign * union.credit;
    writerCount += union.hasWrite() ? sign : 0;
  }
}
