package dev.fenceline.admin.restore;

import dev.fenceline.admin.zone.MovedCommitCopy;
import dev.fenceline.admin.zone.ZoneTransfer;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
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

/** Makes the restored groups agree with the others on who serves each zone. */
final class ZoneRecovery {
  private final RecoverySources sources;
  private final RecoverySession session;

  /** By suspended group. */
  private final Map<Integer, CertifiedChain> chains;

  private final Set<Integer> preparedMoveIds = new HashSet<>();
  private final Set<Integer> activeMoveIds = new HashSet<>();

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
  void repeatStep(ZoneMoveStatus recorded) throws IOException {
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
      createTransfer(move).importPage(recorded.getImportedPage());
    }
  }

  /**
   * Gives each target the completed moves that it lacks. Without the pages, it goes on refusing
   * that zone.
   */
  void activateTargets() throws IOException {
    for (ZoneMove move : listCompletedMoves()) {
      if ((chains.containsKey(move.target()) || chains.containsKey(move.source()))
          && sources.heads.containsKey(move.target())
          && !activeMoveIds.contains(move.id())) {
        completeTarget(move, Objects.requireNonNull(session.getLog().findZoneSeal(move.id())));
      }
    }
  }

  /** Gives each suspended target the names that a later restore of a move's source needs. */
  void copyLostCommitNames() throws IOException {
    for (ZoneMove move : listCompletedMoves()) {
      ZoneSeal seal = Objects.requireNonNull(session.getLog().findZoneSeal(move.id()));
      ZoneTransfer transfer = createTransfer(move);
      // A source that has lost the seal has other blocks at those sequences.
      if (chains.containsKey(move.target())
          && sources.heads.containsKey(move.source())
          && session.getLog().listRestores(move.source()).stream()
              .noneMatch(restore -> Restores.isLost(restore, seal.getEpoch(), seal.getSequence()))
          && MovedCommitCopy.isNeeded(session.getConfig(), transfer.inspectTarget())) {
        new MovedCommitCopy(
                session.access,
                () -> session.inspectGroup(move.source()).answer().getPrunedTimestamp(),
                transfer,
                move)
            .finishCopy(seal.getSequence());
      }
    }
  }

  private void completeTarget(ZoneMove move, ZoneSeal seal) throws IOException {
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
