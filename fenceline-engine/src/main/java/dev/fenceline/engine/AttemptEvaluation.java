package dev.fenceline.engine;

import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Judges one attempt's candidates in rank order in the home group, and commits the winner. */
final class AttemptEvaluation {
  private final GroupState state;
  private final ParsedAttempt attempt;
  private final RowKey decisionId;
  private final Map<Integer, Vote> votes;
  private final long age;
  private final List<EffectFailure> failures = new ArrayList<>();

  /** Throws if a certificate of the request is invalid. */
  AttemptEvaluation(
      GroupState state, CommitRequest request, ParsedAttempt attempt, RowKey decisionId)
      throws RefusalException {
    this.state = state;
    this.attempt = attempt;
    this.decisionId = decisionId;
    this.votes = request.getVotesCount() == 0 ? Map.of() : verifyVotes(state, request, attempt);
    this.age =
        state.claims.determineAge(
            attempt.attempt().getDecision(), decisionId, request.getAgeProof());
  }

  /** Sets an outcome or a release. Throws, with nothing committed, if the attempt is invalid. */
  void decideVerdict(byte[][] parts, Verdict.Builder verdict) throws RefusalException {
    for (int index = 0; index < parts.length; index++) {
      EffectFailure failure = findRemoteFailure(index);
      if (failure == null) {
        failure = judgeCandidate(index, parts[index], verdict);
      }
      if (failure == null) {
        return;
      }
      failures.add(failure);
    }
    if (attempt.attempt().getIsLast()) {
      verdict.setOutcome(startOutcome(OutcomeKind.REJECTED).addAllFailures(failures));
    } else {
      state.claims.invalidateClaim(decisionId);
      setRelease(verdict, Results.createRelease(ReleaseReason.CANDIDATES_EXHAUSTED, ""));
    }
  }

  /** Returns the failure of the home part, or else sets the verdict. */
  private @Nullable EffectFailure judgeCandidate(
      int index, byte @Nullable [] partBytes, Verdict.Builder verdict) throws RefusalException {
    int coordinator = attempt.attempt().getCoordinator();
    ResolvedPart part = null;
    boolean isBlockedHere = false;
    if (partBytes != null) {
      part = state.resources.resolvePart(Principal.ofCoordinator(coordinator), partBytes);
      CandidateVote own = state.admission.assessPart(part, decisionId, coordinator, age);
      if (own.getStatus() == CandidateStatus.INFEASIBLE) {
        return own.getFailure();
      }
      isBlockedHere = own.getStatus() == CandidateStatus.BLOCKED;
    }
    Release release = findRemoteRelease(index, isBlockedHere);
    if (release != null && release.getReason() == ReleaseReason.CONTENDED) {
      long provenAge = age == Claims.NO_AGE ? state.clock.issueTimestamp() : age;
      if (part != null && (isBlockedHere || age != Claims.NO_AGE)) {
        state.claims.putClaim(attempt.attempt(), decisionId, part, provenAge);
      }
      setRelease(verdict, release.toBuilder().setTimestamp(provenAge).build());
    } else if (release != null) {
      setRelease(verdict, release);
    } else if (part != null
        && part.touchesReservedResource()
        && !state.quotas.hasRoom(coordinator, Quotas.computeCost(part))) {
      setRelease(verdict, state.quotas.createRelease(coordinator));
    } else if (state.clock.getNextCommitTimestamp() > findTimestampLimit(index)) {
      setRelease(
          verdict,
          Release.newBuilder()
              .setReason(ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED)
              .setTimestamp(state.clock.getTimestamp())
              .build());
    } else {
      verdict.setOutcome(commitCandidate(index, part));
    }
    return null;
  }

  private @Nullable EffectFailure findRemoteFailure(int index) {
    for (PartReference reference : listParts(index)) {
      CandidateVote vote = findCandidateVote(reference.getGroup(), index);
      if (vote.getStatus() == CandidateStatus.INFEASIBLE) {
        return vote.getFailure();
      }
    }
    return null;
  }

  /** Returns why a candidate that is not infeasible cannot commit, or null if it can. */
  private @Nullable Release findRemoteRelease(int index, boolean isBlockedHere)
      throws RefusalException {
    boolean isBlocked = isBlockedHere;
    int missingGroup = -1;
    for (PartReference reference : listParts(index)) {
      int group = reference.getGroup();
      Vote vote = votes.get(group);
      if (vote != null && vote.hasDeclined()) {
        return vote.getDeclined();
      }
      CandidateStatus status = findCandidateVote(group, index).getStatus();
      isBlocked |= status == CandidateStatus.BLOCKED;
      if (group != state.group && status != CandidateStatus.RESERVED) {
        missingGroup = group;
      }
    }
    if (isBlocked) {
      return Results.createRelease(ReleaseReason.CONTENDED, "");
    }
    if (missingGroup >= 0) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          "the candidate at index " + index + " lacks the vote of group=" + missingGroup);
    }
    return null;
  }

  /** Returns the highest commit timestamp that the votes of a candidate's groups allow. */
  private long findTimestampLimit(int index) {
    long limit = Long.MAX_VALUE;
    for (PartReference reference : listParts(index)) {
      Vote vote = votes.get(reference.getGroup());
      if (vote != null) {
        limit = Math.min(limit, attempt.computeTimestampLimit(vote.getProposedTimestamp()));
      }
    }
    return limit;
  }

  private DecisionOutcome commitCandidate(int index, @Nullable ResolvedPart part) {
    DecisionOutcome outcome =
        startOutcome(OutcomeKind.COMMITTED)
            .setBranchId(attempt.branchIds().get(index))
            .setCandidateIndex(index)
            .setBranch(attempt.attempt().getCandidates(index))
            .setCommitTimestamp(state.clock.issueCommitTimestamp())
            .build();
    for (PartReference reference : listParts(index)) {
      if (reference.getGroup() != state.group) {
        state.retention.recordCommit(
            reference.getGroup(), attempt.attempt().getDecision().getDate());
      }
    }
    if (part != null) {
      Commit commit = Commit.createWinner(attempt, decisionId, outcome, part);
      commit.isHome = true;
      commit.admittedTimestamp = commit.timestamp;
      state.commitOrder.addCommit(commit);
    }
    state.committedDecisionCount++;
    return outcome;
  }

  private DecisionOutcome.Builder startOutcome(OutcomeKind kind) {
    return DecisionOutcome.newBuilder()
        .setKind(kind)
        .setAttemptId(attempt.id())
        .setEpoch(state.epoch)
        .setSequence(state.sequence);
  }

  private void setRelease(Verdict.Builder verdict, Release release) {
    verdict.setRelease(release.toBuilder().addAllFailures(failures));
  }

  private List<PartReference> listParts(int candidateIndex) {
    return attempt.attempt().getCandidates(candidateIndex).getPartsList();
  }

  /** Returns the default instance if {@code group} has not evaluated the candidate. */
  private CandidateVote findCandidateVote(int group, int index) {
    Vote vote = votes.get(group);
    return vote == null || index >= vote.getCandidatesCount()
        ? CandidateVote.getDefaultInstance()
        : vote.getCandidates(index);
  }

  private static Map<Integer, Vote> verifyVotes(
      GroupState state, CommitRequest request, ParsedAttempt attempt) throws RefusalException {
    Map<Integer, Vote> votes = new HashMap<>();
    for (Certificate certificate : request.getVotesList()) {
      CertificateVerifier.CertifiedResult certified =
          state.authorizer.verifyCertificate("a vote", certificate);
      int group = certified.receipt().getGroup();
      Vote vote = certified.result().getVote();
      if (!vote.getAttemptId().equals(attempt.id()) || votes.put(group, vote) != null) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT,
            "the certificate of group=" + group + " is repeated, or is no vote on this attempt");
      }
      state.clock.observeTimestamp(vote.getProposedTimestamp());
    }
    return votes;
  }
}
