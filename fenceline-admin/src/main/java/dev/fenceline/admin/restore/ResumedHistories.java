package dev.fenceline.admin.restore;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedVote;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Decides whether the histories that earlier acceptances resumed may have lacked a saved outcome.
 */
final class ResumedHistories {
  private final RestoreSession session;
  private final LostDecisions lost;
  private final IntFunction<Receipt> heads;

  /** {@code heads} returns the default instance for a group that has not answered. */
  ResumedHistories(RestoreSession session, LostDecisions lost, IntFunction<Receipt> heads) {
    this.session = session;
    this.lost = lost;
    this.heads = heads;
  }

  /** Returns whether the home may have run without the outcome in {@code verdict}. */
  boolean mayBeUndecided(Certificate certificate, Verdict verdict) throws IOException {
    int homeGroup = getHomeGroup(verdict);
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
  boolean mayBeReleased(Certificate certificate, Verdict verdict) throws IOException {
    DecisionOutcome outcome = verdict.getOutcome();
    if (!outcome.getIsVoted() || outcome.getKind() != OutcomeKind.COMMITTED) {
      return false;
    }
    int homeGroup = getHomeGroup(verdict);
    Receipt head = heads.apply(homeGroup);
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
  static List<Receipt> listVoteReceipts(Certificate certificate) throws IOException {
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
                        homeGroup, findDowntimeEpoch(voter, epoch, homeGroup, outcome), outcome));
  }

  /** Returns the lowest epoch in which the home can have run since the voter's resumption. */
  private long findDowntimeEpoch(
      int voter, long restartEpoch, int homeGroup, DecisionOutcome outcome) {
    // The voter has applied its part. The ignored home counts as down until its next restore.
    if (lost.earlierAcceptances.hasImportedWithoutHome(voter, restartEpoch, homeGroup, outcome)
        && !lost.hasRecordedRelease(outcome)) {
      return outcome.getEpoch() + 1;
    }
    return Math.max(
        lost.earlierAcceptances.findSuspendedEpoch(voter, restartEpoch, homeGroup),
        lost.absentReports.findPrecedingEpoch(voter, restartEpoch, homeGroup));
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
  long findResumedEpoch(int restoredGroup) {
    return streamResumedRestores(restoredGroup).mapToLong(Restore::getRestartEpoch).max().orElse(0);
  }

  Stream<Restore> streamResumedRestores(int restoredGroup) {
    Receipt head = heads.apply(restoredGroup);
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
  List<AcceptedRestore> listUnreportedLosses(Certificate certificate, Verdict verdict)
      throws IOException {
    int homeGroup = getHomeGroup(verdict);
    if (!heads.apply(homeGroup).getIsSuspended()) {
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

  private int getHomeGroup(Verdict verdict) {
    return session.config.getGroup(verdict.getDecision().getHome());
  }
}
