package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.QueuedCommitRow;
import dev.fenceline.protocol.wire.Result;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A winner's part in this group, from its commit until every resource has applied it. */
final class Commit implements ResidentRows.Source {
  final DecisionKey decision;
  final RowKey decisionId;
  final int coordinator;
  final ByteString branchId;
  final long timestamp;
  final ResolvedPart part;

  /** The index of the first effect of each chain that waits in its resource's queue. */
  final BitSet queuedChains = new BitSet(0);

  final LongArrayList appliedLocations = new LongArrayList(1);

  /** The logical time at which the part became unsettled here. Read barriers compare it. */
  long admittedTimestamp;

  /** For each effect, the version that it got in the current block; null if none did. */
  long @Nullable [] versions;

  /** The location of the latest {@link Applied} result. */
  long lastLocation;

  private @Nullable ByteString result;

  /** Whether the commit has a row and counts against a quota. */
  boolean isTracked;

  boolean isHome;

  Commit(
      DecisionKey decision,
      RowKey decisionId,
      int coordinator,
      ByteString branchId,
      long timestamp,
      ResolvedPart part) {
    this.decision = decision;
    this.decisionId = decisionId;
    this.coordinator = coordinator;
    this.branchId = branchId;
    this.timestamp = timestamp;
    this.part = part;
  }

  static Commit createWinner(
      ParsedAttempt attempt, RowKey decisionId, DecisionOutcome outcome, ResolvedPart part) {
    return new Commit(
        attempt.attempt().getDecision(),
        decisionId,
        attempt.attempt().getCoordinator(),
        outcome.getBranchId(),
        outcome.getCommitTimestamp(),
        part);
  }

  static Commit restoreCommit(QueuedCommitRow row, ResourceTable resources) {
    Commit commit =
        new Commit(
            row.getDecision(),
            DecisionIndex.createDecisionId(row.getDecision()),
            row.getCoordinator(),
            row.getBranchId(),
            row.getCommitTimestamp(),
            resources.resolveTrustedPart(row.getPart().toByteArray()));
    for (ResolvedEffect effect : commit.part.effects) {
      effect.releasedLeaseEnd = row.getReleasedLeaseEnds(effect.index);
    }
    row.getQueuedEffectIndexesList().forEach(commit.queuedChains::set);
    commit.appliedLocations.addAll(row.getAppliedLocationsList());
    commit.isHome = row.getIsHome();
    commit.admittedTimestamp = row.getAdmittedTimestamp();
    return commit;
  }

  /** Returns the serialized {@link Applied} result of the current block, and ends that block. */
  ByteString takeResult() {
    ByteString taken = result != null ? result : encodeResult();
    result = null;
    versions = null;
    return taken;
  }

  /** Requires that no further effect gets a version in the current block. */
  ByteString encodeResult() {
    long[] effectVersions = Objects.requireNonNull(versions);
    Applied.Builder applied =
        Applied.newBuilder()
            .setDecision(decision)
            .setBranchId(branchId)
            .setCommitTimestamp(timestamp)
            .setPart(part.toByteString());
    for (ResolvedEffect effect : part.effects) {
      applied.addVersions(effectVersions[effect.index]);
      if (effect.isRelease() && effectVersions[effect.index] != 0) {
        applied.addReleasedLeaseEnds(effect.releasedLeaseEnd);
      }
    }
    result = Result.newBuilder().setApplied(applied).build().toByteString();
    return result;
  }

  @Override
  public QueuedCommitRow createRow() {
    QueuedCommitRow.Builder row =
        QueuedCommitRow.newBuilder()
            .setDecision(decision)
            .setCoordinator(coordinator)
            .setBranchId(branchId)
            .setCommitTimestamp(timestamp)
            .setPart(part.toByteString())
            .setIsHome(isHome)
            .setAdmittedTimestamp(admittedTimestamp)
            .addAllAppliedLocations(appliedLocations);
    part.effects.forEach(effect -> row.addReleasedLeaseEnds(effect.releasedLeaseEnd));
    queuedChains.stream().forEach(row::addQueuedEffectIndexes);
    return row.build();
  }
}
