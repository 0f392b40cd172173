package dev.fenceline.engine.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import dev.fenceline.protocol.wire.ZoneDecision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads and merges the outcomes that a zone move copies. Releases and applied parts stay. */
public final class DecisionTransfer {
  /**
   * A stored row.
   *
   * @param decision never a compensation; null if the row is pruned or has no decision
   * @param row null for a dated row, which {@link #readRow} converts
   */
  public record Entry(RowKey key, @Nullable DecisionKey decision, @Nullable NamedDecisionRow row) {
    public ByteString getNextKey() {
      return ByteString.copyFrom(Arrays.copyOf(key.getBytes(), key.getBytes().length + 1));
    }
  }

  private final DecisionIndex index;
  private final WriteBuffer rows;
  private final NamedDecisionRows namedRows;
  private final Retention retention;

  DecisionTransfer(
      DecisionIndex index, WriteBuffer rows, NamedDecisionRows namedRows, Retention retention) {
    this.index = index;
    this.rows = rows;
    this.namedRows = namedRows;
    this.retention = retention;
  }

  public NamedDecisionRow readRow(DecisionKey decision) {
    return index.readNamedRow(DecisionIds.createDecisionId(decision));
  }

  /** Lists the rows of earlier rules from {@code fromKey} on, of any zone. */
  public List<Entry> listDatedRows(byte[] fromKey, int limit) {
    byte[] firstKey = KeySpace.DECISION.createKey(retention.getPrunedBeforeDate());
    return rows
        .readPage(
            selectHigher(fromKey, firstKey), KeySpace.DECISION.createKey(Long.MAX_VALUE), limit)
        .keySet()
        .stream()
        .map(
            key ->
                new Entry(
                    key,
                    DatedDecisionRows.isDeclineKey(key)
                        ? null
                        : DecisionIds.parseDecision(key).toBuilder().clearIsCompensation().build(),
                    null))
        .toList();
  }

  /** Lists the rows from {@code fromKey} on, of any zone. */
  public List<Entry> listNamedRows(byte[] fromKey, int limit) {
    return listNamedRows(
        KeySpace.NAMED_DECISION.createKey(0),
        KeySpace.NAMED_DECISION.createEndKey(),
        fromKey,
        limit);
  }

  /** Lists the rows from {@code fromKey} on. For all zones of a terminal, it lists every row. */
  public List<Entry> listNamedRows(ZoneMove move, byte[] fromKey, int limit) {
    if (move.selectsAllZones()) {
      return listNamedRows(fromKey, limit);
    }
    DecisionKey home = DecisionKey.newBuilder().setHome(move.selector()).build();
    byte[] firstKey = DecisionIds.createNameKey(DecisionIds.createDecisionId(home)).getBytes();
    byte[] endKey = Arrays.copyOf(firstKey, firstKey.length + 1);
    endKey[firstKey.length] = (byte) 0xff;
    return listNamedRows(firstKey, endKey, fromKey, limit);
  }

  private List<Entry> listNamedRows(byte[] firstKey, byte[] endKey, byte[] fromKey, int limit) {
    namedRows.flushRows();
    List<Entry> entries = new ArrayList<>();
    rows.readPage(selectHigher(fromKey, firstKey), endKey, limit)
        .forEach(
            (key, value) -> {
              NamedDecisionRow row = KeySpace.parseRow(NamedDecisionRow.parser(), value);
              boolean isPruned = retention.isPruned(namedRows.computeRetentionDate(row));
              entries.add(
                  new Entry(
                      key, isPruned ? null : DecisionIds.parseNameKey(key, row.getDate()), row));
            });
    return entries;
  }

  /** Returns null if {@code row} has no outcome. */
  public static @Nullable ZoneDecision createRecord(
      DecisionKey decision, NamedDecisionRow row, int group) {
    ZoneDecision.Builder record = describeRow(decision, row, group);
    return isClosed(record) ? record.build() : null;
  }

  /** Returns whether {@code record} has an outcome, or declares that it is lost. */
  public static boolean isClosed(ZoneDecision.Builder record) {
    return record.hasOriginal() || record.hasCompensation() || record.getIsOutcomeLost();
  }

  public static ZoneDecision.Builder describeRow(
      DecisionKey decision, NamedDecisionRow row, int group) {
    ZoneDecision.Builder record = ZoneDecision.newBuilder().setDecision(decision);
    findOutcome(row.getDecision(), group).ifPresent(record::setOriginal);
    findOutcome(row.getCompensation(), group).ifPresent(record::setCompensation);
    if (row.hasLastLeaseEnd()) {
      record.setLastLeaseEnd(row.getLastLeaseEnd());
    }
    if (row.hasGuaranteedLeaseEnd()) {
      record.setGuaranteedLeaseEnd(row.getGuaranteedLeaseEnd());
    }
    return record.setIsOutcomeLost(DecisionIndex.parseRow(row.getDecision()).getIsOutcomeLost());
  }

  /** Adds the outcomes to whatever this group has recorded as a participant or an earlier home. */
  public void mergeRecord(ZoneDecision record, int moveId, int group) {
    RowKey decisionId = DecisionIds.createDecisionId(record.getDecision());
    NamedDecisionRow old = index.readNamedRow(decisionId);
    NamedDecisionRow.Builder row = old.toBuilder();
    if (record.hasOriginal()) {
      row.setDecision(mergeOutcome(old.getDecision(), record.getOriginal(), moveId, group));
    }
    if (record.hasCompensation()) {
      row.setCompensation(
          mergeOutcome(old.getCompensation(), record.getCompensation(), moveId, group));
    }
    if (record.hasLastLeaseEnd()) {
      long leaseEnd = record.getLastLeaseEnd();
      row.setLastLeaseEnd(
          old.hasLastLeaseEnd() ? Math.max(leaseEnd, old.getLastLeaseEnd()) : leaseEnd);
      if (record.hasGuaranteedLeaseEnd() || row.getLastLeaseEnd() != leaseEnd) {
        row.setGuaranteedLeaseEnd(
            record.hasGuaranteedLeaseEnd() ? record.getGuaranteedLeaseEnd() : leaseEnd);
      }
    }
    NamedDecisionRow merged = row.build();
    extendCopies(old, namedRows.computeRetentionDate(merged));
    namedRows.putRow(decisionId, merged);
    if (record.getIsOutcomeLost()) {
      index.markOutcomeLost(decisionId);
    }
  }

  /** Deletes the outcomes of {@code row} that a move with a matching id has copied. */
  public void deleteOutcomes(
      DecisionKey decision, NamedDecisionRow row, IntPredicate isDeletedMove) {
    NamedDecisionRow cleared =
        row.toBuilder()
            .setDecision(deleteOutcome(row.getDecision(), isDeletedMove))
            .setCompensation(deleteOutcome(row.getCompensation(), isDeletedMove))
            .build();
    if (!cleared.equals(row)) {
      // An earlier deletion may have changed the dates that a primary row lists.
      NamedDecisionRow current = readRow(decision);
      namedRows.putRow(
          DecisionIds.createDecisionId(decision),
          current.toBuilder()
              .setDecision(cleared.getDecision())
              .setCompensation(cleared.getCompensation())
              .build());
    }
  }

  /** The retention date is part of the keys of a part's copies. */
  private void extendCopies(NamedDecisionRow row, long newRetentionDate) {
    long retentionDate = namedRows.computeRetentionDate(row);
    if (retentionDate != newRetentionDate && !retention.isPruned(retentionDate)) {
      for (ByteString decision : List.of(row.getDecision(), row.getCompensation())) {
        for (long location : DecisionIndex.parseRow(decision).getAppliedLocationsList()) {
          index.copies.extendCopy(retentionDate, newRetentionDate, location);
        }
      }
    }
  }

  private static Optional<ZoneDecision.Outcome> findOutcome(ByteString serializedRow, int group) {
    DecisionRow row = DecisionIndex.parseRow(serializedRow);
    return DecisionIndex.isDecided(row)
        ? Optional.of(
            ZoneDecision.Outcome.newBuilder()
                .setOutcome(row.getOutcome())
                .setIsLate(row.getIsLate())
                .setRecordingGroup(row.hasRecordingGroup() ? row.getRecordingGroup() : group)
                .build())
        : Optional.empty();
  }

  private static ByteString mergeOutcome(
      ByteString serializedRow, ZoneDecision.Outcome outcome, int moveId, int group) {
    DecisionRow old = DecisionIndex.parseRow(serializedRow);
    if (old.getOutcome().equals(outcome.getOutcome())) {
      // This group may still have to answer a Resolve with it, so no cancellation may delete it.
      return serializedRow;
    }
    DecisionRow.Builder row =
        old.toBuilder()
            .setOutcome(outcome.getOutcome())
            .setIsLate(outcome.getIsLate())
            .setImportMoveId(moveId)
            .clearRecordingGroup();
    if (outcome.getRecordingGroup() != group) {
      row.setRecordingGroup(outcome.getRecordingGroup());
    }
    return row.build().toByteString();
  }

  private static ByteString deleteOutcome(ByteString serializedRow, IntPredicate isDeletedMove) {
    DecisionRow row = DecisionIndex.parseRow(serializedRow);
    return row.getImportMoveId() != 0 && isDeletedMove.test(row.getImportMoveId())
        ? row.toBuilder()
            .setOutcome(DecisionOutcome.getDefaultInstance())
            .clearImportMoveId()
            .clearRecordingGroup()
            .build()
            .toByteString()
        : serializedRow;
  }

  private static byte[] selectHigher(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) > 0 ? first : second;
  }
}
