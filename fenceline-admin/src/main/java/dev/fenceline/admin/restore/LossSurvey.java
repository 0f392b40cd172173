package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.LossReport.describeGroup;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreProgress;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Asks every holder what it has of the blocks that a suspended group has lost. */
public final class LossSurvey {
  static final String LEDGER = "the external service";

  private final RestoreSession session;
  private final Inspection restored;
  private final int group;

  /** Every lost commit has a higher timestamp. */
  private final long lossTimestamp;

  private final LossReport report;
  private final LostDecisions lost;
  private final UnimportedOutcomes unimportedOutcomes;
  private final ResumedHistories resumedHistories;
  private final RestoreLineage lineage;

  /** The receipt of an inspection of each other group that has answered. */
  private final Map<Integer, Receipt> otherHeads = new TreeMap<>();

  /** The other groups whose outcomes the survey has all read. */
  private final Set<Integer> scannedGroups = new HashSet<>();

  /** Null unless the survey may change other groups. */
  private @Nullable LostVotes lostVotes;

  LossSurvey(RestoreSession session, Inspection restored, LossReport report) throws IOException {
    lineage = new RestoreLineage(session.access, restored.receipt());
    this.session = session;
    this.restored = restored;
    this.report = report;
    group = restored.getGroup();
    RestoreProgress progress = restored.answer().getProgress();
    lossTimestamp =
        LongStream.of(
                restored.answer().getLowestBoundTimestamp(), progress.getLowestUnboundTimestamp())
            .filter(proposal -> proposal != 0)
            .map(proposal -> proposal - 1)
            .reduce(progress.getKeptTimestamp(), Math::min);
    unimportedOutcomes = new UnimportedOutcomes(session, report);
    lost = new LostDecisions(session.config, restored.receipt(), restored.answer(), report);
    resumedHistories = new ResumedHistories(session, lost, this::getHead);
  }

  /** Prints what survives of the loss of a suspended group. It needs the operator's keys. */
  public static void printLoss(
      ClusterDirectory directory,
      int group,
      CertificateSource files,
      Duration timeout,
      PrintWriter output)
      throws IOException {
    try (NetworkHolderAccess access = new NetworkHolderAccess(directory, timeout)) {
      RestoreSession session = new RestoreSession(access);
      Inspection restored = session.inspectGroup(group);
      try (LossReport report =
          new LossReport(directory.getRoot(), "audit", group, restored.getRestore())) {
        LossSurvey survey = new LossSurvey(session, restored, report);
        LostDecisions lost = survey.collectLoss(files, /* voidsLostBlocks= */ false);
        new MissingEffects(session, group, report).reportMissingParts(lost, survey.getOtherHeads());
        report.printSummary(output);
      }
    }
  }

  /** Returns by group the newest receipts of the other groups that {@link #collectLoss} reached. */
  Map<Integer, Receipt> getOtherHeads() {
    return otherHeads;
  }

  /**
   * Returns what the holders have. With {@code voidsLostBlocks}, each other group first stops
   * accepting lost votes and verdicts, so that it gains no further part of the loss afterward.
   */
  LostDecisions collectLoss(CertificateSource files, boolean voidsLostBlocks) throws IOException {
    lostVotes = voidsLostBlocks ? new LostVotes(session, restored, report) : null;
    lost.expiredReservations.readReservations(session, restored);
    searchLedger();
    reportWithdrawnShards(restored);
    completeAttempts(
        session.inspectGroup(
            group,
            RestoreInspection.newBuilder().setHomeGroup(group).setAfterTimestamp(Long.MAX_VALUE)));
    for (int otherGroup : session.listOtherGroups(group)) {
      try {
        searchGroup(otherGroup, voidsLostBlocks);
      } catch (IOException exception) {
        report.addUnreachable(describeGroup(otherGroup), exception);
      }
    }
    try {
      lineage.checkRestores(session.access.listAcceptedRestores(group));
    } catch (IOException exception) {
      report.addUnreachable("the membership log", exception);
    }
    lost.readEarlierAcceptances(session.access.listMembershipChanges());
    files.visitCertificates(this::addCertificate);
    GroupScanner.scanResults(
        session,
        restored.receipt(),
        restored.getRestore().getKeptSequence(),
        lossTimestamp,
        lost::addImportedResult);
    lost.removeReplacedOutcomes(resumedHistories.findResumedEpoch(group));
    completeBranches();
    lost.addAbsentParts(otherHeads::containsKey);
    checkDoubtfulReservations(lost.supersedeDoubtfulParts());
    files.visitBranches(lost::addBranch);
    addReservedEarlierParts();
    unimportedOutcomes.reportOutcomes(group);
    for (int otherGroup : scannedGroups) {
      try {
        unimportedOutcomes.reportOutcomes(otherGroup);
      } catch (IOException exception) {
        report.addUnreachable(describeGroup(otherGroup), exception);
      }
    }
    return lost;
  }

  /** A part whose commit timestamp precedes the backup can still be only reserved in it. */
  private void addReservedEarlierParts() throws IOException {
    List<WinnerPart> parts = lost.listEarlierParts();
    RestoreAnswer answer = session.inspectParts(group, parts);
    for (int index = 0; index < parts.size(); index++) {
      for (PartReference reference : answer.getBranches(index).getPartsList()) {
        if (reference.getGroup() == group) {
          lost.addReservedEarlierPart(parts.get(index).toBuilder().setPart(reference).build());
        }
      }
    }
    checkDoubtfulReservations(lost.supersedeDoubtfulParts());
  }

  /** Requires the absent reports for those of {@code parts} whose reservations the backup holds. */
  private void checkDoubtfulReservations(List<WinnerPart> parts) throws IOException {
    RestoreAnswer answer = session.inspectParts(group, parts);
    for (int index = 0; index < parts.size(); index++) {
      if (answer.getHasPart(index)) {
        lost.requireReports(parts.get(index).getBranchId());
      }
    }
  }

  /** A reservation that still awaits the lost verdict names every part of its branch. */
  private void completeBranches() throws IOException {
    addReservedBranches(group);
    for (int otherGroup : List.copyOf(otherHeads.keySet())) {
      try {
        addReservedBranches(otherGroup);
      } catch (IOException exception) {
        report.addUnreachable(describeGroup(otherGroup), exception);
        otherHeads.remove(otherGroup);
        scannedGroups.remove(otherGroup);
      }
    }
  }

  private void addReservedBranches(int inspectedGroup) throws IOException {
    List<WinnerPart> commits = lost.listIncompleteBranches();
    RestoreAnswer answer = session.inspectParts(inspectedGroup, commits);
    for (int index = 0; index < commits.size(); index++) {
      lost.addWinner(commits.get(index), answer.getBranches(index).getPartsList());
    }
  }

  private void searchLedger() {
    try {
      session.ledgerHistory.visitBlocks(restored.receipt(), this::addRecordedBlock);
    } catch (IOException exception) {
      report.addUnreachable(LEDGER, exception);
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

  /** Reports each consumer of a suspended group that the cluster file has lost by an edit. */
  private void reportWithdrawnShards(Inspection suspended) throws IOException {
    Set<Principal> consumers = new LinkedHashSet<>();
    suspended.answer().getConsumersList().stream()
        .map(Principal::ofConsumer)
        .forEach(consumers::add);
    if (suspended.getRestore().getKeptSequence() == 0) {
      // A backup without blocks has no configuration, so the group has adopted the edited file's.
      session.access.listConsumersWithKeys().stream()
          .filter(consumer -> !session.config.members().containsKey(consumer))
          .forEach(consumers::add);
      if (session.config.listLedgerShards().isEmpty()) {
        report.addUnreachable(
            LEDGER,
            "the cluster file has no shard, and the backup of group=%d has no block that shows whether it had one. Undo any edit of the file, or add --ignore-unreachable if the group never had a shard"
                .formatted(suspended.getGroup()));
      }
    }
    for (Principal consumer : consumers) {
      if (GroupAssignments.mayBeWithdrawnShard(session.config, suspended.getGroup(), consumer)) {
        report.addUnreachable(
            consumer.toString(),
            "it may be a shard that has delivered lost blocks of group=%d, and whose entry, group or port an unsigned edit of the cluster file has removed. Undo the edit. If it was no shard, add --ignore-unreachable, or sign its entry with `fenceline member edit %s`"
                .formatted(suspended.getGroup(), consumer));
      }
    }
  }

  private void searchGroup(int otherGroup, boolean voidsLostBlocks) throws IOException {
    if (voidsLostBlocks) {
      session.voidLostBlocks(otherGroup, restored);
    }
    String holder = describeGroup(otherGroup);
    // A commit moves from the queue to the stream, so this order misses none.
    Inspection other = searchQueuedCommits(otherGroup);
    otherHeads.put(otherGroup, other.receipt());
    try {
      lineage.checkRestores(other.answer().getVoidedRestoresList());
    } catch (IOException exception) {
      report.addUnreachable(holder, exception);
    }
    other
        .answer()
        .getVoidedRestoresList()
        .forEach(restore -> lost.addSignedRestore(restored.receipt(), restore.getRestartEpoch()));
    completeAttempts(other);
    report.addReservations(holder, other.answer().getReservationCount());
    if (voidsLostBlocks) {
      // The restored group may have lost its own record of the other group's restores.
      session.voidLostBlocks(group, other);
    }
    if (other.receipt().getIsSuspended()) {
      searchOtherRecord(other.receipt());
      reportWithdrawnShards(other);
    }
    GroupScanner.scanResults(
        session,
        other.receipt(),
        0,
        lossTimestamp,
        result -> addRemoteResult(holder, otherGroup, result));
    scannedGroups.add(otherGroup);
  }

  /** Reads what the external service has of the blocks that another suspended group has lost. */
  private void searchOtherRecord(Receipt head) {
    String holder = LEDGER + "'s record of " + describeGroup(head.getGroup());
    try {
      session.ledgerHistory.visitBlocks(
          head,
          block -> {
            block.results().forEach(result -> addRemoteResult(holder, head.getGroup(), result));
            completeRecordedAttempts(holder, head.getGroup(), block);
            lost.addSignedRestore(head, block.origin().getRestartEpoch());
          });
    } catch (IOException exception) {
      // A conflict concerns the other group's restore.
      report.addUnreachable(holder, String.valueOf(exception.getMessage()));
    }
  }

  /**
   * Returns false, and reports {@code holder}, if it knows a history that the backup contradicts.
   */
  private boolean checkLineage(String holder, Receipt receipt) {
    try {
      lineage.checkReceipt(receipt);
      return true;
    } catch (IOException exception) {
      report.addUnreachable(holder, exception);
      return false;
    }
  }

  private void addRecordedBlock(LedgerHistory.RecordedBlock block) throws IOException {
    lost.addRecordedBlock(LEDGER, block);
    if (block.isLost() && block.receiptHash() != null) {
      report.lostReceipts.addHash(block.receiptHash());
    }
    completeRecordedAttempts(LEDGER, group, block);
  }

  private void completeRecordedAttempts(
      String holder, int recordedGroup, LedgerHistory.RecordedBlock block) {
    for (Result result : block.results()) {
      if (result.hasApplied()) {
        completeAttempt(holder, LostDecisions.describePart(recordedGroup, result.getApplied()));
      }
    }
  }

  private void completeAttempts(Inspection participant) {
    for (WinnerPart commit : participant.answer().getVotedCommitsList()) {
      lost.addVotedCommit(commit);
      completeAttempt(describeGroup(participant.getGroup()), commit);
    }
  }

  private void completeAttempt(String holder, WinnerPart commit) {
    if (lostVotes != null) {
      lostVotes.completeAttempt(commit).ifPresent(verdict -> addVerdict(holder, verdict));
    }
  }

  /** Returns the last inspection. */
  private Inspection searchQueuedCommits(int otherGroup) throws IOException {
    RestoreInspection.Builder request = RestoreInspection.newBuilder().setHomeGroup(group);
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
      addVerdict(holder, result.getVerdict());
    } else if (result.getVerdict().hasRelease()) {
      lost.addRecordedRelease(result.getVerdict());
    }
  }

  private void addVerdict(String holder, Verdict verdict) {
    lost.expiredReservations.addOutcome(verdict.getOutcome());
    Receipt head = getHead(getHomeGroup(verdict));
    lost.addVerdict(holder, verdict, head.getIsSuspended() ? 0 : Restores.getRestartEpoch(head));
  }

  private int getHomeGroup(Verdict verdict) {
    return session.config.getGroup(verdict.getDecision().getHome());
  }

  /** Returns the default instance if {@code anyGroup} has not answered. */
  private Receipt getHead(int anyGroup) {
    return anyGroup == group
        ? restored.receipt()
        : otherHeads.getOrDefault(anyGroup, Receipt.getDefaultInstance());
  }

  /**
   * Returns whether a saved outcome of another home counts only if that home has it, since an
   * earlier acceptance may have left the decision undecided. Otherwise a suspended home imports it
   * later. Only an acceptance has a running home record the votes that it awaits.
   */
  private boolean isLeftToHome(Certificate certificate, Verdict verdict) throws IOException {
    int homeGroup = getHomeGroup(verdict);
    if (homeGroup == group) {
      return false;
    }
    if (scannedGroups.contains(homeGroup) && !getHead(homeGroup).getIsSuspended()) {
      return lostVotes != null || !verdict.getOutcome().getIsVoted();
    }
    return resumedHistories.mayBeUndecided(certificate, verdict);
  }

  private void addCertificate(String source, Certificate certificate) throws IOException {
    CertificateVerifier.CertifiedResult certified;
    try {
      certified = session.access.verifySavedCertificate(certificate);
    } catch (InvalidCertificateException exception) {
      report.addUnreachable(
          source,
          "it has an %s certificate: %s".formatted(exception.getVerdict(), exception.getMessage()));
      return;
    }
    report.lostReceipts.addCertificate(restored.receipt(), certificate);
    Verdict verdict = certified.result().getVerdict();
    Receipt receipt = certified.receipt();
    boolean isSharedHistory =
        receipt.getGroup() != group
            || Restores.awaitsAcceptance(receipt)
            || checkLineage(source, receipt);
    if (!verdict.hasOutcome()) {
      return;
    }
    int homeGroup = getHomeGroup(verdict);
    if (isLeftToHome(certificate, verdict)) {
      if (lost.reportRemoteCommit(source, verdict)) {
        lost.addDeferredCommit(
            verdict.getOutcome(), resumedHistories.listUnreportedLosses(certificate, verdict));
      }
      addOmittedOutcome(source, certificate, verdict);
    } else if (isSharedHistory) {
      lost.addSavedVerdict(source, verdict);
      if (homeGroup == group && !lost.isLostOutcome(verdict)) {
        addOmittedOutcome(source, certificate, verdict);
      }
    } else {
      lost.addLostOutcome(source, verdict);
    }
    if (homeGroup == group) {
      if (resumedHistories.mayBeReleased(certificate, verdict)) {
        lost.addReleasedCommit(
            verdict, resumedHistories.listUnreportedLosses(certificate, verdict));
      }
    } else if (certificate.getFormatVersion() == VoteCertificates.FORMAT_VERSION) {
      // Only a restore makes a home await the votes of an attempt that it has released.
      boolean isHomeRestored = Restores.getRestartEpoch(getHead(homeGroup)) > receipt.getEpoch();
      if (!isHomeRestored || !resumedHistories.mayBeReleased(certificate, verdict)) {
        completeAttempt(source, Restores.describeCommit(verdict));
      }
    }
  }

  /** Takes a saved outcome that is not imported, unless no restore can have lost it. */
  private void addOmittedOutcome(String source, Certificate certificate, Verdict verdict)
      throws IOException {
    int homeGroup = getHomeGroup(verdict);
    DecisionOutcome outcome = verdict.getOutcome();
    if (homeGroup != group && !scannedGroups.contains(homeGroup)) {
      report.addUnimportedOutcome(
          source, verdict, "its unreachable home may have resumed without it");
      return;
    }
    List<Restore> restores =
        resumedHistories
            .streamResumedRestores(homeGroup)
            .filter(
                restore ->
                    Restores.isLost(
                        restore,
                        outcome.getEpoch(),
                        outcome.getIsVoted() ? Long.MAX_VALUE : outcome.getSequence()))
            .toList();
    boolean hasLostVote =
        ResumedHistories.listVoteReceipts(certificate).stream()
            .anyMatch(
                vote ->
                    Restores.findLoss(getHead(vote.getGroup()), vote.getEpoch(), vote.getSequence())
                        != null);
    // Another suspended home takes the file in its own acceptance.
    if ((hasLostVote || !restores.isEmpty())
        && (homeGroup == group || !getHead(homeGroup).getIsSuspended())) {
      unimportedOutcomes.addOutcome(
          source,
          verdict,
          restores.stream()
              .mapToLong(Restore::getKeptSequence)
              .reduce(outcome.getSequence() - 1, Math::min));
    }
  }
}
