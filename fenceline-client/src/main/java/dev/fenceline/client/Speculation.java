package dev.fenceline.client;

import java.util.Map;
import java.util.Optional;

/**
 * The result of running one branch early. It may be stale and never decides an outcome.
 *
 * @param epochs for each group of the branch, the epoch in which 5 replicas acknowledged its part
 * @param failure present if {@code feasibility} is {@link Feasibility#INFEASIBLE}
 * @param rivalHoldCount provisional effects of other decisions on the branch's resources; an upper
 *     estimate
 */
public record Speculation(
    BranchId branchId,
    Map<Integer, Long> epochs,
    Feasibility feasibility,
    Optional<Infeasibility> failure,
    int rivalHoldCount) {

  /** What 3 replicas of each group agree on. */
  public enum Feasibility {
    FEASIBLE,
    INFEASIBLE,
    /** No 3 answers match, because the resources changed while the branch ran. */
    UNDETERMINED
  }

  public boolean isFeasible() {
    return feasibility == Feasibility.FEASIBLE;
  }
}
