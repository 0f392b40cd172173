package dev.fenceline.engine.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.retention.AppliedCopies;
import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionMigrationState;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Result;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * After the switch to rules version 4, moves each earlier commit to {@link NamedDecisionRows} and
 * copies its results. No group knows the other groups' leases of such a commit, so all keep it for
 * the longest time. The migration goes by date, and pruning stays behind it.
 */
public final class DecisionMigration {
  public static final int MAX_ROWS_PER_STEP = 256;
  private static final int MAX_BLOCK_BYTES_PER_STEP = 8 << 20;

  /** Rules version 4 assumes that all groups switch within the retention divided by this. */
  private static final int MAX_SWITCH_LAG_DIVISOR = 2;

  private final int group;
  private final ExecutionRules rules;
  private final WriteBuffer rows;
  private final DatedDecisionRows datedRows;
  private final NamedDecisionRows namedRows;
  private final AppliedCopies copies;
  private final Retention retention;
  private final DecisionMigrationState.Builder state;
  private long blockByteCount;

  DecisionMigration(
      int group,
      ExecutionRules rules,
      WriteBuffer rows,
      DatedDecisionRows datedRows,
      NamedDecisionRows namedRows,
      AppliedCopies copies,
      Retention retention,
      DecisionMigrationState state) {
    this.group = group;
    this.rules = rules;
    this.rows = rows;
    this.datedRows = datedRows;
    this.namedRows = namedRows;
    this.copies = copies;
    this.retention = retention;
    this.state = state.toBuilder();
  }

  /** Must precede each block of rules version 4. */
  public void startBlock(long sequence, long timeMs, BooleanSupplier mayHavePartlyAppliedCommit) {
    if (state.getFirstSequence() == 0) {
      state
          .setFirstSequence(sequence)
          .setFirstTime(timeMs / 1000)
          .setIsComplete(datedRows.isEmpty() && !mayHavePartlyAppliedCommit.getAsBoolean());
    }
  }

  public boolean isComplete() {
    return state.getIsComplete();
  }

  /** Returns the first date that may have a commit left to move. */
  long getNextDate() {
    if (isComplete()) {
      return Long.MAX_VALUE;
    }
    long date = KeySpace.getNumber(getNextKey());
    // After the last row, a partly applied commit of any date is left, whose results have no copy.
    return date == Long.MAX_VALUE && rules.holdsPruningForPartlyAppliedCommits() ? 0 : date;
  }

  /** Returns the named row that the dated rows of a decision amount to, without storing it. */
  NamedDecisionRow convertRows(RowKey decisionId) {
    long date = DecisionIds.getDate(decisionId);
    NamedDecisionRow.Builder row = NamedDecisionRow.newBuilder().setDate(date);
    if (datedRows.hasDate(date)) {
      DecisionKey.Builder key = DecisionIds.parseDecision(decisionId).toBuilder();
      row.setDecision(
              datedRows.getRow(DecisionIds.createDecisionId(key.setIsCompensation(false).build())))
          .setCompensation(
              datedRows.getRow(DecisionIds.createDecisionId(key.setIsCompensation(true).build())));
      DecisionRow decision = DecisionIndex.parseRow(row.getDecision());
      if (DecisionIndex.isCommitted(decision)) {
        row.setLastLeaseEnd(RetentionPolicy.UNKNOWN_LEASE_END);
      }
      if (mayBePrunedAtSwitch(date, decision.getOutcome())) {
        row.setGuaranteedLeaseEnd(0);
      }
    }
    return row.build();
  }

  /**
   * Earlier rules prune a commit's blocks by their time, before they prune its date. Another group
   * can switch at any later time.
   */
  private boolean mayBePrunedAtSwitch(long date, DecisionOutcome outcome) {
    long retentionSeconds = retention.policy.retentionSeconds();
    if (rules.reportsCommonRetention()
        && outcome.getBranch().getPartsList().stream().anyMatch(part -> part.getGroup() != group)) {
      return true;
    }
    return outcome.getKind() == OutcomeKind.COMMITTED
        && retention.policy.computeRetentionStart(date, 0, outcome.getCommitTimestamp())
                + retentionSeconds
            <= state.getFirstTime() + retentionSeconds / MAX_SWITCH_LAG_DIVISOR;
  }

  /** Makes a later step copy the results of a commit that was partly applied at the switch. */
  void onCommitApplied(Commit commit, byte[] datedRow) {
    if (Outbox.getSequence(commit.appliedLocations.getLong(0)) < state.getFirstSequence()
        && !retention.isPruned(DecisionIds.getDate(commit.decisionId))) {
      // The decision's named row hides this one from every reader.
      datedRows.putRow(commit.decisionId, datedRow);
      if (Arrays.compareUnsigned(commit.decisionId.getBytes(), getNextKey()) < 0) {
        state.setNextKey(ByteString.copyFrom(commit.decisionId.getBytes()));
      }
      if (rules.resumesMigrationForLastResults()) {
        // A step of this block has seen the commit neither in the backlog nor in its row.
        state.setIsComplete(false);
      }
    }
  }

  /** Moves the commits among the next rows, and returns the cost for the {@link BlockBudget}. */
  public long executeStep(BooleanSupplier mayHavePartlyAppliedCommit) {
    if (isComplete()) {
      return 0;
    }
    byte[] endKey = KeySpace.DECISION.createKey(Long.MAX_VALUE);
    NavigableMap<RowKey, byte[]> page = rows.readPage(getNextKey(), endKey, MAX_ROWS_PER_STEP + 1);
    blockByteCount = 0;
    for (int count = 0;
        count < MAX_ROWS_PER_STEP && blockByteCount < MAX_BLOCK_BYTES_PER_STEP && !page.isEmpty();
        count++) {
      RowKey key = page.pollFirstEntry().getKey();
      if (!DatedDecisionRows.isDeclineKey(key)) {
        migrateDecision(key);
      }
    }
    state
        .setNextKey(ByteString.copyFrom(page.isEmpty() ? endKey : page.firstKey().getBytes()))
        .setIsComplete(page.isEmpty() && !mayHavePartlyAppliedCommit.getAsBoolean());
    return Math.max(blockByteCount, MAX_BLOCK_BYTES_PER_STEP);
  }

  DecisionMigrationState captureState() {
    return state.build();
  }

  private byte[] getNextKey() {
    return state.getNextKey().isEmpty()
        ? KeySpace.DECISION.createKey(retention.getPrunedBeforeDate())
        : state.getNextKey().toByteArray();
  }

  private void migrateDecision(RowKey decisionId) {
    NamedDecisionRow row =
        Objects.requireNonNullElseGet(namedRows.findRow(decisionId), () -> convertRows(decisionId));
    long retentionDate = namedRows.computeRetentionDate(row);
    if (retentionDate == row.getDate()) {
      return;
    }
    namedRows.putRow(decisionId, row);
    for (ByteString decision : List.of(row.getDecision(), row.getCompensation())) {
      for (long location : DecisionIndex.parseRow(decision).getAppliedLocationsList()) {
        Applied applied =
            copies.findApplied(
                row.getDate(), retentionDate, location, byteCount -> blockByteCount += byteCount);
        if (applied != null) {
          copies.putCopy(
              retentionDate,
              location,
              Result.newBuilder().setApplied(applied).build().toByteArray());
        }
      }
    }
  }
}
