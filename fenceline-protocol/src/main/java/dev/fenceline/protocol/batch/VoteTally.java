package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the verdict of a parallel attempt from its votes. The home group, the client and an
 * offline verifier all apply this rule. It is monotonic: once some votes commit a candidate or
 * exclude a commit, every superset of them does the same.
 */
public final class VoteTally {
  private final Attempt attempt;
  private final ByteString attemptId;
  private final int homeGroup;
  private final SortedMap<Integer, Vote> votesByGroup = new TreeMap<>();

  public VoteTally(Attempt attempt, ByteString attemptId, int homeGroup) {
    this.attempt = attempt;
    this.attemptId = attemptId;
    this.homeGroup = homeGroup;
  }

  public VoteTally(ParsedAttempt attempt) {
    this(attempt.attempt(), attempt.id(), attempt.homeGroup());
  }

  /** Returns false, and ignores {@code vote}, unless it is a missing vote on this attempt. */
  public boolean addVote(int group, Vote vote) {
    if (!vote.getAttemptId().equals(attemptId) || !isMissing(group)) {
      return false;
    }
    // The home group stores the votes, and the attempt already has the decision.
    votesByGroup.put(group, vote.toBuilder().clearDecision().build());
    return true;
  }

  /** Returns a view by group, from which the caller may remove votes. */
  public SortedMap<Integer, Vote> getVotes() {
    return votesByGroup;
  }

  /** Lists the groups that the attempt asks and whose votes are not added. */
  public List<Integer> listMissingGroups() {
    List<Integer> groups = new ArrayList<>();
    for (GroupFence fence : attempt.getFencesList()) {
      if (isMissing(fence)) {
        groups.add(fence.getGroup());
      }
    }
    return groups;
  }

  private boolean isMissing(int group) {
    GroupFence fence = ParsedAttempt.findFence(attempt, group);
    return fence != null && isMissing(fence);
  }

  private boolean isMissing(GroupFence fence) {
    return (fence.getGroup() == homeGroup || !fence.getIsVoteSkipped())
        && !votesByGroup.containsKey(fence.getGroup());
  }

  /** Returns null if the verdict depends on a missing vote. */
  public @Nullable Verdict deriveVerdict() {
    return deriveVerdict(/* hasReasonCodes= */ true);
  }

  /** Derives the verdict in the encoding of a block's rules. */
  public @Nullable Verdict deriveVerdict(boolean hasReasonCodes) {
    Vote homeVote = votesByGroup.get(homeGroup);
    if (homeVote == null) {
      return null;
    }
    Verdict.Builder verdict =
        Verdict.newBuilder().setDecision(attempt.getDecision()).setAttemptId(attemptId);
    List<EffectFailure> failures = listLeadingFailures();
    int index = failures.size();
    if (index == attempt.getCandidatesCount()) {
      return attempt.getIsLast()
          ? verdict.setOutcome(startOutcome(OutcomeKind.REJECTED).addAllFailures(failures)).build()
          : verdict
              .setRelease(startRelease(ReleaseReason.CANDIDATES_EXHAUSTED).addAllFailures(failures))
              .build();
    }
    Candidate candidate = attempt.getCandidates(index);
    long timestamp = homeVote.getProposedTimestamp();
    for (PartReference part : candidate.getPartsList()) {
      if (isMissing(part.getGroup())) {
        return null;
      }
      timestamp = Math.max(timestamp, getVote(part.getGroup()).getProposedTimestamp());
    }
    Release.Builder release = findRelease(index, timestamp, hasReasonCodes);
    if (release != null) {
      return verdict.setRelease(release.addAllFailures(failures)).build();
    }
    findLastLeaseEnd(index).ifPresent(verdict::setLastLeaseEnd);
    return verdict.setOutcome(createCommit(index, timestamp)).build();
  }

  /** Is empty if a group has voted under protocol version 3, and for a compensation. */
  private OptionalLong findLastLeaseEnd(int index) {
    boolean isReported = getCandidateVote(getVote(homeGroup), index).hasLastLeaseEnd();
    long lastLeaseEnd = 0;
    for (PartReference part : attempt.getCandidates(index).getPartsList()) {
      CandidateVote vote = getCandidateVote(getVote(part.getGroup()), index);
      isReported &= vote.hasLastLeaseEnd();
      lastLeaseEnd = Math.max(lastLeaseEnd, vote.getLastLeaseEnd());
    }
    return isReported ? OptionalLong.of(lastLeaseEnd) : OptionalLong.empty();
  }

  /** Returns the outcome that commits the candidate at {@code index}. It needs the home's vote. */
  public DecisionOutcome createCommit(int index, long timestamp) {
    Candidate candidate = attempt.getCandidates(index);
    return startOutcome(OutcomeKind.COMMITTED)
        .setBranchId(Digests.computeBranchId(attempt.getDecision(), candidate))
        .setCandidateIndex(index)
        .setBranch(candidate)
        .setCommitTimestamp(timestamp)
        .build();
  }

  /** Lists a failure for each candidate above the first that no vote finds infeasible. */
  public List<EffectFailure> listLeadingFailures() {
    List<EffectFailure> failures = new ArrayList<>();
    for (int index = 0; index < attempt.getCandidatesCount(); index++) {
      Vote vote = findVote(index, CandidateStatus.INFEASIBLE);
      if (vote == null) {
        break;
      }
      failures.add(vote.getCandidates(index).getFailure());
    }
    return failures;
  }

  /**
   * Returns the first vote of a group of the candidate at {@code index} that gives it {@code
   * status}.
   */
  public @Nullable Vote findVote(int index, CandidateStatus status) {
    for (PartReference part : attempt.getCandidates(index).getPartsList()) {
      Vote vote = getVote(part.getGroup());
      if (getStatus(vote, index) == status) {
        return vote;
      }
    }
    return null;
  }

  /** Returns null unless a vote blocks the candidate at {@code index}. */
  public Release.@Nullable Builder findContendedRelease(int index) {
    Vote blocked = findVote(index, CandidateStatus.BLOCKED);
    for (PartReference part : attempt.getCandidates(index).getPartsList()) {
      Vote vote = getVote(part.getGroup());
      blocked = isBlockedInDoubt(vote, index) ? vote : blocked;
    }
    return blocked == null
        ? null
        : startRelease(ReleaseReason.CONTENDED)
            .setTimestamp(blocked.getProposedTimestamp())
            .setIsBlockedInDoubt(blocked.getIsBlockedInDoubt());
  }

  public static boolean isBlockedInDoubt(Vote vote, int index) {
    return vote.getIsBlockedInDoubt() && getStatus(vote, index) == CandidateStatus.BLOCKED;
  }

  /** Returns why the candidate at {@code index} cannot commit with {@code timestamp}, or null. */
  private Release.@Nullable Builder findRelease(int index, long timestamp, boolean hasReasonCodes) {
    Release.Builder contended = findContendedRelease(index);
    if (contended != null) {
      return contended;
    }
    long lowestProposal = timestamp;
    for (PartReference part : attempt.getCandidates(index).getPartsList()) {
      Vote vote = getVote(part.getGroup());
      if (vote.hasDeclined()) {
        return vote.getDeclined().toBuilder();
      }
      if (getStatus(vote, index) != CandidateStatus.RESERVED) {
        return Reason.create(ReasonCode.CANDIDATE_LACKS_VOTE, index, part.getGroup())
            .toRelease(ReleaseReason.INVALID_ATTEMPT, hasReasonCodes)
            .toBuilder();
      }
      lowestProposal = Math.min(lowestProposal, vote.getProposedTimestamp());
    }
    return timestamp > ParsedAttempt.computeTimestampLimit(attempt, lowestProposal)
        ? startRelease(ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED).setTimestamp(timestamp)
        : null;
  }

  private DecisionOutcome.Builder startOutcome(OutcomeKind kind) {
    return DecisionOutcome.newBuilder()
        .setKind(kind)
        .setAttemptId(attemptId)
        .setEpoch(Objects.requireNonNull(ParsedAttempt.findFence(attempt, homeGroup)).getEpoch())
        .setSequence(getVote(homeGroup).getSequence())
        .setIsVoted(true);
  }

  private static Release.Builder startRelease(ReleaseReason reason) {
    return Release.newBuilder().setReason(reason);
  }

  private Vote getVote(int group) {
    return votesByGroup.getOrDefault(group, Vote.getDefaultInstance());
  }

  private static CandidateStatus getStatus(Vote vote, int index) {
    return getCandidateVote(vote, index).getStatus();
  }

  private static CandidateVote getCandidateVote(Vote vote, int index) {
    return index < vote.getCandidatesCount()
        ? vote.getCandidates(index)
        : CandidateVote.getDefaultInstance();
  }
}
