package dev.fenceline.ledger.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.InheritedResults;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.UnverifiedRestore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The operator's recoveries of one group, and the commands that they skipped. */
public final class Recoveries {
  /** The operator's choice for commands that may have run already. */
  public enum CommandPolicy {
    EXECUTE,
    SKIP,
    UNDECIDED
  }

  /** The limit of LedgerRecovery.skipped_fingerprints in a frame. */
  private static final int MAX_SKIPPED_FINGERPRINTS = 65536;

  /** Oldest first. Only the last one can be in progress. */
  private final List<LedgerRecovery.Builder> recoveries = new ArrayList<>();

  /** Returns whether blocks may follow that were delivered before the journal was lost. */
  public boolean isInProgress() {
    return !recoveries.isEmpty() && !recoveries.getLast().getIsComplete();
  }

  /** Returns whether the recovery in progress may have yet to replace lost entries. */
  public boolean hasLostEntries() {
    if (!isInProgress()) {
      return false;
    }
    LedgerRecovery.Builder recovery = recoveries.getLast();
    // An earlier release recorded neither the epoch of the head nor whether entries were lost.
    return recovery.getHasLostEntries()
        || (recovery.getEndEpoch() == 0 && recovery.getThroughSequence() > 0);
  }

  /** Returns the last block whose commands the recovery in progress skips, or 0. */
  public long getSkipEndSequence() {
    return isSkippingCommands() ? recoveries.getLast().getThroughSequence() : 0;
  }

  /**
   * Returns the end of the skip in progress in the history of {@code head}, if a restore has
   * interrupted that skip. The commands that the restore has imported are skipped by timestamp.
   */
  public OptionalLong findInterruptedSkipEnd(Receipt head) {
    return isSkippingCommands() && Restores.getRestartEpoch(head) > getLastEpoch()
        ? OptionalLong.of(
            Math.min(getSkipEndSequence(), head.getRestoresList().getLast().getKeptSequence()))
        : OptionalLong.empty();
  }

  /** Returns the last block that the recovery in progress may repeat. */
  public Position getReplayEnd(int group) {
    if (!isInProgress()) {
      return Position.createStart(group);
    }
    return new Position(group, recoveries.getLast().getThroughSequence(), getLastEpoch(), "");
  }

  /**
   * Returns whether a copy of the journal from during the last recovery would take an
   * acknowledgement of the current {@code sequence} for one from before that recovery.
   */
  public boolean mayReplay(long sequence) {
    return !recoveries.isEmpty()
        && (isInProgress()
            ? sequence <= recoveries.getLast().getThroughSequence()
            : sequence == recoveries.getLast().getThroughSequence());
  }

  /** Returns whether the recovery in progress skips every command of this block. */
  public boolean skipsCommandsAt(Receipt receipt) {
    return skipsSequence(receipt) && Restores.getRestartEpoch(receipt) <= getLastEpoch();
  }

  /** Returns whether this block replaces one whose commands the recovery in progress skips. */
  public boolean isSkipInterrupted(Receipt receipt) {
    return skipsSequence(receipt)
        && Restores.getRestartEpoch(receipt) >= recoveries.getLast().getEndEpoch();
  }

  /**
   * Returns what to do with the commands that committed before {@code restore} was accepted. A skip
   * outranks every other choice, since it states that the journal lacks commands that have run.
   */
  public CommandPolicy getPolicy(UnverifiedRestore restore) {
    if (restore.getRestartEpoch() == 0) {
      return CommandPolicy.EXECUTE;
    }
    CommandPolicy policy = CommandPolicy.UNDECIDED;
    for (LedgerRecovery.Builder recovery : recoveries) {
      if (recovery.getEndEpoch() > restore.getRestartEpoch()) {
        if (recovery.getSkipsCommands()) {
          return CommandPolicy.SKIP;
        }
        policy = CommandPolicy.EXECUTE;
      }
    }
    return restore.getSkipsCommands() ? CommandPolicy.SKIP : policy;
  }

  /**
   * Returns whether no command may run before the operator's next recovery. The journal may lack a
   * command or an outage from before {@code restore}, whichever release accepted that.
   */
  public boolean needsRecovery(UnverifiedRestore restore) {
    if (restore.getRestartEpoch() == 0
        || recoveries.stream()
            .anyMatch(recovery -> recovery.getEndEpoch() > restore.getRestartEpoch())) {
      return false;
    }
    // An interrupted skip covers every command until the resumption. A copy of the state has the
    // flag only for a restore that precedes it.
    return !restore.getSkipsCommands() || (restore.getResumeTimestamp() > 0 && !endsWithCopy());
  }

  /** Only the range of a copy of the state starts at 0. */
  private boolean endsWithCopy() {
    return !recoveries.isEmpty()
        && recoveries.getLast().getMinSkippedTimestamp() == 0
        && recoveries.getLast().getMaxSkippedTimestamp() > 0;
  }

  /** Like {@link #getSkipEndSequence}, without the recoveries since {@code restartEpoch}. */
  public long getSkipEndSequenceBefore(long restartEpoch) {
    return recoveries.reversed().stream()
        .filter(recovery -> recovery.getEndEpoch() <= restartEpoch)
        .findFirst()
        .filter(recovery -> recovery.getSkipsCommands() && !recovery.getIsComplete())
        .map(LedgerRecovery.Builder::getThroughSequence)
        .orElse(0L);
  }

  private boolean skipsSequence(Receipt receipt) {
    return isSkippingCommands()
        && receipt.getSequence() <= recoveries.getLast().getThroughSequence();
  }

  private long getLastEpoch() {
    long endEpoch = recoveries.getLast().getEndEpoch();
    return endEpoch == 0 ? Long.MAX_VALUE : endEpoch - 1;
  }

  /** Returns whether the last recovery has adopted the outages of {@code state}, or later ones. */
  boolean hasAdoptedOutages(FailoverState state) {
    if (recoveries.isEmpty()) {
      return false;
    }
    LedgerRecovery.Builder recovery = recoveries.getLast();
    return state.getRestartEpoch() != recovery.getOutageRestartEpoch()
        ? state.getRestartEpoch() < recovery.getOutageRestartEpoch()
        : state.getOutages().getSequence() <= recovery.getOutageSequence();
  }

  boolean isSkippingCommands() {
    return isInProgress() && recoveries.getLast().getSkipsCommands();
  }

  /** Is true for every skipped command, and for the few that were committed between them. */
  boolean mayBeSkipped(CommandQuery query) {
    long fingerprint = Restores.computeFingerprint(query.getDecision());
    return recoveries.stream()
        .anyMatch(
            recovery ->
                isInRange(recovery, query)
                    || recovery.getSkippedFingerprintsList().contains(fingerprint));
  }

  private static boolean isInRange(LedgerRecovery.Builder recovery, CommandQuery query) {
    return query.getCommitTimestamp() >= recovery.getMinSkippedTimestamp()
        && query.getCommitTimestamp() <= recovery.getMaxSkippedTimestamp();
  }

  /**
   * Returns what another shard has told about a skipped command without a kept refusal.
   *
   * @param evictedRefusalTimestamp that of this shard, which keeps the inherited refusals
   */
  CommandState findInheritedState(CommandQuery query, long evictedRefusalTimestamp) {
    long timestamp = query.getCommitTimestamp();
    for (LedgerRecovery.Builder recovery : recoveries) {
      InheritedResults results = recovery.getInheritedResults();
      if (isInRange(recovery, query)
          && query.getSequence() > 0
          && query.getSequence() <= results.getThroughSequence()
          && results.getUnknownRangesList().stream()
              .noneMatch(
                  range ->
                      timestamp >= range.getMinTimestamp()
                          && timestamp <= range.getMaxTimestamp())) {
        return timestamp <= Math.max(evictedRefusalTimestamp, results.getEvictedRefusalTimestamp())
            ? CommandState.COMMAND_EXPIRED
            : CommandState.COMMAND_EXECUTED;
      }
    }
    return CommandState.COMMAND_UNKNOWN;
  }

  /** Makes {@code summary} cover each skipped command whose result no other shard has told. */
  void addUnknownResults(InheritedResults.Builder summary, UnverifiedRestore restore) {
    // A restore makes a shard skip commands after the last block of its recovery too.
    long maxRestoredTimestamp =
        Math.max(
            Math.max(restore.getMaxSkippedTimestamp(), restore.getMaxReservedTimestamp()),
            restore.getRestartEpoch() == 0 ? 0 : RestoredCommits.ofRestore(restore).maxTimestamp());
    for (LedgerRecovery.Builder recovery : recoveries) {
      InheritedResults inherited = recovery.getInheritedResults();
      long maxTimestamp = recovery.getMaxSkippedTimestamp();
      if (recovery.hasInheritedResults()
          && inherited.getThroughSequence() >= recovery.getThroughSequence()) {
        maxTimestamp = Math.min(maxTimestamp, maxRestoredTimestamp);
      }
      addUnknownRange(summary, recovery.getMinSkippedTimestamp(), maxTimestamp);
      if (recovery.getSkippedFingerprintsCount() > 0) {
        addUnknownRange(summary, 0, maxRestoredTimestamp);
      }
      inherited
          .getUnknownRangesList()
          .forEach(
              range -> addUnknownRange(summary, range.getMinTimestamp(), range.getMaxTimestamp()));
      summary.setEvictedRefusalTimestamp(
          Math.max(summary.getEvictedRefusalTimestamp(), inherited.getEvictedRefusalTimestamp()));
    }
  }

  static void addUnknownRange(
      InheritedResults.Builder summary, long minTimestamp, long maxTimestamp) {
    var range =
        InheritedResults.TimestampRange.newBuilder()
            .setMinTimestamp(minTimestamp)
            .setMaxTimestamp(maxTimestamp)
            .build();
    if (maxTimestamp >= Math.max(1, minTimestamp)
        && !summary.getUnknownRangesList().contains(range)) {
      summary.addUnknownRanges(range);
    }
  }

  /** A restore gives the sequences after {@code keptSequence} to other blocks. */
  void onRewind(long keptSequence) {
    for (LedgerRecovery.Builder recovery : recoveries) {
      if (recovery.getInheritedResults().getThroughSequence() > keptSequence) {
        recovery.getInheritedResultsBuilder().setThroughSequence(keptSequence);
      }
    }
  }

  /** Returns whether the block {@code sequence} follows the last block of every skip. */
  boolean followsEverySkip(long sequence) {
    return recoveries.stream()
        .noneMatch(
            recovery -> recovery.getSkipsCommands() && sequence <= recovery.getThroughSequence());
  }

  void addRecovery(LedgerRecovery recovery) {
    recoveries.add(recovery.toBuilder());
  }

  List<LedgerRecovery> listRecoveries() {
    return recoveries.stream().map(LedgerRecovery.Builder::build).toList();
  }

  void onCommandSkipped(long commitTimestamp) {
    LedgerRecovery.Builder recovery = recoveries.getLast();
    // The range of a copy of the state starts at 0 and has no command yet.
    if (recovery.getMaxSkippedTimestamp() == 0
        || commitTimestamp < recovery.getMinSkippedTimestamp()) {
      recovery.setMinSkippedTimestamp(commitTimestamp);
    }
    recovery
        .setMaxSkippedTimestamp(Math.max(recovery.getMaxSkippedTimestamp(), commitTimestamp))
        .setSkippedCommandCount(recovery.getSkippedCommandCount() + 1);
  }

  /**
   * Leaves the range as it is while the list has room, since new commands with lower timestamps
   * run. Those in the range are reported as unknown.
   */
  void onReservedCommandSkipped(DecisionKey decision, long commitTimestamp) {
    LedgerRecovery.Builder recovery = recoveries.getLast();
    if (recovery.getSkippedFingerprintsCount() == MAX_SKIPPED_FINGERPRINTS) {
      onCommandSkipped(commitTimestamp);
      return;
    }
    long fingerprint = Restores.computeFingerprint(decision);
    if (!recovery.getSkippedFingerprintsList().contains(fingerprint)) {
      recovery.addSkippedFingerprints(fingerprint);
    }
    recovery.setSkippedCommandCount(recovery.getSkippedCommandCount() + 1);
  }

  /** A recovery ends at its last block, or at a restore that has discarded that block. */
  void onDeliveryApplied(LedgerEntry entry) {
    if (isInProgress()
        && (entry.getSequence() >= recoveries.getLast().getThroughSequence()
            || readRestartEpoch(entry) > getLastEpoch())) {
      recoveries.getLast().setIsComplete(true);
    }
  }

  private static long readRestartEpoch(LedgerEntry entry) {
    try {
      return entry.getBlocksCount() == 0
          ? 0
          : Restores.getRestartEpoch(
              Receipt.parseFrom(entry.getBlocksList().getLast().getReceipt()));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("a recorded receipt is malformed", exception);
    }
  }
}
