package dev.fenceline.engine;

import dev.fenceline.protocol.effect.EffectCursor;
import java.util.ArrayList;
import java.util.List;

/** What a part that is not infeasible requires of one resource, and what it changes there. */
final class Footprint {
  final ResolvedEffect chain;

  /** The ledger lines succeed from exactly the balances in this inclusive range. */
  final long minimumBalance;

  final long maximumBalance;

  /** The net change of the balance, as unsigned magnitudes of which at least one is 0. */
  final long debit;

  final long credit;

  final boolean hasLedgerLine;
  private final Windows acquired;
  private final Windows released;
  private final boolean hasWrite;
  private final boolean expectsVersion;

  Footprint(ResolvedEffect chain) {
    this.chain = chain;
    BalanceRange finalBalances = new BalanceRange(Long.MIN_VALUE, Long.MAX_VALUE);
    long change = 0;
    int operations = 0;
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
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
    expectsVersion = (operations & (1 << EffectCursor.EXPECT_VERSION)) != 0;
    hasWrite = chain.hasWriteInChain();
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

  boolean acceptsBalances(long low, long high) {
    return minimumBalance <= low && high <= maximumBalance;
  }

  /** Returns whether the leases or the version of one can make the other fail. */
  boolean conflictsWith(Footprint other) {
    if ((expectsVersion && other.hasWrite) || (hasWrite && other.expectsVersion)) {
      return true;
    }
    return acquired.overlapsWindows(other.acquired) || released.overlapsWindows(other.released);
  }

  boolean releasesLease(long start) {
    return released.containsTime(start);
  }

  /** Returns whether the chain acquires the lease that {@code release} names. */
  boolean acquiresLease(ResolvedEffect release) {
    if (acquired.containsTime(release.first)) {
      for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
        if (effect.isAcquire() && effect.first == release.first && effect.hasSameText(release)) {
          return true;
        }
      }
    }
    return false;
  }
}
