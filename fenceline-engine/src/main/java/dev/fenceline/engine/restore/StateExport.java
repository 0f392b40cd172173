package dev.fenceline.engine.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.decision.DecisionTransfer;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.group.MissingParts;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.StatePage;
import dev.fenceline.protocol.wire.StateRecords;
import dev.fenceline.protocol.wire.ZoneDecision;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import dev.fenceline.protocol.wire.ZoneResource;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Reads a backup's resources, outcomes and applied parts as they were after an earlier block. A
 * backup that has pruned its first blocks has them in no other form. See
 * journal/bug-restore-dropped-checkpoint-restarts-empty.md.
 */
public final class StateExport {
  /** Receives the pages in order. */
  public interface PageVisitor {
    void visitPage(StatePage page) throws IOException;
  }

  private static final int ROWS_PER_READ = 256;

  private final GroupState state;
  private final Set<ByteString> unsettledAttemptIds;
  private final long sequence;

  /**
   * Requires a backup that has the blocks after the restore point of {@code plan}.
   *
   * @param plan that of the restore which has dropped the backup's checkpoint
   */
  public StateExport(CertificateVerifier verifier, StateReader backup, GroupPlan plan) {
    state = new GroupState(verifier.getConfig(), plan.getGroup(), verifier, backup, 0);
    unsettledAttemptIds =
        plan.getSettlementsList().stream()
            .map(AttemptSettlement::getAttemptId)
            .collect(Collectors.toSet());
    // No result shows what a step of a zone move has overwritten or deleted.
    long lastStep = state.lastReceipt.getSequence();
    while (lastStep > state.retention.getPrunedSequence() && !hasZoneMoveStep(lastStep)) {
      lastStep--;
    }
    sequence = Math.min(lastStep, plan.getRestore().getKeptSequence());
  }

  /** Returns the last block whose effects the pages have. */
  public long getSequence() {
    return sequence;
  }

  public void visitPages(PageVisitor visitor) throws IOException {
    var pages = new Pages(visitor);
    pages
        .records
        .setPrunedBeforeDate(state.retention.getPrunedBeforeDate())
        .setTimestamp(state.clock.getTimestamp());
    for (ZoneMove move : state.ownership.getShardMap().moves()) {
      if (isActivated(move.id())) {
        pages
            .records
            .addActivatedMovesBuilder()
            .setMoveId(move.id())
            .setSeal(getRow(move).getSeal());
      }
    }
    for (List<byte[]> names = listNames(new byte[0]);
        !names.isEmpty();
        names = listNames(names.getLast())) {
      for (byte[] name : names) {
        state.cache.evictEntries();
        addResource(state.resources.getResource(new String(name, StandardCharsets.UTF_8)), pages);
      }
    }
    addDecisions(key -> state.decisions.transfer.listDatedRows(key, ROWS_PER_READ), pages);
    addDecisions(key -> state.decisions.transfer.listNamedRows(key, ROWS_PER_READ), pages);
    pages.closePage();
  }

  private boolean hasZoneMoveStep(long blockSequence) {
    return state.outbox.getBlock(blockSequence).getResultsList().stream()
        .map(result -> KeySpace.parseRow(Result.parser(), result.toByteArray()))
        .filter(Result::hasZoneMove)
        .map(Result::getZoneMove)
        .anyMatch(
            status ->
                status.getPhase() != ZoneMovePhase.ZONE_ACTIVE
                    || status.getActivationSequence() == blockSequence);
  }

  private boolean isActivated(int moveId) {
    return state.ownership.getShardMap().moves().stream()
        .filter(move -> move.id() == moveId)
        .map(move -> getRow(move).getActivationSequence())
        .anyMatch(activation -> activation > 0 && activation <= sequence);
  }

  private ZoneMoveRowOrBuilder getRow(ZoneMove move) {
    return state.zoneMoves.getRow(move);
  }

  private List<byte[]> listNames(byte[] afterName) {
    return state.resources.listing.listNames(new byte[0], afterName, ROWS_PER_READ);
  }

  /** Returns whether an import or a purge has replaced the state that the block had left. */
  private boolean isOverwritten(Resource resource) {
    return state.ownership.getShardMap().listMoves(resource.getName()).reversed().stream()
        .filter(move -> getRow(move).hasClearCursor())
        .limit(1)
        .anyMatch(move -> !isActivated(move.id()));
  }

  /** Returns whether the version may be from a move to this group that the pages lack. */
  private boolean hasLaterImport(Resource resource) {
    return state.ownership.getShardMap().listMoves(resource.getName()).stream()
        .filter(move -> move.target() == state.group)
        .anyMatch(move -> getRow(move).hasClearCursor() && !isActivated(move.id()));
  }

  private void addResource(Resource resource, Pages pages) throws IOException {
    long version = resource.history.findFirstVersion(sequence) - 1;
    boolean isOverwritten = isOverwritten(resource);
    if (version == 0) {
      return;
    }
    if (isOverwritten && version == resource.version) {
      if (!hasLaterImport(resource)) {
        // A purge keeps only the version, up to which the history reads as pruned.
        ZoneResource record =
            ZoneResource.newBuilder().setResource(resource.getName()).setVersion(version).build();
        pages.records.getCopiedBuilder().addResources(record);
        pages.countBytes(record.getSerializedSize());
      }
      return;
    }
    for (ZoneResource record :
        new ResourceRewind(state, resource, version, isOverwritten).listRecords()) {
      pages.records.getCopiedBuilder().addResources(record);
      pages.countBytes(record.getSerializedSize());
    }
  }

  private void addDecisions(Function<byte[], List<DecisionTransfer.Entry>> lister, Pages pages)
      throws IOException {
    for (List<DecisionTransfer.Entry> entries = lister.apply(new byte[0]);
        !entries.isEmpty();
        entries = lister.apply(entries.getLast().getNextKey().toByteArray())) {
      for (DecisionTransfer.Entry entry : entries) {
        if (entry.decision() != null) {
          addDecision(entry.decision(), pages);
        }
      }
    }
  }

  private void addDecision(DecisionKey decision, Pages pages) throws IOException {
    ZoneDecision.Builder record =
        DecisionTransfer.describeRow(
            decision, state.decisions.transfer.readRow(decision), state.group);
    DecisionKey compensation = Restores.getCompensation(decision);
    if (!hasEarlierOutcome(decision)) {
      record.clearOriginal();
    }
    if (!hasEarlierOutcome(compensation)) {
      record.clearCompensation();
    }
    StateRecords.Builder added = StateRecords.newBuilder();
    addPart(decision, added);
    addPart(compensation, added);
    if (DecisionTransfer.isClosed(record) || added.getPartsCount() > 0) {
      added.getCopiedBuilder().addDecisions(record);
      pages.records.mergeFrom(added.build());
      pages.countBytes(added.build().getSerializedSize());
    }
  }

  /**
   * An outcome from votes names the block of the home's vote, and one that a restore has imported
   * names a block of an earlier history.
   */
  private boolean hasEarlierOutcome(DecisionKey decision) {
    DecisionRow row = MissingParts.getRow(state, decision);
    DecisionOutcome outcome = row.getOutcome();
    if (row.getImportMoveId() != 0) {
      return isActivated(row.getImportMoveId());
    }
    return !unsettledAttemptIds.contains(outcome.getAttemptId())
        && (row.hasRecordingGroup()
            || outcome.getSequence() <= sequence
            || outcome.getEpoch() < state.restores.getRestartEpoch());
  }

  private void addPart(DecisionKey decision, StateRecords.Builder records) {
    RowKey decisionId = DecisionIds.createDecisionId(decision);
    DecisionRow row = state.decisions.getRow(decisionId);
    List<Long> locations = new ArrayList<>(row.getAppliedLocationsList());
    locations.addAll(state.commitOrder.listAppliedLocations(decisionId));
    locations.removeIf(location -> location > 0 && Outbox.getSequence(location) > sequence);
    if (!locations.isEmpty()) {
      Applied part =
          state.decisions.copies.findMergedApplied(
              decision.getDate(), state.decisions.findRetentionDate(decisionId), locations);
      records.addParts(part == null ? Applied.newBuilder().setDecision(decision).build() : part);
      if (row.getIsPartMissing()) {
        records.addMissingRemainders(decision);
      }
    }
  }

  private final class Pages {
    final StateRecords.Builder records = StateRecords.newBuilder();
    private final PageVisitor visitor;
    private long index;
    private int byteCount;

    Pages(PageVisitor visitor) {
      this.visitor = visitor;
    }

    void countBytes(int count) throws IOException {
      byteCount += count;
      if (byteCount >= Limits.ZONE_PAGE_BYTES) {
        closePage();
      }
    }

    void closePage() throws IOException {
      visitor.visitPage(
          StatePage.newBuilder()
              .setIndex(index++)
              .setCheckpointSequence(state.lastReceipt.getSequence())
              .setRecords(records.build().toByteString())
              .build());
      records.clear();
      byteCount = 0;
    }
  }
}
