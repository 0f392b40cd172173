package dev.fenceline.protocol.batch;

import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The release that follows from all the votes on an attempt, without the state of its home group.
 * If votes are forwarded, the home applies this rule too. A client may therefore act on it although
 * it has signed the Commit: a vote can only change into a declined one, which also implies a
 * release.
 *
 * @param voteIndex for {@code CONTENDED}, the index of a blocked vote, which is a proof of age
 */
public record ImpliedRelease(Release release, int voteIndex) {
  /** Returns null if the home group may reach an outcome from these votes. */
  public static @Nullable ImpliedRelease findRelease(
      List<Vote> votes, int candidateCount, boolean isLast) {
    for (int index = 0; index < votes.size(); index++) {
      if (votes.get(index).hasDeclined()) {
        return new ImpliedRelease(votes.get(index).getDeclined(), index);
      }
    }
    Release.Builder release = Release.newBuilder();
    for (int candidateIndex = 0; candidateIndex < candidateCount; candidateIndex++) {
      int voteIndex = findVote(votes, candidateIndex, CandidateStatus.INFEASIBLE);
      if (voteIndex < 0) {
        voteIndex = findVote(votes, candidateIndex, CandidateStatus.BLOCKED);
        return voteIndex < 0
            ? null
            : new ImpliedRelease(release.setReason(ReleaseReason.CONTENDED).build(), voteIndex);
      }
      release.addFailures(votes.get(voteIndex).getCandidates(candidateIndex).getFailure());
    }
    return isLast
        ? null
        : new ImpliedRelease(release.setReason(ReleaseReason.CANDIDATES_EXHAUSTED).build(), 0);
  }

  /** Returns the index of the first vote that gives a candidate {@code status}, or -1. */
  public static int findVote(List<Vote> votes, int candidateIndex, CandidateStatus status) {
    for (int index = 0; index < votes.size(); index++) {
      Vote vote = votes.get(index);
      if (candidateIndex < vote.getCandidatesCount()
          && vote.getCandidates(candidateIndex).getStatus() == status) {
        return index;
      }
    }
    return -1;
  }
}
