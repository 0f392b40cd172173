package dev.fenceline.engine.group;

import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CommandClaim;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandReportOrBuilder;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailoverStateOrBuilder;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps what consumers report about commands, for as long as the blocks of their commits. */
public final class CommandReports {
  private static final int BRANCH_PREFIX_BYTES = 16;
  private static final Set<CommandState> REPORTABLE_STATES =
      Set.of(
          CommandState.COMMAND_EXECUTED,
          CommandState.COMMAND_REFUSED,
          CommandState.COMMAND_FAILED,
          CommandState.COMMAND_UNKNOWN);

  final WriteBuffer rows;
  private final GroupState group;

  CommandReports(GroupState group, WriteBuffer rows) {
    this.group = group;
    this.rows = rows;
  }

  static void checkReports(List<CommandReport> reports) throws RefusalException {
    for (int index = 0; index < reports.size(); index++) {
      CommandReport report = reports.get(index);
      if (report.getBranchId().size() < BRANCH_PREFIX_BYTES
          || report.getCommitTimestamp() <= 0
          || Integer.compareUnsigned(report.getEffectIndex(), Short.MAX_VALUE) > 0
          || !REPORTABLE_STATES.contains(report.getState())) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT, ReasonCode.COMMAND_REPORT_INVALID, index);
      }
    }
  }

  /**
   * The first definite report stays. One for a timestamp that no retained commit has is ignored.
   */
  void addReport(Principal sender, CommandReport report) {
    group.budget.addCost(BlockBudget.PAGE_COST);
    if (!isRetained(report)) {
      return;
    }
    CommandReport stored = findReport(report);
    if (stored == null
        || (stored.getState() == CommandState.COMMAND_UNKNOWN
            && report.getState() != CommandState.COMMAND_UNKNOWN)) {
      rows.putRow(
          createKey(report),
          CommandReport.newBuilder()
              .setState(report.getState())
              .setResult(report.getResult())
              .setConsumer(sender.index())
              .build()
              .toByteArray());
    }
  }

  /**
   * Claims {@code command} unless it has a row, and returns the {@code claimant_id} that then holds
   * it, or nothing if it has a report or can have no row. Until the report, its row has {@code
   * COMMAND_PENDING}.
   */
  OptionalInt claimCommand(FailoverStateOrBuilder state, CommandClaim claim) {
    group.budget.addCost(BlockBudget.PAGE_COST);
    CommandReport command = claim.getCommand();
    if (!isRetained(command)) {
      return OptionalInt.empty();
    }
    CommandReport stored = findRow(command);
    if (stored == null) {
      stored = createClaim(state);
      rows.putRow(createKey(command), stored.toByteArray());
    }
    return stored.getState() == CommandState.COMMAND_PENDING
        ? OptionalInt.of(stored.getConsumer())
        : OptionalInt.empty();
  }

  void deleteClaim(FailoverStateOrBuilder state, CommandReport command) {
    group.budget.addCost(BlockBudget.PAGE_COST);
    if (isRetained(command) && createClaim(state).equals(findRow(command))) {
      rows.deleteRow(createKey(command));
    }
  }

  private static CommandReport createClaim(FailoverStateOrBuilder state) {
    return CommandReport.newBuilder()
        .setState(CommandState.COMMAND_PENDING)
        .setConsumer(state.getClaimantId())
        .build();
  }

  /**
   * Lists the commands on {@code resource} that an application consumer answers for.
   *
   * @param sequence the block that applied them, or 0 if a restore has reinstated them
   */
  public List<CommandReport> listReports(Applied applied, String resource, long sequence) {
    List<CommandReport> reports = new ArrayList<>();
    for (var cursor = new EffectCursor(applied.getPart().toByteArray()); cursor.advance(); ) {
      if (cursor.getOperation() != EffectCursor.EXTERNAL_COMMAND
          || applied.getVersions(cursor.getIndex()) == 0
          || !cursor.getResource().equals(resource)) {
        continue;
      }
      CommandReport.Builder report =
          CommandReport.newBuilder()
              .setCommitTimestamp(applied.getCommitTimestamp())
              .setBranchId(applied.getBranchId())
              .setEffectIndex(cursor.getIndex())
              .setCommand(cursor.getText());
      CommandReport stored = isExpired(report) ? null : findReport(report);
      if (stored != null) {
        reports.add(report.mergeFrom(stored).build());
      } else if (group.sharedConsumers.mayHaveExecutor()) {
        inferState(report, sequence)
            .ifPresent(state -> reports.add(report.setState(state).build()));
      }
    }
    return reports;
  }

  /** Returns nothing if the simulated ledger answers for the command. */
  private Optional<CommandState> inferState(CommandReportOrBuilder command, long sequence) {
    SharedConsumers consumers = group.sharedConsumers;
    if (isExpired(command)) {
      return consumers.listApplications().isEmpty()
          ? Optional.empty()
          : Optional.of(CommandState.COMMAND_EXPIRED);
    }
    long maxRestoredTimestamp = consumers.getMaxRestoredTimestamp();
    if (sequence == 0 || command.getCommitTimestamp() <= maxRestoredTimestamp) {
      // Its report may have been in the lost history.
      return Optional.of(CommandState.COMMAND_UNKNOWN);
    }
    CommandReport claim = findRow(command);
    if (claim != null && consumers.findClaimant(claim.getConsumer()).isEmpty()) {
      // The epoch that has claimed it is over.
      return Optional.of(CommandState.COMMAND_UNKNOWN);
    }
    boolean awaitsBound =
        group.rules.replicatesConsumerRoles()
            && group.restores.getRestartEpoch() > 0
            && maxRestoredTimestamp == 0;
    if (awaitsBound || sequence > consumers.findPassedSequence()) {
      return Optional.of(CommandState.COMMAND_PENDING);
    }
    return consumers.isLedgerBlock(sequence)
        ? Optional.empty()
        : Optional.of(CommandState.COMMAND_UNKNOWN);
  }

  /** Returns how far below the hybrid clock a reserved or queued commit's reports can be. */
  long computeApplyLagUs() {
    if (!group.rules.retainsReportsOfQueuedCommits()) {
      return 0;
    }
    long lowestTimestamp =
        group.reservations.listAttempts().stream()
            .mapToLong(ReservedAttempt::proposedTimestamp)
            .reduce(group.commitOrder.findLowestQueuedTimestamp(), Math::min);
    return Math.max(0, group.clock.getTimestamp() - (lowestTimestamp - 1));
  }

  /** Deletes the reports that have expired since {@code previousTimestamp} was the limit. */
  void pruneRows(long previousTimestamp) {
    long prunedTimestamp = group.retention.getPrunedReportTimestamp();
    if (prunedTimestamp > previousTimestamp) {
      rows.deleteRangeAtCheckpoint(
          KeySpace.COMMAND_REPORT.createKey(previousTimestamp),
          KeySpace.COMMAND_REPORT.createKey(prunedTimestamp + 1));
    }
  }

  private boolean isExpired(CommandReportOrBuilder report) {
    return report.getCommitTimestamp() <= group.retention.getPrunedReportTimestamp();
  }

  private boolean isRetained(CommandReport report) {
    return !isExpired(report) && report.getCommitTimestamp() <= group.clock.getTimestamp();
  }

  private @Nullable CommandReport findReport(CommandReportOrBuilder command) {
    CommandReport stored = findRow(command);
    return stored == null || stored.getState() == CommandState.COMMAND_PENDING ? null : stored;
  }

  private @Nullable CommandReport findRow(CommandReportOrBuilder report) {
    byte[] value = rows.getRow(createKey(report));
    return value == null ? null : KeySpace.parseRow(CommandReport.parser(), value);
  }

  private static RowKey createKey(CommandReportOrBuilder report) {
    return new RowKey(
        KeySpace.COMMAND_REPORT
            .startKey(report.getCommitTimestamp(), BRANCH_PREFIX_BYTES + Short.BYTES)
            .put(report.getBranchId().substring(0, BRANCH_PREFIX_BYTES).toByteArray())
            .putShort((short) report.getEffectIndex())
            .array());
  }
}
