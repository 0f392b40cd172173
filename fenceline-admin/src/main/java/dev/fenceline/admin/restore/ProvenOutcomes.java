package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what a scan proves about one decision. Its methods are pure functions. */
final class ProvenOutcomes {
  private ProvenOutcomes() {}

  /** Returns the outcome that the home has once the plan is applied, or null if it has none. */
  static @Nullable DecisionOutcome findOutcome(RecoveryScan scan, ScannedDecision decision) {
    if (decision.homeState.hasOutcome()) {
      return decision.homeState.getOutcome();
    }
    DecisionOutcome proven = findProof(scan, decision);
    RecoveryScan.SuspendedGroup home = scan.suspendedGroups().get(decision.homeGroup);
    if (proven == null) {
      return null;
    }
    if (home != null) {
      return proven.getSequence() != 0
          ? proven
          : proven.toBuilder()
              .setEpoch(home.head().getEpoch())
              .setSequence(home.head().getSequence())
              .build();
    }
    // A running home lacks only an outcome that it has pruned, or one whose votes it still awaits.
    DecisionOutcome awaited = findBoundCommit(decision, proven);
    return awaited != null ? awaited : decision.recordedOutcome;
  }

  /** What a group has recorded or acted on outranks a file, and a file outranks the bare votes. */
  private static @Nullable DecisionOutcome findProof(RecoveryScan scan, ScannedDecision decision) {
    if (decision.recordedOutcome != null) {
      return decision.recordedOutcome;
    }
    Stream<DecisionOutcome> outcomes =
        Stream.concat(
                decision.savedOutcomes.stream()
                    .sorted(
                        Comparator.comparingLong(DecisionOutcome::getEpoch)
                            .thenComparingLong(DecisionOutcome::getSequence)
                            .reversed()),
                decision.attempts.values().stream()
                    .map(open -> deriveVerdict(scan, open))
                    .filter(Verdict::hasOutcome)
                    .map(Verdict::getOutcome))
            .filter(outcome -> !isReleased(decision, outcome.getAttemptId()));
    WinnerPart applied = decision.appliedCommit;
    if (applied == null) {
      return outcomes.findFirst().orElse(null);
    }
    return Stream.concat(outcomes, decision.droppedOutcomes.stream())
        .filter(
            outcome ->
                outcome.getBranchId().equals(applied.getBranchId())
                    && outcome.getCommitTimestamp() == applied.getCommitTimestamp())
        .findFirst()
        .orElseGet(
            () ->
                decision.completeBranch(
                    DecisionOutcome.newBuilder()
                        .setKind(OutcomeKind.COMMITTED)
                        .setAttemptId(
                            RepairIds.isRepair(decision.key)
                                ? applied.getAttemptId()
                                : ByteString.EMPTY)
                        .setBranchId(applied.getBranchId())
                        .setCommitTimestamp(applied.getCommitTimestamp())
                        .build()));
  }

  /** A home also answers {@code OUT_OF_RETENTION} for an attempt whose commit it has pruned. */
  private static boolean isReleased(ScannedDecision decision, ByteString attemptId) {
    return decision.releases.getOrDefault(attemptId, ReleaseReason.OUT_OF_RETENTION)
        != ReleaseReason.OUT_OF_RETENTION;
  }

  /**
   * Returns {@code commit} as the outcome of the attempt to which the home is bound, or else null.
   */
  static @Nullable DecisionOutcome findBoundCommit(
      ScannedDecision decision, DecisionOutcome commit) {
    for (ScannedDecision.OpenAttempt open : decision.attempts.values()) {
      int index = open.attempt.branchIds().indexOf(commit.getBranchId());
      Vote homeVote = open.votes.get(open.attempt.homeGroup());
      if (open.bindsHome()
          && homeVote != null
          && index >= 0
          && homeVote.getProposedTimestamp() <= commit.getCommitTimestamp()
          && (commit.getAttemptId().isEmpty() || commit.getAttemptId().equals(open.attempt.id()))) {
        VoteTally tally = new VoteTally(open.attempt);
        open.votes.forEach(tally::addVote);
        return tally.createCommit(index, commit.getCommitTimestamp());
      }
    }
    return null;
  }

  /** Returns whether an attempt of a decision without a proven outcome can never commit. */
  static boolean isAborted(
      RecoveryScan scan, ScannedDecision decision, ScannedDecision.OpenAttempt open) {
    Verdict verdict = deriveVerdict(scan, open);
    return decision.releases.containsKey(open.attempt.id())
        || (scan.isFenced(open.attempt.homeGroup(), open.attempt) && !open.bindsHome())
        || verdict.hasRelease()
        || verdict.getOutcome().getKind() == OutcomeKind.REJECTED;
  }

  /** A suspended group whose vote does not survive will decline, so it counts as having done so. */
  private static Verdict deriveVerdict(RecoveryScan scan, ScannedDecision.OpenAttempt open) {
    if (!open.attempt.isParallel()) {
      return Verdict.getDefaultInstance();
    }
    VoteTally tally = new VoteTally(open.attempt);
    open.votes.forEach(tally::addVote);
    for (int group : tally.listMissingGroups()) {
      if (group != open.attempt.homeGroup() && scan.isFenced(group, open.attempt)) {
        tally.addVote(
            group,
            Vote.newBuilder()
                .setAttemptId(open.attempt.id())
                .setDeclined(Release.newBuilder().setReason(ReleaseReason.STALE_EPOCH))
                .build());
      }
    }
    return Objects.requireNonNullElse(tally.deriveVerdict(), Verdict.getDefaultInstance());
  }
}
