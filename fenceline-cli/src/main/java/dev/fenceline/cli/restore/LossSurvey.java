package dev.fenceline.cli.restore;

import dev.fenceline.cli.restore.RestoreSession.Inspection;
import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks every holder what it has of the blocks that a suspended group has lost. */
public final class LossSurvey {
  private static final String LEDGER = "the external service";

  private final RestoreSession session;
  private final Inspection restored;
  private final int group;
  private final long keptTimestamp;
  private final LossReport report;
  private final LostDecisions lost;

  /** Null unless the survey may change other groups. */
  private @Nullable LostVotes lostVotes;

  LossSurvey(RestoreSession session, Inspection restored, LossReport report) {
    this.session = session;
    this.restored = restored;
    this.report = report;
    group = restored.getGroup();
    keptTimestamp = restored.answer().getProgress().getKeptTimestamp();
    lost = new LostDecisions(session.config, restored.receipt(), restored.answer(), report);
  }

  /** Prints what survives of the loss of a suspended group. It needs the operator's keys. */
  public static void printLoss(
      ClusterDirectory directory,
      int group,
      CertificateFiles files,
      Duration timeout,
      PrintWriter output)
      throws IOException {
    try (RestoreSession session = new RestoreSession(directory, timeout)) {
      Inspection restored = session.inspectGroup(group);
      try (LossReport report = new LossReport(directory, "audit", group, restored.getRestore())) {
        new LossSurvey(session, restored, report).collectLoss(files, /* voidsLostBlocks= */ false);
        report.printSummary(output);
      }
    }
  }

  /**
   * Returns what the holders have. With {@code voidsLostBlocks}, each other group first stops
   * accepting lost votes and verdicts, so that it gains no further part of the loss afterward.
   */
  LostDecisions collectLoss(CertificateFiles files, boolean voidsLostBlocks) throws IOException {
    lostVotes = voidsLostBlocks ? new LostVotes(session, restored) : null;
    searchLedger();
    completeAttempts(
        session.inspectGroup(
            group,
            RestoreInspection.newBuilder().setHomeGroup(group).setAfterTimestamp(Long.MAX_VALUE)));
    for (int otherGroup : session.listOtherGroups(group)) {
      try {
        searchGroup(otherGroup, voidsLostBlocks);
      } catch (IOException exception) {
        report.addUnreachable(describeGroup(otherGroup), String.valueOf(exception.getMessage()));
      }
    }
    files.visitCertificates(this::addCertificate);
    files.visitBranches(lost::addBranch);
    reportMissingParts(lost.listAbsentParts(), "no holder has its effects in group=" + group);
    reportMissingParts(
        lost.listIncompleteBranches(),
        "no holder has its outcome or all of its parts, so it may have had effects in group="
            + group);
    return lost;
  }

  private void searchLedger() {
    try {
      session.ledgerHistory.visitBlocks(group, restored.getRestore(), this::addRecordedBlock);
    } catch (IOException exception) {
      report.addUnreachable(LEDGER, String.valueOf(exception.getMessage()));
    }
    Map<Boolean, List<Principal>> consumersByIsShard =
        GroupConfigs.listConsumers(session.config, group).stream()
            .map(Principal::ofConsumer)
            .collect(Collectors.partitioningBy(session.config.listLedgerShards()::contains));
    consumersByIsShard.getOrDefault(true, List.of()).stream()
        .skip(1)
        .forEach(
            shard ->
                report.addUnreachable(
                    shard.toString(), "only the first shard of a group is asked for its record"));
    consumersByIsShard
        .getOrDefault(false, List.of())
        .forEach(consumer -> report.addApplicationConsumer(consumer.toString()));
  }

  private void searchGroup(int otherGroup, boolean voidsLostBlocks) throws IOException {
    if (voidsLostBlocks) {
      session.voidLostBlocks(otherGroup, restored);
    }
    String holder = describeGroup(otherGroup);
    // A commit moves from the queue to the stream, so this order misses none.
    Inspection other = searchQueuedCommits(otherGroup);
    completeAttempts(other);
    report.addReservations(holder, other.answer().getReservationCount());
    if (voidsLostBlocks) {
      // The restored group may have lost its own record of the other group's restores.
      session.voidLostBlocks(group, other);
    }
    session.scanner.scanResults(
        other.receipt(),
        keptTimestamp,
        (receipt, result) -> {
          // An imported outcome is from an earlier history, whose blocks the stream lacks.
          DecisionOutcome outcome = result.getVerdict().getOutcome();
          if (result.hasApplied()
              || outcome.getIsVoted()
              || GroupScanner.isNewCommit(receipt, outcome)
              || outcome.getEpoch() < Restores.getRestartEpoch(receipt)) {
            addRemoteResult(holder, otherGroup, result);
          }
        });
    if (other.receipt().getIsSuspended()) {
      String recordHolder = LEDGER + "'s record of " + holder;
      session.ledgerHistory.visitBlocks(
          otherGroup,
          other.getRestore(),
          block ->
              block.results().forEach(result -> addRemoteResult(recordHolder, otherGroup, result)));
    }
  }

  private void addRecordedBlock(LedgerHistory.RecordedBlock block) throws IOException {
    lost.addRecordedBlock(LEDGER, block);
    for (Result result : block.results()) {
      if (result.hasApplied()) {
        completeAttempt(LEDGER, LostDecisions.describePart(group, result.getApplied()));
      }
    }
  }

  private void completeAttempts(Inspection participant) throws IOException {
    for (WinnerPart commit : participant.answer().getVotedCommitsList()) {
      completeAttempt(describeGroup(participant.getGroup()), commit);
    }
  }

  private void completeAttempt(String holder, WinnerPart commit) throws IOException {
    if (lostVotes != null) {
      lostVotes.completeAttempt(commit).ifPresent(verdict -> lost.addVerdict(holder, verdict));
    }
  }

  /** Returns the last inspection. */
  private Inspection searchQueuedCommits(int otherGroup) throws IOException {
    RestoreInspection.Builder request =
        RestoreInspection.newBuilder().setHomeGroup(group).setAfterTimestamp(keptTimestamp);
    while (true) {
      Inspection inspection = session.inspectGroup(otherGroup, request);
      for (WinnerPart part : inspection.answer().getQueuedPartsList()) {
        lost.addRemotePart(describeGroup(otherGroup), part);
        request.setAfterTimestamp(part.getCommitTimestamp());
      }
      if (inspection.answer().getQueuedPartsCount() == 0) {
        return inspection;
      }
    }
  }

  private void addRemoteResult(String holder, int otherGroup, Result result) {
    if (result.hasApplied()) {
      lost.addRemotePart(holder, LostDecisions.describePart(otherGroup, result.getApplied()));
    } else if (result.getVerdict().hasOutcome()) {
      lost.addVerdict(holder, result.getVerdict());
    }
  }

  private void addCertificate(String source, Certificate certificate) throws IOException {
    Verdict verdict = session.verifyCertificate(source, certificate).result().getVerdict();
    if (verdict.hasOutcome()) {
      lost.addVerdict(source, verdict);
    }
    if (certificate.getFormatVersion() == VoteCertificates.FORMAT_VERSION) {
      completeAttempt(source, Restores.describeCommit(verdict));
    }
  }

  /** If the backup holds the winner's reservation, it is applied once the group has resumed. */
  private void reportMissingParts(List<WinnerPart> parts, String cause) throws IOException {
    for (int start = 0; start < parts.size(); start += Limits.MAX_REQUESTS_PER_BATCH) {
      List<WinnerPart> page =
          parts.subList(start, Math.min(parts.size(), start + Limits.MAX_REQUESTS_PER_BATCH));
      RestoreInspection.Builder request =
          RestoreInspection.newBuilder().setAfterTimestamp(Long.MAX_VALUE).addAllParts(page);
      RestoreAnswer answer = session.inspectGroup(group, request).answer();
      for (int index = 0; index < page.size(); index++) {
        if (!answer.getHasPart(index)) {
          report.addMissingEffects(page.get(index), cause);
        }
      }
    }
  }

  private static String describeGroup(int group) {
    return "group=" + group;
  }
}
