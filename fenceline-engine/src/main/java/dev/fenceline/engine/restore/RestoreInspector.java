package dev.fenceline.engine.restore;

import dev.fenceline.engine.attempt.ParallelAttempts;
import dev.fenceline.engine.attempt.Settlements;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.group.MissingParts;
import dev.fenceline.engine.query.Queries;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.QueuedCommitRow;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.WinnerPart;
import dev.fenceline.protocol.wire.ZoneCopyState;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Answers the operator's inspections during the acceptance of a restore. It changes nothing. */
final class RestoreInspector {
  /** A page ends with the reservation that reaches this size. */
  private static final int RESERVATION_PAGE_BYTES = 64 << 10;

  private final GroupState state;
  private final Queries queries;
  private final Settlements settlements;
  private final ParallelAttempts parallelAttempts;

  RestoreInspector(
      GroupState state,
      Queries queries,
      Settlements settlements,
      ParallelAttempts parallelAttempts) {
    this.state = state;
    this.queries = queries;
    this.settlements = settlements;
    this.parallelAttempts = parallelAttempts;
  }

  RestoreAnswer.Builder inspectState(RestoreInspection inspection) throws RefusalException {
    RestoreAnswer.Builder answer = RestoreAnswer.newBuilder();
    for (WinnerPart part : inspection.getPartsList()) {
      DecisionKey decision = part.getDecision();
      state.authorizer.checkDecision(decision);
      RowKey decisionId = DecisionIds.createDecisionId(decision);
      answer.addHasPart(
          settlements.hasWinningReservation(decisionId, part)
              || state.commitOrder.isQueued(decisionId)
              || state.decisions.getRow(decisionId).getAppliedLocationsCount() > 0);
    }
    answer.addAllVotedCommits(parallelAttempts.listVotedCommits(inspection.getHomeGroup()));
    List<WinnerPart> queued = new ArrayList<>();
    for (Commit commit : state.commitOrder.listQueuedCommits()) {
      if (commit.timestamp > inspection.getAfterTimestamp()
          && state.authorizer.checkDecision(commit.parseDecision()) == inspection.getHomeGroup()) {
        queued.add(describePart(commit.createRow()));
      }
    }
    for (ReservedAttempt bound : state.reservations.listAttemptsOfHome(state.group)) {
      answer.addBoundDecisions(
          Restores.computeFingerprint(bound.attempt().attempt().getDecision()));
    }
    for (RowKey key :
        state.backlog.listCommitKeys(
            inspection.getHomeGroup(),
            inspection.getAfterTimestamp(),
            Limits.MAX_REQUESTS_PER_BATCH)) {
      queued.add(describePart(state.backlog.readRow(key)));
    }
    queued.stream()
        .sorted(Comparator.comparingLong(WinnerPart::getCommitTimestamp))
        .limit(Limits.MAX_REQUESTS_PER_BATCH)
        .forEach(answer::addQueuedParts);
    if (state.rules.boundsRestoredTimestamps()) {
      addBounds(inspection, answer);
      inspection.getPartsList().forEach(part -> answer.addBranches(findBranch(part)));
      inspection.getPartsList().forEach(part -> answer.addNeedsNoMark(needsNoMark(part)));
    }
    if (state.rules.followsRecoveryPlans()) {
      for (int index = 0; index < inspection.getPartsCount(); index++) {
        answer.addDecisionStates(
            describeDecision(inspection.getParts(index).getDecision())
                .setHasPart(answer.getHasPart(index)));
      }
      answer
          .setPeerWatermark(state.restores.getPeerWatermark(inspection.getHomeGroup()))
          .setWatermarkStartTimestamp(state.restores.getWatermarkStartTimestamp());
    }
    if (inspection.getListsZoneCopies()) {
      state.ownership.getShardMap().moves().stream()
          .filter(move -> move.source() == state.group || move.target() == state.group)
          .forEach(move -> answer.addZoneCopies(describeZoneCopy(move)));
      answer.setIsBacklogDue(state.isBacklogDue());
    }
    if (inspection.hasRetainedKey()) {
      state.decisions.copies.addRetainedResults(inspection.getRetainedKey(), answer);
    }
    if (inspection.getListsReservations()) {
      addReservations(inspection.getAfterTimestamp(), answer);
    }
    return answer.setReservationCount(
        state.reservations.listAttemptsOfHome(inspection.getHomeGroup()).size());
  }

  /** Adds what shows whether a search of the holders can be complete. */
  private void addBounds(RestoreInspection inspection, RestoreAnswer.Builder answer) {
    answer
        .setPrunedTimestamp(state.retention.findPrunedTimestamp(state.clock.getTimestamp()))
        .setLowestBoundTimestamp(
            state.reservations.listAttemptsOfHome(state.group).stream()
                .mapToLong(ReservedAttempt::proposedTimestamp)
                .min()
                .orElse(0))
        .addAllConsumers(state.authorizer.listConsumers())
        .addAllVoidedRestores(state.restores.listAcceptedRestores(inspection.getHomeGroup()));
  }

  private DecisionState.Builder describeDecision(DecisionKey decision) {
    RowKey decisionId = DecisionIds.createDecisionId(decision);
    DecisionRow row = state.decisions.getRow(decisionId);
    DecisionState.Builder description =
        DecisionState.newBuilder().setIsPruned(state.decisions.isPruned(decision));
    state.decisions.findLastLeaseEnd(decisionId).ifPresent(description::setLastLeaseEnd);
    if (DecisionIndex.isDecided(row)) {
      description.setOutcome(row.getOutcome()).setIsLate(row.getIsLate());
    }
    if (row.getIsPartMissing() && !state.commitOrder.isQueued(decisionId)) {
      Query query = Query.newBuilder().setAppliedEffects(decision).build();
      description.setIsPartMissing(
          row.getAppliedLocationsCount() == 0
              || queries
                  .answerQuery(Principal.OPERATOR, query)
                  .getAppliedEffects()
                  .getIsRemainderMissing());
    }
    MissingParts.Repair repair = MissingParts.findRepair(state, decision);
    return repair == null
        ? description
        : description.setRepair(repair.decision()).setRepairOutcome(repair.outcome());
  }

  private ZoneCopyState.Builder describeZoneCopy(ZoneMove move) {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    ZoneCopyState.Builder copy =
        ZoneCopyState.newBuilder()
            .setMoveId(move.id())
            .setPageCount(row.getPageCount())
            .setArePagesDeleted(row.getArePagesDeleted())
            .setHasCommitNames(row.getHasCommitNames());
    return row.hasSeal()
        ? copy.setSeal(row.getSeal())
        : copy.setIsUnsettled(move.target() == state.group && hasUnsettledEffect(move));
  }

  private boolean hasUnsettledEffect(ZoneMove move) {
    return Stream.of(
            state.reservations.listAttempts().stream()
                .flatMap(reserved -> reserved.listResources().stream()),
            state.commitOrder.listQueuedCommits().stream()
                .flatMap(commit -> commit.listQueuedChains().stream())
                .map(chain -> chain.resource),
            state.backlog.listBacklogs().stream().map(backlog -> backlog.resource))
        .flatMap(resources -> resources)
        .anyMatch(resource -> state.ownership.getShardMap().isMovedBy(resource.getName(), move));
  }

  private boolean needsNoMark(WinnerPart part) {
    DecisionKey decision = part.getDecision();
    return state.decisions.isPruned(decision)
        || state.decisions.getRow(DecisionIds.createDecisionId(decision)).getIsPartMissing();
  }

  private Candidate findBranch(WinnerPart part) {
    ReservedDecision decision =
        state.reservations.findDecision(DecisionIds.createDecisionId(part.getDecision()));
    for (ReservedAttempt reserved :
        decision == null ? List.<ReservedAttempt>of() : decision.attempts) {
      int index = reserved.attempt().branchIds().indexOf(part.getBranchId());
      if (index >= 0) {
        return reserved.attempt().attempt().getCandidates(index);
      }
    }
    return Candidate.getDefaultInstance();
  }

  private void addReservations(long afterTimestamp, RestoreAnswer.Builder answer) {
    int byteCount = 0;
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      if (reserved.proposedTimestamp() > afterTimestamp && byteCount < RESERVATION_PAGE_BYTES) {
        InspectedReservation.Builder inspected =
            answer
                .addReservationsBuilder()
                .setAttempt(reserved.attempt().bytes())
                .setProposedTimestamp(reserved.proposedTimestamp())
                .setVote(reserved.vote());
        DecisionRow row = state.decisions.getRow(reserved.decisionId());
        if (DecisionIndex.isDecided(row)) {
          inspected.setOutcome(row.getOutcome());
        }
        byteCount += inspected.build().getSerializedSize();
      }
    }
  }

  private WinnerPart describePart(QueuedCommitRow commit) {
    return WinnerPart.newBuilder()
        .setDecision(commit.getDecision())
        .setBranchId(commit.getBranchId())
        .setCommitTimestamp(commit.getCommitTimestamp())
        .setPart(Restores.describePart(state.group, commit.getPart()))
        .build();
  }
}
