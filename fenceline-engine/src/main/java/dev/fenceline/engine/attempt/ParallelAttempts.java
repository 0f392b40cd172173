package dev.fenceline.engine.attempt;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts the votes on parallel attempts. The home's vote binds the decision to the attempt: the
 * votes may then prove a commit that the home has not seen, so only they can end the attempt. A
 * participant acts on them too, but keeps its own vote until the home has a verdict.
 */
public final class ParallelAttempts {
  /** A vote that precedes this group's own is kept this long. */
  private static final long EARLY_VOTE_LIFETIME_MS = 1_000;

  /** A verdict that a forwarded vote has completed. */
  public record Settled(ParsedAttempt attempt, Verdict verdict, boolean isContended) {}

  private final GroupState state;
  private final Settlements settlements;
  private final CandidateVoter voter;

  public ParallelAttempts(GroupState state, Settlements settlements) {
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
    state.authorizer.checkVotingGroups(attempt);
    Vote vote = voter.castVote(attempt, decisionId, ageProof, parts);
    if (vote.hasDeclined()) {
      state.decisions.recordRelease(attempt, decisionId, vote.getDeclined().toByteArray());
      return Results.encodeVerdict(Results.startVerdict(attempt).setRelease(vote.getDeclined()));
    }
    ReservedAttempt bound =
        Objects.requireNonNull(state.reservations.findAttempt(decisionId, attempt.id()));
    // The date must outlast each participant's reservation, however late the verdict is.
    attempt
        .listVotingFences()
        .forEach(
            fence -> state.retention.recordCommit(fence.getGroup(), attempt.getRetentionDate()));
    Verdict verdict = countOwnVote(bound, vote);
    return verdict == null ? bound.vote() : Results.encodeVerdict(verdict.toBuilder());
  }

  /** Counts this group's new vote and those that preceded it, and returns the verdict, if any. */
  @Nullable Verdict countOwnVote(ReservedAttempt reserved, Vote vote) {
    reserved.tally().addVote(state.group, vote);
    for (int group : reserved.tally().listMissingGroups()) {
      ByteString earlyVote =
          state.recentRecords.getValue(createEarlyVoteKey(group, vote.getAttemptId()));
      if (earlyVote != null) {
        tryCountVote(reserved, group, KeySpace.parseRow(Vote.parser(), earlyVote.toByteArray()));
      }
    }
    removeLostVotes(reserved);
    return settleIfDetermined(reserved);
  }

  /**
   * Counts another group's certified vote. In the home, returns the verdict that it completes, if
   * any.
   */
  @Nullable Settled addVote(int group, RowKey decisionId, Vote vote) {
    ReservedAttempt reserved = state.reservations.findAttempt(decisionId, vote.getAttemptId());
    if (reserved == null) {
      if (state.recentRecords.hasRoom(ExpiringRecords.NO_OWNER)) {
        state.recentRecords.addRecord(
            createEarlyVoteKey(group, vote.getAttemptId()),
            vote.toByteString(),
            state.clock.getNowMs() + EARLY_VOTE_LIFETIME_MS,
            ExpiringRecords.NO_OWNER);
      }
      return null;
    }
    boolean hasClaim = state.claims.hasClaim(reserved.decisionId());
    Verdict verdict = tryCountVote(reserved, group, vote) ? settleIfDetermined(reserved) : null;
    return verdict == null || !isHome(reserved)
        ? null
        : new Settled(reserved.attempt(), verdict, hasClaim || verdict.hasRelease());
  }

  /**
   * A group also declines an attempt that it has forgotten, and only the home can rule that out.
   */
  private boolean tryCountVote(ReservedAttempt reserved, int group, Vote vote) {
    return (isHome(reserved) || (!vote.hasDeclined() && reserved.hasReservedPart()))
        && reserved.tally().addVote(group, vote);
  }

  private boolean isHome(ReservedAttempt reserved) {
    return reserved.attempt().homeGroup() == state.group;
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
          ReasonCode.REQUEST_LACKS_VOTES,
          bound.tally().listMissingGroups());
    }
    return Results.encodeVerdict(verdict.toBuilder());
  }

  /**
   * Forgets the counted votes that a restore has discarded or excluded, unless this group has acted
   * on them.
   */
  public void removeLostVotes() {
    state.reservations.listAttempts().stream()
        .filter(reserved -> reserved.tally().deriveVerdict() == null)
        .forEach(this::removeLostVotes);
  }

  private void removeLostVotes(ReservedAttempt reserved) {
    for (GroupFence fence : reserved.attempt().attempt().getFencesList()) {
      Vote vote = reserved.tally().findGroupVote(fence.getGroup());
      if (vote != null
          && (state.restores.isVoid(fence.getGroup(), fence.getEpoch(), vote.getSequence())
              || (state.rules.endsAttemptsOfExcludedGroups()
                  && state.authorizer.isExcluded(fence.getGroup())))) {
        reserved.tally().removeVote(fence.getGroup());
        state.reservations.markChanged(reserved);
      }
    }
  }

  /** Counts each excluded group without a vote as having declined, and returns any verdict. */
  public @Nullable Verdict declineExcludedGroups(ReservedAttempt bound) {
    for (int group : bound.tally().listMissingGroups()) {
      if (state.authorizer.isExcluded(group)) {
        Release release =
            Results.createRelease(
                state.rules,
                ReleaseReason.INVALID_ATTEMPT,
                Reason.create(ReasonCode.GROUP_EXCLUDED, group));
        bound
            .tally()
            .addVote(
                group,
                Vote.newBuilder().setAttemptId(bound.attempt().id()).setDeclined(release).build());
      }
    }
    return settleIfDetermined(bound);
  }

  /** Records a commit whose votes a restore has lost. Returns null unless its attempt is bound. */
  public @Nullable Verdict completeAttempt(WinnerPart commit) {
    ReservedAttempt bound = state.reservations.findBoundAttempt(commit.getDecision());
    int index = bound == null ? -1 : bound.attempt().branchIds().indexOf(commit.getBranchId());
    if (bound == null || index < 0 || commit.getCommitTimestamp() < bound.proposedTimestamp()) {
      return null;
    }
    Verdict verdict =
        Results.startVerdict(bound.attempt())
            .setOutcome(bound.tally().createCommit(index, commit.getCommitTimestamp()))
            .build();
    recordVerdict(bound, verdict);
    return verdict;
  }

  /** Lists the commits that this participant has derived for attempts that name {@code group}. */
  public List<WinnerPart> listVotedCommits(int group) {
    List<WinnerPart> commits = new ArrayList<>();
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      Verdict verdict =
          reserved.attempt().findFence(group) == null ? null : reserved.tally().deriveVerdict();
      if (verdict != null && verdict.getOutcome().getKind() == OutcomeKind.COMMITTED) {
        commits.add(Restores.describeCommit(verdict));
      }
    }
    return commits;
  }

  /** Ends the attempts of a restored group whose lost outcomes the operator has imported. */
  public void settleImportedOutcomes() {
    for (ReservedAttempt bound : state.reservations.listAttemptsOfHome(state.group)) {
      RowKey decisionId = bound.decisionId();
      DecisionRow row = state.decisions.getRow(decisionId);
      if (DecisionIndex.isDecided(row)) {
        settlements.applyOutcome(
            decisionId, settlements.identifyAttempt(decisionId, row.getOutcome()));
      }
    }
  }

  private @Nullable Verdict settleIfDetermined(ReservedAttempt reserved) {
    Verdict verdict = reserved.tally().deriveVerdict(state.rules.hasReasonCodes());
    if (verdict == null) {
      state.reservations.markChanged(reserved);
    } else if (isHome(reserved)) {
      recordVerdict(reserved, verdict);
      if (verdict.hasOutcome() && state.rules.reportsCommonRetention()) {
        // A late verdict extends the retention only in the groups that learn it late.
        state.decisions.limitGuaranteedLeaseEnd(reserved.decisionId(), verdict.getLastLeaseEnd());
      }
    } else {
      applyVerdict(reserved, verdict);
      state.reservations.addReservation(reserved.withoutParts(state.clock));
    }
    return verdict;
  }

  private void applyVerdict(ReservedAttempt reserved, Verdict verdict) {
    if (verdict.hasOutcome()) {
      settlements.retainWinner(reserved.decisionId(), verdict);
      settlements.applyOutcome(reserved.decisionId(), verdict.getOutcome());
    } else {
      settlements.releaseAttempt(reserved.decisionId(), verdict);
    }
  }

  public void recordVerdict(ReservedAttempt bound, Verdict verdict) {
    RowKey decisionId = bound.decisionId();
    if (verdict.hasOutcome()) {
      DecisionOutcome outcome = verdict.getOutcome();
      state.decisions.retainCommit(decisionId, verdict);
      state.decisions.recordOutcome(decisionId, outcome.toByteArray());
      state.committedDecisionCount += outcome.getKind() == OutcomeKind.COMMITTED ? 1 : 0;
    } else if (!state.retention.isPruned(bound.attempt().getRetentionDate())) {
      state.decisions.recordRelease(
          bound.attempt(), decisionId, verdict.getRelease().toByteArray());
    }
    applyVerdict(bound, verdict);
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
