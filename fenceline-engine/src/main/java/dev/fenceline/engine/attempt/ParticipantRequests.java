package dev.fenceline.engine.attempt;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.Watermark;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Executes the requests for decisions with another home. */
public final class ParticipantRequests {
  private static final int MAX_REMEMBERED_VOTES_PER_COORDINATOR = 1 << 17;

  /** A decision with more reserved effects gets no further attempt, which bounds their union. */
  static final int MAX_EFFECTS_OF_EARLIER_ATTEMPTS = 512;

  private final GroupState state;
  private final CandidateVoter voter;
  private final ParallelAttempts parallelAttempts;

  public ParticipantRequests(GroupState state, ParallelAttempts parallelAttempts) {
    this.parallelAttempts = parallelAttempts;
    this.state = state;
    this.voter = new CandidateVoter(state);
  }

  /** {@code parts} has this group's part of each candidate, if the attempt passes the fence. */
  public ByteString reserveAttempt(
      Principal sender, ReserveRequest request, ParsedAttempt attempt, byte[][] parts)
      throws RefusalException {
    GroupFence fence = checkParticipant(attempt);
    state.authorizer.checkAttemptSender(sender, attempt);
    state.ownership.checkNamedHome(attempt);
    DecisionKey decision = attempt.attempt().getDecision();
    RowKey decisionId = DecisionIds.createDecisionId(attempt);
    ByteString vote = findVote(attempt, decisionId);
    if (vote != null) {
      return vote;
    }
    if (fence.getExpiryMs() <= state.clock.getNowMs()) {
      return Results.encodeDeclinedVote(decision, attempt.id(), Results.EXPIRED);
    }
    // A vote is remembered until the expiry. What cannot be remembered is refused, without a vote.
    state.checkDate(decisionId, attempt.getRetentionDate());
    state.checkExpiryCap(fence);
    if (state.recentRecords.getRecordCount(sender.index())
        >= MAX_REMEMBERED_VOTES_PER_COORDINATOR) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          ReasonCode.TOO_MANY_ATTEMPTS,
          sender,
          MAX_REMEMBERED_VOTES_PER_COORDINATOR);
    }
    if (state.lacksRecordMemory(sender.index())) {
      throw new RefusalException(ErrorCode.RESOURCE_EXHAUSTED, ReasonCode.VOTE_MEMORY_USED, sender);
    }
    vote = decideVote(sender, request, attempt, decisionId, fence, parts);
    state.recentRecords.addRecord(
        new RowKey(attempt.id().toByteArray()), vote, fence.getExpiryMs(), sender.index());
    return vote;
  }

  /**
   * Returns this group's vote on a parallel attempt. Without one, it declines for good or throws.
   */
  public ByteString resolveVote(Principal sender, ParsedAttempt attempt) throws RefusalException {
    checkParticipant(attempt);
    AttemptResolution resolution = new AttemptResolution(state, sender, attempt);
    ByteString vote = findVote(attempt, DecisionIds.createDecisionId(attempt));
    return vote != null
        ? vote
        : Results.encodeDeclinedVote(
            attempt.attempt().getDecision(), attempt.id(), resolution.declineAttempt());
  }

  private GroupFence checkParticipant(ParsedAttempt attempt) throws RefusalException {
    GroupFence fence = attempt.findFence(state.group);
    if (fence == null || attempt.homeGroup() == state.group) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.GROUP_NOT_PARTICIPANT, state.group);
    }
    return fence;
  }

  private @Nullable ByteString findVote(ParsedAttempt attempt, RowKey decisionId) {
    ReservedAttempt reserved = state.reservations.findAttempt(decisionId, attempt.id());
    ByteString vote =
        reserved != null
            ? reserved.vote()
            : state.recentRecords.getValue(new RowKey(attempt.id().toByteArray()));
    return vote == null && attempt.isParallel() && state.decisions.isDeclined(attempt, decisionId)
        ? Results.encodeDeclinedVote(
            attempt.attempt().getDecision(),
            attempt.id(),
            Results.createRelease(ReleaseReason.CANCELLED))
        : vote;
  }

  public ByteString issueWatermark(Principal sender, int homeGroup) throws RefusalException {
    Authorizer.checkRole(
        sender.isReplicaOf(homeGroup), sender, ReasonCode.ACTION_REQUEST_WATERMARK, homeGroup);
    state.budget.checkRoom(sender);
    state.budget.addCost((long) state.reservations.listAttempts().size() * BlockBudget.STEP_COST);
    long settledBeforeDate = state.retention.getPermanentDateFloor();
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      if (reserved.attempt().homeGroup() == homeGroup) {
        settledBeforeDate = Math.min(settledBeforeDate, reserved.attempt().getRetentionDate());
      }
    }
    return Result.newBuilder()
        .setWatermark(
            Watermark.newBuilder().setHomeGroup(homeGroup).setSettledBeforeDate(settledBeforeDate))
        .build()
        .toByteString();
  }

  private ByteString decideVote(
      Principal sender,
      ReserveRequest request,
      ParsedAttempt attempt,
      RowKey decisionId,
      GroupFence fence,
      byte[][] parts) {
    DecisionKey decision = attempt.attempt().getDecision();
    if (state.recentRecords.getValue(decisionId) != null) {
      return Results.encodeDeclinedVote(
          decision, attempt.id(), Results.createSettledRelease(state.rules));
    }
    if (fence.getEpoch() != state.epoch) {
      state.staleEpochCount++;
      return Results.encodeDeclinedVote(
          decision, attempt.id(), Releases.createStaleEpochRelease(state, fence));
    }
    if (!state.budget.hasRoom(sender)) {
      return Results.encodeDeclinedVote(decision, attempt.id(), state.budget.createRelease(sender));
    }
    ReservedDecision reserved = state.reservations.findDecision(decisionId);
    if (reserved != null
        && reserved.effectCount > MAX_EFFECTS_OF_EARLIER_ATTEMPTS
        && state.rules.limitsEffectsOfEarlierAttempts()) {
      return Results.encodeDeclinedVote(
          decision,
          attempt.id(),
          Results.createRelease(
              state.rules,
              ReleaseReason.QUOTA_EXCEEDED,
              Reason.create(ReasonCode.EARLIER_ATTEMPTS_RESERVED, reserved.effectCount)));
    }
    try {
      state.authorizer.checkTimestampProof();
      Vote vote = voter.castVote(attempt, decisionId, request.getAgeProof(), parts);
      if (attempt.isParallel() && !vote.hasDeclined()) {
        ReservedAttempt own =
            Objects.requireNonNull(state.reservations.findAttempt(decisionId, attempt.id()));
        parallelAttempts.countOwnVote(own, vote);
        return own.vote();
      }
      return Results.encodeVote(vote);
    } catch (RefusalException exception) {
      return Results.encodeDeclinedVote(
          decision, attempt.id(), Releases.createInvalidRelease(state, exception));
    }
  }
}
