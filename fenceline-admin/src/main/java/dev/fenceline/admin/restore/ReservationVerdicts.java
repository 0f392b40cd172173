package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds the verdicts of the reservations that a suspended group holds from its backup. The lost
 * blocks had settled them, so they must not block the commits that followed.
 */
final class ReservationVerdicts {
  private final RestoreSession session;
  private final int group;
  private final Map<Integer, Receipt> otherHeads;
  private final Map<ByteString, DecisionOutcome> expiredCommits;

  /** {@code expiredCommits} has by attempt id the outcomes that their homes may have pruned. */
  ReservationVerdicts(
      RestoreSession session,
      int group,
      Map<Integer, Receipt> otherHeads,
      Map<ByteString, DecisionOutcome> expiredCommits) {
    this.expiredCommits = expiredCommits;
    this.session = session;
    this.group = group;
    this.otherHeads = otherHeads;
  }

  /**
   * Returns a settlement for each reservation whose verdict is determined without a suspended or
   * unreachable group. One that is not the winner of a decision with another home has no outcome.
   */
  List<AttemptSettlement> listSettlements() throws IOException {
    List<AttemptSettlement> settlements = new ArrayList<>();
    for (InspectedReservation reservation : session.listReservations(group)) {
      findSettlement(reservation).ifPresent(settlements::add);
    }
    return settlements;
  }

  private Optional<AttemptSettlement> findSettlement(InspectedReservation reservation)
      throws IOException {
    ParsedAttempt attempt = ParsedAttempt.parseAttempt(session.config, reservation.getAttempt());
    boolean isHome = attempt.homeGroup() == group;
    Verdict verdict = isHome ? deriveVerdict(attempt, reservation) : findRemoteVerdict(attempt);
    if (!verdict.hasOutcome() && !verdict.hasRelease()) {
      return Optional.empty();
    }
    DecisionOutcome outcome = verdict.getOutcome();
    AttemptSettlement.Builder settlement =
        AttemptSettlement.newBuilder()
            .setDecision(attempt.attempt().getDecision())
            .setAttemptId(attempt.id());
    if (verdict.hasOutcome()
        && (isHome
            || outcome.getAttemptId().equals(attempt.id())
            || Restores.findReconstructedWinner(outcome, attempt) >= 0)) {
      settlement.setOutcome(outcome);
    }
    return Optional.of(settlement.build());
  }

  private Verdict findRemoteVerdict(ParsedAttempt attempt) throws IOException {
    DecisionOutcome commit = expiredCommits.get(attempt.id());
    return commit == null
        ? resolveAttempt(attempt.homeGroup(), attempt).getVerdict()
        : Verdict.newBuilder().setOutcome(commit).build();
  }

  private Verdict deriveVerdict(ParsedAttempt attempt, InspectedReservation reservation)
      throws IOException {
    if (reservation.hasOutcome()) {
      return Verdict.newBuilder().setOutcome(reservation.getOutcome()).build();
    }
    VoteTally tally = new VoteTally(attempt);
    tally.addVote(group, StreamBlock.parseResult(reservation.getVote()).getVote());
    for (int participant : tally.listMissingGroups()) {
      tally.addVote(participant, resolveAttempt(participant, attempt).getVote());
    }
    return Objects.requireNonNullElse(tally.deriveVerdict(), Verdict.getDefaultInstance());
  }

  /** Returns the default instance if {@code otherGroup} is suspended or unreachable. */
  private Result resolveAttempt(int otherGroup, ParsedAttempt attempt) throws IOException {
    Receipt head = otherHeads.get(otherGroup);
    if (head == null || head.getIsSuspended()) {
      return Result.getDefaultInstance();
    }
    RestoreRequest.Builder step = RestoreRequest.newBuilder();
    step.getResolveAttemptBuilder()
        .setNonce(ThreadLocalRandom.current().nextLong())
        .setAttempt(attempt.bytes());
    return StreamBlock.parseResult(
        session.requestAnswer(otherGroup, step).answer().getResolution());
  }
}
