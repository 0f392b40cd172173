package dev.fenceline.engine.query;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.reservation.ReservedResources;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Hold;
import dev.fenceline.engine.resource.Holds;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartRecords;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waits until each reservation that was on the launches' resources at their arrival is settled, or
 * the clock has reached its timestamp limit. Either way the clock has passed its commit timestamp,
 * so the launched branches are ordered after it.
 *
 * <p>It finds the reservations by the hashes in the launches' records, without decoding a part. A
 * coordinator that misreports a hash loses the order of its own branch, as it would by committing
 * without a launch. See journal/launch-barrier.md.
 */
public final class HashedLaunchBarrier implements LaunchBarrier {
  /** A longer bucket costs more than decoding the parts. */
  private static final int MAX_BUCKET_LENGTH = 8;

  private final GroupState state;
  private final long arrivalTimestamp;

  /** An element is null once its launch has been reported as unblocked. */
  private final @Nullable PartRecords[] launches;

  /** The holds of each matched resource, and at the same index the launches that use it. */
  private final List<Holds> matchedHolds = new ArrayList<>();

  private final LongArrayList launchMasks = new LongArrayList();
  private boolean areNamesMatched;

  public HashedLaunchBarrier(GroupState state, List<PartRecords> launches) {
    if (launches.size() > MAX_LAUNCH_COUNT) {
      throw new IllegalStateException(
          "launch count=" + launches.size() + " exceeds " + MAX_LAUNCH_COUNT);
    }
    this.state = state;
    this.launches = launches.toArray(new PartRecords[0]);
    this.arrivalTimestamp = state.clock.getTimestamp();
    if (state.reservations.listAttempts().isEmpty()) {
      return;
    }
    for (int index = 0; index < launches.size(); index++) {
      if (!tryMatchHashes(launches.get(index), index)) {
        matchNames(launches.get(index), index);
      }
    }
  }

  /** Returns the newest awaited reservation, since it is usually the last to be settled. */
  @Override
  public long findBlocker() {
    Hold newest = null;
    for (int index = matchedHolds.size() - 1; index >= 0; index--) {
      Hold hold = findHoldOrRemoveMatch(index);
      if (hold != null && (newest == null || hold.proposedTimestamp > newest.proposedTimestamp)) {
        newest = hold;
      }
    }
    return newest == null ? NO_BLOCKER : state.reservations.blockers.awaitSettlementOrLimit(newest);
  }

  @Override
  public long findBlockedLaunches(boolean isExact) {
    if (isExact && !areNamesMatched) {
      discardCollisions();
    }
    long blockedMask = 0;
    for (int index = matchedHolds.size() - 1; index >= 0; index--) {
      blockedMask |= findHoldOrRemoveMatch(index) == null ? 0 : launchMasks.getLong(index);
    }
    for (int index = 0; index < launches.length; index++) {
      launches[index] = (blockedMask & 1L << index) == 0 ? null : launches[index];
    }
    return blockedMask;
  }

  /** Returns an awaited hold, or replaces the match at {@code index} with the last one. */
  private @Nullable Hold findHoldOrRemoveMatch(int index) {
    Hold hold = matchedHolds.get(index).findHoldAbove(arrivalTimestamp, state.clock.getTimestamp());
    if (hold == null) {
      int lastIndex = matchedHolds.size() - 1;
      matchedHolds.set(index, matchedHolds.get(lastIndex));
      matchedHolds.remove(lastIndex);
      launchMasks.set(index, launchMasks.getLong(lastIndex));
      launchMasks.removeLong(lastIndex);
    }
    return hold;
  }

  /** Returns false at a bucket above {@link #MAX_BUCKET_LENGTH}. */
  private boolean tryMatchHashes(PartRecords launch, int launchIndex) {
    ReservedResources reserved = state.reservations.reservedResources;
    for (int partIndex = 0; partIndex < launch.getRecordCount(); partIndex++) {
      for (int effectIndex = launch.getEffectCount(partIndex) - 1;
          effectIndex >= 0;
          effectIndex--) {
        char hash = launch.getResourceHash(partIndex, effectIndex);
        int bucketLength = 0;
        for (Holds holds = reserved.getBucket(hash); holds != null; holds = holds.nextInBucket) {
          if (++bucketLength > MAX_BUCKET_LENGTH) {
            return false;
          }
          if (holds.nameHash == hash) {
            addMatch(holds, launchIndex);
          }
        }
      }
    }
    return true;
  }

  private void discardCollisions() {
    areNamesMatched = true;
    matchedHolds.clear();
    launchMasks.clear();
    for (int index = 0; index < launches.length; index++) {
      PartRecords launch = launches[index];
      if (launch != null) {
        matchNames(launch, index);
      }
    }
  }

  private void matchNames(PartRecords launch, int launchIndex) {
    for (byte[] part : launch.listParts()) {
      try {
        for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
          Contention contention = state.resources.findContention(cursor.getResource());
          if (contention != null) {
            addMatch(contention.holds, launchIndex);
          }
        }
      } catch (IllegalArgumentException _) {
        // A malformed part never commits, so it needs no order.
      }
    }
  }

  private void addMatch(Holds holds, int launchIndex) {
    int index = holds.matchIndex;
    if (index < matchedHolds.size() && holds.equals(matchedHolds.get(index))) {
      launchMasks.set(index, launchMasks.getLong(index) | 1L << launchIndex);
    } else {
      holds.matchIndex = matchedHolds.size();
      matchedHolds.add(holds);
      launchMasks.add(1L << launchIndex);
    }
  }
}
