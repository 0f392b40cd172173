package dev.fenceline.engine;

import static dev.fenceline.protocol.RulesVersion.V2;
import static dev.fenceline.protocol.RulesVersion.V3;
import static dev.fenceline.protocol.RulesVersion.V4;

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

  ExecutionRules(RulesVersion version) {
    this.version = version;
  }

  /** Throws {@link IllegalStateException} if this release cannot read {@code formatVersion}. */
  static ExecutionRules restoreRules(int formatVersion) {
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

  RulesVersion getVersion() {
    return version;
  }

  /** Returns the rules of reads outside blocks, which never use a version before 3. */
  ExecutionRules getUnorderedReadRules() {
    return version.isAtLeast(V3) ? this : new ExecutionRules(V3);
  }

  /** Adopts the version that a block names, unless it is older. */
  void advanceVersion(RulesVersion blockVersion) {
    if (blockVersion.isAtLeast(version)) {
      version = blockVersion;
    }
  }

  /** Adopts the rules of the protocol version that {@code config} records, if any. */
  void adoptConfig(GroupConfig config) {
    ProtocolVersion protocol = GroupConfigs.getProtocolVersion(config);
    if (protocol.isRecorded()) {
      advanceVersion(protocol.getRules());
    }
  }

  /**
   * Returns whether {@code batch} has a field of version 4 although the group has yet to switch.
   * Its sender and the replicas learn of a {@code VersionChange} before the group orders it.
   */
  boolean isPremature(ParsedBatch batch) {
    return version.isAtLeast(V3)
        && !version.isAtLeast(V4)
        && batch.needsLaterVersion(ProtocolVersion.V3);
  }

  int getFormatVersion() {
    return getFormatVersion(version);
  }

  private static int getFormatVersion(RulesVersion version) {
    return switch (version) {
      case V1 -> 3;
      case V2 -> 4;
      case V3 -> 5;
      case V4 -> 6;
    };
  }

  /** Results and answers have reason codes instead of text. */
  boolean hasReasonCodes() {
    return version.isAtLeast(V4);
  }

  // Attempts, claims and quotas

  boolean reportsDependenceOnReservations() {
    return version.isAtLeast(V3);
  }

  boolean detectsReservationsInDoubt() {
    return version.isAtLeast(V3);
  }

  boolean expiresAgesOnGroupClock() {
    return version.isAtLeast(V3);
  }

  boolean limitsClaimsPerResource() {
    return version.isAtLeast(V2);
  }

  boolean limitsClaimShareOfQuota() {
    return version.isAtLeast(V3);
  }

  boolean reservesQuotaForCommits() {
    return version.isAtLeast(V2);
  }

  boolean hasEffectQuota() {
    return version.isAtLeast(V2);
  }

  boolean limitsEffectsOfEarlierAttempts() {
    return version.isAtLeast(V2);
  }

  boolean bindsAbortsToNonce() {
    return version.isAtLeast(V2);
  }

  boolean tracksLeaseOrigins() {
    return version.isAtLeast(V2);
  }

  int getLastOperation() {
    if (version.isAtLeast(V4)) {
      return EffectCursor.LAST_OPERATION;
    }
    return version.isAtLeast(V2) ? EffectCursor.LINE_PAIR : EffectCursor.EXPECT_VERSION;
  }

  boolean checksLinePairsAndNewNames() {
    return version.isAtLeast(V3);
  }

  // Results of other groups

  boolean appliesForeignVotes() {
    return version.isAtLeast(V2);
  }

  boolean appliesTimestampProofs() {
    return version.isAtLeast(V2);
  }

  boolean releasesAttemptsOnUnknownProof() {
    return version.isAtLeast(V3);
  }

  boolean limitsRecordMemoryPerOwner() {
    return version.isAtLeast(V2);
  }

  boolean limitsTombstonesPerSender() {
    return version.isAtLeast(V3);
  }

  boolean evictsForwardedTombstones() {
    return version.isAtLeast(V4);
  }

  // The block budget

  boolean hasBlockBudget() {
    return version.isAtLeast(V2);
  }

  boolean chargesEveryProof() {
    return version.isAtLeast(V3);
  }

  // Membership

  boolean acceptsCertifiedResultsAndChanges() {
    return version.isAtLeast(V2);
  }

  boolean hasMembershipLog() {
    return version.isAtLeast(V2);
  }

  boolean pinsRestartEpoch() {
    return version.isAtLeast(V3);
  }

  // Queries

  /** A coordinator may also read the group's time, and the answer is a timestamp proof. */
  boolean answersScans() {
    return version.isAtLeast(V4);
  }

  boolean answersListAndTimeQueries() {
    return version.isAtLeast(V2);
  }

  boolean reportsPrunedVersion() {
    return version.isAtLeast(V2);
  }

  boolean limitsHistoryTextAndEffects() {
    return version.isAtLeast(V3);
  }

  boolean reportsEveryMissingCompensation() {
    return version.isAtLeast(V3);
  }

  // Re-planning

  boolean namesConflicts() {
    return version.isAtLeast(V4);
  }

  // Dates and retention

  boolean redirectsImplicitDates() {
    return version.isAtLeast(V2);
  }

  boolean indexesDecisionNames() {
    return version.isAtLeast(V3);
  }

  boolean retainsCommitsByLeaseEnd() {
    return version.isAtLeast(V4);
  }

  boolean releasesStaleImplicitDates() {
    return version.isAtLeast(V4);
  }

  boolean recordsAbortNonce() {
    return version.isAtLeast(V4);
  }

  boolean confirmsFirstBlockTime() {
    return version.isAtLeast(V2);
  }

  boolean followsMeasuredTime() {
    return version.isAtLeast(V3);
  }

  boolean recordsTimestampInMarks() {
    return version.isAtLeast(V3);
  }

  // Checkpoints and the backlog

  boolean limitsCheckpointBytes() {
    return version.isAtLeast(V2);
  }

  boolean indexesChanges() {
    return version.isAtLeast(V2);
  }

  boolean sizesPagesByHolderLength() {
    return version.isAtLeast(V2);
  }

  boolean hasBacklog() {
    return version.isAtLeast(V2);
  }

  boolean reordersBacklog() {
    return version.isAtLeast(V3);
  }

  boolean countsBacklogDuplicates() {
    return version.isAtLeast(V3);
  }

  boolean agesCommitsOnGroupClock() {
    return version.isAtLeast(V3);
  }

  // Restores

  /** Recovery plans, repairs and the watermarks of other groups' blocks. */
  boolean followsRecoveryPlans() {
    return version.isAtLeast(V4);
  }

  boolean checksImportedCommits() {
    return version.isAtLeast(V3);
  }

  boolean remembersBoundAttemptsOnImport() {
    return version.isAtLeast(V3);
  }

  boolean tracksOvertakenParts() {
    return version.isAtLeast(V3);
  }

  boolean boundsRestoredTimestamps() {
    return version.isAtLeast(V3);
  }

  boolean hasConsumerFailover() {
    return version.isAtLeast(V4);
  }

  boolean declaresVotedAttempts() {
    return version.isAtLeast(V4);
  }

  boolean declaresRestoredReservations() {
    return version.isAtLeast(V4);
  }

  boolean marksMissingPartsAfterResumption() {
    return version.isAtLeast(V3);
  }

  boolean recordsEpochOfCompletion() {
    return version.isAtLeast(V3);
  }

  boolean recordsKeptEpoch() {
    return version.isAtLeast(V3);
  }

  boolean tracksPendingAcceptances() {
    return version.isAtLeast(V3);
  }

  boolean keepsExpiredReservationsWhileSuspended() {
    return version.isAtLeast(V3);
  }
}
