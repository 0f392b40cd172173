package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import java.util.Arrays;

/**
 * Chooses the replicas that compute the hints of a large frame of launches. Three matching hints
 * suffice, so the other four only store the parts and pass the barrier. If the three are slow or
 * disagree, the client asks the others too. See journal/saturation.md.
 */
final class HintAssigner {
  /** A launch that lacks only its assigned hints at this age is repeated with all replicas. */
  static final long TIMEOUT_NANOS = ClientContext.toNanos(300);

  private static final long EXCLUSION_NANOS = ClientContext.toNanos(5000);

  /** Honest hints differ if a commit falls between them. One launch in this many may do so. */
  private static final int MISMATCH_COST = 8;

  private static final int MAX_MISMATCH_DEBT = 64 * MISMATCH_COST;

  private final ClientContext context;
  private final GroupLink link;
  private final long[] excludedUntilNanos = new long[Quorums.GROUP_SIZE];

  /** Smaller frames come from a load at which hints cost little, and any 5 replies are sooner. */
  private final long minLaunchCount;

  private int lastIndex;
  private int mismatchDebt;

  HintAssigner(ClientContext context, GroupLink link) {
    this.context = context;
    this.link = link;
    this.minLaunchCount = context.config.getSetting(Setting.ASSIGNED_HINT_LAUNCHES);
    Arrays.fill(excludedUntilNanos, context.getNowNanos());
  }

  /** Returns the mask of the next three eligible followers, or of all replicas. */
  int assignReplicas(int launchCount) {
    if (launchCount < minLaunchCount || link.getEpoch() == GroupLink.UNKNOWN_EPOCH) {
      return GroupLink.ALL_REPLICAS;
    }
    mismatchDebt = Math.max(0, mismatchDebt - launchCount);
    int mask = 0;
    for (int step = 0; step < Quorums.GROUP_SIZE; step++) {
      lastIndex = (lastIndex + 1) % Quorums.GROUP_SIZE;
      if (isEligible(lastIndex)) {
        mask |= 1 << lastIndex;
        if (Integer.bitCount(mask) == Quorums.WEAK_QUORUM) {
          return mask;
        }
      }
    }
    return GroupLink.ALL_REPLICAS;
  }

  /** Records that the assigned hints of one launch differ. A liar cannot be told from the rest. */
  void recordMismatch() {
    mismatchDebt += MISMATCH_COST;
    if (mismatchDebt > MAX_MISMATCH_DEBT) {
      mismatchDebt = 0;
      Arrays.fill(excludedUntilNanos, context.getNowNanos() + EXCLUSION_NANOS);
    }
  }

  /**
   * Excludes late replicas, up to the number that can be faulty. If more are late, the group is
   * overloaded, and hints from all 7 would only add to its load.
   */
  void excludeReplicas(int mask) {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if ((mask & 1 << index) != 0 && countExcluded() < Quorums.GROUP_SIZE - Quorums.QUORUM) {
        excludedUntilNanos[index] = context.getNowNanos() + EXCLUSION_NANOS;
      }
    }
  }

  private long countExcluded() {
    return Arrays.stream(excludedUntilNanos)
        .filter(until -> until - context.getNowNanos() > 0)
        .count();
  }

  private boolean isEligible(int index) {
    return index != Quorums.getLeaderIndex(link.getEpoch())
        && link.isActive(index)
        && context.getNowNanos() - excludedUntilNanos[index] >= 0;
  }
}
