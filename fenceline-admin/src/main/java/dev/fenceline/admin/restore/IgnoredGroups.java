package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Names and marks, after a group has resumed, the missing parts that its acceptance could not see:
 * its own parts of an ignored home's commits, and an ignored group's parts of its commits.
 */
public final class IgnoredGroups {
  private final RestoreSession session;
  private final Inspection resumed;
  private final LossReport report;

  private IgnoredGroups(RestoreSession session, Inspection resumed, LossReport report) {
    this.session = session;
    this.resumed = resumed;
    this.report = report;
  }

  /** Does nothing if the acceptance's report shows that it has read every holder. */
  public static void markMissingParts(
      RestoreSession session, Inspection resumed, Path clusterRoot, PrintWriter output)
      throws IOException {
    int group = resumed.getGroup();
    Path acceptanceReport =
        clusterRoot
            .resolve("restores")
            .resolve(
                LossReport.formatFileName(group, resumed.getRestore().getRestartEpoch(), "accept"));
    if (EarlierAcceptances.hasReadEveryHolder(acceptanceReport)) {
      return;
    }
    try (var report =
        new LossReport(clusterRoot, LossReport.REPEAT_COMMAND, group, resumed.getRestore())) {
      try {
        new IgnoredGroups(session, resumed, report).searchGroups();
      } finally {
        report.printNotes(output);
      }
    }
  }

  /** Throws the first failure after it has searched every group. */
  private void searchGroups() throws IOException {
    List<IOException> failures = new ArrayList<>();
    for (int otherGroup : session.listOtherGroups(resumed.getGroup())) {
      try {
        Receipt otherHead = session.inspectGroup(otherGroup).receipt();
        if (otherHead.getIsSuspended()) {
          throw new IOException("it is suspended; accept its restore, and run this command again");
        }
        reportPartsWithoutOutcome(resumed.receipt(), otherHead);
        reportPartsWithoutOutcome(otherHead, resumed.receipt());
        markParts(
            resumed.receipt(), resumed.getRestore().getKeptSequence(), Long.MAX_VALUE, otherHead);
        markParts(
            otherHead, 0, resumed.answer().getProgress().getKeptTimestamp(), resumed.receipt());
      } catch (IOException exception) {
        failures.add(
            new IOException(
                "group=%d may know further missing parts: %s"
                    .formatted(otherGroup, exception.getMessage()),
                exception));
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /**
   * Names each commit from before the restore that {@code participant} has applied and {@code home}
   * lacks, unless the home still awaits its votes, and now records it.
   */
  private void reportPartsWithoutOutcome(Receipt participant, Receipt home) throws IOException {
    boolean isHomeRestored = home.getGroup() == resumed.getGroup();
    long keptSequence = resumed.getRestore().getKeptSequence();
    long keptTimestamp = resumed.answer().getProgress().getKeptTimestamp();
    long restartTimestamp = EarlierAcceptances.getRestartTimestamp(resumed.getRestore());
    Set<WinnerPart> commits = new LinkedHashSet<>();
    GroupScanner.scanResults(
        session,
        participant,
        isHomeRestored ? 0 : keptSequence,
        Long.MAX_VALUE,
        result -> {
          Applied applied = result.getApplied();
          if (applied.getCommitTimestamp() > keptTimestamp
              && applied.getCommitTimestamp() <= restartTimestamp
              && session.config.getGroup(applied.getDecision().getHome()) == home.getGroup()) {
            commits.add(
                LostDecisions.describePart(participant.getGroup(), applied).toBuilder()
                    .clearPart()
                    .build());
          }
        });
    if (commits.isEmpty()) {
      return;
    }
    GroupScanner.scanResults(
        session,
        home,
        isHomeRestored ? keptSequence : 0,
        Long.MAX_VALUE,
        result ->
            commits.remove(
                Restores.describeCommit(result.getVerdict()).toBuilder().clearAttemptId().build()));
    LostVotes lostVotes = new LostVotes(session, resumed, report);
    for (WinnerPart commit : commits) {
      if (lostVotes.completeAttempt(commit).isEmpty()) {
        Verdict.Builder verdict = Verdict.newBuilder().setDecision(commit.getDecision());
        verdict
            .getOutcomeBuilder()
            .setKind(OutcomeKind.COMMITTED)
            .setBranchId(commit.getBranchId())
            .setCommitTimestamp(commit.getCommitTimestamp());
        report.addUnimportedOutcome(
            LossReport.describeGroup(participant.getGroup()),
            verdict.build(),
            "no retained block of its home group=%d has that outcome. Its part in group=%d is applied, and a retry of an undecided decision applies it again"
                .formatted(home.getGroup(), participant.getGroup()));
      }
    }
  }

  /** The first three parameters are those of {@link GroupScanner#scanResults}. */
  private void markParts(Receipt home, long afterSequence, long timestamp, Receipt participant)
      throws IOException {
    Map<DecisionKey, WinnerPart> page = new LinkedHashMap<>();
    try {
      GroupScanner.scanResults(
          session,
          home,
          afterSequence,
          timestamp,
          result -> {
            findPart(result.getVerdict(), participant)
                .ifPresent(part -> page.put(part.getDecision(), part));
            if (page.size() == Limits.MAX_REQUESTS_PER_BATCH) {
              markPage(participant, page);
            }
          });
    } finally {
      markPage(participant, page);
    }
  }

  /**
   * The unknown part of an incomplete branch may be in any restored group, and has no reference.
   */
  private static Optional<WinnerPart> findPart(Verdict verdict, Receipt participant) {
    WinnerPart commit = Restores.describeCommit(verdict);
    return Restores.findPart(verdict.getOutcome(), participant.getGroup())
        .map(part -> commit.toBuilder().setPart(part).build())
        .or(
            () ->
                participant.getRestoresCount() > 0
                        && Restores.isBranchIncomplete(verdict.getDecision(), verdict.getOutcome())
                    ? Optional.of(commit)
                    : Optional.empty());
  }

  /**
   * A part is reserved before its commit, so one that is not reserved, queued or applied is lost.
   */
  private void markPage(Receipt participant, Map<DecisionKey, WinnerPart> page) throws IOException {
    int group = participant.getGroup();
    List<WinnerPart> parts = List.copyOf(page.values());
    page.clear();
    RestoreAnswer answer = session.inspectParts(group, parts);
    for (int index = 0; index < answer.getNeedsNoMarkCount(); index++) {
      WinnerPart part = parts.get(index);
      if (!answer.getHasPart(index) && !answer.getNeedsNoMark(index)) {
        report.addMissingEffects(
            part,
            group,
            part.hasPart()
                ? MissingEffects.describeEarlierLoss(group)
                : MissingEffects.describeUnknownPart(group));
        // No later run names a marked part.
        report.syncFile();
        RestoreSession.awaitResult(
            session.submitStep(
                group,
                RestoreRequest.newBuilder()
                    .setRestartEpoch(Restores.getRestartEpoch(participant))
                    .setMarkMissingPart(part.getDecision())));
      }
    }
  }
}
