package dev.fenceline.client.delivery;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import java.util.List;

/**
 * The effects of a committed branch that became visible together. A branch is delivered once in
 * each of its groups, or several times with disjoint effects if some of its resources had to wait
 * for an earlier commit.
 *
 * @param commitTimestamp hybrid logical time, in microseconds
 * @param effects in the branch's order, without {@code ExpectVersion}
 */
public record DeliveredBranch(
    DecisionId decision, BranchId branchId, long commitTimestamp, List<DeliveredEffect> effects) {}
