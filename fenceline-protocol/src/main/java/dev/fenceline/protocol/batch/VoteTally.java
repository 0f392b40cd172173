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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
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
  private final IntFunction<ByteString> branchIdSource;

  /** The groups that the attempt asks, in the order of its fences, and each one's vote or null. */
  private final int[] groups;

  private final @Nullable Vote[] votes;

  public VoteTally(Attempt attempt, ByteString attemptId, int homeGroup) {
    this(
        attempt,
        attemptId,
        homeGroup,
        index -> Digests.computeBranchId(attempt.getDecision(), attempt.getCandidates(index)));
  }

  public VoteTally(ParsedAttempt attempt) {
    this(attempt.attempt(), attempt.id(), attempt.homeGroup(), attempt::getBranchId);
  }

  private VoteTally(
      Attempt attempt,
      ByteString attemptId,
      int homeGroup,
      IntFunction<ByteString> branchIdSource) {
    this.attempt = attempt;
    this.attemptId = attemptId;
    this.homeGroup = homeGroup;
    this.branchIdSource = branchIdSource;
    int[] askedGroups = new int[attempt.getFencesCount()];
    int count = 0;
    for (GroupFence fence : attempt.getFencesList()) {
      if (fence.getGroup() == homeGroup || !fence.getIsVoteSkipped()) {
        askedGroups[count++] = fence.getGroup();
      }
    }
    groups = count == askedGroups.length ? askedGroups : Arrays.copyOf(askedGroups, count);
    votes = new Vote[count];
  }

  /** Returns false, and ignores {@code vote}, unless it is a missing vote on this attempt. */
  public boolean addVote(int group, Vote vote) {
    if (!vote.getAttemptId().equals(attemptId) || !isMissing(group)) {
      return false;
    }
    // The home group stores the votes, and the attempt already has the decision.
    votes[findGroupIndex(group)] = vote.toBuilder().clearDecision().build();
    return true;
  }

  /** Requires that {@code group} has a vote. */
  public void removeVote(int group) {
    votes[findGroupIndex(group)] = null;
  }

  /** Returns null unless a vote of {@code group} is added. */
  public @Nullable Vote findGroupVote(int group) {
    int index = findGroupIndex(group);
    return index < 0 ? null : votes[index];
  }

  /** Returns a copy of the added votes, by group. */
  public SortedMap<Integer, Vote> getVotes() {
    SortedMap<Integer, Vote> votesByGroup = new TreeMap<>();
    for (int index = 0; index < groups.length; index++) {
      if (votes[index] != null) {
        votesByGroup.put(groups[index], votes[index]);
      }
    }
    return votesByGroup;
  }

  /** Lists the groups that the attempt asks and whose votes are not added. */
  public List<Integer> listMissingGroups() {
    List<Integer> missingGroups = new ArrayList<>(groups.length);
    for (int group : groups) {
      if (isMissing(group)) {
        missingGroups.add(group);
      }
    }
    return missingGroups;
  }

  /** Reads the memory that {@link #deriveVerdict} needs, and returns a meaningless sum of it. */
  public long prefetchVotes() {
    long sum =
        (long) attempt.getCandidates(0).getParts(0).getGroup() + attempt.getFences(0).getGroup();
    for (Vote vote : votes) {
      sum += vote == null ? 0 : getCandidateVote(vote, 0).getStatusValue();
    }
    return sum;
  }

  private boolean isMissing(int group) {
    int index = findGroupIndex(group);
    return index >= 0 && votes[index] == null;
  }

  private int findGroupIndex(int group) {
    int index = groups.length - 1;
    while (index >= 0 && groups[index] != group) {
      index--;
    }
    return index;
  }

  /** Returns null if the verdict depends on a missing vote. */
  public @Nullable Verdict deriveVerdict() {
    return deriveVerdict(/* hasReasonCodes= */ true);
  }

  /** Derives the verdict in the encoding of a block's rules. */
  public @Nullable Verdict deriveVerdict(boolean hasReasonCodes) {
    Vote homeVote = findGroupVote(homeGroup);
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
        .setBranchId(branchIdSource.apply(index))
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
    return Objects.requireNonNullElse(findGroupVote(group), Vote.getDefaultInstance());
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
