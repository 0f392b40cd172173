package dev.fenceline.engine;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartRecords;
import java.util.ArrayList;
import java.util.List;

/**
 * Waits until each reservation that was on a launch's resources at its arrival is settled, or the
 * clock has reached its timestamp limit. Either way the clock has passed its commit timestamp, so
 * the launch's branches are ordered after it.
 *
 * <p>It finds the reservations by the hashes in the launch's records, without decoding a part, and
 * compares a name only before it waits. A coordinator that misreports a hash loses the order of its
 * own branch, as it would by committing without a launch. See journal/launch-barrier.md.
 */
final class LaunchBarrier implements StateMachine.Barrier {
  /** A longer bucket costs more than decoding the parts. */
  private static final int MAX_BUCKET_LENGTH = 8;

  /** Bounds the memory that a launch's unverified hashes can occupy. */
  private static final int MAX_MATCH_COUNT = 48;

  /** Holds whose resource has the hash of the effect at these indexes. */
  private record Match(Holds holds, byte partIndex, short effectIndex) {}

  private final GroupState state;
  private final Principal coordinator;
  private final PartRecords launch;
  private final long arrivalTimestamp;
  private final List<Match> matches = new ArrayList<>();

  /** Whether {@code matches} was computed from the resource names. */
  private boolean isExact;

  private LaunchBarrier(GroupState state, Principal coordinator, PartRecords launch) {
    this.state = state;
    this.coordinator = coordinator;
    this.launch = launch;
    this.arrivalTimestamp = state.clock.getTimestamp();
  }

  static StateMachine.Barrier createBarrier(
      GroupState state, Principal coordinator, PartRecords launch) throws RefusalException {
    if (state.reservations.listAttempts().isEmpty()) {
      return CLEARED;
    }
    LaunchBarrier barrier = new LaunchBarrier(state, coordinator, launch);
    if (!barrier.tryMatchHashes()) {
      barrier.matchNames();
    }
    return barrier.matches.isEmpty() ? CLEARED : barrier;
  }

  /** Returns the newest awaited reservation, since it is usually the last to be settled. */
  @Override
  public long findBlocker() throws RefusalException {
    long timestamp = state.clock.getTimestamp();
    Hold newestHold = null;
    int newestIndex = 0;
    int retainedCount = 0;
    for (int index = 0; index < matches.size(); index++) {
      Match match = matches.get(index);
      Hold hold = match.holds.findHoldAbove(arrivalTimestamp, timestamp);
      if (hold != null) {
        if (newestHold == null || hold.proposedTimestamp > newestHold.proposedTimestamp) {
          newestHold = hold;
          newestIndex = retainedCount;
        }
        matches.set(retainedCount++, match);
      }
    }
    if (newestHold == null) {
      return NO_BLOCKER;
    }
    matches.subList(retainedCount, matches.size()).clear();
    Resource resource = newestHold.footprint.chain.resource;
    if (!isExact && !namesResource(matches.get(newestIndex), resource)) {
      matchNames();
      return findBlocker();
    }
    state.authorizer.checkResourceGrant(coordinator, resource);
    return state.reservations.blockers.awaitSettlementOrLimit(newestHold);
  }

  /** Returns false if it exceeds {@link #MAX_BUCKET_LENGTH} or {@link #MAX_MATCH_COUNT}. */
  private boolean tryMatchHashes() {
    ReservedResources reserved = state.reservations.reservedResources;
    for (byte partIndex = 0; partIndex < launch.getRecordCount(); partIndex++) {
      int effectCount = launch.getEffectCount(partIndex);
      for (short effectIndex = 0; effectIndex < effectCount; effectIndex++) {
        char hash = launch.getResourceHash(partIndex, effectIndex);
        int bucketLength = 0;
        for (Holds holds = reserved.getBucket(hash); holds != null; holds = holds.nextInBucket) {
          if (holds.nameHash == hash) {
            matches.add(new Match(holds, partIndex, effectIndex));
          }
          if (++bucketLength > MAX_BUCKET_LENGTH || matches.size() > MAX_MATCH_COUNT) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private void matchNames() throws RefusalException {
    state.cache.evictAfterGrowth();
    ResolvedPart[] parts =
        state.resources.resolveTransientParts(coordinator, launch.listParts(), false);
    isExact = true;
    matches.clear();
    for (byte partIndex = 0; partIndex < parts.length; partIndex++) {
      for (ResolvedEffect effect : parts[partIndex].effects) {
        Contention contention = effect.resource.contention;
        if (contention != null && effect.isChainStart() && !contention.holds.isEmpty()) {
          matches.add(new Match(contention.holds, partIndex, (short) effect.index));
        }
      }
    }
  }

  private boolean namesResource(Match match, Resource resource) throws RefusalException {
    EffectCursor cursor = new EffectCursor(launch.copyPart(match.partIndex));
    try {
      while (cursor.getIndex() < match.effectIndex) {
        if (!cursor.advance()) {
          return false;
        }
      }
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
    ResolvedEffect effect = new ResolvedEffect();
    effect.readEffect(cursor);
    return effect.namesIndexedResource(resource);
  }
}
