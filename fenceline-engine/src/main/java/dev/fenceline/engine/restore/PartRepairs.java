package dev.fenceline.engine.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.group.MissingParts;
import dev.fenceline.engine.group.MissingParts.Repair;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Verdict;
import java.util.List;

/**
 * Commits or aborts the repair of a missing part. A repair is a decision whose home is this group,
 * so its outcome makes it happen at most once. See docs/restore-reference.md.
 */
public final class PartRepairs {

  private final GroupState state;

  public PartRepairs(GroupState state) {
    this.state = state;
  }

  /** Stores the repair id of a part that is about to be marked. An earlier mark keeps its own. */
  void recordRepair(MissingPart missing) throws RefusalException {
    state.authorizer.checkDecision(missing.getDecision());
    if (missing.hasRepair()) {
      state.ownership.checkCertifier(missing.getRepair(), state.group);
      // No chain of repairs has a cycle.
      RestoreRequests.checkArgument(
          missing
              .getRepair()
              .getName()
              .equals(RepairIds.createRepairName(missing.getDecision(), state.group)),
          ReasonCode.REPAIR_NAME_MISMATCH);
    }
    RestoreRequests.checkTimestamp(missing.getOutcome().getCommitTimestamp());
    RestoreRequests.checkVersions(missing.getMovedEffects());
    state.clock.observeTimestamp(missing.getOutcome().getCommitTimestamp());
    RowKey decisionId = DecisionIds.createDecisionId(missing.getDecision());
    DecisionRow row = state.decisions.getRow(decisionId);
    if (state.rules.repairsMovedParts() && !state.decisions.isPruned(missing.getDecision())) {
      row =
          row.toBuilder()
              .setMissingCommitTimestamp(missing.getOutcome().getCommitTimestamp())
              .build();
      state.decisions.putRow(decisionId, row.toByteArray());
    }
    boolean isMoved = missing.getMovedSelectorsCount() > 0;
    if (isMoved && !state.decisions.isPruned(missing.getDecision())) {
      DecisionRow.Builder moved = row.toBuilder().setIsPartMoved(true).clearMovedEffects();
      row =
          (missing.hasMovedEffects() ? moved.setMovedEffects(missing.getMovedEffects()) : moved)
              .build();
      state.decisions.putRow(decisionId, row.toByteArray());
    }
    if (missing.hasRepair()
        && (!isMoved || state.rules.repairsMovedParts())
        && !row.getIsPartMissing()
        && !state.decisions.isPruned(missing.getDecision())) {
      state.decisions.putRow(
          decisionId,
          row.toBuilder()
              .setRepair(missing.getRepair())
              .setMissingBranchId(
                  RepairIds.isRepair(missing.getDecision())
                      ? missing.getOutcome().getAttemptId()
                      : missing.getOutcome().getBranchId())
              .build()
              .toByteArray());
    }
  }

  /** Returns the repair's outcome. An infeasible repair is refused, and records nothing. */
  Verdict.Builder commitRepair(MissingPart missing) throws RefusalException {

    Repair repair = getRepair(missing.getDecision());
    if (repair.outcome() == OutcomeKind.OUTCOME_KIND_UNSPECIFIED) {
      RestoreRequests.checkArgument(
          state.retention.acceptsDate(repair.decision().getDate(), repair.decision().getDate()),
          ReasonCode.REPAIR_OUT_OF_RETENTION);
      ByteString branchId = MissingParts.getRow(state, missing.getDecision()).getMissingBranchId();
      Candidate branch = missing.getOutcome().getBranch();
      RestoreRequests.checkArgument(
          branch.getPartsList().contains(Restores.describePart(state.group, missing.getPart()))
              && Digests.computeBranchId(missing.getDecision(), branch).equals(branchId),
          ReasonCode.REPAIR_BRANCH_MISMATCH);
      commitPart(repair.decision(), branchId, resolveRepairEffects(missing));
    }
    return createVerdict(repair.decision());
  }

  private ResolvedPart resolveRepairEffects(MissingPart missing) throws RefusalException {
    state.budget.addCost((long) Limits.MAX_EFFECTS_PER_BRANCH * BlockBudget.EFFECT_COST);
    try {
      List<Effect> effects =
          Restores.listRepairEffects(
              state.rules.repairsMovedParts()
                  ? missing
                  : missing.toBuilder().clearMovedSelectors().build());
      RestoreRequests.checkArgument(!effects.isEmpty(), ReasonCode.REPAIR_HAS_ONLY_COMMANDS);
      return state.resources.resolveTrustedPart(
          PartCodec.encodeSubset(effects, Limits.MAX_EFFECTS_PER_BRANCH));
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  private void commitPart(DecisionKey repair, ByteString originalBranchId, ResolvedPart part)
      throws RefusalException {
    try {
      state.ownership.checkHome(repair, /* isAdmission= */ true);
      state.ownership.checkPart(part, /* isAdmission= */ true);
    } catch (RefusalException exception) {
      // The repair is infeasible here, at least for now.
      throw new RefusalException(ErrorCode.INVALID_ARGUMENT, exception.getReason());
    }
    RowKey repairId = DecisionIds.createDecisionId(repair);
    CandidateVote vote =
        state.admission.assessPart(
            part, repairId, CommitImport.NO_COORDINATOR, CommitImport.OLDEST_AGE);
    RestoreRequests.checkArgument(
        vote.getStatus() != CandidateStatus.BLOCKED, ReasonCode.REPAIR_BLOCKED);
    if (vote.getStatus() != CandidateStatus.RESERVED) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          ReasonCode.REPAIR_INFEASIBLE,
          vote.getFailure().getReason().getNumber(),
          part.effects.get(vote.getFailure().getEffectIndex()).resource.getName());
    }
    Candidate branch =
        Candidate.newBuilder()
            .addParts(Restores.describePart(state.group, part.toByteString()))
            .build();
    DecisionOutcome outcome =
        startOutcome(OutcomeKind.COMMITTED)
            .setAttemptId(originalBranchId)
            .setBranch(branch)
            .setBranchId(Digests.computeBranchId(repair, branch))
            .setCommitTimestamp(state.clock.issueCommitTimestamp())
            .build();
    recordOutcome(repairId, outcome);
    Commit commit =
        new Commit(
            repair.toByteString(),
            repairId,
            CommitImport.NO_COORDINATOR,
            outcome.getBranchId(),
            outcome.getCommitTimestamp(),
            part);
    commit.isHome = true;
    commit.admittedTimestamp = commit.timestamp;
    commit.hasLeaseOrigins = true;
    part.effects.forEach(effect -> effect.leaseOrigin = commit.timestamp);
    state.commitOrder.addCommit(commit);
  }

  /** Ends the repair of the decision in {@code request} before that decision is compensated. */
  public ByteString abortRepair(Principal sender, AbortRequest request) throws RefusalException {
    state.authorizer.checkDecision(request.getDecision());
    state.authorizer.checkGrant(sender, request.getDecision().getHome());
    Repair repair = getRepair(request.getDecision());
    ByteString abortId = RepairIds.computeAbortId(request.getDecision(), request.getNonce());
    boolean isOpen = repair.outcome() == OutcomeKind.OUTCOME_KIND_UNSPECIFIED;
    boolean isPruned =
        isOpen
            && state.rules.skipsAbortOfPrunedRepair()
            && state.retention.isPruned(repair.decision().getDate());
    if (isOpen && !isPruned) {
      recordOutcome(
          DecisionIds.createDecisionId(repair.decision()),
          startOutcome(OutcomeKind.ABORTED).build());
    }
    boolean isPlannerCommit =
        repair.outcome() == OutcomeKind.ABORTED
            && MissingParts.getRow(state, repair.decision()).getOutcome().getKind()
                == OutcomeKind.COMMITTED;
    if (isPruned || isPlannerCommit) {
      // Its date or its name keeps the repair from committing, so the reply needs no outcome.
      return Results.encodeVerdict(
          Verdict.newBuilder().setDecision(repair.decision()).setAttemptId(abortId));
    }
    return Results.encodeVerdict(createVerdict(repair.decision()).setAttemptId(abortId));
  }

  /** A compensation of the original needs the outcome for as long as the original is retained. */
  private void recordOutcome(RowKey repairId, DecisionOutcome outcome) {
    state.decisions.retainCommit(repairId, RetentionPolicy.UNKNOWN_LEASE_END);
    state.decisions.recordOutcome(repairId, outcome.toByteArray());
  }

  private Repair getRepair(DecisionKey original) throws RefusalException {
    state.authorizer.checkDecision(original);
    Repair repair = MissingParts.findRepair(state, original);
    if (repair == null) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.REPAIR_UNKNOWN, state.group);
    }
    if (state.reservations.findBoundAttempt(repair.decision()) != null) {
      throw new RefusalException(ErrorCode.UNAVAILABLE, ReasonCode.REPAIR_NAME_IN_USE);
    }
    return repair;
  }

  private DecisionOutcome.Builder startOutcome(OutcomeKind kind) {
    return DecisionOutcome.newBuilder()
        .setKind(kind)
        .setEpoch(state.epoch)
        .setSequence(state.sequence);
  }

  private Verdict.Builder createVerdict(DecisionKey repair) {
    return Verdict.newBuilder()
        .setDecision(repair)
        .setOutcome(MissingParts.getRow(state, repair).getOutcome());
  }
}
