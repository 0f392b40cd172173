package dev.fenceline.engine.query;

import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.table.VisibleState;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupTimeAnswer;
import dev.fenceline.protocol.wire.GroupTimeQuery;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;

/** Validates and answers queries. */
public final class Queries {

  private final GroupState state;
  private final HistoryQueries histories;
  private final DecisionQueries decisions;

  public Queries(GroupState state) {
    this.state = state;
    histories = new HistoryQueries(state);
    decisions = new DecisionQueries(state);
  }

  public Barrier createBarrier(Principal reader, Query query) throws RefusalException {
    return switch (query.getKindCase()) {
      case RESOURCE -> {
        Barrier barrier =
            createResourceBarrier(
                reader, query.getResource().getResource(), query.getResource().getLeaseLimit());
        checkOwner(query);
        yield query.getIgnoresReservations() ? Barrier.CLEARED : barrier;
      }
      case HISTORY -> {
        Barrier barrier =
            createResourceBarrier(
                reader, query.getHistory().getResource(), query.getHistory().getLimit());
        checkOwner(query);
        yield barrier;
      }
      case OUTCOME -> {
        checkOwner(query);
        state.authorizer.checkReader(reader, query.getOutcome().getHome());
        yield decisions.createOutcomeBarrier(query);
      }
      case APPLIED_EFFECTS -> {
        state.authorizer.checkDecision(query.getAppliedEffects());
        // A repair's home can be in any terminal. The answer still needs a grant for each effect.
        if (!state.rules.followsRecoveryPlans() || !RepairIds.isRepair(query.getAppliedEffects())) {
          state.authorizer.checkReader(reader, query.getAppliedEffects().getHome());
        }
        RowKey decisionId = DecisionIds.createDecisionId(query.getAppliedEffects());
        yield () -> decisions.findDecisionBlocker(decisionId);
      }
      case RESOURCE_LIST, GROUP_TIME -> {
        if (!state.rules.answersListAndTimeQueries()) {
          throw createKindRefusal();
        }
        Authorizer.checkRole(
            reader.equals(Principal.OPERATOR)
                || state.authorizer.isConsumer(reader)
                || (query.hasGroupTime()
                    && state.rules.answersScans()
                    && state.authorizer.hasGrantInGroup(reader)),
            reader,
            ReasonCode.ACTION_COPY_STATE);
        yield Barrier.CLEARED;
      }
      case KIND_NOT_SET -> throw createKindRefusal();
    };
  }

  /** A seal may execute between a query's barrier and its answer, so both check. */
  private void checkOwner(Query query) throws RefusalException {
    if (query.hasOutcome()) {
      state.ownership.checkHome(query.getOutcome(), /* isAdmission= */ false);
    } else if (query.hasResourceList()) {
      state.ownership.checkNoImport(query.getResourceList().getImportingMoveId());
    } else if (query.hasResource()
        || (query.hasHistory() && !query.getHistory().getAllowsFormerOwner())) {
      String name =
          query.hasResource()
              ? query.getResource().getResource()
              : query.getHistory().getResource();
      state.ownership.checkResource(state.resources.getResource(name), /* isAdmission= */ false);
    }
  }

  private static RefusalException createKindRefusal() {
    return new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.UNKNOWN_QUERY_KIND);
  }

  public Answer answerQuery(Principal reader, Query query) {
    return answerQuery(reader, query, state.getUnorderedReadRules());
  }

  private Answer answerQuery(Principal reader, Query query, ExecutionRules rules) {
    Answer.Builder answer = Answer.newBuilder();
    try {
      if (state.ownership.hasMoves()) {
        checkOwner(query);
      }
      switch (query.getKindCase()) {
        case RESOURCE -> answer.setResource(readResource(query.getResource()));
        case HISTORY -> answer.setHistory(histories.readHistory(query.getHistory(), rules));
        case OUTCOME ->
            answer.setOutcome(
                decisions.readOutcome(query.getOutcome(), query.getIsDateImplicit(), rules));
        case APPLIED_EFFECTS ->
            answer.setAppliedEffects(
                decisions.isKnownUninvolved(query)
                    ? AppliedEffectsAnswer.getDefaultInstance()
                    : decisions.readApplied(
                        reader, query.getAppliedEffects(), query.getAppliedResource()));
        case RESOURCE_LIST -> {
          state.budget.addCost((long) Limits.MAX_PAGE_SIZE * BlockBudget.EFFECT_COST);
          answer
              .getResourceListBuilder()
              .addAllResources(
                  state.resources.listNames(query.getResourceList().getAfterResource()));
        }
        case GROUP_TIME -> answer.setGroupTime(readGroupTime(query.getGroupTime(), rules));
        case KIND_NOT_SET -> throw new IllegalArgumentException("the query has no known kind");
      }
    } catch (RefusalException exception) {
      answer.setRefusal(exception.toRefusal(rules.hasReasonCodes()));
    }
    return answer.build();
  }

  private GroupTimeAnswer.Builder readGroupTime(GroupTimeQuery query, ExecutionRules rules) {
    GroupTimeAnswer.Builder time =
        GroupTimeAnswer.newBuilder()
            .setTimestamp(state.clock.getTimestamp())
            .setRestartEpoch(Restores.getRestartEpoch(state.lastReceipt))
            .setMaxRestoredTimestamp(
                state.restores.getMaxRestoredTimestamp(
                    state.reservations, query.getAllowsProvisionalBound()));
    if (rules.declaresRestoredReservations()
        && query.getAllowsProvisionalBound()
        && time.getRestartEpoch() > 0) {
      time.setRestoredReservations(state.restores.describeReservations(state.reservations));
    }
    return time;
  }

  /** Answers a read whose result is part of a block, so that it must replay unchanged. */
  public Answer answerOrderedQuery(Principal reader, Query query) {
    Answer answer = answerQuery(reader, query, state.rules);
    return answer.hasHistory() && !state.rules.reportsPrunedVersion()
        ? answer.toBuilder()
            .setHistory(answer.getHistory().toBuilder().clearPrunedVersion())
            .build()
        : answer;
  }

  private Barrier createResourceBarrier(Principal reader, String name, int limit)
      throws RefusalException {
    if (limit < 0 || limit > Limits.MAX_PAGE_SIZE) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          ReasonCode.PAGE_LIMIT_TOO_HIGH,
          Integer.toUnsignedLong(limit),
          Limits.MAX_PAGE_SIZE);
    }
    try {
      Resource resource = state.resources.getResource(name);
      state.authorizer.checkReader(reader, name);
      return resource.contention == null
          ? Barrier.CLEARED
          : new ResourceBarrier(
              resource.contention, state.clock.getTimestamp(), state.reservations.blockers);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  /** Returns the size of the backlog that a read of {@code resource} must undo, or refuses it. */
  static long checkBacklog(Resource resource) throws RefusalException {
    long backlogByteCount = VisibleState.countBacklogBytes(resource);
    if (backlogByteCount > Quotas.TOTAL_BYTES) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          ReasonCode.BACKLOG_TOO_LARGE,
          resource.getName(),
          backlogByteCount);
    }
    return backlogByteCount;
  }

  private ResourceAnswer readResource(ResourceQuery query) throws RefusalException {
    Resource resource = state.resources.getResource(query.getResource());
    long backlogByteCount = checkBacklog(resource);
    long queuedCount =
        (resource.contention == null ? 0 : resource.contention.queue.getEffectCount())
            + backlogByteCount / Quotas.LIMIT_BYTES_PER_EFFECT;
    state.budget.addCost(queuedCount * BlockBudget.EFFECT_COST);
    return VisibleState.readResource(resource, query, state.backlog);
  }
}
