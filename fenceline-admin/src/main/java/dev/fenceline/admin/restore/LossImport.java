package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReinstatedHeads;
import dev.fenceline.protocol.wire.ReinstatedResult;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Imports what survives of the loss into a suspended group whose restore is accepted, and resumes
 * it. The group holds the progress, so an interrupted import can run again.
 */
final class LossImport {
  private final RestoreSession session;
  private final Inspection restored;
  private final LossReport report;
  private final Map<Integer, Receipt> otherHeads;

  private final List<RestoreRequest.Builder> pendingSteps = new ArrayList<>();

  /** The last reinstated block of each lost history, by its restart epoch. */
  private final Map<Long, ResultOrigin> heads = new TreeMap<>();

  private long resultCount;

  /** {@code otherHeads} has a receipt of each other group that the survey has reached. */
  LossImport(
      RestoreSession session,
      Inspection restored,
      LossReport report,
      Map<Integer, Receipt> otherHeads) {
    this.session = session;
    this.restored = restored;
    this.report = report;
    this.otherHeads = otherHeads;
  }

  void runImport(LostDecisions lost) throws IOException {
    for (InspectedReservation reservation : session.listReservations(restored.getGroup())) {
      report.addKeptReservation(
          ParsedAttempt.parseAttempt(session.config, reservation.getAttempt()));
    }
    lost.indexSuppliedWrites();
    importRecordedBlocks(lost);
    for (Verdict verdict : lost.listOtherOutcomes()) {
      if (lost.supersededParts.isCommitSuperseded(verdict.getDecision())) {
        disableRemoteReservations(lost, verdict);
      }
      addOutcome(verdict.getDecision(), verdict.getOutcome());
      if (verdict.getOutcome().getKind() == OutcomeKind.COMMITTED) {
        WinnerPart commit = Restores.describeCommit(verdict);
        report.addCommit(LossReport.Finding.IMPORTED_COMMIT, commit);
        if (lost.supersededParts.isCommitSuperseded(verdict.getDecision())) {
          report.addSupersededCommit(verdict);
        }
      }
    }
    for (WinnerPart part : lost.listAbsentParts()) {
      // The mark also disables a reservation that the backup holds.
      if (lost.supersededParts.isReported(part)) {
        addStep(createStep().setMarkMissingPart(part.getDecision()));
      }
    }
    recordHeads();
    completeCommits(lost);
    markMissingParts(lost);
    session.access.publishResumption(
        report.addResumption(
            restored.receipt(),
            restored.answer().getProgress().getKeptTimestamp(),
            otherHeads.values()));
    session.checkStillSuspended(otherHeads);
    session.access.awaitMembership(restored.getGroup());
    runStep(createStep().setResumeAfterTimestamp(lost.getHighestTimestamp()));
  }

  /**
   * A participant that was ignored or restored may still hold a superseded commit's reservation.
   */
  private void disableRemoteReservations(LostDecisions lost, Verdict verdict) throws IOException {
    for (PartReference part : verdict.getOutcome().getBranch().getPartsList()) {
      Receipt head = otherHeads.get(part.getGroup());
      if (head != null
          && !head.getIsSuspended()
          && !lost.hasRemotePart(part.getGroup(), Restores.describeCommit(verdict))) {
        RestoreSession.awaitResult(
            session.submitStep(
                part.getGroup(),
                RestoreRequest.newBuilder()
                    .setRestartEpoch(Restores.getRestartEpoch(head))
                    .setMarkMissingPart(verdict.getDecision())));
      }
    }
  }

  private void markMissingParts(LostDecisions lost) throws IOException {
    int group = restored.getGroup();
    for (var missing :
        new MissingEffects(session, group, report)
            .reportMissingParts(lost, otherHeads)
            .entrySet()) {
      for (DecisionKey decision : missing.getValue()) {
        RestoreRequest.Builder step = createStep().setMarkMissingPart(decision);
        Receipt otherHead = otherHeads.get(missing.getKey());
        if (otherHead == null) {
          addStep(step);
        } else {
          step.setRestartEpoch(Restores.getRestartEpoch(otherHead));
          RestoreSession.awaitResult(session.submitStep(otherHead.getGroup(), step));
        }
      }
    }
    flushSteps();
  }

  /**
   * Commits the incomplete parts, the expired winners, and the reserved winners before them, in
   * commit order.
   */
  private void completeCommits(LostDecisions lost) throws IOException {
    Collection<Applied> parts = lost.listIncompleteParts();
    Queue<AttemptSettlement> winners =
        new PriorityQueue<>(
            Comparator.comparingLong(winner -> winner.getOutcome().getCommitTimestamp()));
    var expiredCommits = lost.expiredReservations.getCommitsByAttemptId();
    if (!parts.isEmpty() || !expiredCommits.isEmpty()) {
      for (AttemptSettlement settlement :
          new ReservationVerdicts(session, restored.getGroup(), otherHeads, expiredCommits)
              .listSettlements()) {
        if (mayCommitPart(settlement)) {
          winners.add(settlement);
        } else {
          settleAttempt(settlement);
        }
      }
    }
    for (Applied part : parts) {
      while (!winners.isEmpty()
          && winners.element().getOutcome().getCommitTimestamp() <= part.getCommitTimestamp()) {
        settleAttempt(winners.remove());
      }
      if (lost.supersededParts.containsPart(
          LostDecisions.describePart(restored.getGroup(), part))) {
        markIncompletePart(part, MissingEffects.describeEarlierLoss(restored.getGroup()));
      } else {
        completeCommit(part);
      }
    }
    long maxExpiredTimestamp =
        expiredCommits.values().stream()
            .mapToLong(DecisionOutcome::getCommitTimestamp)
            .max()
            .orElse(0);
    while (!winners.isEmpty()
        && winners.element().getOutcome().getCommitTimestamp() <= maxExpiredTimestamp) {
      settleAttempt(winners.remove());
    }
  }

  private boolean mayCommitPart(AttemptSettlement settlement) {
    DecisionOutcome outcome = settlement.getOutcome();
    return outcome.getAttemptId().isEmpty()
        ? outcome.getKind() == OutcomeKind.COMMITTED
        : outcome.getAttemptId().equals(settlement.getAttemptId())
            && Restores.findPart(outcome, restored.getGroup()).isPresent();
  }

  private void settleAttempt(AttemptSettlement settlement) throws IOException {
    if (settlement.hasOutcome()
        && session.config.getGroup(settlement.getDecision().getHome()) == restored.getGroup()) {
      addOutcome(settlement.getDecision(), settlement.getOutcome());
      flushSteps();
    }
    runStep(createStep().setSettleAttempt(settlement));
  }

  /** Reads the external service's record again, at least as far as the survey did. */
  private void importRecordedBlocks(LostDecisions lost) throws IOException {
    long surveyedSequence = lost.getRecordedSequence();
    long[] importedSequence = {0};
    try {
      if (surveyedSequence > 0) {
        session.ledgerHistory.visitBlocks(
            restored.receipt(),
            block -> {
              if (block.isLost()) {
                importBlock(lost, block);
              }
              importedSequence[0] = block.origin().getSequence();
            });
      }
    } catch (IOException exception) {
      // The survey has already reported a record that fails after surveyedSequence.
      if (importedSequence[0] < surveyedSequence) {
        throw exception;
      }
    }
  }

  private void importBlock(LostDecisions lost, LedgerHistory.RecordedBlock block)
      throws IOException {
    for (Result result : block.results()) {
      if (result.hasApplied()) {
        lost.removeOvertakenParts(result.getApplied());
        addResult(result.getApplied().toBuilder().addOrigins(block.origin()));
      } else if (lost.isLostOutcome(result.getVerdict())) {
        addOutcome(result.getVerdict().getDecision(), result.getVerdict().getOutcome());
      } else if (result.getRestore().hasMissingPart()) {
        addStep(createStep().setMarkMissingPart(result.getRestore().getMissingPart()));
      }
      result.getRestore().getReinstatedHeadsList().forEach(this::raiseHead);
    }
    if (block.isContiguous()) {
      raiseHead(block.origin());
    }
    // A consumer that has missed an earlier restore needs its heads before the commits after it.
    if (block.results().stream()
        .anyMatch(result -> result.getRestore().getReinstatedHeadsCount() > 0)) {
      recordHeads();
    }
  }

  private void raiseHead(ResultOrigin head) {
    heads.merge(
        head.getRestartEpoch(),
        head,
        BinaryOperator.maxBy(Comparator.comparingLong(ResultOrigin::getSequence)));
  }

  private void recordHeads() throws IOException {
    flushSteps();
    runStep(createStep().setRecordHeads(ReinstatedHeads.newBuilder().addAllHeads(heads.values())));
  }

  private void addResult(Applied.Builder applied) throws IOException {
    long index = resultCount++;
    if (index >= restored.answer().getProgress().getReinstatedCount()) {
      addStep(
          createStep()
              .setReinstateResult(
                  ReinstatedResult.newBuilder().setIndex(index).setApplied(applied)));
    }
  }

  private void addOutcome(DecisionKey decision, DecisionOutcome outcome) throws IOException {
    addStep(
        createStep()
            .setImportOutcome(
                ImportedOutcome.newBuilder().setDecision(decision).setOutcome(outcome)));
  }

  /** The group refuses a part that depends on a commit which no holder has. */
  private void completeCommit(Applied part) throws IOException {
    try {
      runStep(createStep().setCompleteCommit(part));
    } catch (IOException exception) {
      if (!(exception.getCause() instanceof FencelineException refusal)
          || refusal.getCode() != FencelineException.Code.INVALID_ARGUMENT) {
        throw exception;
      }
      markIncompletePart(part, String.valueOf(refusal.getMessage()));
    }
  }

  private void markIncompletePart(Applied part, String cause) throws IOException {
    int group = restored.getGroup();
    addStep(createStep().setMarkMissingPart(part.getDecision()));
    report.addMissingEffects(LostDecisions.describePart(group, part), group, cause);
  }

  private RestoreRequest.Builder createStep() {
    return RestoreRequest.newBuilder().setRestartEpoch(restored.getRestore().getRestartEpoch());
  }

  private void runStep(RestoreRequest.Builder step) throws IOException {
    RestoreSession.awaitResult(session.submitStep(restored.getGroup(), step));
  }

  private void addStep(RestoreRequest.Builder step) throws IOException {
    pendingSteps.add(step);
    if (pendingSteps.size() == Limits.MAX_REQUESTS_PER_BATCH) {
      flushSteps();
    }
  }

  /**
   * Repeats the steps that were out of order or exceeded a block's budget, while others succeed.
   */
  private void flushSteps() throws IOException {
    while (!pendingSteps.isEmpty()) {
      List<RestoreRequest.Builder> steps = List.copyOf(pendingSteps);
      List<CompletableFuture<Boolean>> replies =
          steps.stream()
              .map(
                  step ->
                      session
                          .submitStep(restored.getGroup(), step)
                          .handle((_, failure) -> failure == null))
              .toList();
      pendingSteps.clear();
      for (int index = 0; index < steps.size(); index++) {
        if (!replies.get(index).join()) {
          pendingSteps.add(steps.get(index));
        }
      }
      if (pendingSteps.size() == steps.size()) {
        runStep(pendingSteps.getFirst());
        pendingSteps.removeFirst();
      }
    }
  }
}
