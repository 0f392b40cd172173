package dev.fenceline.engine;

import java.util.ArrayList;
import java.util.List;

/** Creates barriers on the entries that are unsettled at one logical time. */
final class Barriers {
  private Barriers() {}

  /**
   * Waits until each reservation on a part's resources is settled, or the clock has reached its
   * timestamp limit. Either way the clock has passed its commit timestamp, so the part is ordered
   * after it.
   */
  static StateMachine.Barrier createLaunchBarrier(List<ResolvedEffect> effects, GroupClock clock) {
    long timestamp = clock.getTimestamp();
    List<Contention> awaited = null;
    for (ResolvedEffect effect : effects) {
      Contention contention = effect.resource.contention;
      if (contention != null && contention.holds.hasHoldAbove(timestamp, timestamp)) {
        awaited = awaited == null ? new ArrayList<>() : awaited;
        awaited.add(contention);
      }
    }
    return awaited == null
        ? StateMachine.Barrier.CLEARED
        : new LaunchBarrier(awaited, timestamp, clock);
  }

  /** Waits until the entries on a resource are released or visible. */
  static StateMachine.Barrier createReadBarrier(Resource resource, long timestamp) {
    return resource.contention == null
        ? StateMachine.Barrier.CLEARED
        : new ReadBarrier(resource.contention, timestamp);
  }

  private record LaunchBarrier(List<Contention> awaited, long timestamp, GroupClock clock)
      implements StateMachine.Barrier {
    @Override
    public boolean isCleared() {
      while (!awaited.isEmpty()
          && !awaited.getLast().holds.hasHoldAbove(timestamp, clock.getTimestamp())) {
        awaited.removeLast();
      }
      return awaited.isEmpty();
    }
  }

  private static final class ReadBarrier implements StateMachine.Barrier {
    private final Contention contention;
    private final long timestamp;

    /** The highest commit timestamp among the awaited entries; 0 until all are settled. */
    private long lastCommitTimestamp;

    ReadBarrier(Contention contention, long timestamp) {
      this.contention = contention;
      this.timestamp = timestamp;
    }

    @Override
    public boolean isCleared() {
      if (lastCommitTimestamp == 0) {
        if (contention.getLowestProposal() <= timestamp) {
          return false;
        }
        lastCommitTimestamp = timestamp;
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
}
