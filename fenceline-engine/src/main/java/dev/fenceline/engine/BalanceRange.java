package dev.fenceline.engine;

import dev.fenceline.protocol.wire.FailureReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An inclusive range of possible balances. */
final class BalanceRange {
  long low;
  long high;

  BalanceRange(long low, long high) {
    this.low = low;
    this.high = high;
  }

  /**
   * Returns the balances that the resource can have under any outcome of {@code holds}, and sets
   * each of their decisions' escrow. Admission keeps both ends within 64 bits.
   */
  static BalanceRange computeRange(Resource resource, List<Contention.Hold> holds) {
    BalanceRange range = new BalanceRange(resource.balance, resource.balance);
    for (Contention.Hold hold : holds) {
      hold.decision().escrowedDebit = 0;
      hold.decision().escrowedCredit = 0;
    }
    for (Contention.Hold hold : holds) {
      ReservedDecision decision = hold.decision();
      Footprint footprint = hold.footprint();
      if (Long.compareUnsigned(footprint.debit, decision.escrowedDebit) > 0) {
        range.low -= footprint.debit - decision.escrowedDebit;
        decision.escrowedDebit = footprint.debit;
      }
      if (Long.compareUnsigned(footprint.credit, decision.escrowedCredit) > 0) {
        range.high += footprint.credit - decision.escrowedCredit;
        decision.escrowedCredit = footprint.credit;
      }
    }
    return range;
  }

  /**
   * Moves the range by a ledger line, and drops the balances for which the line fails.
   *
   * @return the reason if it fails for all of them
   */
  @Nullable FailureReason postLine(long amount, long minimumBalance) {
    if (overflows(amount > 0 ? low : high, amount)) {
      return FailureReason.BALANCE_OVERFLOW;
    }
    high = overflows(high, amount) ? Long.MAX_VALUE : high + amount;
    low = Math.max(minimumBalance, overflows(low, amount) ? Long.MIN_VALUE : low + amount);
    return high < minimumBalance ? FailureReason.BELOW_MINIMUM_BALANCE : null;
  }

  static boolean overflows(long balance, long amount) {
    long sum = balance + amount;
    return ((balance ^ sum) & (amount ^ sum)) < 0;
  }
}
