package dev.fenceline.engine.restore;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.retention.AppliedCopies;
import dev.fenceline.engine.zone.ZoneImport;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.RestoreProgress;
import dev.fenceline.protocol.wire.StatePage;
import dev.fenceline.protocol.wire.StateRecords;
import dev.fenceline.protocol.wire.ZoneCopyState;
import dev.fenceline.protocol.wire.ZoneCursor;
import dev.fenceline.protocol.wire.ZoneResource;
import java.util.List;

/** Gives a group that has restarted empty the pages of a {@link StateExport}. */
final class StateImport {
  private final GroupState state;

  StateImport(GroupState state) {
    this.state = state;
  }

  /** Returns false if the group already has {@code page}. A refusal changes nothing. */
  boolean importPage(StatePage page) throws RefusalException {
    RestoreProgress progress = state.restores.getProgress();
    RestoreRequests.checkArgument(
        progress.getStatePageCount() == 0
            ? state.resources.listing.listNames(new byte[0], new byte[0], 1).isEmpty()
            : page.getCheckpointSequence() == progress.getStateCheckpointSequence(),
        ReasonCode.STATE_PAGE_MISMATCH,
        page.getCheckpointSequence());
    if (Long.compareUnsigned(page.getIndex(), progress.getStatePageCount()) < 0) {
      return false;
    }
    if (page.getIndex() != progress.getStatePageCount()) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE,
          ReasonCode.IMPORT_INDEX_MISMATCH,
          page.getIndex(),
          progress.getStatePageCount());
    }
    StateRecords records = ZoneImport.parsePage(page.getIndex(), () -> parseRecords(page));
    state.budget.addCost(page.getRecords().size());
    state.clock.observeTimestamp(records.getTimestamp());
    state.retention.raisePrunedBeforeDate(records.getPrunedBeforeDate());
    records.getActivatedMovesList().forEach(this::activateMove);
    ZoneImport.applyRecords(state, records.getCopied(), /* moveId= */ 0);
    for (ZoneResource record : records.getCopied().getResourcesList()) {
      Resource resource = state.resources.getResource(record.getResource());
      resource.history.setImportedVersion(resource.version);
    }
    for (int index = 0; index < records.getPartsCount(); index++) {
      Applied part = records.getParts(index);
      state.decisions.recordCopiedPart(
          part.toBuilder()
              .addAllOrigins(part.getOriginsCount() == 0 ? page.getOriginsList() : List.of())
              .build(),
          AppliedCopies.createCopyLocation(page.getIndex(), index),
          records.getMissingRemaindersList().contains(part.getDecision()));
    }
    state
        .restores
        .updateProgress()
        .setStatePageCount(page.getIndex() + 1)
        .setStateCheckpointSequence(page.getCheckpointSequence());
    return true;
  }

  private void activateMove(ZoneCopyState copy) {
    for (ZoneMove move : state.ownership.getShardMap().moves()) {
      if (move.id() == copy.getMoveId() && move.target() == state.group) {
        state
            .zoneMoves
            .updateRow(move)
            .setPageCount(copy.getSeal().getPageCount())
            .setDigest(copy.getSeal().getDigest())
            .setSeal(copy.getSeal())
            .setActivationSequence(state.sequence)
            .setClearCursor(ZoneCursor.newBuilder().setStage(ZoneCursor.Stage.COMPLETE));
        state.updateZoneMoves();
      }
    }
  }

  private StateRecords parseRecords(StatePage page)
      throws InvalidProtocolBufferException, RefusalException {
    StateRecords records = StateRecords.parseFrom(page.getRecords());
    RestoreRequests.checkTimestamp(records.getTimestamp());
    ZoneImport.checkRecords(state, records.getCopied(), _ -> true);
    for (Applied part : records.getPartsList()) {
      state.authorizer.checkDecision(part.getDecision());
      RestoreRequests.checkVersions(part);
    }
    return records;
  }
}
