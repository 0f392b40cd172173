package dev.fenceline.engine.decision;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.engine.block.MessageWriter;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.retention.AppliedCopies;
import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.EngineRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The outcomes, released attempts and applied parts of the decisions that are not pruned. */
public final class DecisionIndex {
  /** The encoding of an empty outcome, since a row's value must not be empty. */
  private static final byte[] UNDECIDED_ROW =
      DecisionRow.newBuilder()
          .setOutcome(DecisionOutcome.getDefaultInstance())
          .build()
          .toByteArray();

  /** A part can be applied in one block for each of its resources, and each block can be large. */
  private static final int MAX_BLOCKS_PER_READ = 2;

  public final DatedDecisionRows datedRows;
  public final AppliedCopies copies;
  public final DecisionMigration migration;
  public final DecisionTransfer transfer;

  private final NamedDecisionRows namedRows;
  private final WriteBuffer rows;
  private final Retention retention;
  private final ExecutionRules rules;
  private final MessageWriter writer = new MessageWriter();
  private @Nullable Consumer<RowKey> outcomeListener;

  public DecisionIndex(
      ClusterConfig config,
      int group,
      ExecutionRules rules,
      StateReader reader,
      WriteBuffer rows,
      Outbox outbox,
      Retention retention,
      EngineRow state) {
    this.rows = rows;
    this.retention = retention;
    this.rules = rules;
    datedRows = new DatedDecisionRows(config, reader, rows, retention, state.getFirstIndexedDate());
    namedRows = new NamedDecisionRows(rows, retention, state.getDecisionSweep());
    copies = new AppliedCopies(rows, outbox, retention);
    migration =
        new DecisionMigration(
            group,
            rules,
            rows,
            datedRows,
            namedRows,
            copies,
            retention,
            state.getDecisionMigration());
    transfer = new DecisionTransfer(this, rows, namedRows, retention);
  }

  /** Sets the callback that receives the id of each decision whose outcome changes. */
  public void setOutcomeListener(@Nullable Consumer<RowKey> listener) {
    outcomeListener = listener;
  }

  static DecisionRow parseRow(ByteString row) {
    return row.isEmpty()
        ? DecisionRow.getDefaultInstance()
        : KeySpace.parseRow(DecisionRow.parser(), row.toByteArray());
  }

  public static boolean isDecided(DecisionRow row) {
    return row.getOutcome().getKind() != OutcomeKind.OUTCOME_KIND_UNSPECIFIED;
  }

  /** Returns whether the decision can get no new outcome. */
  static boolean isClosed(DecisionRow row) {
    return isDecided(row) || row.getIsOutcomeLost();
  }

  /** Requires the row of an undecided decision. */
  public static void checkOutcomeKnown(DecisionRow row) throws RefusalException {
    if (row.getIsOutcomeLost()) {
      throw new RefusalException(ErrorCode.EFFECTS_LOST, ReasonCode.OUTCOME_LOST_BY_RESTORE);
    }
  }

  /**
   * Keeps an undecided decision from getting a new outcome, for as long as a commit could be
   * retained.
   */
  public void markOutcomeLost(RowKey decisionId) {
    DecisionRow row = getRow(decisionId);
    if (!isDecided(row)) {
      retainCommit(decisionId, RetentionPolicy.UNKNOWN_LEASE_END);
      writeRow(
          decisionId,
          row.toBuilder()
              .setOutcome(row.getOutcome())
              .setIsOutcomeLost(true)
              .build()
              .toByteArray());
    }
  }

  /**
   * Returns whether a row of the home or of a participant shows that the decision has committed.
   */
  static boolean isCommitted(DecisionRow row) {
    return row.getOutcome().getKind() == OutcomeKind.COMMITTED
        || row.getAppliedLocationsCount() > 0
        || row.getIsPartMissing();
  }

  /** Returns the default instance if the decision has no row or is pruned. */
  public DecisionRow getRow(RowKey decisionId) {
    return parseRow(getSerializedRow(decisionId));
  }

  /** Reads the memory that {@link #getRow} needs for these decisions. */
  public void prefetchRows(RowKey[] decisionIds) {
    namedRows.prefetchRows(decisionIds);
  }

  /** Returns whether the group has deleted whatever it had recorded of the decision. */
  public boolean isPruned(DecisionKey decision) {
    return retention.isPruned(decision.getDate())
        && findNamedRow(DecisionIds.createDecisionId(decision)) == null;
  }

  /** Returns the lease end for which a commit and its compensation are retained. */
  public OptionalLong findLastLeaseEnd(RowKey decisionId) {
    NamedDecisionRow row = rules.retainsCommitsByLeaseEnd() ? readNamedRow(decisionId) : null;
    return row != null && row.hasLastLeaseEnd()
        ? OptionalLong.of(row.getLastLeaseEnd())
        : OptionalLong.empty();
  }

  /** Returns the lease end for which every group retains its part of a commit. */
  public OptionalLong findGuaranteedLeaseEnd(RowKey decisionId) {
    NamedDecisionRow row = rules.retainsCommitsByLeaseEnd() ? readNamedRow(decisionId) : null;
    if (row == null || !row.hasLastLeaseEnd()) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        row.hasGuaranteedLeaseEnd() ? row.getGuaranteedLeaseEnd() : row.getLastLeaseEnd());
  }

  /** Lowers the lease end that the home reports for a commit, but keeps its outcome as long. */
  public void limitGuaranteedLeaseEnd(RowKey decisionId, long leaseEnd) {
    if (!DecisionIds.isCompensation(decisionId)
        && leaseEnd < findGuaranteedLeaseEnd(decisionId).orElse(Long.MIN_VALUE)) {
      namedRows.putRow(
          decisionId, readNamedRow(decisionId).toBuilder().setGuaranteedLeaseEnd(leaseEnd).build());
      indexOutcome(decisionId);
    }
  }

  /** Adds a recorded outcome to {@code verdict}, and how long it is retained. */
  public Verdict.Builder addOutcome(
      Verdict.Builder verdict, RowKey decisionId, DecisionOutcome outcome) {
    findGuaranteedLeaseEnd(decisionId).ifPresent(verdict::setLastLeaseEnd);
    DecisionRow row = getRow(decisionId);
    if (row.hasRecordingGroup()) {
      verdict.setRecordingGroup(row.getRecordingGroup());
    }
    return verdict.setOutcome(outcome).setIsLate(row.getIsLate());
  }

  /** Returns the date with which a decision and its compensation leave the retention. */
  public long findRetentionDate(RowKey decisionId) {
    return retention.policy.computeRetentionDate(
        DecisionIds.getDate(decisionId), findLastLeaseEnd(decisionId).orElse(0));
  }

  /**
   * Returns a date such that the decision has never had an outcome, if it has none and that date is
   * not pruned. A row with only an applied part can be younger than the pruning of its outcome.
   */
  public long findOutcomeRetentionDate(RowKey decisionId) {
    long date = DecisionIds.getDate(decisionId);
    long retentionDate = findRetentionDate(decisionId);
    return retentionDate > date
            && rules.extendsDatesOnlyByOutcomes()
            && !isDecided(readOriginalRow(decisionId))
        ? date
        : retentionDate;
  }

  /**
   * Returns the date that an implicit date stands for: the nearest one up to it on which the home
   * and name have a retained outcome, or else the nearest later one. Without such an outcome, it is
   * the date itself. A compensation has the date of its original.
   */
  public long resolveImplicitDate(
      DecisionKey decision, RowKey decisionId, ExecutionRules searchRules) {
    long date = decision.getDate();
    long dateFloor = retention.getDateFloor();
    LongArrayList candidates;
    if (rules.retainsCommitsByLeaseEnd()) {
      candidates =
          datedRows.listCandidateDates(
              decision, Math.min(dateFloor, migration.getNextDate()), rules);
      namedRows.addCandidateDates(decisionId, dateFloor, candidates);
      candidates.sort(null);
    } else if (date < dateFloor) {
      return date;
    } else {
      candidates = datedRows.listCandidateDates(decision, dateFloor, searchRules);
    }

    LongPredicate hasOutcome =
        other -> {
          RowKey id =
              DecisionIds.createDecisionId(
                  decision.toBuilder().setIsCompensation(false).setDate(other).build());
          return isClosed(getRow(id))
              && (other >= dateFloor || other == date || findRetentionDate(id) >= dateFloor);
        };
    if (candidates.isEmpty() || hasOutcome.test(date)) {
      return date;
    }
    for (int index = candidates.size() - 1; index >= 0; index--) {
      if (candidates.getLong(index) < date && hasOutcome.test(candidates.getLong(index))) {
        return candidates.getLong(index);
      }
    }
    for (int index = 0; index < candidates.size(); index++) {
      if (candidates.getLong(index) > date && hasOutcome.test(candidates.getLong(index))) {
        return candidates.getLong(index);
      }
    }
    return date;
  }

  /** Returns the recorded release of an attempt, given the row of its undecided decision. */
  public @Nullable Release findRelease(ParsedAttempt attempt, DecisionRow row) {
    // An attempt can name a later retention date than the row has, and so outlive it.
    byte[] value =
        row.hasOutcome() || attempt.getRetentionDate() > attempt.getDate()
            ? rows.getRow(createReleaseKey(attempt))
            : null;
    return value == null ? null : KeySpace.parseRow(Release.parser(), value);
  }

  /** Requires an undecided decision, and an attempt whose retention date is not pruned. */
  public void recordRelease(ParsedAttempt attempt, RowKey decisionId, byte[] release) {
    DecisionRow row = getRow(decisionId);
    if (row.getAppliedLocationsCount() == 0 && !row.getIsOutcomeLost()) {
      writeRow(decisionId, UNDECIDED_ROW);
    } else if (!row.hasOutcome()) {
      // The home zone has moved on, and this group has a part of the winner.
      appendFields(decisionId, UNDECIDED_ROW);
    }
    rows.putRow(createReleaseKey(attempt), release);
  }

  /** Records that this participant never votes on {@code attempt}, whatever its expiry. */
  public void recordDecline(ParsedAttempt attempt) {
    if (!rules.retainsCommitsByLeaseEnd()) {
      datedRows.putRow(DatedDecisionRows.createDeclineKey(attempt), UNDECIDED_ROW);
      return;
    }
    RowKey decisionId = DecisionIds.createDecisionId(attempt);
    if (!getRow(decisionId).hasOutcome()) {
      appendFields(decisionId, UNDECIDED_ROW);
    }
    rows.putRow(
        createReleaseKey(attempt), Results.createRelease(ReleaseReason.CANCELLED).toByteArray());
  }

  public boolean isDeclined(ParsedAttempt attempt, RowKey decisionId) {
    return (datedRows.hasDate(attempt.getDate())
            && !datedRows.getRow(DatedDecisionRows.createDeclineKey(attempt)).isEmpty())
        || (rules.retainsCommitsByLeaseEnd() && findRelease(attempt, getRow(decisionId)) != null);
  }

  /**
   * Keeps a commit and its compensation until {@code lastLeaseEnd} is past retention. It must
   * precede the commit's outcome and results. Only the first call counts, since it fixes the keys
   * of the copies.
   */
  public void retainCommit(RowKey decisionId, long lastLeaseEnd) {
    if (rules.retainsCommitsByLeaseEnd() && !DecisionIds.isCompensation(decisionId)) {
      NamedDecisionRow row = readNamedRow(decisionId);
      if (!row.hasLastLeaseEnd()) {
        namedRows.putRow(decisionId, row.toBuilder().setLastLeaseEnd(lastLeaseEnd).build());
      }
    }
  }

  /**
   * Keeps a compensation's part in a group that has no part of the original, since a zone has moved
   * or the coordinator is faulty.
   */
  public void retainCompensation(RowKey decisionId, long leaseEnd) {
    NamedDecisionRow row = readNamedRow(decisionId);
    if (!row.hasLastLeaseEnd() && leaseEnd > row.getDate()) {
      namedRows.putRow(decisionId, row.toBuilder().setLastLeaseEnd(leaseEnd).build());
    }
  }

  /** Votes can be counted after any outage, and their caller may still be waiting. */
  public void retainCommit(RowKey decisionId, Verdict verdict) {
    if (verdict.getOutcome().getKind() == OutcomeKind.COMMITTED) {
      long lastLeaseEnd =
          verdict.hasLastLeaseEnd() ? verdict.getLastLeaseEnd() : RetentionPolicy.UNKNOWN_LEASE_END;
      boolean isLate =
          verdict.getOutcome().getIsVoted()
              && DecisionIds.getDate(decisionId) < retention.getMinimumImplicitDate();
      retainCommit(decisionId, Math.max(lastLeaseEnd, isLate ? retention.getTimeSeconds() : 0));
    }
  }

  public void recordOutcome(RowKey decisionId, byte[] outcome) {
    writeRow(decisionId, writer.putBytes(DecisionRow.OUTCOME_FIELD_NUMBER, outcome).takeMessage());
    indexOutcome(decisionId);
  }

  /** Replaces a decision's row, which may have a new outcome. */
  public void putRow(RowKey decisionId, byte[] serializedRow) {
    DecisionRow row = KeySpace.parseRow(DecisionRow.parser(), serializedRow);
    if (isCommitted(row)) {
      retainCommit(decisionId, RetentionPolicy.UNKNOWN_LEASE_END);
    }
    writeRow(decisionId, serializedRow);
    if (isDecided(row)) {
      indexOutcome(decisionId);
    }
  }

  /**
   * Keeps the commit's latest result if its block can be pruned while the decision is retained. Of
   * a result after the first {@link #MAX_BLOCKS_PER_READ}, it keeps what the first result lacks.
   */
  public void copyAppliedIfNeeded(Commit commit, byte[] result) {
    long retentionDate = DecisionIds.getDate(commit.decisionId);
    long retentionStart = retentionDate;
    if (rules.retainsCommitsByLeaseEnd()) {
      NamedDecisionRow row = namedRows.findRow(commit.decisionId);
      if (row == null || !row.hasLastLeaseEnd()) {
        // The commit is imported, or was queued under earlier rules.
        retainCommit(commit.decisionId, RetentionPolicy.UNKNOWN_LEASE_END);
        row = readNamedRow(commit.decisionId);
        namedRows.putRow(commit.decisionId, row);
      }
      retentionDate = namedRows.computeRetentionDate(row);
      retentionStart =
          retention.policy.computeRetentionStart(
              row.getDate(), row.getLastLeaseEnd(), commit.timestamp);
    } else if (!commit.hasLeaseOrigins) {
      return;
    }
    if (commit.appliedLocations.size() >= MAX_BLOCKS_PER_READ
        && !retention.isPruned(retentionDate)) {
      copies.putCopy(
          retentionDate,
          commit.lastLocation,
          commit.putVersions(writer).takeAsField(Result.APPLIED_FIELD_NUMBER));
    } else if (retention.isFutureDate(retentionStart)) {
      copies.putCopy(retentionDate, commit.lastLocation, result);
    }
  }

  /** Records a part whose effects the resources have, although no block of this history does. */
  public void recordCopiedPart(Applied part, long location, boolean isRemainderMissing) {
    RowKey decisionId = DecisionIds.createDecisionId(part.getDecision());
    appendFields(
        decisionId,
        DecisionRow.newBuilder()
            .addAppliedLocations(location)
            .setIsPartMissing(isRemainderMissing)
            .build()
            .toByteArray());
    if (!part.getPart().isEmpty()) {
      copies.putCopy(
          findRetentionDate(decisionId),
          location,
          Result.newBuilder().setApplied(part).build().toByteArray());
    }
  }

  public void recordApplied(Commit commit) {
    NamedDecisionRow row = findNamedRow(commit.decisionId);
    if (row == null && retention.isPruned(DecisionIds.getDate(commit.decisionId))) {
      return;
    }
    LongArrayList locations = commit.appliedLocations;

    byte[] fields =
        writer
            .putNumbers(
                DecisionRow.APPLIED_LOCATIONS_FIELD_NUMBER, locations.elements(), locations.size())
            .takeMessage();
    if (commit.isHome || (row != null && getRow(commit.decisionId).hasOutcome())) {
      appendFields(commit.decisionId, fields);
    } else {
      writeRow(commit.decisionId, fields);
    }
    migration.onCommitApplied(commit, fields);
  }

  /**
   * Also deletes the dates that are pruned since {@code previousPrunedBeforeDate} was the limit.
   */
  public void captureChanges(Checkpoint checkpoint, long previousPrunedBeforeDate) {
    if (rules.retainsCommitsByLeaseEnd()) {
      namedRows.prepareCheckpoint();
    }
    if (retention.getPrunedBeforeDate() > previousPrunedBeforeDate) {
      deletePrunedDates(KeySpace.DECISION, previousPrunedBeforeDate);
      deletePrunedDates(KeySpace.RELEASE, previousPrunedBeforeDate);
      deletePrunedDates(KeySpace.APPLIED_COPY, previousPrunedBeforeDate);
      if (rules.indexesDecisionNames()) {
        deletePrunedDates(KeySpace.DECISION_NAME, previousPrunedBeforeDate);
      }
    }
    rows.captureChanges(checkpoint);
  }

  /** Returns an engine row with the fields that the constructor reads. */
  public EngineRow.Builder captureState() {
    EngineRow.Builder state =
        EngineRow.newBuilder().setFirstIndexedDate(datedRows.names.captureFirstIndexedDate());
    return rules.retainsCommitsByLeaseEnd()
        ? state
            .setDecisionSweep(namedRows.captureState())
            .setDecisionMigration(migration.captureState())
        : state;
  }

  /** Returns the time in Unix seconds from which no date and no block may be pruned yet. */
  public long getPruningLimit() {
    return rules.retainsCommitsByLeaseEnd() ? migration.getNextDate() : Long.MAX_VALUE;
  }

  public void onCheckpointStored(long sequence) {
    rows.onCheckpointStored(sequence);
  }

  private void deletePrunedDates(KeySpace space, long fromDate) {
    rows.deleteRangeAtCheckpoint(
        space.createKey(fromDate), space.createKey(retention.getPrunedBeforeDate()));
  }

  private @Nullable NamedDecisionRow findNamedRow(RowKey decisionId) {
    return rules.retainsCommitsByLeaseEnd() ? namedRows.findRow(decisionId) : null;
  }

  /** Returns the stored row, or else a new one with the content of any dated rows. */
  NamedDecisionRow readNamedRow(RowKey decisionId) {
    NamedDecisionRow row = namedRows.findRow(decisionId);
    return row == null ? migration.convertRows(decisionId) : row;
  }

  /** Returns the row of a decision, or of the original if it is a compensation. */
  private DecisionRow readOriginalRow(RowKey decisionId) {
    return parseRow(readNamedRow(decisionId).getDecision());
  }

  private ByteString getSerializedRow(RowKey decisionId) {
    NamedDecisionRow row = findNamedRow(decisionId);
    if (row == null) {
      return datedRows.getRow(decisionId);
    }
    return DecisionIds.isCompensation(decisionId) ? row.getCompensation() : row.getDecision();
  }

  /** Concatenating two protobuf encodings merges their fields. */
  private void appendFields(RowKey decisionId, byte[] fields) {
    ByteString prefix = getSerializedRow(decisionId);
    byte[] value = new byte[prefix.size() + fields.length];
    prefix.copyTo(value, 0);
    System.arraycopy(fields, 0, value, prefix.size(), fields.length);
    writeRow(decisionId, value);
  }

  private void writeRow(RowKey decisionId, byte[] value) {
    if (!rules.retainsCommitsByLeaseEnd()) {
      datedRows.putRow(decisionId, value);
      return;
    }
    NamedDecisionRow.Builder row = readNamedRow(decisionId).toBuilder();
    ByteString bytes = UnsafeByteOperations.unsafeWrap(value);
    namedRows.putRow(
        decisionId,
        (DecisionIds.isCompensation(decisionId)
                ? row.setCompensation(bytes)
                : row.setDecision(bytes))
            .build());
  }

  private void indexOutcome(RowKey decisionId) {
    if (!rules.retainsCommitsByLeaseEnd()) {
      datedRows.names.addOutcome(decisionId);
    } else if (outcomeListener != null) {
      outcomeListener.accept(decisionId);
    }
  }

  private static RowKey createReleaseKey(ParsedAttempt attempt) {
    return new RowKey(
        KeySpace.RELEASE
            .startKey(attempt.getRetentionDate(), Digests.SIZE)
            .put(attempt.id().toByteArray())
            .array());
  }
}
