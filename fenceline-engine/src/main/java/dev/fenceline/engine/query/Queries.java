package dev.fenceline.engine.query;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.group.MissingParts;
import dev.fenceline.engine.reservation.Blockers;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.table.VisibleState;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupTimeAnswer;
import dev.fenceline.protocol.wire.GroupTimeQuery;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.VersionGap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Validates and answers queries. */
public final class Queries {
  /** A history page ends at the record that reaches one of these limits. */
  private static final int MAX_HISTORY_ANSWER_BYTES = 256 << 10;

  private static final int MAX_HISTORY_READ_BYTES = 4 << 20;

  /** A record holds a repeated text once, but a reader expands it for each effect. */
  private static final int MAX_HISTORY_TEXT_BYTES = 512 << 10;

  /** The longest JSON form of a control character. */
  private static final int ESCAPED_CONTROL_BYTES = 6;

  private final GroupState state;

  public Queries(GroupState state) {
    this.state = state;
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
        yield createOutcomeBarrier(query);
      }
      case APPLIED_EFFECTS -> {
        state.authorizer.checkDecision(query.getAppliedEffects());
        // A repair's home can be in any terminal. The answer still needs a grant for each effect.
        if (!state.rules.followsRecoveryPlans() || !RepairIds.isRepair(query.getAppliedEffects())) {
          state.authorizer.checkReader(reader, query.getAppliedEffects().getHome());
        }
        RowKey decisionId = DecisionIds.createDecisionId(query.getAppliedEffects());
        yield () -> findDecisionBlocker(decisionId);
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
      state.ownership.checkNoImport();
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
        case HISTORY -> answer.setHistory(readHistory(query.getHistory(), rules));
        case OUTCOME ->
            answer.setOutcome(readOutcome(query.getOutcome(), query.getIsDateImplicit(), rules));
        case APPLIED_EFFECTS ->
            answer.setAppliedEffects(
                isKnownUninvolved(query)
                    ? AppliedEffectsAnswer.getDefaultInstance()
                    : readApplied(reader, query.getAppliedEffects(), query.getAppliedResource()));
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

  private static boolean appliesResource(Applied applied, String resource) {
    for (var cursor = new EffectCursor(applied.getPart().toByteArray()); cursor.advance(); ) {
      if (applied.getVersions(cursor.getIndex()) != 0 && cursor.getResource().equals(resource)) {
        return true;
      }
    }
    return false;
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

  /** A client may already hold the votes that commit the attempt to which the decision is bound. */
  private Barrier createOutcomeBarrier(Query query) {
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

  private long findDecisionBlocker(RowKey decisionId) {
    ReservedDecision reserved = state.reservations.findDecision(decisionId);
    Blockers blockers = state.reservations.blockers;
    if (reserved != null) {
      return blockers.awaitSettlement(reserved.attempts.getLast().proposedTimestamp());
    }
    return state.commitOrder.isQueued(decisionId)
        ? blockers.awaitSettlement(Blockers.ANY_RESERVATION)
        : Barrier.NO_BLOCKER;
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

  private HistoryAnswer readHistory(HistoryQuery query, ExecutionRules rules) {
    Resource resource = state.resources.getResource(query.getResource());
    HistoryAnswer.Builder answer = HistoryAnswer.newBuilder();
    if (Long.compareUnsigned(query.getFromVersion(), resource.version) > 0) {
      return answer.build();
    }
    long firstVersion = resource.history.findFirstVersion(state.retention.getPrunedSequence());
    long fromVersion = Math.max(query.getFromVersion(), 1);
    VersionGap gap = resource.history.findGap(fromVersion);
    long endVersion =
        gap == null ? resource.version + 1 : Math.max(fromVersion, gap.getFirstVersion());
    long version = Math.min(Math.max(fromVersion, firstVersion), endVersion);
    if (fromVersion < version) {
      answer.setPrunedVersion(version - 1);
    }
    int count = (int) Math.min(query.getLimit(), endVersion - version);
    LongArrayList locations = resource.history.listLocations(version, count);
    long blockSequence = 0;
    int readBytes = 0;
    int answerBytes = 0;
    int textBytes = 0;
    for (int index = 0; index < count && answerBytes < MAX_HISTORY_ANSWER_BYTES; index++) {
      long location = locations.getLong(index);
      boolean isNewBlock = Outbox.getSequence(location) != blockSequence;
      if (isNewBlock && readBytes >= MAX_HISTORY_READ_BYTES) {
        break;
      }
      blockSequence = Outbox.getSequence(location);
      Outbox.LocatedResult result = state.outbox.readApplied(location);
      readBytes += isNewBlock ? result.blockByteCount() : 0;
      HistoryRecord entry = createRecord(resource, version++, result.applied(), rules);
      answerBytes += entry.getSerializedSize();
      answer.addRecords(entry);
      textBytes += rules.limitsHistoryTextAndEffects() ? countTextBytes(entry) : 0;
      if (textBytes >= MAX_HISTORY_TEXT_BYTES) {
        break;
      }
    }
    state.budget.addCost(readBytes);
    if (gap != null && version == endVersion) {
      answer.setForeignVersion(gap.getLastVersion());
    }
    return answer.setHasMore(version <= resource.version).build();
  }

  private static int countTextBytes(HistoryRecord entry) {
    int byteCount = 0;
    byte[] effects = entry.getEffects().toByteArray();
    for (var cursor = new EffectCursor(effects); cursor.advance(); ) {
      for (int index = 0; index < cursor.getTextLength(); index++) {
        int value = Byte.toUnsignedInt(effects[cursor.getTextOffset() + index]);
        byteCount += value < ' ' ? ESCAPED_CONTROL_BYTES : 1;
      }
    }
    return byteCount;
  }

  private static HistoryRecord createRecord(
      Resource resource, long version, Applied applied, ExecutionRules rules) {
    String name = resource.getName();
    List<Effect> effects = new ArrayList<>();
    for (EffectCursor cursor = new EffectCursor(applied.getPart().toByteArray());
        cursor.advance(); ) {
      if (cursor.getResource().equals(name)) {
        effects.add(PartCodec.decodeEffect(cursor));
      }
    }
    // Rules version 2 has certified records that exceed the limit on effects.
    int maxRecordCount =
        rules.limitsHistoryTextAndEffects() ? Limits.MAX_EFFECTS_PER_BRANCH : Integer.MAX_VALUE;
    return HistoryRecord.newBuilder()
        .setVersion(version)
        .setDecision(applied.getDecision())
        .setBranchId(applied.getBranchId())
        .setCommitTimestamp(applied.getCommitTimestamp())
        .setEffects(ByteString.copyFrom(PartCodec.encodeSubset(effects, maxRecordCount)))
        .build();
  }

  private OutcomeAnswer readOutcome(
      DecisionKey requested, boolean isDateImplicit, ExecutionRules rules) throws RefusalException {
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
      state.ownership.checkDate(decision, findRetentionDate(decision));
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
  private boolean isKnownUninvolved(Query query) {
    return !state.retention.isPruned(query.getGuaranteedRetentionDate())
        && state.decisions.isPruned(query.getAppliedEffects());
  }

  /** Merges the decision's results into one, since each of them repeats the whole part. */
  private AppliedEffectsAnswer readApplied(Principal reader, DecisionKey decision, String resource)
      throws RefusalException {
    DecisionRow row = readDecision(decision);
    if (row.getIsPartMissing() && row.getAppliedLocationsCount() == 0) {
      if (row.getIsPartMoved()) {
        // A compensation skips a part that is lost entirely, but another group has effects of this
        // one.
        return AppliedEffectsAnswer.newBuilder().setIsRemainderMissing(true).build();
      }
      MissingParts.Repair repair = MissingParts.findRepair(state, decision);
      if (repair != null) {
        return AppliedEffectsAnswer.newBuilder()
            .setIsRemainderMissing(true)
            .setRepair(repair.decision())
            .setIsRepaired(repair.outcome() == OutcomeKind.COMMITTED)
            .build();
      }
      throw new RefusalException(ErrorCode.EFFECTS_LOST, ReasonCode.PART_LOST_BY_RESTORE);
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
      merged = merged == null ? applied : mergeApplied(merged, applied);
      if (!resource.isEmpty()
          && applied.getOriginsCount() == 0
          && appliesResource(applied, resource)) {
        resourceSequence = Outbox.getSequence(location);
      }
    }
    if (merged == null) {
      return AppliedEffectsAnswer.getDefaultInstance();
    }
    boolean hasUnappliedWrite = false;
    // The part may have effects on terminals other than the decision's home.
    for (EffectCursor cursor = new EffectCursor(merged.getPart().toByteArray());
        cursor.advance(); ) {
      state.authorizer.checkReader(reader, cursor.getResource());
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

  private static Applied mergeApplied(Applied first, Applied second) {
    Applied.Builder merged = first.toBuilder().clearVersions().clearReleasedLeaseEnds();
    Iterator<Long> firstEnds = first.getReleasedLeaseEndsList().iterator();
    Iterator<Long> secondEnds = second.getReleasedLeaseEndsList().iterator();
    for (EffectCursor cursor = new EffectCursor(first.getPart().toByteArray());
        cursor.advance(); ) {
      boolean isInFirst = first.getVersions(cursor.getIndex()) != 0;
      long version = (isInFirst ? first : second).getVersions(cursor.getIndex());
      merged.addVersions(version);
      if (version != 0 && cursor.getOperation() == EffectCursor.RELEASE_LEASE) {
        merged.addReleasedLeaseEnds((isInFirst ? firstEnds : secondEnds).next());
      }
    }
    return merged.build();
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
