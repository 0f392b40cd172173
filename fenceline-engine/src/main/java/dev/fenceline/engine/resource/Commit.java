package dev.fenceline.engine.resource;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.fenceline.engine.block.MessageWriter;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.QueuedCommitRow;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A winner's part in this group, from its commit until every resource has applied it. */
public final class Commit implements ResidentRows.Source {
  private final ByteString serializedDecision;
  public final RowKey decisionId;
  public final int coordinator;
  public final ByteString branchId;
  public final long timestamp;
  public final ResolvedPart part;

  /** The index of the first effect of each chain that waits in its resource's queue. */
  public final BitSet queuedChains = new BitSet(0);

  public final LongArrayList appliedLocations = new LongArrayList(1);

  /** The logical time at which the part became unsettled here. Read barriers compare it. */
  public long admittedTimestamp;

  /** For each effect, the version that it got in the current block; null if none did. */
  public long @Nullable [] versions;

  /** The location of the latest {@link Applied} result. */
  public long lastLocation;

  /** Whether the commit has a row and counts against a quota. */
  public boolean isTracked;

  /** The key of its row in the {@code CommitBacklog}, if it is there. */
  public @Nullable RowKey backlogKey;

  public boolean isHome;

  /** False for a commit of rules version 1. */
  public boolean hasLeaseOrigins;

  /** Not empty while its next result repeats one of a lost block. */
  public List<ResultOrigin> origins = List.of();

  /** Kept from the first result, so that the later ones need not read every effect. */
  private @Nullable LongArrayList originOffsets;

  public Commit(
      ByteString serializedDecision,
      RowKey decisionId,
      int coordinator,
      ByteString branchId,
      long timestamp,
      ResolvedPart part) {
    this.serializedDecision = serializedDecision;
    this.decisionId = decisionId;
    this.coordinator = coordinator;
    this.branchId = branchId;
    this.timestamp = timestamp;
    this.part = part;
  }

  public static Commit createWinner(
      ParsedAttempt attempt,
      RowKey decisionId,
      int candidateIndex,
      long timestamp,
      ResolvedPart part) {
    return new Commit(
        attempt.getSerializedDecision(),
        decisionId,
        attempt.getCoordinator(),
        attempt.getBranchId(candidateIndex),
        timestamp,
        part);
  }

  public static Commit restoreCommit(
      QueuedCommitRow row, Function<byte[], ResolvedPart> partResolver) {
    Commit commit =
        new Commit(
            row.getDecision().toByteString(),
            DecisionIds.createDecisionId(row.getDecision()),
            row.getCoordinator(),
            row.getBranchId(),
            row.getCommitTimestamp(),
            partResolver.apply(row.getPart().toByteArray()));
    for (ResolvedEffect effect : commit.part.effects) {
      effect.releasedLeaseEnd = row.getReleasedLeaseEnds(effect.index);
    }
    row.getQueuedEffectIndexesList().forEach(commit.queuedChains::set);
    commit.appliedLocations.addAll(row.getAppliedLocationsList());
    commit.part.restoreLeaseOrigins(row.getLeaseOriginsList().iterator());
    commit.hasLeaseOrigins = row.getHasLeaseOrigins();
    commit.isHome = row.getIsHome();
    commit.admittedTimestamp = row.getAdmittedTimestamp();
    return commit;
  }

  public Commit withPart(ResolvedPart otherPart) {
    Commit copy =
        new Commit(serializedDecision, decisionId, coordinator, branchId, timestamp, otherPart);
    copy.hasLeaseOrigins = hasLeaseOrigins;
    return copy;
  }

  public List<ResolvedEffect> listQueuedChains() {
    return queuedChains.stream().mapToObj(part.effects::get).toList();
  }

  public ResolvedEffect findQueuedChain(Resource resource) {
    return listQueuedChains().stream()
        .filter(chain -> chain.resource.equals(resource))
        .findFirst()
        .orElseThrow();
  }

  public boolean hasEffectOn(Resource resource) {
    return part.effects.stream().anyMatch(effect -> effect.resource.equals(resource));
  }

  public DecisionKey parseDecision() {
    return KeySpace.parseRow(DecisionKey.parser(), serializedDecision.toByteArray());
  }

  /** Returns the serialized {@link Applied} result of the current block. */
  public byte[] encodeResult(MessageWriter writer) {
    byte[] result = encodeFields(writer);
    origins = List.of();
    return result;
  }

  /** Returns what {@link #encodeResult} will return. */
  public Applied describeResult() {
    return KeySpace.parseRow(Result.parser(), encodeFields(new MessageWriter())).getApplied();
  }

  private byte[] encodeFields(MessageWriter writer) {
    if (originOffsets == null) {
      originOffsets = computeOriginOffsets();
    }
    writer
        .putBytes(Applied.DECISION_FIELD_NUMBER, serializedDecision)
        .putBytes(Applied.BRANCH_ID_FIELD_NUMBER, branchId)
        .putNumber(Applied.COMMIT_TIMESTAMP_FIELD_NUMBER, timestamp)
        .putBytes(Applied.PART_FIELD_NUMBER, part.bytes);
    putVersions(writer)
        .putNumbers(
            Applied.LEASE_ORIGIN_OFFSETS_FIELD_NUMBER,
            originOffsets.elements(),
            originOffsets.size());
    for (int index = 0; index < origins.size(); index++) {
      writer.putBytes(Applied.ORIGINS_FIELD_NUMBER, origins.get(index).toByteArray());
    }
    return writer.takeAsField(Result.APPLIED_FIELD_NUMBER);
  }

  /** Writes the fields of {@link Applied} that differ between the results of one commit. */
  public MessageWriter putVersions(MessageWriter writer) {
    long[] effectVersions = Objects.requireNonNull(versions);
    long[] releasedEnds = new long[effectVersions.length];
    int releaseCount = 0;
    for (int index = 0; index < effectVersions.length; index++) {
      if (effectVersions[index] != 0 && part.effects.get(index).isRelease()) {
        releasedEnds[releaseCount++] =
            CodedOutputStream.encodeZigZag64(part.effects.get(index).releasedLeaseEnd);
      }
    }
    return writer
        .putNumbers(Applied.VERSIONS_FIELD_NUMBER, effectVersions, effectVersions.length)
        .putNumbers(Applied.RELEASED_LEASE_ENDS_FIELD_NUMBER, releasedEnds, releaseCount);
  }

  private LongArrayList computeOriginOffsets() {
    LongArrayList offsets = listLeaseOrigins();
    for (int index = 0; index < offsets.size(); index++) {
      offsets.set(index, timestamp - offsets.getLong(index));
    }
    return offsets;
  }

  public LongArrayList listLeaseOrigins() {
    LongArrayList leaseOrigins = new LongArrayList(part.effects.size());
    for (ResolvedEffect effect : part.effects) {
      if (hasLeaseOrigins && effect.isLeaseEffect()) {
        leaseOrigins.add(effect.leaseOrigin);
      }
    }
    return leaseOrigins;
  }

  @Override
  public QueuedCommitRow createRow() {
    QueuedCommitRow.Builder row =
        QueuedCommitRow.newBuilder()
            .setDecision(parseDecision())
            .setCoordinator(coordinator)
            .setBranchId(branchId)
            .setCommitTimestamp(timestamp)
            .setPart(part.toByteString())
            .setIsHome(isHome)
            .setHasLeaseOrigins(hasLeaseOrigins)
            .addAllLeaseOrigins(listLeaseOrigins())
            .setAdmittedTimestamp(admittedTimestamp)
            .addAllAppliedLocations(appliedLocations);
    part.effects.forEach(effect -> row.addReleasedLeaseEnds(effect.releasedLeaseEnd));
    queuedChains.stream().forEach(row::addQueuedEffectIndexes);
    return row.build();
  }
}
