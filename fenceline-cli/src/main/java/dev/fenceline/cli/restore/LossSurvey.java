package dev.fenceline.cli.restore;

import static dev.fenceline.cli.restore.LossReport.describeGroup;

import dev.fenceline.cli.restore.RestoreSession.Inspection;
import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedVote;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
  }

  /** Prints what survives of the loss of a suspended group. It needs the operator's keys. */
  public static void printLoss(
      ClusterDirectory directory,
      int group,
      CertificateFiles files,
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
  LostDecisions collectLoss(CertificateFiles files, boolean voidsLostBlocks) throws IOException {
    lostVotes = voidsLostBlocks ? new LostVotes(session, restored, report) : null;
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
    lost.removeReplacedOutcomes(findResumedEpoch(group));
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
    }
  }

  private void addVerdict(String holder, Verdict verdict) {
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
    DecisionOutcome outcome = verdict.getOutcome();
    // A reconstructed outcome names no block.
    long sequence = outcome.getSequence() == 0 ? Long.MAX_VALUE : outcome.getSequence();
    return listLosingEpochs(homeGroup, outcome.getEpoch(), sequence).stream()
            .anyMatch(epoch -> !lost.earlierAcceptances.hasHomeImported(homeGroup, epoch, outcome))
        || mayBeReleased(certificate, verdict);
  }

  /**
   * Returns whether the home may have released the attempt of a commit by votes after a restore,
   * even if it has kept its own vote.
   */
  private boolean mayBeReleased(Certificate certificate, Verdict verdict) throws IOException {
    DecisionOutcome outcome = verdict.getOutcome();
    if (!outcome.getIsVoted() || outcome.getKind() != OutcomeKind.COMMITTED) {
      return false;
    }
    int homeGroup = getHomeGroup(verdict);
    Receipt head = getHead(homeGroup);
    // A running home that still awaits the votes has not released the attempt in its own history.
    long runningEpoch = head.getIsSuspended() ? 0 : Restores.getRestartEpoch(head);
    long certifiedEpoch = Receipt.parseFrom(certificate.getProof().getReceipts(0)).getEpoch();
    return Stream.concat(
                lost.earlierAcceptances.listUndecidedEpochs(homeGroup, outcome).stream(),
                listUnreportedHomeLosses(certificate, verdict).stream()
                    .map(AcceptedRestore::getRestartEpoch))
            .anyMatch(epoch -> epoch > certifiedEpoch && epoch != runningEpoch)
        || listVoteReceipts(certificate).stream()
            .anyMatch(vote -> mayBeVoided(vote, homeGroup, outcome));
  }

  /** Each has the sequence of the vote itself, which a later block may have repeated. */
  private static List<Receipt> listVoteReceipts(Certificate certificate) throws IOException {
    List<Receipt> receipts = new ArrayList<>();
    for (CertifiedVote vote : certificate.getParticipantVotesList()) {
      long sequence = Result.parseFrom(vote.getIncluded().getResult()).getVote().getSequence();
      receipts.add(
          Receipt.parseFrom(vote.getProof().getReceipts(0)).toBuilder()
              .setSequence(sequence)
              .build());
    }
    return receipts;
  }

  /**
   * Returns whether a group may have resumed without its {@code vote} while the home ran. A home
   * that has been suspended ever since has given the decision no other outcome.
   */
  private boolean mayBeVoided(Receipt vote, int homeGroup, DecisionOutcome outcome) {
    EarlierAcceptances acceptances = lost.earlierAcceptances;
    int voter = vote.getGroup();
    return listLosingEpochs(voter, vote.getEpoch(), vote.getSequence()).stream()
        .anyMatch(
            epoch ->
                !acceptances.hasImported(voter, epoch, outcome)
                    && mayHaveRunWithout(
                        homeGroup,
                        Math.max(
                            acceptances.findSuspendedEpoch(voter, epoch, homeGroup),
                            lost.absentReports.findPrecedingEpoch(voter, epoch, homeGroup)),
                        outcome));
  }

  /**
   * Returns false only if the restore with {@code suspendedEpoch} follows {@code outcome}, and each
   * resumption of the home from that restore on has imported or kept the commit.
   */
  private boolean mayHaveRunWithout(int homeGroup, long suspendedEpoch, DecisionOutcome outcome) {
    return suspendedEpoch <= outcome.getEpoch()
        || streamResumedRestores(homeGroup)
            .map(Restore::getRestartEpoch)
            .filter(epoch -> epoch >= suspendedEpoch)
            .filter(
                epoch ->
                    lost.earlierAcceptances.findKeptRestartEpoch(homeGroup, epoch) < suspendedEpoch)
            .anyMatch(epoch -> !lost.earlierAcceptances.hasImported(homeGroup, epoch, outcome));
  }

  /**
   * Returns the restart epochs with which {@code restoredGroup} may have resumed without a block.
   */
  private List<Long> listLosingEpochs(int restoredGroup, long epoch, long sequence) {
    return streamResumedRestores(restoredGroup)
        .filter(restore -> Restores.isLost(restore, epoch, sequence))
        .map(Restore::getRestartEpoch)
        .filter(
            restartEpoch ->
                epoch >= lost.earlierAcceptances.findKeptRestartEpoch(restoredGroup, restartEpoch))
        .toList();
  }

  /** Returns the last restart epoch with which {@code restoredGroup} may have resumed, or 0. */
  private long findResumedEpoch(int restoredGroup) {
    return streamResumedRestores(restoredGroup).mapToLong(Restore::getRestartEpoch).max().orElse(0);
  }

  private Stream<Restore> streamResumedRestores(int restoredGroup) {
    Receipt head = getHead(restoredGroup);
    return Stream.of(
            session.access.listAcceptedRestores(restoredGroup),
            head.getRestoresList(),
            lost.earlierAcceptances.listLegacyRestores(restoredGroup),
            lost.absentReports.listRestores(restoredGroup))
        .flatMap(List::stream)
        .filter(
            restore ->
                !head.getIsSuspended()
                    || restore.getRestartEpoch() < Restores.getRestartEpoch(head));
  }

  /**
   * Lists the restores without a report that have lost the outcome in {@code verdict} or one of its
   * votes. A running home's own verdicts replace those reports.
   */
  private List<AcceptedRestore> listUnreportedLosses(Certificate certificate, Verdict verdict)
      throws IOException {
    int homeGroup = getHomeGroup(verdict);
    if (!getHead(homeGroup).getIsSuspended()) {
      return List.of();
    }
    List<AcceptedRestore> restores =
        new ArrayList<>(listUnreportedHomeLosses(certificate, verdict));
    for (Receipt receipt : listVoteReceipts(certificate)) {
      restores.addAll(
          lost.absentReports.listLosingRestores(
              receipt.getGroup(), receipt.getEpoch(), receipt.getSequence()));
    }
    return restores;
  }

  /**
   * A commit by votes names the block of the home's vote, and any later one can have its verdict.
   */
  private List<AcceptedRestore> listUnreportedHomeLosses(Certificate certificate, Verdict verdict)
      throws IOException {
    DecisionOutcome outcome = verdict.getOutcome();
    long certifiedEpoch = Receipt.parseFrom(certificate.getProof().getReceipts(0)).getEpoch();
    return lost
        .absentReports
        .listLosingRestores(getHomeGroup(verdict), outcome.getEpoch(), Long.MAX_VALUE)
        .stream()
        .filter(
            restore ->
                outcome.getSequence() > restore.getKeptSequence()
                    || (outcome.getIsVoted() && restore.getRestartEpoch() > certifiedEpoch))
        .toList();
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
        lost.addDeferredCommit(verdict.getOutcome(), listUnreportedLosses(certificate, verdict));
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
      if (mayBeReleased(certificate, verdict)) {
        lost.addReleasedCommit(verdict, listUnreportedLosses(certificate, verdict));
      }
    } else if (certificate.getFormatVersion() == VoteCertificates.FORMAT_VERSION) {
      // Only a restore makes a home await the votes of an attempt that it has released.
      boolean isHomeRestored = Restores.getRestartEpoch(getHead(homeGroup)) > receipt.getEpoch();
      if (!isHomeRestored || !mayBeReleased(certificate, verdict)) {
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
        streamResumedRestores(homeGroup)
            .filter(
                restore ->
                    Restores.isLost(
                        restore,
                        outcome.getEpoch(),
                        outcome.getIsVoted() ? Long.MAX_VALUE : outcome.getSequence()))
            .toList();
    boolean hasLostVote =
        listVoteReceipts(certificate).stream()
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
