package dev.fenceline.client.internal.decision;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.EffectFailure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ranked branches of one commit, and the failures that its attempts have certified. */
final class CommitRanking {
  private final List<EncodedBranch> ranking;
  private final boolean isRejectionAllowed;
  private final List<Infeasibility> failures = new ArrayList<>(0);

  /** The branches ranked above this index are certified as infeasible. */
  private int firstOpenIndex;

  /** Set once every branch has failed, and none because of an ambiguous release. */
  private boolean areReleasesChecked;

  CommitRanking(List<EncodedBranch> ranking, boolean isRejectionAllowed) {
    this.ranking = ranking;
    this.isRejectionAllowed = isRejectionAllowed;
  }

  List<EncodedBranch> getBranches() {
    return ranking;
  }

  List<Effect> getEffects(BranchId branchId) {
    return ranking.stream()
        .filter(branch -> branch.id.equals(branchId))
        .findFirst()
        .orElseThrow()
        .getEffects();
  }

  List<Infeasibility> getFailures() {
    return failures;
  }

  int getFirstOpenIndex() {
    return firstOpenIndex;
  }

  /** Returns whether an attempt whose last candidate has {@code lastIndex} may reject. */
  boolean mayReject(int lastIndex) {
    return isRejectionAllowed && lastIndex == ranking.size() - 1 && !needsReleaseCheck(lastIndex);
  }

  /** Finds the winner in the ranking, also under another date or another version of the map. */
  Outcome.Certified rankOutcome(Outcome.Certified outcome, ShardMap shardMap) {
    List<BranchId> ids = new ArrayList<>(ranking.size());
    ranking.forEach(branch -> ids.add(branch.id));
    if (outcome instanceof Outcome.Committed winner && !ids.contains(winner.branchId())) {
      DecisionKey key = winner.decision().toKey();
      for (int index = 0; index < ids.size(); index++) {
        if (ranking.get(index).hasId(winner.branchId(), key, shardMap)) {
          ids.set(index, winner.branchId());
        }
      }
    }
    return outcome.applyRanking(ids);
  }

  /**
   * An ambiguous release that finds no lease is invalid input, as is an expected version of a
   * missing resource with an ambiguous name. It must lead to neither a lower rank nor a rejection,
   * so its branch is the last candidate of an attempt that cannot reject.
   */
  boolean needsReleaseCheck(int index) {
    return ranking.get(index).hasAmbiguousCondition && !areReleasesChecked;
  }

  List<EncodedBranch> listEligibleBranches() {
    int lastIndex = firstOpenIndex;
    while (lastIndex < ranking.size() - 1 && !needsReleaseCheck(lastIndex)) {
      lastIndex++;
    }
    return ranking.subList(firstOpenIndex, lastIndex + 1);
  }

  void addFailures(List<EffectFailure> certified) {
    for (int index = 0; index < certified.size() && firstOpenIndex < ranking.size(); index++) {
      EffectFailure failure = certified.get(index);
      ranking
          .get(firstOpenIndex++)
          .locateFailure(failure.getGroup(), failure)
          .ifPresent(failures::add);
    }
  }

  /** Returns the exception with which the failures end the call, or null if it continues. */
  @Nullable RuntimeException findFinalFailure() {
    if (!isRejectionAllowed) {
      return firstOpenIndex == ranking.size()
          ? new InfeasibleException(failures.stream().findFirst())
          : null;
    }
    for (Infeasibility failure : failures) {
      if (failure.findWarning().isPresent()) {
        return new FencelineException(
            FencelineException.Code.INVALID_ARGUMENT, failure.formatMessage());
      }
    }
    return null;
  }

  /** If every branch has failed, has the last one evaluated again in an attempt that can reject. */
  void reopenLastBranch() {
    if (firstOpenIndex == ranking.size()) {
      areReleasesChecked = true;
      BranchId lastId = ranking.get(--firstOpenIndex).id;
      failures.removeIf(failure -> failure.branchId().equals(lastId));
    }
  }
}
