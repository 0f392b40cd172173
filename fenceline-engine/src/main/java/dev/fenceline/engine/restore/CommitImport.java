package dev.fenceline.engine.restore;

import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.query.Queries;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.RestoreProgress;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Applies the parts of lost commits in a suspended group. See docs/restore.md. */
final class CommitImport {
  /** An imported commit counts against no coordinator's quota. */
  static final int NO_COORDINATOR = -1;

  /** No claim is older, so none blocks an imported commit. */
  static final long OLDEST_AGE = 0;

  private final GroupState state;
  private final Queries queries;

  CommitImport(GroupState state, Queries queries) {
    this.state = state;
    this.queries = queries;
  }

  /**
   * Repeats one lost {@link Applied} result: the same effects, with the same versions. It passes
   * the reservations that the backup holds, since the lost blocks had settled those in its way.
   */
  void reinstateResult(Applied applied) throws RefusalException {
    Commit commit = createCommit(applied);
    List<ResolvedEffect> writes = listAppliedWrites(commit, applied);
    if (isKept(commit, applied, writes)) {
      return;
    }
    for (ResolvedEffect write : writes) {
      if (applied.getVersions(write.index) != write.resource.version + 1) {
        throw createRefusal(
            ReasonCode.IMPORT_VERSION_GAP,
            write.resource.getName(),
            write.resource.version,
            applied.getVersions(write.index));
      }
    }
    if (state.rules.tracksOvertakenParts()) {
      recordOvertakenParts(commit, writes);
    }
    if (state.commitOrder.isQueued(commit.decisionId)) {
      applyQueuedChains(applied, writes);
      return;
    }
    ResolvedPart remainder = resolveEffects(commit, writes);
    Feasibility.Failure failure = writes.isEmpty() ? null : Feasibility.findFailure(remainder);
    if (failure != null) {
      throw createRefusal(ReasonCode.IMPORT_INFEASIBLE, failure.reason().getNumber());
    }
    commit.origins = applied.getOriginsList();
    commit.hasLeaseOrigins =
        applied.getLeaseOriginOffsetsCount() == commit.part.listLeaseEffects().size();
    if (commit.hasLeaseOrigins) {
      commit.part.restoreLeaseOrigins(PartCodec.decodeLeaseOrigins(applied).iterator());
    }
    addCommit(commit, writes, remainder);
  }

  /**
   * The lost blocks had ended each reservation that {@code writes} pass. If they had released it, a
   * home that is restored again can still import a commit of its attempt.
   */
  private void recordOvertakenParts(Commit commit, List<ResolvedEffect> writes) {
    Set<Resource> resources =
        writes.stream()
            .map(write -> write.resource)
            .filter(resource -> resource.contention != null)
            .collect(Collectors.toSet());
    if (resources.isEmpty()) {
      return;
    }
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      if (reserved.proposedTimestamp() >= commit.timestamp
          || reserved.decisionId().equals(commit.decisionId)) {
        continue;
      }
      for (int index = 0; index < reserved.parts().size(); index++) {
        ResolvedPart part = reserved.parts().get(index);
        if (part != null
            && part.effects.stream()
                .anyMatch(effect -> effect.isWrite() && resources.contains(effect.resource))) {
          state.restores.recordOvertakenPart(reserved, index, commit.timestamp);
        }
      }
    }
  }

  /** Returns whether the state has {@code applied}, so that reinstating it changes nothing. */
  boolean isResultKept(Applied applied) throws RefusalException {
    Commit commit = createCommit(applied);
    return isKept(commit, applied, listAppliedWrites(commit, applied));
  }

  private static List<ResolvedEffect> listAppliedWrites(Commit commit, Applied applied)
      throws RefusalException {
    if (applied.getVersionsCount() != commit.part.effects.size()
        || applied.getOriginsCount() == 0) {
      throw createRefusal(ReasonCode.IMPORT_INCOMPLETE);
    }
    return listWrites(commit, index -> applied.getVersions(index) != 0);
  }

  /**
   * Commits the effects of a lost winner's part that no result covers, under the usual rules of
   * admission and commit order. Returns false if there are none, or the decision has another
   * outcome.
   *
   * @param minimumTimestamp the lowest commit timestamp that keeps the commit order
   */
  boolean completeCommit(Applied applied, long minimumTimestamp) throws RefusalException {
    Commit commit = createCommit(applied);
    if (state.rules.checksImportedCommits() && hasOtherOutcome(commit, applied)) {
      return false;
    }
    Answer answer =
        queries.answerQuery(
            Principal.OPERATOR,
            Query.newBuilder().setAppliedEffects(applied.getDecision()).build());
    if (answer.hasRefusal() && answer.getRefusal().getCode() != ErrorCode.EFFECTS_LOST) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, Reason.fromRefusal(answer.getRefusal()));
    }
    List<Applied> earlier = answer.getAppliedEffects().getAppliedList();
    if (!earlier.isEmpty() && !earlier.getFirst().getPart().equals(applied.getPart())) {
      throw createRefusal(ReasonCode.IMPORT_PART_MISMATCH);
    }
    List<ResolvedEffect> writes =
        listWrites(
            commit, index -> earlier.isEmpty() || earlier.getFirst().getVersions(index) == 0);
    if (state.commitOrder.isQueued(commit.decisionId) || (writes.isEmpty() && !earlier.isEmpty())) {
      return false;
    }
    if (commit.timestamp < minimumTimestamp) {
      throw createRefusal(ReasonCode.IMPORT_TIMESTAMP_OUT_OF_ORDER);
    }
    if (state.rules.checksImportedCommits()) {
      checkExpectedVersions(commit, writes);
    }
    ResolvedPart remainder = resolveEffects(commit, writes);
    if (!writes.isEmpty()) {
      CandidateStatus status =
          state
              .admission
              .assessPart(remainder, commit.decisionId, NO_COORDINATOR, OLDEST_AGE)
              .getStatus();
      if (status != CandidateStatus.RESERVED) {
        throw createRefusal(ReasonCode.IMPORT_NOT_ADMITTED, status.getNumber());
      }
    }
    commit.hasLeaseOrigins = true;
    commit.part.effects.forEach(effect -> effect.leaseOrigin = commit.timestamp);
    commit.part.restoreLeaseOrigins(PartCodec.decodeLeaseOrigins(applied).iterator());
    addCommit(commit, writes, remainder);
    return true;
  }

  private boolean hasOtherOutcome(Commit commit, Applied applied) {
    DecisionRow row = state.decisions.getRow(commit.decisionId);
    return DecisionIndex.isDecided(row)
        && !(row.getOutcome().getBranchId().equals(applied.getBranchId())
            && row.getOutcome().getCommitTimestamp() == commit.timestamp);
  }

  /**
   * A resource that {@code writes} leave alone may have passed the expected version, since results
   * that followed the commit are already reinstated.
   */
  private static void checkExpectedVersions(Commit commit, List<ResolvedEffect> writes)
      throws RefusalException {
    for (ResolvedEffect effect : commit.part.effects) {
      long version = effect.resource.getCommittedVersion();
      if (!effect.isWrite()
          && version != effect.first
          && (Long.compareUnsigned(version, effect.first) < 0
              || writes.stream().anyMatch(write -> write.resource.equals(effect.resource)))) {
        throw createRefusal(
            ReasonCode.IMPORT_VERSION_MISMATCH, effect.first, effect.resource.getName(), version);
      }
    }
  }

  private Commit createCommit(Applied applied) throws RefusalException {
    state.authorizer.checkDecision(applied.getDecision());
    RestoreRequests.checkTimestamp(applied.getCommitTimestamp());
    // A part costs as much as the largest one, as it may be resolved twice.
    state.budget.addCost((long) Limits.MAX_EFFECTS_PER_BRANCH * BlockBudget.EFFECT_COST);
    try {
      return new Commit(
          applied.getDecision().toByteString(),
          DecisionIds.createDecisionId(applied.getDecision()),
          NO_COORDINATOR,
          applied.getBranchId(),
          applied.getCommitTimestamp(),
          state.resources.resolveTrustedPart(applied.getPart().toByteArray()));
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  /** An entry of release 0.1.0's ledger can span the cut, and so repeat a kept result. */
  private boolean isKept(Commit commit, Applied applied, List<ResolvedEffect> writes) {
    return (state.commitOrder.isQueued(commit.decisionId)
            || state.decisions.getRow(commit.decisionId).getAppliedLocationsCount() > 0)
        && writes.stream()
            .allMatch(write -> applied.getVersions(write.index) <= write.resource.version);
  }

  /** The backup holds the commit, and has only not applied it to these resources yet. */
  private void applyQueuedChains(Applied applied, List<ResolvedEffect> writes)
      throws RefusalException {
    List<Resource> resources = writes.stream().map(write -> write.resource).distinct().toList();
    for (Resource resource : resources) {
      Contention contention = resource.contention;
      if (contention == null
          || contention.queue.isEmpty()
          || contention.queue.getLowestTimestamp() != applied.getCommitTimestamp()) {
        throw createRefusal(ReasonCode.IMPORT_NOT_NEXT, resource.getName());
      }
    }
    state.commitOrder.reinstateFirstQueued(resources, applied.getOriginsList());
  }

  /** The queues that the decision's reservations blocked wait for their own lost results. */
  private void addCommit(Commit commit, List<ResolvedEffect> writes, ResolvedPart remainder) {
    state.clock.observeTimestamp(commit.timestamp);
    state.claims.removeClaim(commit.decisionId);
    if (state.rules.remembersBoundAttemptsOnImport()) {
      rememberBoundAttempt(commit);
    }
    state.reservations.removeDecision(commit.decisionId).forEach(Resource::dropContentionIfEmpty);
    // This adds its locations to the decision's row, which may have an outcome or earlier ones.
    commit.isHome = true;
    commit.admittedTimestamp = state.clock.issueTimestamp();
    state.commitOrder.addCommit(commit, commit.withPart(new ResolvedPart(remainder.bytes, writes)));
  }

  /** A repeated acceptance must still take the decision's outcome for lost. */
  private void rememberBoundAttempt(Commit commit) {
    ReservedAttempt bound = state.reservations.findBoundAttempt(commit.parseDecision());
    if (bound != null && bound.decisionId().equals(commit.decisionId)) {
      RestoreProgress.Builder progress = state.restores.updateProgress();
      if (progress.getUnboundDecisionsCount() == 0
          || bound.proposedTimestamp() < progress.getLowestUnboundTimestamp()) {
        progress.setLowestUnboundTimestamp(bound.proposedTimestamp());
      }
      progress.addUnboundDecisions(Restores.computeFingerprint(commit.parseDecision()));
    }
  }

  /** Returns {@code writes} as a part of their own, or the commit's part if it has no write. */
  private ResolvedPart resolveEffects(Commit commit, List<ResolvedEffect> writes)
      throws RefusalException {
    if (writes.isEmpty()) {
      if (commit.part.effects.stream().anyMatch(ResolvedEffect::isWrite)) {
        throw createRefusal(ReasonCode.IMPORT_WITHOUT_VERSIONS);
      }
      return commit.part;
    }
    List<Effect> effects = PartCodec.decodePart(commit.part.bytes);
    return state.resources.resolveTrustedPart(
        PartCodec.encodeSubset(
            writes.stream().map(write -> effects.get(write.index)).toList(),
            Limits.MAX_EFFECTS_PER_BRANCH));
  }

  /** Selects whole chains: all writes on a resource, if {@code isSelected} holds for one. */
  private static List<ResolvedEffect> listWrites(Commit commit, IntPredicate isSelected) {
    List<ResolvedEffect> writes =
        commit.part.effects.stream().filter(ResolvedEffect::isWrite).toList();
    Set<Resource> resources =
        writes.stream()
            .filter(write -> isSelected.test(write.index))
            .map(write -> write.resource)
            .collect(Collectors.toSet());
    return writes.stream().filter(write -> resources.contains(write.resource)).toList();
  }

  private static RefusalException createRefusal(ReasonCode code, Object... values) {
    return new RefusalException(ErrorCode.INVALID_ARGUMENT, code, values);
  }
}
