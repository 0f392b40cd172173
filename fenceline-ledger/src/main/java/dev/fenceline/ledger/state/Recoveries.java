package dev.fenceline.ledger.state;

import dev.fenceline.protocol.wire.LedgerRecovery;
import java.util.ArrayList;
import java.util.List;

/** The operator's recoveries of one group, and the commands that they skipped. */
public final class Recoveries {
  /** Oldest first. Only the last one can be in progress. */
  private final List<LedgerRecovery.Builder> recoveries = new ArrayList<>();

  /** Returns whether blocks may follow that were delivered before the journal was lost. */
  private boolean isInProgress() {
    return !recoveries.isEmpty() && !recoveries.getLast().getIsComplete();
  }

  /** Returns the last block that the recovery in progress may repeat, or 0. */
  public long getReplayEndSequence() {
    return isInProgress() ? recoveries.getLast().getThroughSequence() : 0;
  }

  public boolean skipsCommandsAt(long sequence) {
    return isSkippingCommands() && sequence <= recoveries.getLast().getThroughSequence();
  }

  boolean isSkippingCommands() {
    return isInProgress() && recoveries.getLast().getSkipsCommands();
  }

  /** Is true for every skipped command, and for the few that were committed between them. */
  boolean isInSkippedRange(long commitTimestamp) {
    return recoveries.stream()
        .anyMatch(
            recovery ->
                commitTimestamp >= recovery.getMinSkippedTimestamp()
                    && commitTimestamp <= recovery.getMaxSkippedTimestamp());
  }

  void addRecovery(LedgerRecovery recovery) {
    recoveries.add(recovery.toBuilder());
  }

  List<LedgerRecovery> listRecoveries() {
    return recoveries.stream().map(LedgerRecovery.Builder::build).toList();
  }

  void onCommandSkipped(long commitTimestamp) {
    LedgerRecovery.Builder recovery = recoveries.getLast();
    if (recovery.getSkippedCommandCount() == 0
        || commitTimestamp < recovery.getMinSkippedTimestamp()) {
      recovery.setMinSkippedTimestamp(commitTimestamp);
    }
    recovery
        .setMaxSkippedTimestamp(Math.max(recovery.getMaxSkippedTimestamp(), commitTimestamp))
        .setSkippedCommandCount(recovery.getSkippedCommandCount() + 1);
  }

  void onSequenceApplied(long sequence) {
    if (isInProgress() && sequence >= recoveries.getLast().getThroughSequence()) {
      recoveries.getLast().setIsComplete(true);
    }
  }
}
