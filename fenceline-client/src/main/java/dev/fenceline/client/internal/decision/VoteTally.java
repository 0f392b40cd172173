package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.batch.ImpliedRelease;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The participants' certified votes on one attempt. */
final class VoteTally {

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
    return ImpliedRelease.findVote(votes, 0, CandidateStatus.INFEASIBLE) >= 0;
  }

  /** Returns null if the home group may reach an outcome from these votes. */
  @Nullable ImpliedRelease findImpliedRelease(int candidateCount, boolean isLast) {
    return ImpliedRelease.findRelease(votes, candidateCount, isLast);
  }
}
