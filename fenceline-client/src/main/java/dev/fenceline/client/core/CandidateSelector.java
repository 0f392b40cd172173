package dev.fenceline.client.core;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.protocol.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the candidates of one attempt. See journal/fallback-candidates.md. */
final class CandidateSelector {
  /** Each candidate's part is written to the log, so even a fallback in the same group costs. */
  private static final int MAX_UNCONTENDED_FALLBACKS = 1;

  private final ClientOptions.FallbackPolicy policy;
  private final boolean isContended;
  private final List<EncodedBranch> candidates = new ArrayList<>(4);
  private final BitSet groups = new BitSet();
  private final BitSet votingGroups = new BitSet();
  private final int homeGroup;
  private final boolean isFirstAttempt;
  private @Nullable PartLaunch missingLaunch;

  /** {@code isContended} says that an earlier attempt was blocked, or found a hint to be stale. */
  CandidateSelector(
      ClientOptions.FallbackPolicy policy,
      int homeGroup,
      boolean isContended,
      boolean isFirstAttempt) {
    this.policy = policy;
    this.isContended = isContended;
    this.homeGroup = homeGroup;
    this.isFirstAttempt = isFirstAttempt;
    groups.set(homeGroup);
    votingGroups.set(homeGroup);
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
      if (!isExpectedToFailAtHome(branch)) {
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
      feasibleCount += branch.isHintedInfeasible() ? 0 : 1;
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

  /** Returns whether the home group is expected to need the vote of {@code group}. */
  boolean needsVote(int group) {
    return group != homeGroup && votingGroups.get(group);
  }

  PartLaunch getMissingLaunch() {
    return Objects.requireNonNull(missingLaunch);
  }

  /**
   * The home group rejects such a branch without any vote, which often saves a round. If the hint
   * is stale, it releases the attempt for the missing vote, and the next attempt asks every group.
   */
  private boolean isExpectedToFailAtHome(EncodedBranch branch) {
    EncodedBranch.Part part = branch.findPart(homeGroup);
    return isFirstAttempt && part != null && part.hintedFailure != null;
  }

  private boolean isFallbackAllowed(BitSet union, int feasibleCount) {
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
