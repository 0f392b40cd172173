package dev.fenceline.engine.query;

import dev.fenceline.engine.reservation.Blockers;
import dev.fenceline.engine.resource.CommitQueue;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.ResourceBacklog;

/** Waits until the entries that a resource had at {@code timestamp} are released or visible. */
final class ResourceBarrier implements Barrier {
  private final Contention contention;
  private final long timestamp;
  private final Blockers blockers;

  /** The highest commit timestamp among the awaited entries; 0 until all are settled. */
  private long lastCommitTimestamp;

  ResourceBarrier(Contention contention, long timestamp, Blockers blockers) {
    this.contention = contention;
    this.timestamp = timestamp;
    this.blockers = blockers;
  }

  @Override
  public long findBlocker() {
    if (isCleared()) {
      return NO_BLOCKER;
    }
    // The lowest proposal is either an awaited entry, or what keeps one in the queue.
    ResourceBacklog backlog = contention.queue.backlog;
    return blockers.awaitSettlement(
        backlog != null && backlog.isApplicable()
            ? Blockers.ANY_RESERVATION
            : contention.getLowestProposal());
  }

  private boolean isCleared() {
    if (lastCommitTimestamp == 0) {
      if (contention.getLowestProposal() <= timestamp) {
        return false;
      }
      lastCommitTimestamp = timestamp;
      ResourceBacklog backlog = contention.queue.backlog;
      if (backlog != null && backlog.getSums().getOldestAdmittedTimestamp() <= timestamp) {
        lastCommitTimestamp = Math.max(timestamp, backlog.getSums().getLastTimestamp());
      }
      for (CommitQueue.QueuedChain queued : contention.queue.listChains()) {
        if (queued.commit().admittedTimestamp <= timestamp) {
          lastCommitTimestamp = Math.max(lastCommitTimestamp, queued.commit().timestamp);
        }
      }
    }
    return contention.queue.isEmpty()
        || contention.queue.getLowestTimestamp() > lastCommitTimestamp;
  }
}
