package dev.fenceline.admin.restore;

import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Ends the reservations that await an excluded group. An attempt commits if another group has acted
 * on its commit, and is otherwise decided without that group. Every step is safe to repeat.
 */
final class ExcludedAttempts {
  private record Reservation(Receipt head, ParsedAttempt attempt, long proposedTimestamp) {}

  private final RecoverySession session;
  private final List<Receipt> heads = new ArrayList<>();
  private final List<Reservation> reservations = new ArrayList<>();

  /** By decision of a reservation, the commits on which some group has acted. */
  private final Map<DecisionKey, List<WinnerPart>> commits = new HashMap<>();

  private ExcludedAttempts(RecoverySession session) {
    this.session = session;
  }

  /** It does nothing while a group is suspended, since that group's acceptance calls it too. */
  static void endReservations(RecoverySession session) throws IOException {
    List<Integer> excludedGroups =
        IntStream.range(0, session.getConfig().groupCount())
            .filter(session.getLog()::isExcluded)
            .boxed()
            .toList();
    if (excludedGroups.isEmpty()
        || !session.getLog().getProtocolVersion().usesEveryRestoreSource()) {
      return;
    }
    ExcludedAttempts attempts = new ExcludedAttempts(session);
    for (int group : session.listGroups()) {
      session.access.awaitMembership(group);
      attempts.heads.add(session.inspectGroup(group).receipt());
    }
    if (attempts.heads.stream().noneMatch(Receipt::getIsSuspended)) {
      attempts.scanReservations();
      attempts.scanCommits(excludedGroups);
      for (Reservation reservation : attempts.reservations) {
        attempts.endReservation(reservation);
      }
    }
  }

  /** From here on, no group can start to act on a result of an excluded group. */
  private void scanReservations() throws IOException {
    for (Receipt head : heads) {
      session.runStep(head, RestoreRequest.newBuilder().setDropExcludedVotes(true));
      for (InspectedReservation reserved : session.listReservations(head.getGroup())) {
        ParsedAttempt attempt =
            ParsedAttempt.parseAttempt(session.getConfig(), reserved.getAttempt());
        boolean awaitsExcludedGroup =
            attempt.homeGroup() == head.getGroup()
                ? attempt.attempt().getFencesList().stream()
                    .map(GroupFence::getGroup)
                    .anyMatch(session.getLog()::isExcluded)
                : session.getLog().isExcluded(attempt.homeGroup());
        if (awaitsExcludedGroup) {
          reservations.add(new Reservation(head, attempt, reserved.getProposedTimestamp()));
          commits.put(attempt.attempt().getDecision(), new ArrayList<>());
        }
      }
    }
  }

  private void scanCommits(List<Integer> excludedGroups) throws IOException {
    for (Receipt head : reservations.isEmpty() ? List.<Receipt>of() : heads) {
      int group = head.getGroup();
      for (int excluded : excludedGroups) {
        session
            .inspectGroup(group, excluded)
            .answer()
            .getVotedCommitsList()
            .forEach(this::addCommit);
        session.listQueuedParts(group, excluded).forEach(this::addCommit);
      }
      GroupScanner.scanResults(
          session.access,
          session.inspectGroup(group).receipt(),
          0,
          result -> {
            if (result.hasApplied() && commits.containsKey(result.getApplied().getDecision())) {
              addCommit(Restores.describePart(group, result.getApplied()));
            }
          });
    }
  }

  private void addCommit(WinnerPart commit) {
    Optional.ofNullable(commits.get(commit.getDecision())).ifPresent(known -> known.add(commit));
  }

  private void endReservation(Reservation reservation) throws IOException {
    ParsedAttempt attempt = reservation.attempt();
    DecisionKey decision = attempt.attempt().getDecision();
    Optional<WinnerPart> winner =
        Objects.requireNonNull(commits.get(decision)).stream()
            .filter(
                commit ->
                    attempt.branchIds().contains(commit.getBranchId())
                        && commit.getCommitTimestamp() >= reservation.proposedTimestamp())
            .findFirst();
    RestoreRequest.Builder step = RestoreRequest.newBuilder();
    if (winner.isPresent() && attempt.homeGroup() == reservation.head().getGroup()) {
      step.setCompleteAttempt(winner.get());
    } else {
      AttemptSettlement.Builder settlement =
          step.getEndExcludedAttemptBuilder().setDecision(decision).setAttemptId(attempt.id());
      winner.ifPresent(
          commit ->
              settlement
                  .getOutcomeBuilder()
                  .setKind(OutcomeKind.COMMITTED)
                  .setBranchId(commit.getBranchId())
                  .setCommitTimestamp(commit.getCommitTimestamp()));
    }
    session.runStep(reservation.head(), step);
  }
}
