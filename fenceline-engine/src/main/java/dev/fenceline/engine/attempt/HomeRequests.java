package dev.fenceline.engine.attempt;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.engine.block.EncodedVerdict;
import dev.fenceline.engine.block.MessageWriter;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Executes the requests for decisions whose home is this group. */
public final class HomeRequests {
  private final GroupState state;
  private final ParallelAttempts parallelAttempts;
  private final MessageWriter writer = new MessageWriter();

  public HomeRequests(GroupState state, ParallelAttempts parallelAttempts) {
    this.parallelAttempts = parallelAttempts;
    this.state = state;
  }

  /** {@code parts} has this group's part of each candidate, if the attempt passes the fence. */
  public ByteString commitAttempt(
      Principal sender, ParsedBatch.ParsedRequest request, RowKey decisionId, byte[][] parts)
      throws RefusalException {
    ParsedAttempt attempt = Objects.requireNonNull(request.attempt());
    state.authorizer.checkHomeGroup(attempt.homeGroup());
    state.ownership.checkNamedHome(attempt);
    state.authorizer.checkAttemptSender(sender, attempt);
    DecisionRow row = state.decisions.getRow(decisionId);
    if (row.hasRecordingGroup() || row.getIsLate()) {
      return Results.encodeVerdict(
          state.decisions.addOutcome(Results.startVerdict(attempt), decisionId, row.getOutcome()));
    }
    EncodedVerdict verdict = findVerdict(attempt, row);
    if (verdict != null) {
      return encodeVerdict(attempt, decisionId, verdict);
    }
    ReservedAttempt bound = state.reservations.findBoundAttempt(attempt.attempt().getDecision());
    if (bound != null && bound.attempt().id().equals(attempt.id())) {
      return bound.vote();
    }
    DecisionIndex.checkOutcomeKnown(row);
    state.checkDate(decisionId, attempt.getRetentionDate());
    if (state.ownership.hasMoves()) {
      state.ownership.checkDate(attempt.attempt().getDecision(), attempt.getRetentionDate());
    }
    GroupFence fence = attempt.getHomeFence();
    if (isExpired(fence)) {
      return encodeVerdict(attempt, decisionId, EncodedVerdict.fromRelease(Results.EXPIRED));
    }

    if (fence.getEpoch() != state.epoch) {
      state.staleEpochCount++;
      verdict = EncodedVerdict.fromRelease(Releases.createStaleEpochRelease(state, fence));
    } else if (bound != null) {
      verdict = EncodedVerdict.fromRelease(Results.createRivalRelease(state.rules));
    } else if (!state.budget.hasRoom(sender)) {
      verdict = EncodedVerdict.fromRelease(state.budget.createRelease(sender));
    } else {
      try {
        state.ownership.checkHome(attempt);
        state.checkExpiryCap(fence);
        state.authorizer.checkTimestampProof();
        checkCompensatedDecision(attempt, decisionId);
        Release redirection =
            attempt.isDateImplicit()
                ? findImplicitDateRelease(
                    attempt.attempt().getDecision(),
                    decisionId,
                    attempt.attempt().getIsClockChecked())
                : null;
        if (redirection == null && attempt.isParallel()) {
          return parallelAttempts.castVote(attempt, decisionId, request.getAgeProof(), parts);
        }
        verdict =
            redirection != null
                ? EncodedVerdict.fromRelease(redirection)
                : new AttemptEvaluation(state, writer, request, decisionId).judgeAttempt(parts);
      } catch (RefusalException exception) {
        if (exception.getCode() == ErrorCode.EFFECTS_LOST) {
          throw exception;
        }
        verdict = EncodedVerdict.fromRelease(Releases.createInvalidRelease(state, exception));
      }
    }
    if (verdict.isOutcome) {
      recordOutcome(decisionId, verdict);

    } else {
      state.decisions.recordRelease(attempt, decisionId, verdict.message);
    }
    return encodeVerdict(attempt, decisionId, verdict);
  }

  public ByteString resolveAttempt(Principal sender, ParsedAttempt attempt, List<Certificate> votes)
      throws RefusalException {
    state.authorizer.checkHomeGroup(attempt.homeGroup());
    state.ownership.checkNamedHome(attempt);
    AttemptResolution resolution = new AttemptResolution(state, sender, attempt);
    ReservedAttempt bound =
        state.reservations.findAttempt(DecisionIds.createDecisionId(attempt), attempt.id());
    return bound == null
        ? Results.encodeVerdict(resolution.decideVerdict())
        : parallelAttempts.resolveAttempt(sender, bound, votes);
  }

  public ByteString abortDecision(Principal sender, AbortRequest request) throws RefusalException {
    DecisionKey decision = request.getDecision();
    state.ownership.checkHome(decision, /* isAdmission= */ false);
    state.authorizer.checkGrant(sender, decision.getHome());
    if (request.getIsDateImplicit()
        && state.rules.followsRecoveryPlans()
        && RepairIds.isRepair(decision)) {
      // An abort on the current date would be certified, and leave the repair open.
      throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.REPAIR_DATE_MISSING);
    }
    RowKey decisionId = DecisionIds.createDecisionId(decision);
    DecisionRow row = state.decisions.getRow(decisionId);
    Verdict.Builder verdict = Verdict.newBuilder().setDecision(decision);
    if (state.rules.bindsAbortsToNonce()) {
      verdict.setAttemptId(Digests.encodeAbortId(request.getNonce()));
    }
    DecisionOutcome outcome = row.getOutcome();
    if (!DecisionIndex.isDecided(row)) {
      state.ownership.checkHome(decision, /* isAdmission= */ true);
      DecisionIndex.checkOutcomeKnown(row);
      if (state.reservations.findBoundAttempt(decision) != null) {
        return Results.encodeVerdict(verdict.setRelease(Results.createRivalRelease(state.rules)));
      }
      Release redirection =
          request.getIsDateImplicit()
              ? findImplicitDateRelease(decision, decisionId, request.getIsClockChecked())
              : null;
      if (redirection == null || !state.rules.retainsCommitsByLeaseEnd()) {
        long retentionDate = state.decisions.findOutcomeRetentionDate(decisionId);
        state.checkDate(decisionId, retentionDate);
        state.ownership.checkDate(decision, retentionDate);
      }
      if (redirection != null) {
        return Results.encodeVerdict(verdict.setRelease(redirection));
      }
      outcome =
          DecisionOutcome.newBuilder()
              .setKind(OutcomeKind.ABORTED)
              .setEpoch(state.epoch)
              .setSequence(state.sequence)
              .setAbortNonce(state.rules.recordsAbortNonce() ? request.getNonce() : 0)
              .build();
      if (RepairIds.isRepair(decision)) {
        // The mark of the missing part needs this outcome for as long as it is retained itself.
        state.decisions.retainCommit(decisionId, RetentionPolicy.UNKNOWN_LEASE_END);
      }
      recordOutcome(decisionId, EncodedVerdict.fromOutcome(outcome));
    }
    return Results.encodeVerdict(state.decisions.addOutcome(verdict, decisionId, outcome));
  }

  /** Returns the decision's recorded outcome, or else the attempt's recorded release. */
  private @Nullable EncodedVerdict findVerdict(ParsedAttempt attempt, DecisionRow row) {
    if (DecisionIndex.isDecided(row)) {
      return EncodedVerdict.fromOutcome(row.getOutcome());
    }
    Release release = state.decisions.findRelease(attempt, row);
    return release == null ? null : EncodedVerdict.fromRelease(release);
  }

  /**
   * Returns a release if the implicit date of {@code decision} stands for another date, or is
   * stale.
   */
  private @Nullable Release findImplicitDateRelease(
      DecisionKey decision, RowKey decisionId, boolean isClockChecked) throws RefusalException {
    if (!state.rules.redirectsImplicitDates()) {
      return null;
    }
    long date = state.decisions.resolveImplicitDate(decision, decisionId, state.rules);
    if (date != decision.getDate()) {
      // The client would wait for the outcome of that date.
      DecisionIndex.checkOutcomeKnown(
          state.decisions.getRow(
              DecisionIds.createDecisionId(decision.toBuilder().setDate(date).build())));
      return Release.newBuilder()
          .setReason(ReleaseReason.DECIDED_ON_OTHER_DATE)
          .setDecidedDate(date)
          .build();
    }
    long minimumDate = state.retention.getMinimumImplicitDate();
    return date < minimumDate && !isClockChecked && state.rules.releasesStaleImplicitDates()
        ? Release.newBuilder()
            .setReason(ReleaseReason.STALE_IMPLICIT_DATE)
            .setMinimumDate(minimumDate)
            .build()
        : null;
  }

  private ByteString encodeVerdict(
      ParsedAttempt attempt, RowKey decisionId, EncodedVerdict verdict) {
    writer
        .putBytes(Verdict.DECISION_FIELD_NUMBER, attempt.getSerializedDecision())
        .putBytes(Verdict.ATTEMPT_ID_FIELD_NUMBER, attempt.id())
        .putBytes(
            verdict.isOutcome ? Verdict.OUTCOME_FIELD_NUMBER : Verdict.RELEASE_FIELD_NUMBER,
            verdict.message);
    if (verdict.isOutcome) {
      state
          .decisions
          .findGuaranteedLeaseEnd(decisionId)
          .ifPresent(end -> writer.putOptionalNumber(Verdict.LAST_LEASE_END_FIELD_NUMBER, end));
    }
    return UnsafeByteOperations.unsafeWrap(writer.takeAsField(Result.VERDICT_FIELD_NUMBER));
  }

  private void checkCompensatedDecision(ParsedAttempt attempt, RowKey decisionId)
      throws RefusalException {
    if (attempt.isCompensation()) {
      DecisionKey original =
          attempt.attempt().getDecision().toBuilder().setIsCompensation(false).build();
      if (state.rules.followsRecoveryPlans() && RepairIds.isRepair(original)) {
        throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.COMPENSATION_OF_REPAIR);
      }
      DecisionRow row = state.decisions.getRow(DecisionIds.createDecisionId(original));
      if (row.getOutcome().getKind() != OutcomeKind.COMMITTED) {
        throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.ORIGINAL_NOT_COMMITTED);
      }
      if (attempt.getRetentionDate() > state.decisions.findRetentionDate(decisionId)) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT,
            ReasonCode.RETENTION_DATE_AFTER_ORIGINAL,
            attempt.getRetentionDate());
      }
    }
  }

  private boolean isExpired(GroupFence fence) {
    return fence.getExpiryMs() <= state.clock.getNowMs();
  }

  private void recordOutcome(RowKey decisionId, EncodedVerdict outcome) {
    state.decisions.recordOutcome(decisionId, outcome.message);
    state.claims.removeClaim(decisionId);
  }
}
