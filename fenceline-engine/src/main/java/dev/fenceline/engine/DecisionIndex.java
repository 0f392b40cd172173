package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Result;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The outcomes, released attempts and applied parts of the decisions that are not pruned. */
final class DecisionIndex {
  /** The encoding of an empty outcome, since a row's value must not be empty. */
  private static final byte[] UNDECIDED_ROW =
      DecisionRow.newBuilder()
          .setOutcome(DecisionOutcome.getDefaultInstance())
          .build()
          .toByteArray();

  /** No serialized decision key starts with a zero byte. */
  private static final ByteString DECLINE_KEY_PREFIX = ByteString.copyFrom(new byte[1]);

  /** A part can be applied in one block for each of its resources, and each block can be large. */
  private static final int MAX_BLOCKS_PER_READ = 2;

  final DecisionNameIndex names;

  private final WriteBuffer rows;
  private final DecisionFilter filter;
  private final DecisionDates dates;
  private final Retention retention;
  private final MessageWriter writer = new MessageWriter();

  DecisionIndex(
      ClusterConfig config,
      StateReader reader,
      WriteBuffer rows,
      Retention retention,
      long firstIndexedDate) {
    this.rows = rows;
    this.filter = new DecisionFilter(reader);
    this.dates = new DecisionDates(reader, retention);
    this.names = new DecisionNameIndex(config, rows, dates, firstIndexedDate);
    this.retention = retention;
  }

  /** Returns the key of a valid decision's row, which also identifies the decision in memory. */
  static RowKey createDecisionId(DecisionKey decision) {
    return createDecisionId(decision.getDate(), decision.toByteString());
  }

  static RowKey createDecisionId(ParsedAttempt attempt) {
    return createDecisionId(attempt.getDate(), attempt.getSerializedDecision());
  }

  private static RowKey createDecisionId(long date, ByteString serializedDecision) {
    byte[] key = KeySpace.DECISION.startKey(date, serializedDecision.size()).array();
    serializedDecision.copyTo(key, key.length - serializedDecision.size());
    return new RowKey(key);
  }

  static DecisionKey parseDecision(RowKey decisionId) {
    byte[] key = decisionId.getBytes();
    return KeySpace.parseRow(
        DecisionKey.parser(), Arrays.copyOfRange(key, 1 + Long.BYTES, key.length));
  }

  static boolean isDecided(DecisionRow row) {
    return row.getOutcome().getKind() != OutcomeKind.OUTCOME_KIND_UNSPECIFIED;
  }

  /** Returns the default instance if the decision has no row or is pruned. */
  DecisionRow getRow(RowKey decisionId) {
    byte[] value =
        isPruned(decisionId) || !filter.mayContain(decisionId) ? null : rows.getRow(decisionId);
    return value == null
        ? DecisionRow.getDefaultInstance()
        : KeySpace.parseRow(DecisionRow.parser(), value);
  }

  /**
   * Returns the date that an implicit date stands for: the nearest retained one up to it on which
   * the home and name have an outcome, or else the nearest later one. Without an outcome, or if it
   * is past retention, it is the date itself. A compensation has the date of its original.
   */
  long resolveImplicitDate(DecisionKey decision, ExecutionRules rules) {
    long date = decision.getDate();
    DecisionKey.Builder original = decision.toBuilder().setIsCompensation(false);
    LongPredicate hasOutcome =
        other -> isDecided(getRow(createDecisionId(original.setDate(other).build())));
    if (date < retention.getDateFloor() || hasOutcome.test(date)) {
      return date;
    }
    LongArrayList candidates =
        rules.indexesDecisionNames()
            ? names.listCandidateDates(decision, retention.getDateFloor())
            : dates.listNearDates(date);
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

  /** Reads the memory that {@link #getRow} needs for new decisions. */
  void prefetchDecisions(List<RowKey> decisionIds) {
    filter.prefetchDecisions(decisionIds);
  }

  /** Returns the recorded release of an attempt, given the row of its undecided decision. */
  @Nullable Release findRelease(ParsedAttempt attempt, DecisionRow row) {
    byte[] value = row.hasOutcome() ? rows.getRow(createReleaseKey(attempt)) : null;
    return value == null ? null : KeySpace.parseRow(Release.parser(), value);
  }

  /** Requires an undecided decision that is not pruned. */
  void recordRelease(ParsedAttempt attempt, RowKey decisionId, byte[] release) {
    writeRow(decisionId, UNDECIDED_ROW);
    rows.putRow(createReleaseKey(attempt), release);
  }

  /** Records that this participant never votes on {@code attempt}, whatever its expiry. */
  void recordDecline(ParsedAttempt attempt) {
    writeRow(createDeclineKey(attempt), UNDECIDED_ROW);
  }

  boolean isDeclined(ParsedAttempt attempt) {
    return getRow(createDeclineKey(attempt)).hasOutcome();
  }

  /** The row is among the decisions, so that their filter answers most lookups. */
  private static RowKey createDeclineKey(ParsedAttempt attempt) {
    return createDecisionId(attempt.getDate(), DECLINE_KEY_PREFIX.concat(attempt.id()));
  }

  void recordOutcome(RowKey decisionId, byte[] outcome) {
    writeRow(decisionId, writer.putBytes(DecisionRow.OUTCOME_FIELD_NUMBER, outcome).takeMessage());
    names.addOutcome(decisionId);
  }

  /** Replaces a decision's row, which may have a new outcome. */
  void putRow(RowKey decisionId, byte[] row) {
    writeRow(decisionId, row);
    if (isDecided(KeySpace.parseRow(DecisionRow.parser(), row))) {
      names.addOutcome(decisionId);
    }
  }

  /**
   * Keeps the commit's latest result if its block can be pruned while the decision is retained. Of
   * a result after the first {@link #MAX_BLOCKS_PER_READ}, it keeps what the first result lacks.
   */
  void copyAppliedIfNeeded(Commit commit, byte[] result) {
    long date = KeySpace.getNumber(commit.decisionId.getBytes());
    if (!commit.hasLeaseOrigins) {
      return;
    }
    if (commit.appliedLocations.size() >= MAX_BLOCKS_PER_READ && !retention.isPruned(date)) {
      rows.putRow(
          createCopyKey(date, commit.lastLocation),
          commit.putVersions(writer).takeAsField(Result.APPLIED_FIELD_NUMBER));
    } else if (retention.isFutureDate(date)) {
      rows.putRow(createCopyKey(date, commit.lastLocation), result);
    }
  }

  @Nullable Applied findAppliedCopy(long date, long location) {
    byte[] result = rows.getRow(createCopyKey(date, location));
    return result == null ? null : KeySpace.parseRow(Result.parser(), result).getApplied();
  }

  void recordApplied(Commit commit) {
    if (isPruned(commit.decisionId)) {
      return;
    }
    LongArrayList locations = commit.appliedLocations;
    byte[] suffix =
        writer
            .putNumbers(
                DecisionRow.APPLIED_LOCATIONS_FIELD_NUMBER, locations.elements(), locations.size())
            .takeMessage();
    byte[] prefix = commit.isHome ? rows.getRow(commit.decisionId) : null;
    if (prefix == null) {
      writeRow(commit.decisionId, suffix);
    } else {
      // Concatenating two protobuf encodings merges their fields.
      rows.putRow(
          commit.decisionId,
          ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array());
    }
  }

  void captureChanges(Checkpoint checkpoint) {
    rows.captureChanges(checkpoint);
  }

  void onCheckpointStored(long sequence) {
    rows.onCheckpointStored(sequence);
  }

  private boolean isPruned(RowKey decisionId) {
    return retention.isPruned(KeySpace.getNumber(decisionId.getBytes()));
  }

  private void writeRow(RowKey decisionId, byte[] value) {
    filter.addDecision(decisionId);
    dates.addDate(KeySpace.getNumber(decisionId.getBytes()));
    rows.putRow(decisionId, value);
  }

  private static RowKey createCopyKey(long date, long location) {
    return new RowKey(KeySpace.APPLIED_COPY.startKey(date, Long.BYTES).putLong(location).array());
  }

  private static RowKey createReleaseKey(ParsedAttempt attempt) {
    long date = attempt.getDate();
    return new RowKey(
        KeySpace.RELEASE.startKey(date, Digests.SIZE).put(attempt.id().toByteArray()).array());
  }
}
