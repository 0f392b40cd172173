package dev.fenceline.engine.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.attempt.ParallelAttempts;
import dev.fenceline.engine.attempt.Settlements;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.query.Queries;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.ReinstatedResult;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreProgress;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes the steps of the operator's acceptance of a restore. See docs/restore.md. */
public final class RestoreRequests {
  /** Executes a Resolve request without votes, and returns its serialized result. */
  public interface AttemptResolver {
    ByteString resolveAttempt(Principal sender, ParsedAttempt attempt) throws RefusalException;
  }

  private static final int MAX_SIGNATURE_BYTES = 64;
  private static final long MAX_TIMESTAMP = 1L << 53;

  /** These steps are safe whichever recovery is in progress. */
  private static final Set<RestoreRequest.StepCase> UNFENCED_STEPS =
      Set.of(
          RestoreRequest.StepCase.INSPECT,
          RestoreRequest.StepCase.RESOLVE_ATTEMPT,
          RestoreRequest.StepCase.READ_PLAN_CHUNK,
          RestoreRequest.StepCase.VOID_LOST_BLOCKS,
          RestoreRequest.StepCase.ACCEPT);

  private final GroupState state;
  private final CommitImport commits;
  private final Settlements settlements;
  private final ParallelAttempts parallelAttempts;
  private final RestoreInspector inspector;
  private final AttemptResolver resolver;
  private final PartRepairs repairs;

  public RestoreRequests(
      GroupState state,
      Queries queries,
      Settlements settlements,
      ParallelAttempts parallelAttempts,
      AttemptResolver resolver) {
    this.resolver = resolver;
    this.inspector = new RestoreInspector(state, queries, settlements, parallelAttempts);
    this.settlements = settlements;
    this.parallelAttempts = parallelAttempts;
    this.state = state;
    this.commits = new CommitImport(state, queries);
    this.repairs = new PartRepairs(state);
  }

  static void checkTimestamp(long timestamp) throws RefusalException {
    checkArgument(
        timestamp >= 0 && timestamp < MAX_TIMESTAMP, ReasonCode.TIMESTAMP_TOO_HIGH, timestamp);
  }

  /** Refuses a result whose part a query could not read. It may have none. */
  static void checkVersions(Applied applied) throws RefusalException {
    try {
      checkArgument(
          applied.getPart().isEmpty()
              || PartCodec.decodePart(applied.getPart().toByteArray()).size()
                  == applied.getVersionsCount(),
          ReasonCode.IMPORT_INCOMPLETE);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  /** Returns the serialized reply, or null for an acknowledgement. */
  public @Nullable ByteString executeStep(Principal sender, RestoreRequest request)
      throws RefusalException {
    Authorizer.checkRole(
        sender.equals(Principal.OPERATOR), sender, ReasonCode.ACTION_ACCEPT_RESTORE);
    state.budget.checkRoom(sender);
    if (!state.rules.followsRecoveryPlans()) {
      return executeCommonStep(sender, request);
    }
    checkRecoveryGeneration(request);
    return switch (request.getStepCase()) {
      case RECORD_MISSING_PART -> recordMissingPart(request);
      case COMMIT_REPAIR ->
          Results.encodeVerdict(
              repairs
                  .commitRepair(request.getCommitRepair())
                  .setAttemptId(Restores.computeRequestDigest(request)));
      case IMPORT_LATE_OUTCOME -> {
        checkLateOutcome(request.getImportLateOutcome().getDecision());
        yield importOutcome(
            request, request.getImportLateOutcome().toBuilder().setIsLate(true).build());
      }
      case DROP_EXCLUDED_VOTES -> {
        parallelAttempts.removeLostVotes();
        yield null;
      }
      case END_EXCLUDED_ATTEMPT ->
          encodeReply(request, endExcludedAttempt(request.getEndExcludedAttempt()));
      case STORE_PLAN_CHUNK -> {
        checkArgument(
            !request.getStorePlanChunk().getContent().isEmpty(), ReasonCode.PLAN_CHUNK_EMPTY);
        state.recoveryPlans.putChunk(request.getStorePlanChunk());
        yield null;
      }
      case READ_PLAN_CHUNK ->
          encodeAnswer(
              request,
              RestoreAnswer.newBuilder()
                  .setPlanChunk(
                      state.recoveryPlans.getChunk(
                          request.getReadPlanChunk().getStartGeneration(),
                          request.getReadPlanChunk().getIndex())));
      case RESTORE_OUTAGES -> {
        RestoreAnswer.Builder answer = RestoreAnswer.newBuilder();
        if (state.restores.awaitsAcceptance()) {
          answer.setRestoredOutages(
              state.sharedConsumers.restoreOutages(request.getRestoreOutages()));
        }
        yield encodeAnswer(request, answer);
      }
      case REINSTATE_CONSUMER -> {
        state.restores.checkImporting(request.getRestartEpoch());
        state.sharedConsumers.reinstateConsumer(request.getReinstateConsumer());
        yield encodeAnswer(
            request,
            RestoreAnswer.newBuilder().setReinstatedConsumer(request.getReinstateConsumer()));
      }
      default -> executeCommonStep(sender, request);
    };
  }

  /** Stops a command that a later recovery has replaced, and a resumption without the plan. */
  private void checkRecoveryGeneration(RestoreRequest request) throws RefusalException {
    MembershipLog log = state.authorizer.getAppliedLog();
    if (UNFENCED_STEPS.contains(request.getStepCase())) {
      return;
    }
    if (request.getRecoveryGeneration() != log.getRecoveryGeneration()) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE,
          ReasonCode.RECOVERY_GENERATION_MISMATCH,
          request.getRecoveryGeneration(),
          state.group,
          log.getRecoveryGeneration());
    }
    // A faulty replica can replay a step of an earlier history before this group has ordered the
    // log.
    checkArgument(
        request.getRestartEpoch() == state.restores.getRestartEpoch()
            || request.hasCompleteAttempt(),
        ReasonCode.RESTART_EPOCH_MISMATCH,
        state.group,
        request.getRestartEpoch());
    if (request.hasResumeAfterTimestamp() && log.getRecoveryGeneration() != 0) {
      RecoveryRecord recovery = log.findCurrentRecovery();
      checkArgument(
          recovery != null && state.recoveryPlans.containsPlan(recovery),
          ReasonCode.PLAN_NOT_STORED,
          state.group);
    }
  }

  private ByteString recordMissingPart(RestoreRequest request) throws RefusalException {
    MissingPart missing = request.getRecordMissingPart().toBuilder().clearPart().build();
    repairs.recordRepair(missing);
    settlements.markMissingPart(missing.getDecision());
    settlements.disableReservations(missing.getDecision());
    return encodeAnswer(request, RestoreAnswer.newBuilder().setRecordedMissingPart(missing));
  }

  /** Executes a step that every rules version has. */
  private @Nullable ByteString executeCommonStep(Principal sender, RestoreRequest request)
      throws RefusalException {
    switch (request.getStepCase()) {
      case INSPECT -> {
        return encodeAnswer(request, inspector.inspectState(request.getInspect()));
      }
      case VOID_LOST_BLOCKS -> {
        state.restores.voidLostBlocks(
            state.authorizer.verifyProof(request.getVoidLostBlocks()), state.rules);
        parallelAttempts.removeLostVotes();
      }
      case COMPLETE_ATTEMPT -> {
        return completeAttempt(request);
      }
      case RESOLVE_ATTEMPT -> {
        return encodeAnswer(
            request,
            RestoreAnswer.newBuilder()
                .setResolution(resolveAttempt(sender, request.getResolveAttempt().getAttempt())));
      }
      case MARK_MISSING_PART -> {
        // The acceptance of another group can show that this one has lost a part.
        if (!state.rules.marksMissingPartsAfterResumption()
            || !state.restores.hasResumed(request.getRestartEpoch())) {
          state.restores.checkImporting(request.getRestartEpoch());
        }
        state.authorizer.checkDecision(request.getMarkMissingPart());
        settlements.markMissingPart(request.getMarkMissingPart());
        if (state.rules.marksMissingPartsAfterResumption()) {
          settlements.disableReservations(request.getMarkMissingPart());
          return encodeAnswer(
              request, RestoreAnswer.newBuilder().setMissingPart(request.getMarkMissingPart()));
        }
      }
      case ACCEPT -> {
        int byteCount = request.getAccept().size();
        checkArgument(
            byteCount > 0 && byteCount <= MAX_SIGNATURE_BYTES,
            ReasonCode.SIGNATURE_SIZE_INVALID,
            byteCount);
        state.restores.acceptRestore(request.getRestartEpoch(), request.getAccept());
      }
      default -> {
        state.restores.checkImporting(request.getRestartEpoch());
        return executeImportStep(request);
      }
    }
    return null;
  }

  private @Nullable ByteString executeImportStep(RestoreRequest request) throws RefusalException {
    switch (request.getStepCase()) {
      case IMPORT_OUTCOME -> {
        return importOutcome(request, request.getImportOutcome());
      }
      case MARK_LOST_OUTCOME -> {
        state.ownership.checkCertifier(request.getMarkLostOutcome(), state.group);
        state.decisions.markOutcomeLost(DecisionIds.createDecisionId(request.getMarkLostOutcome()));
      }
      case REINSTATE_STATE -> {
        RestoreAnswer.Builder answer = RestoreAnswer.newBuilder();
        if (new StateImport(state).importPage(request.getReinstateState())) {
          answer.setReinstatedState(request.getReinstateState());
        }
        return encodeAnswer(request, answer);
      }
      case DRAIN_QUEUES -> {
        state.commitOrder.drainQueues();
        state.restores.updateProgress().setIsDraining(true);
      }
      case RECORD_HEADS -> {
        return encodeAnswer(
            request,
            RestoreAnswer.newBuilder()
                .addAllReinstatedHeads(request.getRecordHeads().getHeadsList()));
      }
      case REINSTATE_RESULT -> reinstateResult(request.getReinstateResult());
      case COMPLETE_COMMIT -> completeCommit(request.getCompleteCommit());
      case SETTLE_ATTEMPT -> settleAttempt(request.getSettleAttempt());
      case RESUME_AFTER_TIMESTAMP -> {
        checkTimestamp(request.getResumeAfterTimestamp());
        state.clock.observeTimestamp(request.getResumeAfterTimestamp());
        state.commitOrder.drainQueues();
        state.restores.endSuspension();
        parallelAttempts.settleImportedOutcomes();
        if (state.rules.boundsRestoredTimestamps()) {
          state.restores.pruneOvertakenParts(state.reservations);
          state.restores.recordMaxRestoredTimestamp(state.clock, state.reservations);
          return encodeAnswer(
              request, RestoreAnswer.newBuilder().setResumeTimestamp(state.clock.getTimestamp()));
        }
      }
      default ->
          throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.UNKNOWN_RESTORE_STEP);
    }
    return null;
  }

  private @Nullable ByteString completeAttempt(RestoreRequest request) throws RefusalException {
    state.restores.checkNotSuspended();
    checkTimestamp(request.getCompleteAttempt().getCommitTimestamp());
    Verdict verdict = parallelAttempts.completeAttempt(request.getCompleteAttempt());
    if (verdict != null) {
      limitGuaranteedLeaseEnd(request, verdict.getDecision());
    }
    return encodeReply(request, verdict);
  }

  private static @Nullable ByteString encodeReply(
      RestoreRequest request, @Nullable Verdict verdict) {
    return verdict == null
        ? null
        : Results.encodeVerdict(
            verdict.toBuilder().setAttemptId(Restores.computeRequestDigest(request)));
  }

  private @Nullable Verdict endExcludedAttempt(AttemptSettlement settlement)
      throws RefusalException {
    state.restores.checkNotSuspended();
    state.authorizer.checkDecision(settlement.getDecision());
    ReservedAttempt reserved =
        state.reservations.findAttempt(
            DecisionIds.createDecisionId(settlement.getDecision()), settlement.getAttemptId());
    if (reserved != null && reserved.attempt().homeGroup() == state.group) {
      return parallelAttempts.declineExcludedGroups(reserved);
    }
    if (reserved != null && state.authorizer.isExcluded(reserved.attempt().homeGroup())) {
      settleAttempt(settlement);
    }
    return null;
  }

  private void limitGuaranteedLeaseEnd(RestoreRequest request, DecisionKey decision) {
    if (request.hasGuaranteedLeaseEnd()) {
      state.decisions.limitGuaranteedLeaseEnd(
          DecisionIds.createDecisionId(decision), request.getGuaranteedLeaseEnd());
    }
  }

  private ByteString resolveAttempt(Principal sender, ByteString attempt) throws RefusalException {
    state.restores.checkNotSuspended();
    return resolver.resolveAttempt(sender, state.authorizer.parseAttempt(attempt));
  }

  private void settleAttempt(AttemptSettlement settlement) throws RefusalException {
    state.authorizer.checkDecision(settlement.getDecision());
    RowKey decisionId = DecisionIds.createDecisionId(settlement.getDecision());
    ReservedAttempt reserved =
        state.reservations.findAttempt(decisionId, settlement.getAttemptId());
    if (reserved == null) {
      return;
    }
    boolean isHome = reserved.attempt().homeGroup() == state.group;
    DecisionOutcome outcome = settlement.getOutcome();
    checkArgument(
        !isHome || state.decisions.getRow(decisionId).getOutcome().equals(outcome),
        ReasonCode.SETTLEMENT_MISMATCH);
    checkTimestamp(outcome.getCommitTimestamp());
    if (settlement.hasOutcome()) {
      DecisionOutcome identified = settlements.identifyAttempt(decisionId, outcome);
      if (settlements.commitsReservedPart(decisionId, identified)) {
        recordCompletion(outcome.getCommitTimestamp());
      }
      settlements.applyOutcome(decisionId, identified);
      return;
    }
    Verdict release =
        Results.startVerdict(reserved.attempt())
            .setRelease(Results.createSettledRelease(state.rules))
            .build();
    if (isHome) {
      parallelAttempts.recordVerdict(reserved, release);
    } else {
      settlements.releaseAttempt(decisionId, release);
    }
  }

  /** Refuses an undecided decision for which another outcome may exist, or be on its way. */
  private void checkLateOutcome(DecisionKey decision) throws RefusalException {
    if (state.restores.isSuspended()) {
      state.restores.checkImporting(state.restores.getRestartEpoch());
    }
    try {
      state.ownership.checkHome(decision, /* isAdmission= */ true);
      RowKey decisionId = DecisionIds.createDecisionId(decision);
      if (DecisionIndex.isDecided(state.decisions.getRow(decisionId))) {
        return;
      }
      state.ownership.checkDate(decision, state.decisions.findRetentionDate(decisionId));
      checkArgument(
          state.reservations.findBoundAttempt(decision) == null,
          ReasonCode.LATE_OUTCOME_ATTEMPT_BOUND);
      // A retry with an implicit date decides the name on a later date.
      DecisionKey latest = decision.toBuilder().setDate(MAX_TIMESTAMP).build();
      long date =
          state.decisions.resolveImplicitDate(
              latest, DecisionIds.createDecisionId(latest), state.rules);
      checkArgument(
          decision.getIsCompensation() || date == MAX_TIMESTAMP || date <= decision.getDate(),
          ReasonCode.LATE_OUTCOME_ON_OTHER_DATE,
          date);
    } catch (RefusalException exception) {
      throw new RefusalException(ErrorCode.INVALID_ARGUMENT, exception.getReason());
    }
  }

  private @Nullable ByteString importOutcome(RestoreRequest request, ImportedOutcome step)
      throws RefusalException {
    DecisionKey decision = step.getDecision();
    DecisionOutcome imported = step.getOutcome();
    state.ownership.checkCertifier(decision, state.group);
    checkArgument(
        imported.getKind() != OutcomeKind.OUTCOME_KIND_UNSPECIFIED
            && imported.getKind() != OutcomeKind.UNRECOGNIZED,
        ReasonCode.UNKNOWN_OUTCOME_KIND);
    checkTimestamp(imported.getCommitTimestamp());
    for (PartReference part : imported.getBranch().getPartsList()) {
      checkArgument(
          part.getGroup() >= 0
              && part.getGroup() < state.authorizer.getAppliedConfig().groupCount(),
          ReasonCode.OUTCOME_GROUP_UNKNOWN,
          part.getGroup());
    }
    if (state.decisions.isPruned(decision)) {
      // The group refuses this date, so the decision cannot get another outcome.
      return null;
    }
    RowKey decisionId = DecisionIds.createDecisionId(decision);
    DecisionRow.Builder row = state.decisions.getRow(decisionId).toBuilder();
    boolean isNew = !DecisionIndex.isDecided(row.build());
    if (isNew) {
      row.setOutcome(imported).setIsLate(step.getIsLate()).clearIsOutcomeLost();
      if (imported.getSequence() == 0) {
        row.getOutcomeBuilder().setEpoch(state.epoch).setSequence(state.sequence);
      }
      state.decisions.putRow(decisionId, row.build().toByteArray());
      state.claims.removeClaim(decisionId);
      state.clock.observeTimestamp(imported.getCommitTimestamp());
      imported.getBranch().getPartsList().stream()
          .filter(part -> part.getGroup() != state.group)
          .forEach(part -> state.retention.recordCommit(part.getGroup(), decision.getDate()));
    }
    if (isNew || !request.hasImportLateOutcome()) {
      limitGuaranteedLeaseEnd(request, decision);
    }
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setDecision(decision)
            .setAttemptId(Restores.computeRequestDigest(request));
    return Results.encodeVerdict(
        state.rules.reportsRetentionOfImportedOutcomes()
            ? state.decisions.addOutcome(verdict, decisionId, row.getOutcome())
            : verdict.setOutcome(row.getOutcome()));
  }

  private void reinstateResult(ReinstatedResult result) throws RefusalException {
    RestoreProgress progress = state.restores.getProgress();
    if (result.getIndex() > progress.getReinstatedCount()) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE,
          ReasonCode.IMPORT_INDEX_MISMATCH,
          result.getIndex(),
          progress.getReinstatedCount());
    }
    if (result.getIndex() == progress.getReinstatedCount()) {
      checkArgument(
          state.rules.followsRecoveryPlans()
              || Version3Imports.mayReinstate(state, commits, result.getApplied()),
          ReasonCode.IMPORT_AFTER_LATER_COMMITS);
      commits.reinstateResult(result.getApplied());
      state.restores.updateProgress().setReinstatedCount(result.getIndex() + 1);
    }
  }

  private void recordCompletion(long timestamp) {
    RestoreProgress.Builder progress = state.restores.updateProgress();
    progress.setCompletedTimestamp(Math.max(progress.getCompletedTimestamp(), timestamp));
    if (state.rules.recordsEpochOfCompletion()) {
      progress.setCompletedRestartEpoch(Restores.getRestartEpoch(state.lastReceipt));
    }
  }

  private void completeCommit(Applied applied) throws RefusalException {
    if (commits.completeCommit(applied, state.restores.getProgress().getCompletedTimestamp() + 1)) {
      recordCompletion(applied.getCommitTimestamp());
    }
  }

  private ByteString encodeAnswer(RestoreRequest request, RestoreAnswer.Builder answer) {
    answer
        .setRequestDigest(Restores.computeRequestDigest(request))
        .setProgress(state.restores.getProgress());
    return Result.newBuilder().setRestore(answer).build().toByteString();
  }

  static void checkArgument(boolean isValid, ReasonCode code, Object... values)
      throws RefusalException {
    if (!isValid) {
      throw new RefusalException(ErrorCode.INVALID_ARGUMENT, code, values);
    }
  }
}
