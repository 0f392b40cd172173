package dev.fenceline.engine;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The outcomes, released attempts and applied parts of the decisions that are not pruned. */
final class DecisionIndex {
  /** The encoding of an empty outcome, since a row's value must not be empty. */
  private static final byte[] UNDECIDED_ROW =
      DecisionRow.newBuilder()
          .setOutcome(DecisionOutcome.getDefaultInstance())
          .build()
          .toByteArray();

  private final WriteBuffer rows;
  private final DecisionFilter filter;
  private final Retention retention;

  DecisionIndex(StateReader reader, Retention retention) {
    this.rows = new WriteBuffer(reader);
    this.filter = new DecisionFilter(reader);
    this.retention = retention;
  }

  /** Returns the key of a valid decision's row, which also identifies the decision in memory. */
  static RowKey createDecisionId(DecisionKey decision) {
    byte[] home = decision.getHome().getBytes(StandardCharsets.UTF_8);
    byte[] name = decision.getName().getBytes(StandardCharsets.UTF_8);
    return new RowKey(
        KeySpace.DECISION
            .startKey(decision.getDate(), 2 + home.length + name.length)
            .put((byte) (decision.getIsCompensation() ? 1 : 0))
            .put((byte) home.length)
            .put(home)
            .put(name)
            .array());
  }

  static boolean isDecided(DecisionRow row) {
    return row.getOutcome().getKind() != OutcomeKind.OUTCOME_KIND_UNSPECIFIED;
  }

  /** Returns the default instance if the decision has no row or is pruned. */
  DecisionRow getRow(DecisionKey decision, RowKey decisionId) {
    byte[] value =
        retention.isPruned(decision.getDate()) || !filter.mayContain(decision.getDate(), decisionId)
            ? null
            : rows.getRow(decisionId);
    return value == null
        ? DecisionRow.getDefaultInstance()
        : KeySpace.parseRow(DecisionRow.parser(), value);
  }

  /** Returns the recorded release of an attempt, given the row of its undecided decision. */
  @Nullable Release findRelease(ParsedAttempt attempt, DecisionRow row) {
    byte[] value = row.hasOutcome() ? rows.getRow(createReleaseKey(attempt)) : null;
    return value == null ? null : KeySpace.parseRow(Release.parser(), value);
  }

  /** Requires an undecided decision that is not pruned. */
  void recordRelease(ParsedAttempt attempt, RowKey decisionId, Release release) {
    putRow(decisionId, UNDECIDED_ROW);
    rows.putRow(createReleaseKey(attempt), release.toByteArray());
  }

  void recordOutcome(RowKey decisionId, DecisionOutcome outcome) {
    putRow(decisionId, DecisionRow.newBuilder().setOutcome(outcome).build().toByteArray());
  }

  void recordApplied(Commit commit) {
    if (retention.isPruned(commit.decision.getDate())) {
      return;
    }
    DecisionRow.Builder applied = DecisionRow.newBuilder();
    commit.appliedLocations.forEach((long location) -> applied.addAppliedLocations(location));
    byte[] suffix = applied.build().toByteArray();
    byte[] prefix = commit.isHome ? rows.getRow(commit.decisionId) : null;
    if (prefix == null) {
      putRow(commit.decisionId, suffix);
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

  private void putRow(RowKey decisionId, byte[] value) {
    filter.addDecision(KeySpace.getNumber(decisionId.getBytes()), decisionId);
    rows.putRow(decisionId, value);
  }

  private static RowKey createReleaseKey(ParsedAttempt attempt) {
    long date = attempt.attempt().getDecision().getDate();
    return new RowKey(
        KeySpace.RELEASE.startKey(date, Digests.SIZE).put(attempt.id().toByteArray()).array());
  }
}
