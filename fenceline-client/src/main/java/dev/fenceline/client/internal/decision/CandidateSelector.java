package dev.fenceline.client.internal.decision;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.protocol.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Chooses the candidates of one attempt. See journal/fallback-candidates.md. */
final class CandidateSelector {
  /** Each candidate's part is written to the log, so even a fallback in the same group costs. */
  private static final int MAX_UNCONTENDED_FALLBACKS = 1;

  private static final int NO_GROUP = -1;

  private final ClientOptions.FallbackPolicy policy;
  private final RecentLeases recentLeases;
  private final boolean isContended;
  private final List<EncodedBranch> candidates = new ArrayList<>(4);
  private final BitSet groups = new BitSet();
  private final BitSet votingGroups = new BitSet();
  private final BitSet requiredGroups = new BitSet();
  private final IntPredicate hasWindowRoom;
  private final int homeGroup;
  private final boolean isFirstAttempt;
  private @Nullable PartLaunch missingLaunch;
  private @Nullable EncodedBranch expectedWinner;

  /** {@code isContended} says that an earlier attempt was blocked, or found a hint to be stale. */
  CandidateSelector(
      ClientOptions.FallbackPolicy policy,
      RecentLeases recentLeases,
      IntPredicate hasWindowRoom,
      int homeGroup,
      boolean isContended,
      boolean isFirstAttempt) {
    this.policy = policy;
    this.recentLeases = recentLeases;
    this.hasWindowRoom = hasWindowRoom;
    this.isContended = isContended;
    this.homeGroup = homeGroup;
    this.isFirstAttempt = isFirstAttempt;
    groups.set(homeGroup);
    votingGroups.set(homeGroup);
    requiredGroups.set(homeGroup);
  }

  /**
   * Takes the branches down to the first that speculation found feasible, and then fallbacks.
   * Returns false if it must wait for {@link #getMissingLaunch}; it never waits for a fallback.
   */
  boolean selectCandidates(List<EncodedBranch> ranking) {
    int feasibleCount = 0;
    for (EncodedBranch branch : ranking) {
      BitSet union = (BitSet) groups.clone();
      branch.parts.forEach(part -> union.set(part.group));
      BitSet votingUnion = (BitSet) votingGroups.clone();
      int failingGroup = findFailingGroup(branch, feasibleCount > 0);
      // The home group rejects such a branch without any vote, which often saves a round. If it
      // does not, it releases the attempt for the missing vote, and the next one asks every group.
      if (failingGroup != homeGroup || !isFirstAttempt) {
        branch.parts.forEach(part -> votingUnion.set(part.group));
      }
      if (union.cardinality() > Limits.MAX_GROUPS_PER_ATTEMPT
          || (feasibleCount > 0 && !isFallbackAllowed(votingUnion, feasibleCount))) {
        break;
      }
      missingLaunch = branch.findUnacknowledgedLaunch();
      if (missingLaunch != null) {
        // If a lower rank's group is down, the branches above it can still be judged.
        return feasibleCount > 0 || (!candidates.isEmpty() && missingLaunch.isStalled());
      }
      candidates.add(branch);
      groups.or(union);
      votingGroups.or(votingUnion);
      if (feasibleCount == 0) {
        requiredGroups.or(votingUnion);
      }
      if (failingGroup == NO_GROUP && feasibleCount++ == 0) {
        expectedWinner = branch;
      }
    }
    return true;
  }

  List<EncodedBranch> getCandidates() {
    return candidates;
  }

  /** Returns the home group and every group of a candidate. */
  BitSet getGroups() {
    return groups;
  }

  /** Returns the groups that vote on the expected winner and above. Only they may delay it. */
  BitSet getRequiredGroups() {
    return requiredGroups;
  }

  /** Returns whether the home group is expected to need the vote of {@code group}. */
  boolean needsVote(int group) {
    return group != homeGroup && votingGroups.get(group);
  }

  /** Returns whether the votes are expected only to rule out branches above the winner. */
  boolean hasExtraRound() {
    return votingGroups.cardinality() > 1
        && expectedWinner != null
        && expectedWinner.parts.size() == 1
        && expectedWinner.parts.get(0).group == homeGroup;
  }

  PartLaunch getMissingLaunch() {
    return Objects.requireNonNull(missingLaunch);
  }

  /** Returns a group in which the branch is expected to fail, the home group if possible. */
  private int findFailingGroup(EncodedBranch branch, boolean isFallback) {
    int failingGroup = NO_GROUP;
    for (EncodedBranch.Part part : branch.parts) {
      if (failingGroup != homeGroup
          && (part.hintedFailure != null || (!isFallback && isHintStale(part)))) {
        failingGroup = part.group;
      }
    }
    return failingGroup;
  }

  private boolean isHintStale(EncodedBranch.Part part) {
    PartLaunch launch = part.getLaunch();
    return launch.isAcknowledged() && recentLeases.hasOverlap(part.bytes, launch.sentAtNanos);
  }

  private boolean isFallbackAllowed(BitSet union, int feasibleCount) {
    if (!union.stream().allMatch(group -> requiredGroups.get(group) || hasWindowRoom.test(group))) {
      return false;
    }
    return switch (policy) {
      case BEST_ONLY -> false;
      case ALL -> true;
      case ADAPTIVE ->
          (isContended && votingGroups.cardinality() > 1)
              || (union.equals(votingGroups)
                  && (isContended || feasibleCount <= MAX_UNCONTENDED_FALLBACKS));
    };
  }
}
