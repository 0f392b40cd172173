package dev.fenceline.engine.resource;

import dev.fenceline.protocol.wire.FailureReason;
import org.jspecify.annotations.Nullable;

/** An inclusive range of possible balances. */
public final class BalanceRange {
  public long low;
  public long high;

  BalanceRange(long low, long high) {
    this.low = low;
    this.high = high;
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
