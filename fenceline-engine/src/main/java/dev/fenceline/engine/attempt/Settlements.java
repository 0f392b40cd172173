package dev.fenceline.engine.attempt;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ends reservations with their verdicts, and commits the winners' reserved parts. */
public final class Settlements {

  private static final int MAX_TOMBSTONES = 1 << 17;

  /**
   * A verdict that replicas forward names no coordinator, so all share its owner. Beyond this count
   * tombstones are short-lived and evict the oldest such ones, so that a burst of verdicts leaves
   * room for the next.
   */
  private static final int MAX_LONG_LIVED_TOMBSTONES = 1 << 13;

  private static final long SHORT_TOMBSTONE_LIFETIME_MS = 1_000;

  private final GroupState state;

  public Settlements(GroupState state) {
    this.state = state;
  }

  public void finalizeVerdict(Principal sender, Certificate certificate) throws RefusalException {
    CertificateVerifier.CertifiedResult certified =
        state.rules.chargesEveryProof()
            ? verifyWithinBudget(sender, certificate)
            : state.authorizer.verifyCertificate(ReasonCode.FIELD_VERDICT, certificate);
    settleVerdict(sender, certified.receipt(), certified.result().getVerdict());
  }

  /** A refusal strands no reservation, since the group's replicas order the same verdict. */
  private CertificateVerifier.CertifiedResult verifyWithinBudget(
      Principal sender, Certificate certificate) throws RefusalException {
    state.budget.checkRoom(sender);
    try {
      return state.budget.verifyCertificate(
          state.authorizer, ReasonCode.FIELD_VERDICT, certificate);
    } finally {
      state.budget.finishRequest(sender);
    }
  }

  void settleVerdict(Principal sender, Receipt receipt, Verdict verdict) throws RefusalException {
    if (!verdict.hasOutcome() && !verdict.hasRelease()) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.CERTIFICATE_WITHOUT_VERDICT);
    }
    if (receipt.getGroup() != state.group) {
      RowKey decisionId = DecisionIds.createDecisionId(verdict.getDecision());
      int owner =
          state.rules.limitsTombstonesPerSender() && !sender.isReplicaOf(state.group)
              ? ExpiringRecords.getSenderOwner(sender)
              : ExpiringRecords.NO_OWNER;
      if (verdict.hasOutcome()) {
        retainWinner(decisionId, verdict);
        settleDecision(decisionId, identifyAttempt(decisionId, verdict.getOutcome()), owner);
      } else {
        checkReleaseAllowed(decisionId, verdict);
        releaseAttempt(decisionId, verdict, owner);
      }
    }
  }

  /**
   * A lost block's watermark can have let the home prune a commit that the backup still reserves.
   * The acceptance finds that verdict in the home's blocks.
   */
  private void checkReleaseAllowed(RowKey decisionId, Verdict verdict) throws RefusalException {
    if (verdict.getRelease().getReason() == ReleaseReason.OUT_OF_RETENTION
        && state.rules.keepsExpiredReservationsWhileSuspended()
        && state.reservations.findAttempt(decisionId, verdict.getAttemptId()) != null) {
      state.restores.checkNotSuspended();
    }
  }

  /** Returns whether the decision's verdict would commit {@code part} from a reservation. */
  public boolean hasWinningReservation(RowKey decisionId, WinnerPart part) {
    DecisionOutcome outcome =
        DecisionOutcome.newBuilder()
            .setAttemptId(part.getAttemptId())
            .setBranchId(part.getBranchId())
            .setCommitTimestamp(part.getCommitTimestamp())
            .build();
    ByteString attemptId = identifyAttempt(decisionId, outcome).getAttemptId();
    ReservedAttempt winner = state.reservations.findAttempt(decisionId, attemptId);
    return winner != null
        && !isSuperseded(
            winner,
            winner.attempt().branchIds().indexOf(part.getBranchId()),
            part.getCommitTimestamp());
  }

  /**
   * Returns whether a reserved part must stay missing: an acceptance has declared so, or a later
   * commit on one of its resources is reinstated.
   */
  private boolean isSuperseded(ReservedAttempt reserved, int candidateIndex, long commitTimestamp) {
    return state.rules.tracksOvertakenParts()
        && (commitTimestamp < state.restores.getOvertakingTimestamp(reserved, candidateIndex)
            || (state.restores.mayBeRestored(reserved)
                && state.decisions.getRow(reserved.decisionId()).getIsPartMissing()));
  }

  /** Keeps the current reservations of {@code decision} from committing, but no later attempt. */
  public void disableReservations(DecisionKey decision) {
    ReservedDecision reservations =
        state.reservations.findDecision(DecisionIds.createDecisionId(decision));
    if (reservations == null) {
      return;
    }
    state.restores.pruneOvertakenParts(state.reservations);
    for (ReservedAttempt reserved : reservations.attempts) {
      for (int index = 0; index < reserved.attempt().getCandidateCount(); index++) {
        state.restores.recordOvertakenPart(reserved, index, Long.MAX_VALUE);
      }
    }
  }

  public void markMissingPart(DecisionKey decision) {
    if (!state.decisions.isPruned(decision)) {
      RowKey decisionId = DecisionIds.createDecisionId(decision);
      state.decisions.putRow(
          decisionId,
          state.decisions.getRow(decisionId).toBuilder()
              .setIsPartMissing(true)
              .build()
              .toByteArray());
    }
  }

  /** Completes an outcome that its restored home has reconstructed, with a matching reservation. */
  public DecisionOutcome identifyAttempt(RowKey decisionId, DecisionOutcome outcome) {
    ReservedDecision decision =
        outcome.getAttemptId().isEmpty() ? state.reservations.findDecision(decisionId) : null;
    if (decision == null) {
      return outcome;
    }
    for (ReservedAttempt reserved : decision.attempts) {
      int index = Restores.findReconstructedWinner(outcome, reserved.attempt());
      ResolvedPart part = index < 0 ? null : reserved.parts().get(index);
      // A rival that was reserved after the winner's Finalize has a higher proposal.
      if (part != null
          && reserved.proposedTimestamp() <= outcome.getCommitTimestamp()
          && !isOvertaken(part)) {
        return outcome.toBuilder()
            .setAttemptId(reserved.attempt().id())
            .setCandidateIndex(index)
            .build();
      }
    }
    return outcome;
  }

  /** Reinstated results pass a reservation that the lost blocks had released. */
  private boolean isOvertaken(ResolvedPart part) {
    return state.rules.tracksOvertakenParts() && Feasibility.findFailure(part) != null;
  }

  /**
   * Gives the part that {@code verdict} is about to commit, if any, the retention of its branch.
   */
  void retainWinner(RowKey decisionId, Verdict verdict) {
    if (commitsReservedPart(decisionId, verdict.getOutcome())) {
      state.decisions.retainCommit(decisionId, verdict);
    }
  }

  public boolean commitsReservedPart(RowKey decisionId, DecisionOutcome outcome) {
    ReservedAttempt winner = state.reservations.findAttempt(decisionId, outcome.getAttemptId());
    return winner != null && findWinningPart(winner, outcome) != null;
  }

  private void settleDecision(RowKey decisionId, DecisionOutcome outcome, int owner)
      throws RefusalException {
    ReservedAttempt winner = state.reservations.findAttempt(decisionId, outcome.getAttemptId());
    if (commitsReservedPart(decisionId, outcome)) {
      state.restores.checkNotSuspended();
    }
    applyOutcome(decisionId, outcome);
    long tombstoneExpiryMs = state.getMaximumExpiryMs();
    if (winner != null && outcome.getKind() == OutcomeKind.COMMITTED) {
      // The common case keeps its tombstone only as long as its vote. A rival attempt that arrives
      // later still is reserved, and then released by its own verdict.
      GroupFence fence = Objects.requireNonNull(winner.attempt().findFence(state.group));
      tombstoneExpiryMs = Math.max(fence.getExpiryMs(), state.clock.getNowMs() + 1);
    }
    addTombstone(decisionId, ByteString.EMPTY, tombstoneExpiryMs, owner);
  }

  /** Ends every reservation and the claim of a decision, and commits the winner's part. */
  public void applyOutcome(RowKey decisionId, DecisionOutcome outcome) {
    ReservedAttempt winner = state.reservations.findAttempt(decisionId, outcome.getAttemptId());
    state.clock.observeTimestamp(outcome.getCommitTimestamp());
    state.claims.removeClaim(decisionId);
    List<Resource> releasedResources = state.reservations.removeDecision(decisionId);
    if (winner != null) {
      commitWinner(winner, outcome);
    }
    drainQueues(releasedResources);
  }

  private static @Nullable ResolvedPart findWinningPart(
      ReservedAttempt winner, DecisionOutcome outcome) {
    int index = outcome.getCandidateIndex();
    return outcome.getKind() == OutcomeKind.COMMITTED && index >= 0 && index < winner.parts().size()
        ? winner.parts().get(index)
        : null;
  }

  private void commitWinner(ReservedAttempt winner, DecisionOutcome outcome) {
    int index = outcome.getCandidateIndex();
    ResolvedPart part = findWinningPart(winner, outcome);
    if (part != null && isSuperseded(winner, index, outcome.getCommitTimestamp())) {
      markMissingPart(winner.attempt().attempt().getDecision());
    } else if (part != null) {

      Commit commit =
          Commit.createWinner(
              winner.attempt(), winner.decisionId(), index, outcome.getCommitTimestamp(), part);
      commit.isHome = winner.attempt().homeGroup() == state.group;
      commit.admittedTimestamp = winner.proposedTimestamp();
      if (winner.attempt().isCompensation()) {
        retainCompensation(winner);
      }
      LeaseOrigins.assignOrigins(state, winner.attempt(), commit);
      state.commitOrder.addCommit(commit);
      state.restores.onReservationCommitted(winner, outcome.getCommitTimestamp());
    }
  }

  private void retainCompensation(ReservedAttempt winner) {
    long retentionDate = winner.attempt().getRetentionDate();
    if (state.rules.retainsForeignCompensationsLongest()
        && !state.retention.isPruned(retentionDate)) {
      state.decisions.retainCompensation(winner.decisionId(), RetentionPolicy.UNKNOWN_LEASE_END);
    } else if (state.ownership.hasMoves()) {
      state.decisions.retainCompensation(winner.decisionId(), retentionDate);
    }
  }

  public void releaseAttempt(RowKey decisionId, Verdict verdict) {
    releaseAttempt(decisionId, verdict, ExpiringRecords.NO_OWNER);
  }

  private void releaseAttempt(RowKey decisionId, Verdict verdict, int owner) {
    state.clock.observeTimestamp(verdict.getRelease().getTimestamp());
    ReservedAttempt reserved = state.reservations.findAttempt(decisionId, verdict.getAttemptId());
    if (reserved != null) {
      drainQueues(state.reservations.removeReservation(reserved));
    } else {
      addTombstone(
          new RowKey(verdict.getAttemptId().toByteArray()),
          Results.encodeDeclinedVote(
              verdict.getDecision(),
              verdict.getAttemptId(),
              Results.createSettledRelease(state.rules)),
          state.getMaximumExpiryMs(),
          owner);
    }
  }

  /**
   * A suspended group ends losing reservations, but gives no version until its import has ended.
   */
  private void drainQueues(List<Resource> resources) {
    if (!state.restores.isSuspended()) {
      resources.forEach(state.commitOrder::drainQueue);
    }
  }

  /** Without a tombstone a late attempt is reserved, and then released by its own verdict. */
  private void addTombstone(RowKey key, ByteString value, long expiryMs, int owner) {
    int recordCount = state.recentRecords.getRecordCount(owner);
    if (owner == ExpiringRecords.NO_OWNER
        && recordCount >= MAX_LONG_LIVED_TOMBSTONES
        && state.rules.evictsForwardedTombstones()) {
      if (!state.lacksRecordMemory(ExpiringRecords.EVICTABLE_OWNER)) {
        state.recentRecords.addRecord(
            key,
            value,
            state.clock.getNowMs() + SHORT_TOMBSTONE_LIFETIME_MS,
            ExpiringRecords.EVICTABLE_OWNER);
      }
    } else if (recordCount < MAX_TOMBSTONES && !state.lacksRecordMemory(owner)) {
      long maxExpiryMs =
          recordCount >= MAX_LONG_LIVED_TOMBSTONES && state.rules.limitsTombstonesPerSender()
              ? state.clock.getNowMs() + SHORT_TOMBSTONE_LIFETIME_MS
              : Long.MAX_VALUE;
      state.recentRecords.addRecord(key, value, Math.min(expiryMs, maxExpiryMs), owner);
    }
  }
}
