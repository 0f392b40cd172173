package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The home group's side of parallel attempts. Its vote binds the decision to the attempt: the votes
 * may then prove a commit that this group has not seen, so only they can end the attempt.
 */
final class ParallelAttempts {
  /** A vote that precedes the home's own is kept this long. After that the home must ask for it. */
  private static final long EARLY_VOTE_LIFETIME_MS = 1_000;

  /** A verdict that a forwarded vote has completed. */
  record Settled(ParsedAttempt attempt, Verdict verdict, boolean isContended) {}

  private final GroupState state;
  private final Settlements settlements;
  private final CandidateVoter voter;

  ParallelAttempts(GroupState state, Settlements settlements) {
    this.state = state;
    this.settlements = settlements;
    this.voter = new CandidateVoter(state);
  }

  /**
   * Votes on an attempt of an undecided, unbound decision. Returns the serialized verdict if the
   * votes so far determine one, and otherwise the vote.
   */
  ByteString castVote(
      ParsedAttempt attempt, RowKey decisionId, Certificate ageProof, byte[][] parts)
      throws RefusalException {
    Vote vote = voter.castVote(attempt, decisionId, ageProof, parts);
    if (vote.hasDeclined()) {
      state.decisions.recordRelease(attempt, decisionId, vote.getDeclined().toByteArray());
      return Results.encodeVerdict(Results.startVerdict(attempt).setRelease(vote.getDeclined()));
    }
    ReservedAttempt bound =
        Objects.requireNonNull(state.reservations.findAttempt(decisionId, attempt.id()));
    bound.tally().addVote(state.group, vote);
    for (int group : bound.tally().listMissingGroups()) {
      // The date must outlast the participant's reservation, however late the verdict is.
      state.retention.recordCommit(group, attempt.getDate());
      ByteString earlyVote = state.recentRecords.getValue(createEarlyVoteKey(group, attempt.id()));
      if (earlyVote != null) {
        bound.tally().addVote(group, KeySpace.parseRow(Vote.parser(), earlyVote.toByteArray()));
      }
    }
    removeLostVotes(bound);
    Verdict verdict = settleIfDetermined(bound);
    return verdict == null ? bound.vote() : Results.encodeVerdict(verdict.toBuilder());
  }

  /** Counts a participant's certified vote, and returns the verdict that it completes, if any. */
  @Nullable Settled addVote(int group, Vote vote) {
    ReservedAttempt bound = state.reservations.findBoundAttempt(vote.getDecision());
    if (bound == null || !bound.attempt().id().equals(vote.getAttemptId())) {
      if (state.recentRecords.hasRoom(ExpiringRecords.NO_OWNER)) {
        state.recentRecords.addRecord(
            createEarlyVoteKey(group, vote.getAttemptId()),
            vote.toByteString(),
            state.clock.getNowMs() + EARLY_VOTE_LIFETIME_MS,
            ExpiringRecords.NO_OWNER);
      }
      return null;
    }
    boolean hasClaim = state.claims.hasClaim(bound.decisionId());
    Verdict verdict = bound.tally().addVote(group, vote) ? settleIfDetermined(bound) : null;
    return verdict == null
        ? null
        : new Settled(bound.attempt(), verdict, hasClaim || verdict.hasRelease());
  }

  /** Answers a Resolve request for {@code bound}, which may carry {@code votes}. */
  ByteString resolveAttempt(Principal sender, ReservedAttempt bound, List<Certificate> votes)
      throws RefusalException {
    if (votes.isEmpty()) {
      return sender.role() == Principal.Role.REPLICA
          ? Results.encodeVerdict(Results.startVerdict(bound.attempt()))
          : bound.vote();
    }
    state.budget.checkRoom(sender);
    AttemptEvaluation.verifyVotes(state, votes, bound.attempt()).forEach(bound.tally()::addVote);
    Verdict verdict = settleIfDetermined(bound);
    if (verdict == null) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          "the request lacks the votes of groups=" + bound.tally().listMissingGroups());
    }
    return Results.encodeVerdict(verdict.toBuilder());
  }

  /** Forgets the counted votes that a participant's restore has discarded. */
  void removeLostVotes() {
    state.reservations.listAttemptsOfHome(state.group).forEach(this::removeLostVotes);
  }

  private void removeLostVotes(ReservedAttempt bound) {
    Map<Integer, Vote> votes = bound.tally().getVotes();
    for (GroupFence fence : bound.attempt().attempt().getFencesList()) {
      Vote vote = votes.get(fence.getGroup());
      if (vote != null
          && state.restores.isVoid(fence.getGroup(), fence.getEpoch(), vote.getSequence())) {
        votes.remove(fence.getGroup());
        state.reservations.markChanged(bound);
      }
    }
  }

  /** Ends the attempts of a restored group whose lost outcomes the operator has imported. */
  void settleImportedOutcomes() {
    for (ReservedAttempt bound : state.reservations.listAttemptsOfHome(state.group)) {
      RowKey decisionId = bound.decisionId();
      DecisionRow row = state.decisions.getRow(decisionId);
      if (DecisionIndex.isDecided(row)) {
        settlements.applyOutcome(
            decisionId, settlements.identifyAttempt(decisionId, row.getOutcome()));
      }
    }
  }

  private @Nullable Verdict settleIfDetermined(ReservedAttempt bound) {
    Verdict verdict = bound.tally().deriveVerdict();
    if (verdict == null) {
      state.reservations.markChanged(bound);
      return null;
    }
    RowKey decisionId = bound.decisionId();
    if (verdict.hasOutcome()) {
      DecisionOutcome outcome = verdict.getOutcome();
      state.decisions.recordOutcome(decisionId, outcome.toByteArray());
      state.committedDecisionCount += outcome.getKind() == OutcomeKind.COMMITTED ? 1 : 0;
      settlements.applyOutcome(decisionId, outcome);
      return verdict;
    }
    if (!state.retention.isPruned(bound.attempt().getDate())) {
      state.decisions.recordRelease(
          bound.attempt(), decisionId, verdict.getRelease().toByteArray());
    }
    settlements.releaseAttempt(decisionId, verdict);
    return verdict;
  }

  /**
   * The first byte separates it from the keys of decisions and reports, and the length from an
   * attempt id.
   */
  private static RowKey createEarlyVoteKey(int group, ByteString attemptId) {
    return new RowKey(
        KeySpace.RESERVATION
            .startKey(group, attemptId.size())
            .put(attemptId.toByteArray())
            .array());
  }
}
