package dev.fenceline.engine.rules;

import static dev.fenceline.protocol.RulesVersion.V2;
import static dev.fenceline.protocol.RulesVersion.V3;
import static dev.fenceline.protocol.RulesVersion.V4;
import static dev.fenceline.protocol.RulesVersion.V5;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.GroupConfig;

/**
 * The rules of the block under execution, with one predicate for each rule that depends on the
 * version. No other class of the engine compares versions. docs/replicated-state.md describes the
 * rules, and the state's format version records them.
 */
public final class ExecutionRules {
  private RulesVersion version;

  public ExecutionRules(RulesVersion version) {
    this.version = version;
  }

  /** Throws {@link IllegalStateException} if this release cannot read {@code formatVersion}. */
  public static ExecutionRules restoreRules(int formatVersion) {
    for (RulesVersion version : RulesVersion.values()) {
      if (getFormatVersion(version) == formatVersion) {
        return new ExecutionRules(version);
      }
    }
    throw new IllegalStateException(
        "the state has format_version=%d; expected %d to %d"
            .formatted(
                formatVersion,
                getFormatVersion(RulesVersion.V1),
                getFormatVersion(RulesVersion.CURRENT)));
  }

  public RulesVersion getVersion() {
    return version;
  }

  /** Returns the rules of reads outside blocks, which never use a version before 3. */
  public ExecutionRules getUnorderedReadRules() {
    return version.isAtLeast(V3) ? this : new ExecutionRules(V3);
  }

  /** Adopts the version that a block names, unless it is older. */
  public void advanceVersion(RulesVersion blockVersion) {
    if (blockVersion.isAtLeast(version)) {
      version = blockVersion;
    }
  }

  /** Adopts the rules of the protocol version that {@code config} records, if any. */
  public void adoptConfig(GroupConfig config) {
    ProtocolVersion protocol = GroupConfigs.getProtocolVersion(config);
    if (protocol.isRecorded()) {
      advanceVersion(protocol.getRules());
    }
  }

  /**
   * Returns whether {@code batch} has a field of a version to which the group has yet to switch.
   * Its sender and the replicas learn of a {@code VersionChange} before the group orders it.
   */
  public boolean isPremature(ParsedBatch batch) {
    return version.isAtLeast(V3)
        && version != RulesVersion.CURRENT
        && batch.needsLaterVersion(ProtocolVersion.fromNumber(version.getCode()));
  }

  public int getFormatVersion() {
    return getFormatVersion(version);
  }

  private static int getFormatVersion(RulesVersion version) {
    return switch (version) {
      case V1 -> 3;
      case V2 -> 4;
      case V3 -> 5;
      case V4 -> 6;
      case V5 -> 7;
    };
  }

  /** Results and answers have reason codes instead of text. */
  public boolean hasReasonCodes() {
    return version.isAtLeast(V4);
  }

  // Attempts, claims and quotas

  public boolean reportsDependenceOnReservations() {
    return version.isAtLeast(V3);
  }

  public boolean detectsReservationsInDoubt() {
    return version.isAtLeast(V3);
  }

  public boolean expiresAgesOnGroupClock() {
    return version.isAtLeast(V3);
  }

  public boolean limitsClaimsPerResource() {
    return version.isAtLeast(V2);
  }

  public boolean limitsClaimShareOfQuota() {
    return version.isAtLeast(V3);
  }

  public boolean reservesQuotaForCommits() {
    return version.isAtLeast(V2);
  }

  public boolean hasEffectQuota() {
    return version.isAtLeast(V2);
  }

  public boolean limitsEffectsOfEarlierAttempts() {
    return version.isAtLeast(V2);
  }

  public boolean bindsAbortsToNonce() {
    return version.isAtLeast(V2);
  }

  public boolean tracksLeaseOrigins() {
    return version.isAtLeast(V2);
  }

  public int getLastOperation() {
    if (version.isAtLeast(V4)) {
      return EffectCursor.LAST_OPERATION;
    }
    return version.isAtLeast(V2) ? EffectCursor.LINE_PAIR : EffectCursor.EXPECT_VERSION;
  }

  public boolean checksLinePairsAndNewNames() {
    return version.isAtLeast(V3);
  }

  // Results of other groups

  public boolean appliesForeignVotes() {
    return version.isAtLeast(V2);
  }

  public boolean appliesTimestampProofs() {
    return version.isAtLeast(V2);
  }

  public boolean releasesAttemptsOnUnknownProof() {
    return version.isAtLeast(V3);
  }

  public boolean limitsRecordMemoryPerOwner() {
    return version.isAtLeast(V2);
  }

  public boolean limitsTombstonesPerSender() {
    return version.isAtLeast(V3);
  }

  public boolean evictsForwardedTombstones() {
    return version.isAtLeast(V4);
  }

  /** A home keeps a replica's reports for all reservations that a quota allows, and for longer. */
  public boolean keepsReportsOfAllReservations() {
    return version.isAtLeast(V5);
  }

  public boolean recordsDiskUsage() {
    return version.isAtLeast(V5);
  }

  // The block budget

  public boolean hasBlockBudget() {
    return version.isAtLeast(V2);
  }

  public boolean chargesEveryProof() {
    return version.isAtLeast(V3);
  }

  public boolean chargesLargePartsMore() {
    return version.isAtLeast(V5);
  }

  // Membership

  public boolean acceptsCertifiedResultsAndChanges() {
    return version.isAtLeast(V2);
  }

  public boolean hasMembershipLog() {
    return version.isAtLeast(V2);
  }

  public boolean pinsRestartEpoch() {
    return version.isAtLeast(V3);
  }

  // Queries

  /** A coordinator may also read the group's time, and the answer is a timestamp proof. */
  public boolean answersScans() {
    return version.isAtLeast(V4);
  }

  public boolean answersListAndTimeQueries() {
    return version.isAtLeast(V2);
  }

  public boolean reportsPrunedVersion() {
    return version.isAtLeast(V2);
  }

  public boolean limitsHistoryTextAndEffects() {
    return version.isAtLeast(V3);
  }

  public boolean reportsEveryMissingCompensation() {
    return version.isAtLeast(V3);
  }

  // Re-planning

  public boolean namesConflicts() {
    return version.isAtLeast(V4);
  }

  public boolean hidesConflictsOfOtherTerminals() {
    return version.isAtLeast(V5);
  }

  // Dates and retention

  public boolean redirectsImplicitDates() {
    return version.isAtLeast(V2);
  }

  public boolean indexesDecisionNames() {
    return version.isAtLeast(V3);
  }

  public boolean retainsCommitsByLeaseEnd() {
    return version.isAtLeast(V4);
  }

  /** A home reports only the retention that every other group of a commit is known to have. */
  public boolean reportsCommonRetention() {
    return version.isAtLeast(V5);
  }

  /** A group without a part of the original does not trust a compensation's retention date. */
  public boolean retainsForeignCompensationsLongest() {
    return version.isAtLeast(V5);
  }

  /** Only a row with an outcome lets an abort or a lookup name a date that is past retention. */
  public boolean extendsDatesOnlyByOutcomes() {
    return version.isAtLeast(V5);
  }

  /** A compensation's date ceiling follows the hybrid clock, which never falls. */
  public boolean acceptsCompensationsAboveDateCeiling() {
    return version.isAtLeast(V5);
  }

  /** The step by which an operator ends a pause of pruning ages no block and no decision. */
  public boolean excludesResumptionsFromAges() {
    return version.isAtLeast(V5);
  }

  /** The migration continues if the block that has completed it also empties the backlog. */
  public boolean resumesMigrationForLastResults() {
    return version.isAtLeast(V5);
  }

  /** The abort of a repair records no outcome on a pruned date, which may have had another. */
  public boolean skipsAbortOfPrunedRepair() {
    return version.isAtLeast(V5);
  }

  /** Nothing is pruned while the migration waits for a partly applied commit. */
  public boolean holdsPruningForPartlyAppliedCommits() {
    return version.isAtLeast(V5);
  }

  public boolean releasesStaleImplicitDates() {
    return version.isAtLeast(V4);
  }

  public boolean recordsAbortNonce() {
    return version.isAtLeast(V4);
  }

  public boolean confirmsFirstBlockTime() {
    return version.isAtLeast(V2);
  }

  public boolean followsMeasuredTime() {
    return version.isAtLeast(V3);
  }

  public boolean recordsTimestampInMarks() {
    return version.isAtLeast(V3);
  }

  // Checkpoints and the backlog

  public boolean limitsCheckpointBytes() {
    return version.isAtLeast(V2);
  }

  public boolean indexesChanges() {
    return version.isAtLeast(V2);
  }

  /** The redo log lists an origin for each lease, also for a commit of rules version 1. */
  public boolean logsEveryLeaseOrigin() {
    return version.isAtLeast(V5);
  }

  public boolean sizesPagesByHolderLength() {
    return version.isAtLeast(V2);
  }

  public boolean hasBacklog() {
    return version.isAtLeast(V2);
  }

  public boolean reordersBacklog() {
    return version.isAtLeast(V3);
  }

  public boolean keepsLateCommitsInHeap() {
    return version.isAtLeast(V5);
  }

  public boolean countsBacklogDuplicates() {
    return version.isAtLeast(V3);
  }

  public boolean agesCommitsOnGroupClock() {
    return version.isAtLeast(V3);
  }

  // Restores

  /** Recovery plans, repairs and the watermarks of other groups' blocks. */
  public boolean followsRecoveryPlans() {
    return version.isAtLeast(V4);
  }

  public boolean dropsVersionsOfClearedCopies() {
    return version.isAtLeast(V5);
  }

  public boolean endsAttemptsOfExcludedGroups() {
    return version.isAtLeast(V5);
  }

  public boolean namesCommitsInZonePages() {
    return version.isAtLeast(V5);
  }

  /** A zone's pages repeat a resource's many blocked windows once for many of its changes. */
  public boolean defersBlockedWindowsInZonePages() {
    return version.isAtLeast(V5);
  }

  public boolean repairsMovedParts() {
    return version.isAtLeast(V5);
  }

  public boolean reportsRetentionOfImportedOutcomes() {
    return version.isAtLeast(V5);
  }

  public boolean checksImportedCommits() {
    return version.isAtLeast(V3);
  }

  public boolean remembersBoundAttemptsOnImport() {
    return version.isAtLeast(V3);
  }

  public boolean tracksOvertakenParts() {
    return version.isAtLeast(V3);
  }

  public boolean boundsRestoredTimestamps() {
    return version.isAtLeast(V3);
  }

  /** Whether the reports of a commit that was queued are kept until its block is pruned. */
  public boolean retainsReportsOfQueuedCommits() {
    return version.isAtLeast(V5);
  }

  /** Whether a command lookup finds its block in a copy that has only the versions. */
  public boolean locatesResourcesInVersionCopies() {
    return version.isAtLeast(V5);
  }

  public boolean hasConsumerFailover() {
    return version.isAtLeast(V4);
  }

  /** The state tells shards from applications, and their shared consumers outlive the members. */
  public boolean replicatesConsumerRoles() {
    return version.isAtLeast(RulesVersion.V5);
  }

  public boolean sealsAfterFinishedCommands() {
    return version.isAtLeast(RulesVersion.V5);
  }

  public boolean declaresVotedAttempts() {
    return version.isAtLeast(V4);
  }

  public boolean declaresRestoredReservations() {
    return version.isAtLeast(V4);
  }

  public boolean marksMissingPartsAfterResumption() {
    return version.isAtLeast(V3);
  }

  public boolean recordsEpochOfCompletion() {
    return version.isAtLeast(V3);
  }

  public boolean recordsKeptEpoch() {
    return version.isAtLeast(V3);
  }

  public boolean tracksPendingAcceptances() {
    return version.isAtLeast(V3);
  }

  public boolean keepsExpiredReservationsWhileSuspended() {
    return version.isAtLeast(V3);
  }
}
