package dev.fenceline.engine.query;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.reservation.Blockers;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.table.ResourceListing;
import dev.fenceline.protocol.wire.ScanSelection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Waits until no commit up to a timestamp can still change the resources of a selection. */
final class ScanBarrier implements Barrier {
  private final List<Contention> contentions = new ArrayList<>();
  private final Blockers blockers;
  private final long timestamp;

  /**
   * Requires that the clock has reached {@code timestamp}, so that later entries are above it. A
   * reserved resource is matched by its name, since it may have no row yet.
   */
  ScanBarrier(GroupState state, ScanSelection selection, long timestamp) {
    this.blockers = state.reservations.blockers;
    this.timestamp = timestamp;
    for (String name : selection.getResourcesList()) {
      addContention(state.resources.findContention(name));
    }
    if (selection.getPrefix().isEmpty()) {
      return;
    }
    List<Resource> unsettled = new ArrayList<>();
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      if (reserved.proposedTimestamp() > timestamp) {
        break;
      }
      unsettled.addAll(reserved.listResources());
    }
    // A commit is queued only behind a lower proposal or a backlog.
    state.backlog.listBacklogs().forEach(backlog -> unsettled.add(backlog.resource));
    byte[] prefix = selection.getPrefixBytes().toByteArray();
    for (Resource resource : unsettled) {
      if (ResourceListing.hasPrefix(resource.name, prefix)) {
        addContention(resource.contention);
      }
    }
  }

  @Override
  public long findBlocker() {
    for (; !contentions.isEmpty(); contentions.removeLast()) {
      Contention contention = contentions.getLast();
      if (contention.getLowestProposal() <= timestamp) {
        return blockers.awaitSettlement(contention.getLowestProposal());
      }
      if (contention.queue.getLowestTimestamp() <= timestamp) {
        return blockers.awaitSettlement(Blockers.ANY_RESERVATION);
      }
    }
    return NO_BLOCKER;
  }

  private void addContention(@Nullable Contention contention) {
    if (contention != null) {
      contentions.add(contention);
    }
  }
}
