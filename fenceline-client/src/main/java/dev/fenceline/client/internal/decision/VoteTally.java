package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The participants' certified votes on one attempt. */
final class VoteTally {
  /**
   * The release that the votes imply, whatever the state of the home group.
   *
   * @param certificate for {@code CONTENDED}, a blocked vote, which is a proof of age
   */
  record ImpliedRelease(Release release, Certificate certificate) {}

  final List<Certificate> certificates = new ArrayList<>(2);
  private final List<Vote> votes = new ArrayList<>(2);

  void addVote(Vote vote, Certificate certificate) {
    votes.add(vote);
    certificates.add(certificate);
  }

  boolean hasReservation() {
    return votes.stream()
        .flatMap(vote -> vote.getCandidatesList().stream())
        .anyMatch(candidate -> candidate.getStatus() == CandidateStatus.RESERVED);
  }

  boolean isBestCandidateInfeasible() {
    return findVote(0, CandidateStatus.INFEASIBLE) >= 0;
  }

  /** Returns null if the home group may reach an outcome from these votes. */
  @Nullable ImpliedRelease findImpliedRelease(int candidateCount, boolean isLast) {
    Release.Builder release = Release.newBuilder();
    for (int candidateIndex = 0; candidateIndex < candidateCount; candidateIndex++) {
      int voteIndex = findVote(candidateIndex, CandidateStatus.INFEASIBLE);
      if (voteIndex < 0) {
        voteIndex = findVote(candidateIndex, CandidateStatus.BLOCKED);
        return voteIndex < 0
            ? null
            : new ImpliedRelease(
                release.setReason(ReleaseReason.CONTENDED).build(), certificates.get(voteIndex));
      }
      release.addFailures(votes.get(voteIndex).getCandidates(candidateIndex).getFailure());
    }
    return isLast
        ? null
        : new ImpliedRelease(
            release.setReason(ReleaseReason.CANDIDATES_EXHAUSTED).build(), certificates.get(0));
  }

  /** Returns the index of the first vote that gives a candidate {@code status}, or -1. */
  private int findVote(int candidateIndex, CandidateStatus status) {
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
