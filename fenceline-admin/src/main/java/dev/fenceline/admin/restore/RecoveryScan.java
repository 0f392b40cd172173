package dev.fenceline.admin.restore;

import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.ResultOrigin;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Everything from which a plan is derived.
 *
 * @param suspendedGroups by group
 * @param decisions those that a restore may affect, in the order in which they were found
 * @param recovery the restores and the named moves, for the membership log
 * @param hasPrunedGroup whether a group has pruned blocks that may name lost commits
 */
record RecoveryScan(
    ClusterConfig config,
    SortedMap<Integer, SuspendedGroup> suspendedGroups,
    Map<DecisionKey, ScannedDecision> decisions,
    RecoveryRecord recovery,
    boolean hasPrunedGroup) {
  /**
   * A suspended group after it has reinstated its chain.
   *
   * @param keptTimestamp the backup's hybrid clock
   * @param resumedRestartEpoch that of the last resumption in the backup or the chain, or 0
   * @param allowsRepairs false if new decisions may have replaced missing parts that no plan names
   */
  record SuspendedGroup(
      Receipt head,
      long keptTimestamp,
      long resumedRestartEpoch,
      boolean allowsRepairs,
      List<ResultOrigin> reinstatedHeads,
      List<Applied> partialParts) {}

  /**
   * Returns whether {@code group} is suspended, and its restart has ended the epoch that {@code
   * attempt} needs.
   */
  boolean isFenced(int group, ParsedAttempt attempt) {
    SuspendedGroup suspended = suspendedGroups.get(group);
    GroupFence fence = attempt.findFence(group);
    return suspended != null
        && fence != null
        && Long.compareUnsigned(fence.getEpoch(), Restores.getRestartEpoch(suspended.head())) < 0;
  }
}
