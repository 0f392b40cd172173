package dev.fenceline.engine.zone;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.access.ZoneOwnership;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ResourceBacklog;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.MovedCommits;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneCursor;
import dev.fenceline.protocol.wire.ZoneFreeze;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveRow;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;

/** Executes the steps of zone moves. See docs/zone-move-protocol.md. */
public final class ZoneMoveRequests {
  private final GroupState state;

  public ZoneMoveRequests(GroupState state) {
    this.state = state;
  }

  public ByteString executeStep(Principal sender, ZoneMoveRequest request) throws RefusalException {
    ZoneMove move = findMove(request.getMoveId());
    checkSender(sender, request);
    state.budget.checkRoom(sender);
    ZoneMoveStatus.Builder status = ZoneMoveStatus.newBuilder();
    if (move.source() == state.group) {
      executeSourceStep(request, move, status);
      describeSource(findMove(move.id()), status);
    } else {
      executeTargetStep(request, move, status);
      describeTarget(findMove(move.id()), status);
    }
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    status
        .setRequestDigest(
            Digests.computeDigest(Digests.Domain.ZONE_MOVE_REQUEST, request.toByteString()))
        .setMoveId(move.id())
        .setSource(move.source())
        .setSequence(state.sequence)
        .setPageCount(row.getPageCount())
        .setDigest(row.getDigest())
        .setByteCount(row.getByteCount());
    findSlowestConsumer()
        .ifPresent(
            slowest ->
                status
                    .setAcknowledgedSequence(slowest.getAcknowledgedSequence())
                    .setSlowestConsumer(slowest.getConsumer()));
    findSlowestExecutor()
        .ifPresent(
            slowest ->
                status
                    .setFinishedSequence(getFinishedSequence(slowest))
                    .setSlowestSharedConsumer(slowest.getSharedConsumer()));
    return Result.newBuilder().setZoneMove(status).build().toByteString();
  }

  private ZoneMove findMove(int id) throws RefusalException {
    for (ZoneMove move : state.ownership.getShardMap().moves()) {
      if (move.id() == id && (move.source() == state.group || move.target() == state.group)) {
        return move;
      }
    }
    throw new RefusalException(
        ErrorCode.UNAVAILABLE, ReasonCode.ZONE_MOVE_UNKNOWN, state.group, id);
  }

  /** The restart epoch keeps a leader from replaying a step of the lost history out of order. */
  private void checkSender(Principal sender, ZoneMoveRequest request) throws RefusalException {
    boolean isOperator = sender.equals(Principal.OPERATOR);
    if (isOperator && state.restores.isSuspended() && request.getRestartEpoch() != 0) {
      state.restores.checkImporting(request.getRestartEpoch());
    } else {
      state.restores.checkNotSuspended();
    }
    Authorizer.checkRole(
        isOperator
            || ((request.hasInspect() || request.hasActivate())
                && (state.authorizer.isConsumer(sender)
                    || state.authorizer.hasGrantInGroup(sender))),
        sender,
        ReasonCode.ACTION_MOVE_ZONE);
  }

  private void executeSourceStep(
      ZoneMoveRequest request, ZoneMove move, ZoneMoveStatus.Builder status)
      throws RefusalException {
    if (state.export != null) {
      state.export.appendChanges(state.sequence);
    }
    boolean isOpen = isExportable(move);
    switch (request.getStepCase()) {
      case INSPECT -> {}
      case EXPORT_PAGE_INDEX -> exportPage(move, request.getExportPageIndex(), status);
      case IMPORT_PAGE -> {
        checkStep(
            move,
            state.rules.repairsMovedParts()
                && state.restores.isSuspended()
                && move.state() == ZoneMove.State.COMPLETED);
        ZonePage page = request.getImportPage();
        ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
        if (page.getIndex() == row.getPageCount() && !row.getArePagesDeleted()) {
          state.zoneMoves.appendPage(move, page.getRecords());
          status.setExportedPage(page);
        }
      }
      case FREEZE -> {
        ZoneFreeze freeze = request.getFreeze();
        if (isOpen && freeze.getIndex() == state.zoneMoves.getRow(move).getFreezeCount()) {
          long durationMs =
              Math.min(Integer.toUnsignedLong(freeze.getDurationMs()), Limits.MAX_ZONE_FREEZE_MS);
          state
              .zoneMoves
              .updateRow(move)
              .setFreezeCount(freeze.getIndex() + 1)
              .setFreezeExpiryMs(state.clock.getNowMs() + durationMs);
        }
      }
      case SEAL_DIGEST -> {
        state.restores.checkNotSuspended();
        if (isOpen && maySeal(move, request.getSealDigest())) {
          sealZone(move);
        }
      }
      case CANCEL -> {
        if (isOpen) {
          state.zoneMoves.updateRow(move).setIsCancelled(true);
          state.updateZoneMoves();
        }
      }
      case CLEAR -> {
        checkStep(move, state.authorizer.getAppliedLog().findZoneSeal(move.id()) != null);
        state.restores.checkNotSuspended();
        state.zoneMoves.deletePages(move);
        new ZoneImport(state, move).clearNextRows();
      }
      default -> checkStep(move, false);
    }
  }

  private boolean isExportable(ZoneMove move) {
    return move.state() == ZoneMove.State.OPEN && !state.zoneMoves.getRow(move).getIsCancelled();
  }

  private void exportPage(ZoneMove move, long index, ZoneMoveStatus.Builder status)
      throws RefusalException {
    if (isExportable(move)
        && !state.restores.isSuspended()
        && index == state.zoneMoves.getRow(move).getPageCount()) {
      if (state.export == null) {
        state
            .zoneMoves
            .updateRow(move)
            .setExportCursor(ZoneCursor.getDefaultInstance())
            .setLastChangeSequence(state.sequence);
        state.updateZoneMoves();
      }
      Objects.requireNonNull(state.export).closeNextPage();
    }
    ZonePage page = state.zoneMoves.findPage(move, index);
    if (page != null) {
      status.setExportedPage(page);
    }
  }

  private boolean maySeal(ZoneMove move, ByteString digest) {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    return row.getExportCursor().getStage() == ZoneCursor.Stage.COMPLETE
        && !hasOpenPage(row)
        && row.getDigest().equals(digest)
        && state.retention.getHeldSequence() >= row.getLastChangeSequence()
        && findSlowestConsumer().stream()
            .allMatch(slowest -> slowest.getAcknowledgedSequence() >= row.getLastChangeSequence())
        && findSlowestExecutor().stream()
            .allMatch(slowest -> getFinishedSequence(slowest) >= row.getLastChangeSequence())
        && describeUnsettled(ZoneMoveStatus.newBuilder()).getUnsettledCount() == 0;
  }

  /** A shared consumer outlives its instances, so their acknowledgements do not speak for it. */
  private Optional<FailoverState> findSlowestExecutor() {
    return state.rules.sealsAfterFinishedCommands()
        ? state.sharedConsumers.findSlowestApplication()
        : Optional.empty();
  }

  private static long getFinishedSequence(FailoverState executor) {
    return CommandCursors.getCoveredSequence(executor.getFinishedCursor());
  }

  private void sealZone(ZoneMove move) {
    long prunedBeforeDate = state.retention.getPrunedBeforeDate();
    for (ZoneMove earlier : state.ownership.getShardMap().moves()) {
      if (earlier.target() == state.group && earlier.getTerminal().equals(move.getTerminal())) {
        prunedBeforeDate =
            Math.max(
                prunedBeforeDate, state.zoneMoves.getRow(earlier).getSeal().getPrunedBeforeDate());
      }
    }
    ZoneMoveRow.Builder row = state.zoneMoves.updateRow(move);
    row.setSeal(
        ZoneSeal.newBuilder()
            .setPageCount(row.getPageCount())
            .setDigest(row.getDigest())
            .setTimestamp(state.clock.getTimestamp())
            .setPrunedBeforeDate(prunedBeforeDate)
            .setSequence(state.sequence)
            .setEpoch(state.epoch));
    state.updateZoneMoves();
  }

  private void describeSource(ZoneMove move, ZoneMoveStatus.Builder status) {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    ZoneSeal seal = state.ownership.findSeal(move);
    if (seal != null) {
      status.setPhase(ZoneMovePhase.ZONE_SEALED).setSeal(seal).setIsCleared(isCleared(row));
    } else if (!isExportable(move)) {
      status.setPhase(ZoneMovePhase.ZONE_CANCELLED).setIsCleared(true);
    } else {
      describeUnsettled(status)
          .setPhase(
              state.ownership.isFrozen(move)
                  ? ZoneMovePhase.ZONE_FROZEN
                  : ZoneMovePhase.ZONE_EXPORTING)
          .setIsScanComplete(row.getExportCursor().getStage() == ZoneCursor.Stage.COMPLETE)
          .setHasOpenPage(hasOpenPage(row))
          .setLastChangeSequence(row.getLastChangeSequence())
          .setFreezeCount(row.getFreezeCount())
          .setScannedByteCount(row.getScannedByteCount());
    }
  }

  private ZoneMoveStatus.Builder describeUnsettled(ZoneMoveStatus.Builder status) {
    ZoneOwnership ownership = state.ownership;
    int count = 0;
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      ParsedAttempt attempt = reserved.attempt();
      state.budget.addCost(BlockBudget.EFFECT_COST);
      if ((attempt.homeGroup() == state.group
              && ownership.isLeaving(attempt.attempt().getDecision().getHome()))
          || reserved.listResources().stream().anyMatch(ownership::isLeaving)) {
        count++;
        status.setOldestReservationAgeMs(
            Math.max(
                status.getOldestReservationAgeMs(),
                state.clock.getNowMs() - reserved.reservedAtMs()));
      }
    }
    for (Commit commit : state.commitOrder.listQueuedCommits()) {
      count +=
          commit.listQueuedChains().stream().anyMatch(chain -> ownership.isLeaving(chain.resource))
              ? 1
              : 0;
    }
    for (ResourceBacklog backlog : state.backlog.listBacklogs()) {
      count += ownership.isLeaving(backlog.resource) ? 1 : 0;
    }
    return status.setUnsettledCount(count);
  }

  private void executeTargetStep(
      ZoneMoveRequest request, ZoneMove move, ZoneMoveStatus.Builder status)
      throws RefusalException {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    boolean isCancelled = move.state() == ZoneMove.State.CANCELLED;
    switch (request.getStepCase()) {
      case INSPECT -> {}
      case CLEAR -> {
        if (isCancelled && !row.getIsCancelled()) {
          state
              .zoneMoves
              .updateRow(move)
              .setIsCancelled(true)
              .setClearCursor(ZoneCursor.getDefaultInstance());
        }
        if (!isCleared(state.zoneMoves.getRow(move))) {
          new ZoneImport(state, move).clearNextRows();
        }
      }
      case IMPORT_PAGE -> {
        ZonePage page = request.getImportPage();
        if (!isCancelled
            && !row.hasSeal()
            && isCleared(row)
            && page.getIndex() == row.getPageCount()) {
          new ZoneImport(state, move).applyPage(page);
          status.setImportedPage(page);
        }
      }
      case RECORD_COMMITS -> {
        ZoneSeal seal = state.ownership.findSeal(move);
        // A restore that has lost the seal may have left these decisions undecided.
        if (!isCancelled
            && (seal == null
                || state.restores.isSuspended()
                || !state.restores.isVoid(move.source(), seal.getEpoch(), seal.getSequence()))) {
          MovedCommits names = request.getRecordCommits();
          status.setRecordedCommits(names);
          names.getCommitsList().forEach(name -> state.decisions.copies.retainName(move, name));
          if (names.getIsLast()) {
            state.zoneMoves.updateRow(move).setHasCommitNames(true);
          }
        }
      }
      case ACTIVATE -> {
        if (!isCancelled && !row.hasSeal()) {
          activateZone(move, verifySeal(move, request.getActivate()));
        }
      }
      default -> checkStep(move, false);
    }
  }

  private ZoneSeal verifySeal(ZoneMove move, Certificate certificate) throws RefusalException {
    ZoneSeal recorded = state.ownership.findSeal(move);
    if (recorded != null) {
      return recorded;
    }
    CertificateVerifier.CertifiedResult certified =
        state.budget.verifyCertificate(state.authorizer, ReasonCode.FIELD_PROOF, certificate);
    ZoneMoveStatus source = certified.result().getZoneMove();
    if (certified.receipt().getGroup() != move.source()
        || source.getMoveId() != move.id()
        || source.getPhase() != ZoneMovePhase.ZONE_SEALED) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.ZONE_SEAL_MISSING, move.id());
    }
    return source.getSeal();
  }

  private void activateZone(ZoneMove move, ZoneSeal seal) throws RefusalException {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    if (row.getPageCount() != seal.getPageCount() || !row.getDigest().equals(seal.getDigest())) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE,
          ReasonCode.ZONE_PAGES_MISMATCH,
          row.getPageCount(),
          seal.getPageCount());
    }
    state.clock.observeTimestamp(seal.getTimestamp());
    state.zoneMoves.updateRow(move).setSeal(seal).setActivationSequence(state.sequence);
    state.updateZoneMoves();
  }

  private void describeTarget(ZoneMove move, ZoneMoveStatus.Builder status) {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    status.setHasCommitNames(row.getHasCommitNames());
    if (move.state() == ZoneMove.State.CANCELLED) {
      status
          .setPhase(ZoneMovePhase.ZONE_CANCELLED)
          .setIsCleared(row.getIsCancelled() && isCleared(row));
    } else if (row.hasSeal()) {
      status
          .setPhase(ZoneMovePhase.ZONE_ACTIVE)
          .setSeal(row.getSeal())
          .setActivationSequence(row.getActivationSequence());
    } else {
      status.setPhase(isCleared(row) ? ZoneMovePhase.ZONE_IMPORTING : ZoneMovePhase.ZONE_CLEARING);
    }
  }

  private static boolean hasOpenPage(ZoneMoveRowOrBuilder row) {
    return !row.getOpenPage().isEmpty() || row.getDeferredResourcesCount() > 0;
  }

  private static boolean isCleared(ZoneMoveRowOrBuilder row) {
    return row.getClearCursor().getStage() == ZoneCursor.Stage.COMPLETE;
  }

  private Optional<ConsumerPosition> findSlowestConsumer() {
    return state.retention.listConsumerPositions().stream()
        .min(Comparator.comparingLong(ConsumerPosition::getAcknowledgedSequence));
  }

  private void checkStep(ZoneMove move, boolean isAllowed) throws RefusalException {
    if (!isAllowed) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.ZONE_STEP_UNEXPECTED, move.id(), state.group);
    }
  }
}
