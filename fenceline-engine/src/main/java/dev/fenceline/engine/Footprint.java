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
  private final boolean hasLeaseEffect;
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
    hasLeaseEffect =
        (operations & ((1 << EffectCursor.ACQUIRE_LEASE) | (1 << EffectCursor.RELEASE_LEASE))) != 0;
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
    if (!hasLeaseEffect || !other.hasLeaseEffect) {
      return false;
    }
    for (ResolvedEffect own = chain; own != null; own = own.next) {
      for (ResolvedEffect rival = other.chain; rival != null; rival = rival.next) {
        if (own.overlapsAcquire(rival)
            || (own.isRelease() && rival.isRelease() && own.first == rival.first)) {
          return true;
        }
      }
    }
    return false;
  }
}
