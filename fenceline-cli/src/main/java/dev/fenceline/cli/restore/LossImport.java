package dev.fenceline.cli.restore;

import dev.fenceline.cli.restore.RestoreSession.Inspection;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.ReinstatedHeads;
import dev.fenceline.protocol.wire.ReinstatedResult;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
  private final List<RestoreRequest.Builder> pendingSteps = new ArrayList<>();

  /** The last reinstated block of each lost history, by its restart epoch. */
  private final Map<Long, ResultOrigin> heads = new TreeMap<>();

  private long resultCount;

  LossImport(RestoreSession session, Inspection restored) {
    this.session = session;
    this.restored = restored;
  }

  void runImport(LostDecisions lost, LossReport report) throws IOException {
    importRecordedBlocks(lost);
    for (var outcome : lost.listOtherOutcomes().entrySet()) {
      addOutcome(outcome.getKey(), outcome.getValue());
    }
    recordHeads();
    for (Applied part : lost.listIncompleteParts()) {
      completeCommit(part, report);
    }
    for (DecisionKey decision : report.listMissingParts()) {
      addStep(createStep().setMarkMissingPart(decision));
    }
    flushSteps();
    report.syncFile();
    runStep(createStep().setResumeAfterTimestamp(lost.getHighestTimestamp()));
  }

  /** Reads the external service's record again, at least as far as the survey did. */
  private void importRecordedBlocks(LostDecisions lost) throws IOException {
    long surveyedSequence = lost.getRecordedSequence();
    long[] importedSequence = {0};
    try {
      if (surveyedSequence > 0) {
        session.ledgerHistory.visitBlocks(
            restored.getGroup(),
            restored.getRestore(),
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
        addResult(result.getApplied().toBuilder().addOrigins(block.origin()));
      } else if (lost.isLostOutcome(result.getVerdict())) {
        addOutcome(result.getVerdict().getDecision(), result.getVerdict().getOutcome());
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
  private void completeCommit(Applied part, LossReport report) throws IOException {
    try {
      runStep(createStep().setCompleteCommit(part));
    } catch (IOException exception) {
      if (!(exception.getCause() instanceof FencelineException refusal)
          || refusal.getCode() != FencelineException.Code.INVALID_ARGUMENT) {
        throw exception;
      }
      report.addMissingEffects(
          LostDecisions.describePart(restored.getGroup(), part),
          String.valueOf(refusal.getMessage()));
    }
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
