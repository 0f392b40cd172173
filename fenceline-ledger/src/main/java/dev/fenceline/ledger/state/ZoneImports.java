package dev.fenceline.ledger.state;

import dev.fenceline.client.stream.ZoneResults;
import dev.fenceline.protocol.wire.LedgerZoneImport;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.util.function.Consumer;

/**
 * Loads the state of a zone that moves into the group, once. A restored group can repeat pages and
 * whole moves, which would rewind the resources.
 */
final class ZoneImports {
  private ZoneImports() {}

  /** Applies one result of the group, and advances {@code progress}. */
  static void applyStatus(
      ZoneMoveStatus status,
      LedgerZoneImport.Builder progress,
      ResourceTable resources,
      Consumer<String> onViolation) {
    int moveId = status.getMoveId();
    if (moveId <= progress.getActivatedMoveId()) {
      return;
    }
    if (status.hasImportedPage()) {
      long index = status.getImportedPage().getIndex();
      if (index == 0) {
        if (progress.getMoveId() > progress.getActivatedMoveId()) {
          resources.discardImport(progress.getImportNumber());
        }
        progress.setMoveId(moveId).setPageCount(0).setImportNumber(progress.getImportNumber() + 1);
      }
      if (moveId == progress.getMoveId() && index == progress.getPageCount()) {
        ZoneResults.decodePage(status)
            .resources()
            .forEach(imported -> resources.importResource(imported, progress.getImportNumber()));
        progress.setPageCount(index + 1);
      }
    }
    if (status.getPhase() == ZoneMovePhase.ZONE_ACTIVE
        && status.getActivationSequence() == status.getSequence()) {
      long pageCount = moveId == progress.getMoveId() ? progress.getPageCount() : 0;
      if (pageCount != status.getPageCount()) {
        onViolation.accept(
            "the zone move with id=%d has %d pages, but the journal has %d; run `fenceline external copy-state`"
                .formatted(moveId, status.getPageCount(), pageCount));
      }
      progress.setActivatedMoveId(moveId);
    }
  }
}
