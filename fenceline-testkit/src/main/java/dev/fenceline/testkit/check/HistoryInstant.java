package dev.fenceline.testkit.check;

import org.jspecify.annotations.Nullable;

/**
 * A time in a history, in Unix nanoseconds.
 *
 * @param clock the index of the history, or {@link #MIXED_CLOCKS}
 * @param toleranceNanos the bound on this clock's offset from any other
 */
record HistoryInstant(long nanos, int clock, long toleranceNanos) {
  /** The clock of the earliest of several histories' instants, which is never compared exactly. */
  static final int MIXED_CLOCKS = -1;

  /** The time of the check's own reads, which follow every call of the histories. */
  static final HistoryInstant AFTER_HISTORIES = new HistoryInstant(Long.MAX_VALUE, MIXED_CLOCKS, 0);

  /** Returns whether this instant is certainly before {@code other}. */
  boolean precedes(HistoryInstant other) {
    boolean isSameClock = clock == other.clock && clock != MIXED_CLOCKS;
    return nanos < other.nanos - (isSameClock ? 0 : Math.max(toleranceNanos, other.toleranceNanos));
  }

  /** Returns a instant that nothing precedes unless it precedes both arguments. */
  static HistoryInstant selectEarliest(@Nullable HistoryInstant first, HistoryInstant second) {
    if (first == null) {
      return second;
    }
    return new HistoryInstant(
        Math.min(first.nanos, second.nanos),
        first.clock == second.clock ? first.clock : MIXED_CLOCKS,
        Math.max(first.toleranceNanos, second.toleranceNanos));
  }

  static HistoryInstant selectLatest(@Nullable HistoryInstant first, HistoryInstant second) {
    return first == null || first.nanos < second.nanos ? second : first;
  }
}
