package dev.fenceline.engine.resource;

import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.ClaimRow;
import dev.fenceline.protocol.wire.ObservedBalance;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One blocked decision's claim in this group. It also records the lowest visible balance of each of
 * its resources. An account with debits and credits always in flight is rarely certain to lack
 * funds, so without that record a decision would wait long for a definite answer.
 */
public final class Claim implements ResidentRows.Source {
  /** The claim's effects on one resource. */
  public static final class Entry {
    public final Claim claim;
    public final Footprint footprint;

    /** A balance counts once every entry admitted up to this timestamp is released or visible. */
    public long sinceTimestamp;

    public long lowestBalance = NOT_OBSERVED;

    private Entry(Claim claim, Footprint footprint) {
      this.claim = claim;
      this.footprint = footprint;
      this.sinceTimestamp = claim.terms.getCreatedTimestamp();
    }
  }

  private static final long NOT_OBSERVED = Long.MAX_VALUE;

  public final RowKey decisionId;
  public final ResolvedPart part;
  public final ClaimRow terms;
  public final List<Entry> entries;

  /** Whether the part is known to fail, so that the claim blocks nothing. */
  public boolean isVoid;

  /** Restores the balances too, if {@code row} has them. */
  public Claim(RowKey decisionId, ResolvedPart part, ClaimRow row) {
    this.decisionId = decisionId;
    this.part = part;
    this.terms = row;
    this.isVoid = row.getIsVoid();
    this.entries =
        Footprint.listFootprints(part).stream()
            .map(footprint -> new Entry(this, footprint))
            .toList();
    for (int index = 0; index < row.getBalancesCount(); index++) {
      entries.get(index).sinceTimestamp = row.getBalances(index).getSinceTimestamp();
      entries.get(index).lowestBalance = row.getBalances(index).getLowestBalance();
    }
  }

  public boolean belongsToCall(Attempt attempt) {
    return terms.getCallId() == attempt.getCallId();
  }

  /** Returns false for the claim's own decision. */
  public boolean isOlderThan(long age, RowKey otherDecisionId) {
    int idOrder = decisionId.compareTo(otherDecisionId);
    return idOrder != 0 && (terms.getAge() < age || (terms.getAge() == age && idOrder < 0));
  }

  /** Continues the record of the claim that this one replaces. */
  public void inheritBalances(Claim previous) {
    for (Entry entry : entries) {
      Entry inherited = previous.findEntry(entry.footprint.chain.resource);
      if (inherited != null) {
        entry.sinceTimestamp = inherited.sinceTimestamp;
        entry.lowestBalance = inherited.lowestBalance;
      }
    }
  }

  public void forgetBalances(long timestamp) {
    for (Entry entry : entries) {
      entry.sinceTimestamp = timestamp;
      entry.lowestBalance = NOT_OBSERVED;
    }
  }

  /** Returns a ledger line of {@code candidate} that fails from a recorded balance. */
  public Feasibility.@Nullable Failure findObservedFailure(ResolvedPart candidate) {
    for (ResolvedEffect effect : candidate.effects) {
      Entry entry = effect.isChainStart() ? findEntry(effect.resource) : null;
      if (entry != null && entry.lowestBalance != NOT_OBSERVED) {
        Feasibility.Failure failure = Feasibility.findLedgerFailure(effect, entry.lowestBalance);
        if (failure != null) {
          return failure;
        }
      }
    }
    return null;
  }

  @Override
  public ClaimRow createRow() {
    ClaimRow.Builder row = terms.toBuilder().setIsVoid(isVoid).clearBalances();
    for (Entry entry : entries) {
      row.addBalances(
          ObservedBalance.newBuilder()
              .setSinceTimestamp(entry.sinceTimestamp)
              .setLowestBalance(entry.lowestBalance));
    }
    return row.build();
  }

  private @Nullable Entry findEntry(Resource resource) {
    for (Entry entry : entries) {
      if (entry.footprint.chain.resource.equals(resource)) {
        return entry;
      }
    }
    return null;
  }
}
