package dev.fenceline.engine.resource;

import dev.fenceline.protocol.effect.EffectCursor;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** What a part that is not infeasible requires of one resource, and what it changes there. */
public final class Footprint {
  public final ResolvedEffect chain;

  /** The ledger lines succeed from exactly the balances in this inclusive range. */
  public final long minimumBalance;

  public final long maximumBalance;

  /** The net change of the balance, as unsigned magnitudes. Only a union has both. */
  public final long debit;

  public final long credit;

  public final boolean hasLedgerLine;
  public final int effectCount;
  final Windows acquired;
  final Windows released;

  /** Whether the chain expects a version, changes blocked windows or voids a window. */
  final boolean excludesWriters;

  final boolean changesBlockedWindows;
  private final boolean hasWrite;

  public Footprint(ResolvedEffect chain) {
    this.chain = chain;
    BalanceRange finalBalances = new BalanceRange(Long.MIN_VALUE, Long.MAX_VALUE);
    long change = 0;
    int operations = 0;
    int chainLength = 0;
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
      chainLength++;
      operations |= 1 << effect.operation;
      if (effect.operation == EffectCursor.POST_LEDGER_LINE) {
        finalBalances.postLine(effect.first, effect.second);
        // The change can need 65 bits. It wraps, and the differences below are exact.
        change += effect.first;
      }
    }
    minimumBalance = finalBalances.low - change;
    maximumBalance = finalBalances.high - change;
    boolean isDebit = finalBalances.low < minimumBalance;
    debit = isDebit ? -change : 0;
    credit = isDebit ? 0 : change;
    hasLedgerLine = (operations & (1 << EffectCursor.POST_LEDGER_LINE)) != 0;
    acquired = Windows.collectAcquired(chain);
    released = Windows.collectReleased(chain);
    excludesWriters = operations >= 1 << EffectCursor.EXPECT_VERSION;
    changesBlockedWindows =
        (operations & (1 << EffectCursor.BLOCK_RESOURCE | 1 << EffectCursor.UNBLOCK_RESOURCE)) != 0;
    hasWrite = chain.hasWriteInChain();
    effectCount = chainLength;
  }

  private Footprint(Footprint first, Footprint second) {
    chain = first.chain;
    minimumBalance = Math.max(first.minimumBalance, second.minimumBalance);
    maximumBalance = Math.min(first.maximumBalance, second.maximumBalance);
    debit = Long.compareUnsigned(first.debit, second.debit) > 0 ? first.debit : second.debit;
    credit = Long.compareUnsigned(first.credit, second.credit) > 0 ? first.credit : second.credit;
    hasLedgerLine = first.hasLedgerLine || second.hasLedgerLine;
    acquired = first.acquired.createUnion(second.acquired);
    released = first.released.createUnion(second.released);
    excludesWriters = first.excludesWriters || second.excludesWriters;
    changesBlockedWindows = first.changesBlockedWindows || second.changesBlockedWindows;
    hasWrite = first.hasWrite || second.hasWrite;
    effectCount = first.effectCount + second.effectCount;
  }

  /**
   * Returns a footprint that conflicts with whatever one of {@code alternatives} does, and has
   * their largest debit and their largest credit.
   */
  static Footprint createUnion(List<Footprint> alternatives) {
    int middle = alternatives.size() / 2;
    return middle == 0
        ? alternatives.getFirst()
        : new Footprint(
            createUnion(alternatives.subList(0, middle)),
            createUnion(alternatives.subList(middle, alternatives.size())));
  }

  /** Returns the footprint of {@code part} on each of its resources. */
  static List<Footprint> listFootprints(ResolvedPart part) {
    List<Footprint> footprints = new ArrayList<>(part.effects.size());
    for (ResolvedEffect effect : part.effects) {
      if (effect.isChainStart()) {
        footprints.add(new Footprint(effect));
      }
    }
    return footprints;
  }

  boolean hasWrite() {
    return hasWrite;
  }

  public boolean acceptsBalances(long low, long high) {
    return minimumBalance <= low && high <= maximumBalance;
  }

  /** Returns the lowest balance after all reserved debits that keeps a hold feasible. */
  long computeFloor() {
    long floor = minimumBalance - debit;
    return floor > minimumBalance ? Long.MIN_VALUE : floor;
  }

  /** Returns the highest balance after all reserved credits that keeps a hold feasible. */
  long computeCeiling() {
    long ceiling = maximumBalance + credit;
    return ceiling < maximumBalance ? Long.MAX_VALUE : ceiling;
  }

  /** Returns whether the leases or the version of one can make the other fail. */
  public boolean conflictsWith(Footprint other) {
    if ((excludesWriters && other.hasWrite) || (hasWrite && other.excludesWriters)) {
      return true;
    }
    return acquired.overlapsWindows(other.acquired) || released.overlapsWindows(other.released);
  }

  boolean releasesLease(long start) {
    return released.containsTime(start);
  }

  /** Returns the starts of the released leases, except those that the chain itself acquires. */
  LongStream streamReleasedLeaseStarts() {
    LongSet acquiredStarts = new LongAVLTreeSet();
    LongStream.Builder starts = LongStream.builder();
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
      if (effect.isAcquire()) {
        acquiredStarts.add(effect.first);
      } else if (effect.isRelease() && !acquiredStarts.contains(effect.first)) {
        starts.add(effect.first);
      }
    }
    return starts.build();
  }

  /** Returns whether the chain acquires the lease that {@code release} names. */
  boolean acquiresLease(ResolvedEffect release) {
    if (acquired.containsTime(release.first)) {
      for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
        if (effect.acquiresLease(release)) {
          return true;
        }
      }
    }
    return false;
  }
}
