package dev.fenceline.protocol.batch;

import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The votes on one parallel attempt, and the verdict that follows from them. */
public final class VoteTally {
  private final ParsedAttempt attempt;
  private final Map<Integer, Vote> votes = new TreeMap<>();

  public VoteTally(ParsedAttempt attempt) {
    this.attempt = attempt;
  }

  /** Adds a vote whose certificate the caller has verified. A group's first vote counts. */
  public void addVote(int group, Vote vote) {
    votes.putIfAbsent(group, vote);
  }

  public boolean hasVote(int group) {
    return votes.containsKey(group);
  }

  public void addCertificate(CertificateVerifier.CertifiedResult certified)
      throws InvalidCertificateException {
    int group = certified.receipt().getGroup();
    Vote vote = certified.result().getVote();
    if (!vote.getAttemptId().equals(attempt.id()) || attempt.findFence(group) == null) {
      throw new InvalidCertificateException("group=" + group + " gave no vote on this attempt");
    }
    addVote(group, vote);
  }

  /** Returns null if a vote is missing. An outcome lacks its epoch and its sequence. */
  public Verdict.@Nullable Builder computeVerdict() {
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setDecision(attempt.attempt().getDecision())
            .setAttemptId(attempt.id());
    long timestamp = 0;
    for (Vote vote : votes.values()) {
      if (vote.hasDeclined()) {
        return verdict.setRelease(vote.getDeclined());
      }
      timestamp = Math.max(timestamp, vote.getProposedTimestamp());
    }
    if (votes.size() < attempt.attempt().getFencesCount()) {
      return null;
    }
    DecisionOutcome.Builder outcome = DecisionOutcome.newBuilder().setAttemptId(attempt.id());
    List<EffectFailure> failures = new ArrayList<>();
    for (int index = 0; index < attempt.branchIds().size(); index++) {
      CandidateVote infeasible = findCandidateVote(index, CandidateStatus.INFEASIBLE);
      if (infeasible != null) {
        failures.add(infeasible.getFailure());
      } else if (findCandidateVote(index, CandidateStatus.BLOCKED) != null) {
        return verdict.setRelease(
            Release.newBuilder()
                .setReason(ReleaseReason.CONTENDED)
                .setTimestamp(timestamp)
                .addAllFailures(failures));
      } else {
        return verdict.setOutcome(
            outcome
                .setKind(OutcomeKind.COMMITTED)
                .setBranchId(attempt.branchIds().get(index))
                .setCandidateIndex(index)
                .setBranch(attempt.attempt().getCandidates(index))
                .setCommitTimestamp(timestamp));
      }
    }
    return attempt.attempt().getIsLast()
        ? verdict.setOutcome(outcome.setKind(OutcomeKind.REJECTED).addAllFailures(failures))
        : verdict.setRelease(
            Release.newBuilder()
                .setReason(ReleaseReason.CANDIDATES_EXHAUSTED)
                .addAllFailures(failures));
  }

  private @Nullable CandidateVote findCandidateVote(int index, CandidateStatus status) {
    for (Vote vote : votes.values()) {
      if (vote.getCandidates(index).getStatus() == status) {
        return vote.getCandidates(index);
      }
    }
    return null;
  }
}
