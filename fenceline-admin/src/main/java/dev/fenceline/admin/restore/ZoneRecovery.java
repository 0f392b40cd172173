package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.admin.zone.MovedCommitCopy;
import dev.fenceline.admin.zone.ZoneTransfer;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Makes the restored groups agree with the others on who serves each zone. */
final class ZoneRecovery {
  private final RecoverySources sources;
  private final RecoverySession session;

  /** By suspended group. */
  private final Map<Integer, CertifiedChain> chains;

  private final Set<Integer> preparedMoveIds = new HashSet<>();
  private final Set<Integer> activeMoveIds = new HashSet<>();
  private final List<ZoneMove> deferredMoves = new ArrayList<>();

  ZoneRecovery(RecoverySources sources) {
    this.sources = sources;
    session = sources.session;
    chains = sources.chains;
  }

  /** Reports each zone that its suspended target cannot get back. It changes no group. */
  void checkTargets() throws IOException {
    for (Map.Entry<ZoneMove, ZoneSeal> sealed : sources.listSealedMoves().entrySet()) {
      if (chains.containsKey(sealed.getKey().target())
          && !new ZonePages(sources, sealed.getKey()).isComplete(sealed.getValue())) {
        reportLostPages(sealed.getKey());
      }
    }
  }

  private void reportLostPages(ZoneMove move) {
    if (chains.containsKey(move.target())
        && session.getLog().listZoneMoves().stream().noneMatch(move::isSupersededBy)) {
      sources.report.addIncomplete(
          RecoverySource.ofZoneMove(move),
          "the backup of group=%d lacks the zone, and neither group=%d nor a record has all of its pages. Restore group=%1$d from a backup that follows the move"
              .formatted(move.target(), move.source()),
          Waiver.ofZonePages(move));
    }
  }

  /**
   * Ends an open move of a restored group. Requires that the restores are signed and fenced, so
   * that no lost seal can activate the target any more.
   */
  void endOpenMove() throws IOException {
    ZoneMove move = session.getLog().findOpenZoneMove();
    if (move == null
        || (!chains.containsKey(move.source()) && !chains.containsKey(move.target()))) {
      return;
    }
    ZoneTransfer transfer = createTransfer(move);
    CertifiedChain targetChain = chains.get(move.target());
    ZoneSeal seal = targetChain == null ? null : targetChain.findActivatedSeal(move.id());
    if (seal == null) {
      ZoneMoveStatus status = transfer.inspectTarget();
      // The source orders the cancellation, or else a leader could still order a withheld seal.
      status = status.hasSeal() ? status : transfer.cancelMove();
      seal = status.hasSeal() ? status.getSeal() : null;
    }
    session.publishChange(transfer.createEnd(seal));
    for (int group : session.listGroups()) {
      session.access.awaitMembership(group);
    }
  }

  /** Repeats an import or an activation of a lost block, which the later effects depend on. */
  void repeatStep(ZoneMoveStatus recorded, ResultOrigin origin) throws IOException {
    for (ZoneMove move : listCompletedMoves()) {
      if (move.id() != recorded.getMoveId() || activeMoveIds.contains(move.id())) {
        continue;
      }
      if (!recorded.hasImportedPage()) {
        activateTarget(move);
        continue;
      }
      if (preparedMoveIds.add(move.id())) {
        createTransfer(move).prepareTarget();
      }
      createTransfer(move)
          .importPage(recorded.getImportedPage().toBuilder().addOrigins(origin).build());
    }
  }

  /**
   * Gives each target the completed moves that it lacks. Without the pages, it goes on refusing
   * that zone. A zone that has left and returned waits for {@link #activateReturnedZones}.
   */
  void activateTargets() throws IOException {
    for (ZoneMove move : listCompletedMoves()) {
      if ((chains.containsKey(move.target()) || chains.containsKey(move.source()))
          && sources.heads.containsKey(move.target())
          && !activeMoveIds.contains(move.id())) {
        if (deferredMoves.stream().anyMatch(earlier -> earlier.target() == move.target())
            || isUnsettled(move)) {
          deferredMoves.add(move);
        } else {
          completeTarget(move);
        }
      }
    }
  }

  /**
   * Imports the zones in which a backup had unsettled commits. The pages have their effects, so
   * they must replace what the plan's settlements have applied.
   */
  void activateReturnedZones() throws IOException {
    for (ZoneMove move : deferredMoves) {
      Receipt head = Objects.requireNonNull(chains.get(move.target())).head.receipt();
      session.runStep(head, RestoreRequest.newBuilder().setDrainQueues(true));
      while (session.inspectZoneCopies(move.target()).getIsBacklogDue()) {
        // Each inspection is a block, which applies the next commits.
      }
      if (isUnsettled(move)) {
        throw new IOException(
            "a reservation of group=%d in %s awaits the verdict of its home; run this command again"
                .formatted(move.target(), move.selector()));
      }
      completeTarget(move);
    }
  }

  /**
   * Returns whether one of the {@code suspended} groups may still lack a zone that has returned.
   */
  static boolean lacksReturnedZone(RecoverySession session, List<Inspection> suspended)
      throws IOException {
    List<ZoneMove> moves = session.getLog().listZoneMoves();
    for (Inspection head : suspended) {
      int group = head.getGroup();
      Set<Integer> moveIds =
          moves.stream()
              .filter(move -> move.target() == group && move.state() == ZoneMove.State.COMPLETED)
              .filter(
                  move ->
                      moves.stream().anyMatch(out -> out.source() == group && out.id() < move.id()))
              .map(ZoneMove::id)
              .collect(Collectors.toSet());
      if (!moveIds.isEmpty()
          && session.inspectZoneCopies(group).getZoneCopiesList().stream()
              .anyMatch(copy -> moveIds.contains(copy.getMoveId()) && !copy.hasSeal())) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnsettled(ZoneMove move) throws IOException {
    return chains.containsKey(move.target())
        && new ZonePages(sources, move).readCopy(move.target()).getIsUnsettled();
  }

  /** Gives each suspended source the pages in its record, for a later restore of the target. */
  void reinstateExportedPages() throws IOException {
    for (ZoneMove move : listCompletedMoves()) {
      CertifiedChain chain = chains.get(move.source());
      ZoneSeal seal = Objects.requireNonNull(session.getLog().findZoneSeal(move.id()));
      if (chain != null
          && chain.records.hasRecord()
          && chain.head.answer().getProgress().getKeptTimestamp() < seal.getTimestamp()) {
        ZonePages pages = new ZonePages(sources, move);
        pages.visitExportedPages(
            pages.readCopy(move.source()).getPageCount(), createTransfer(move)::reinstatePage);
      }
    }
  }

  /** Gives each target the names that a later restore of a move's source needs. */
  void copyLostCommitNames() throws IOException {
    for (ZoneMove move : listCompletedMoves()) {
      if (sources.heads.keySet().containsAll(List.of(move.source(), move.target()))) {
        new MovedCommitCopy(
                session.access,
                inspection ->
                    session.access.awaitResult(session.submitInspection(move.source(), inspection)),
                createTransfer(move),
                move)
            .copyMissingNames(
                session.getConfig(),
                Objects.requireNonNull(session.getLog().findZoneSeal(move.id())));
      }
    }
  }

  private void completeTarget(ZoneMove move) throws IOException {
    ZoneSeal seal = Objects.requireNonNull(session.getLog().findZoneSeal(move.id()));
    ZonePages pages = new ZonePages(sources, move);
    if (!pages.isComplete(seal)) {
      reportLostPages(move);
      return;
    }
    ZoneTransfer transfer = createTransfer(move);
    long pageCount = transfer.prepareTarget().getPageCount();
    if (pageCount < seal.getPageCount() && !pages.isStoredInSource(seal)) {
      pages.visitExportedPages(pageCount, transfer::importPage);
    }
    activateTarget(move);
  }

  private void activateTarget(ZoneMove move) throws IOException {
    if (activeMoveIds.add(move.id())) {
      createTransfer(move)
          .activateTarget(
              Objects.requireNonNull(session.getLog().findZoneSeal(move.id())),
              /* isSealInLog= */ true);
    }
  }

  private List<ZoneMove> listCompletedMoves() {
    return session.getLog().listZoneMoves().stream()
        .filter(move -> move.state() == ZoneMove.State.COMPLETED)
        .toList();
  }

  private ZoneTransfer createTransfer(ZoneMove move) {
    return new ZoneTransfer(
        (group, steps) -> {
          CertifiedChain chain = chains.get(group);
          long restartEpoch = chain == null ? 0 : chain.head.getRestore().getRestartEpoch();
          List<CompletableFuture<Certificate>> replies =
              steps.stream()
                  .map(
                      step ->
                          session.access.submitZoneMoveStep(
                              group, step.toBuilder().setRestartEpoch(restartEpoch).build()))
                  .toList();
          List<Certificate> certificates = new ArrayList<>();
          for (CompletableFuture<Certificate> reply : replies) {
            certificates.add(session.access.awaitResult(reply));
          }
          return certificates;
        },
        move);
  }
}
