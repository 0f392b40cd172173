package dev.fenceline.engine.query;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.group.MissingParts;
import dev.fenceline.engine.reservation.Blockers;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.retention.AppliedCopies;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.List;

/** Answers the queries for a decision's outcome and for its applied effects. */
final class DecisionQueries {
  private final GroupState state;

  DecisionQueries(GroupState state) {
    this.state = state;
  }

  /** A client may already hold the votes that commit the attempt to which the decision is bound. */
  Barrier createOutcomeBarrier(Query query) {
    DecisionKey decision = query.getOutcome();
    ReservedAttempt bound = state.reservations.findBoundAttempt(decision);
    if (bound == null
        || !(query.getIsDateImplicit()
            || decision.equals(bound.attempt().attempt().getDecision()))) {
      return Barrier.CLEARED;
    }
    long proposal = bound.proposedTimestamp();
    return () ->
        state.reservations.isReserved(proposal)
            ? state.reservations.blockers.awaitSettlement(proposal)
            : Barrier.NO_BLOCKER;
  }

  long findDecisionBlocker(RowKey decisionId) {
    ReservedDecision reserved = state.reservations.findDecision(decisionId);
    Blockers blockers = state.reservations.blockers;
    if (reserved != null) {
      return blockers.awaitSettlement(reserved.attempts.getLast().proposedTimestamp());
    }
    return state.commitOrder.isQueued(decisionId)
        ? blockers.awaitSettlement(Blockers.ANY_RESERVATION)
        : Barrier.NO_BLOCKER;
  }

  OutcomeAnswer readOutcome(DecisionKey requested, boolean isDateImplicit, ExecutionRules rules)
      throws RefusalException {
    OutcomeAnswer.Builder answer = OutcomeAnswer.newBuilder();
    DecisionKey decision = requested;
    if (isDateImplicit) {
      answer.setDate(
          state.decisions.resolveImplicitDate(
              requested, DecisionIds.createDecisionId(requested), rules));
      decision = requested.toBuilder().setDate(answer.getDate()).build();
    }
    DecisionRow row = readDecision(decision);
    if (DecisionIndex.isDecided(row)) {
      long retentionDate = findRetentionDate(decision);
      answer
          .setOutcome(row.getOutcome())
          .setRetentionDate(retentionDate > decision.getDate() ? retentionDate : 0);
      if (rules.retainsCommitsByLeaseEnd()
          && Restores.isBranchIncomplete(decision, row.getOutcome())) {
        answer.setGuaranteedRetentionDate(
            state.retention.policy.computeRetentionDate(
                decision.getDate(),
                state
                    .decisions
                    .findGuaranteedLeaseEnd(DecisionIds.createDecisionId(decision))
                    .orElse(0)));
      }
    } else {
      long retentionDate =
          state.decisions.findOutcomeRetentionDate(DecisionIds.createDecisionId(decision));
      if (state.retention.isPruned(retentionDate)) {
        throw createPrunedRefusal(decision);
      }
      DecisionIndex.checkOutcomeKnown(row);
      state.ownership.checkDate(decision, retentionDate);
      if (isDateImplicit && rules.retainsCommitsByLeaseEnd()) {
        long dateFloor =
            Math.max(
                state.retention.getDateFloor(),
                state.ownership.getPrunedBeforeDate(decision.getHome()));
        answer.setFirstCoveredDate(Math.min(dateFloor, requested.getDate()));
      }
    }
    return answer.build();
  }

  private long findRetentionDate(DecisionKey decision) {
    return state.decisions.findRetentionDate(DecisionIds.createDecisionId(decision));
  }

  /** Returns whether the group lacks a row that it would still have if it had a part. */
  boolean isKnownUninvolved(Query query) {
    return !state.retention.isPruned(query.getGuaranteedRetentionDate())
        && state.decisions.isPruned(query.getAppliedEffects());
  }

  /** Merges the decision's results into one, since each of them repeats the whole part. */
  AppliedEffectsAnswer readApplied(Principal reader, DecisionKey decision, String resource)
      throws RefusalException {
    DecisionRow row = readDecision(decision);
    if (row.getIsPartMissing() && row.getAppliedLocationsCount() == 0) {
      return readMissingPart(reader, decision, row);
    }
    Applied merged = null;
    long resourceSequence = 0;
    for (long location : row.getAppliedLocationsList()) {
      state.budget.addCost(BlockBudget.EFFECT_COST);
      Applied applied =
          state.decisions.copies.findApplied(
              decision.getDate(), findRetentionDate(decision), location, state.budget::addCost);
      if (applied == null) {
        throw createPrunedRefusal(decision);
      }
      merged = merged == null ? applied : AppliedCopies.mergeApplied(merged, applied);
      // A copy of a part's third or later result has only the versions.
      ByteString part =
          (state.rules.locatesResourcesInVersionCopies() ? merged : applied).getPart();
      if (!resource.isEmpty()
          && applied.getOriginsCount() == 0
          && appliesResource(part, applied, resource)) {
        resourceSequence = Outbox.getSequence(location);
      }
    }
    if (merged == null) {
      return AppliedEffectsAnswer.getDefaultInstance();
    }
    boolean hasUnappliedWrite = false;
    checkReader(reader, merged);
    for (EffectCursor cursor = new EffectCursor(merged.getPart().toByteArray());
        cursor.advance(); ) {
      hasUnappliedWrite |=
          merged.getVersions(cursor.getIndex()) == 0
              && cursor.getOperation() != EffectCursor.EXPECT_VERSION;
    }
    boolean isCompensationMissing =
        (state.lastReceipt.getRestoresCount() > 0 || state.rules.reportsEveryMissingCompensation())
            && readDecision(decision.toBuilder().setIsCompensation(true).build())
                .getIsPartMissing();
    if (isCompensationMissing
        && !decision.getIsCompensation()
        && state.rules.reportsEveryMissingCompensation()) {
      // The repetition of an interrupted acceptance can apply a part that is marked.
      DecisionKey compensation = decision.toBuilder().setIsCompensation(true).build();
      isCompensationMissing =
          readDecision(compensation).getAppliedLocationsCount() == 0
              || readApplied(Principal.OPERATOR, compensation, "").getIsRemainderMissing();
    }
    return AppliedEffectsAnswer.newBuilder()
        .addApplied(merged)
        .setResourceSequence(resourceSequence)
        .addAllCommandReports(
            resource.isEmpty()
                ? List.of()
                : state.commandReports.listReports(merged, resource, resourceSequence))
        .setIsRemainderMissing(row.getIsPartMissing() && hasUnappliedWrite)
        .setIsCompensationMissing(isCompensationMissing)
        .build();
  }

  /** The part may have effects on terminals other than the decision's home. */
  private void checkReader(Principal reader, Applied applied) throws RefusalException {
    for (var cursor = new EffectCursor(applied.getPart().toByteArray()); cursor.advance(); ) {
      state.authorizer.checkReader(reader, cursor.getResource());
    }
  }

  private AppliedEffectsAnswer readMissingPart(
      Principal reader, DecisionKey decision, DecisionRow row) throws RefusalException {
    AppliedEffectsAnswer.Builder answer =
        AppliedEffectsAnswer.newBuilder().setIsRemainderMissing(true);
    if (!row.getMovedEffects().getPart().isEmpty()) {
      checkReader(reader, row.getMovedEffects());
      answer.setMovedEffects(row.getMovedEffects());
    } else if (row.getIsPartMoved()) {
      // A compensation skips a part that is lost entirely, but another group has effects of this
      // one.
      return answer.build();
    }
    MissingParts.Repair repair = MissingParts.findRepair(state, decision);
    if (repair != null) {
      answer.setRepair(repair.decision()).setIsRepaired(repair.outcome() == OutcomeKind.COMMITTED);
    } else if (!answer.hasMovedEffects()) {
      throw new RefusalException(ErrorCode.EFFECTS_LOST, ReasonCode.PART_LOST_BY_RESTORE);
    }
    return answer.build();
  }

  private static boolean appliesResource(ByteString part, Applied applied, String resource) {
    for (var cursor = new EffectCursor(part.toByteArray()); cursor.advance(); ) {
      if (applied.getVersions(cursor.getIndex()) != 0 && cursor.getResource().equals(resource)) {
        return true;
      }
    }
    return false;
  }

  private DecisionRow readDecision(DecisionKey decision) throws RefusalException {
    if (state.decisions.isPruned(decision)) {
      throw createPrunedRefusal(decision);
    }
    return state.decisions.getRow(DecisionIds.createDecisionId(decision));
  }

  private static RefusalException createPrunedRefusal(DecisionKey decision) {
    return new RefusalException(
        ErrorCode.DATE_OUT_OF_RETENTION, ReasonCode.DECISION_PRUNED, decision.getDate());
  }
}
