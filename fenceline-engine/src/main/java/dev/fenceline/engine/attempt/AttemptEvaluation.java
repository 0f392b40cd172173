package dev.fenceline.engine.attempt;

import dev.fenceline.engine.admission.Claims;
import dev.fenceline.engine.block.EncodedVerdict;
import dev.fenceline.engine.block.MessageWriter;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Judges one attempt's candidates in rank order in the home group, and commits the winner. */
final class AttemptEvaluation {
  private final GroupState state;
  private final MessageWriter writer;
  private final ParsedAttempt attempt;
  private final RowKey decisionId;
  private final Map<Integer, Vote> votes;
  private final Certificate ageProof;
  private final long age;
  private final List<EffectFailure> failures = new ArrayList<>();

  /** Throws if a certificate of the request is invalid. */
  AttemptEvaluation(
      GroupState state, MessageWriter writer, ParsedBatch.ParsedRequest request, RowKey decisionId)
      throws RefusalException {
    this.state = state;
    this.writer = writer;
    this.attempt = Objects.requireNonNull(request.attempt());
    this.decisionId = decisionId;
    this.votes = verifyVotes(state, request.getVotes(), attempt);
    this.ageProof = request.getAgeProof();
    this.age = state.claims.determineAge(attempt, decisionId, ageProof, state.budget);
  }

  /** Returns an outcome or a release. Throws, with nothing committed, if the attempt is invalid. */
  EncodedVerdict judgeAttempt(byte[][] parts) throws RefusalException {
    for (int index = 0; index < parts.length; index++) {
      EffectFailure failure = findRemoteFailure(index);
      if (failure != null) {
        failures.add(failure);
        continue;
      }
      EncodedVerdict verdict = judgeCandidate(index, parts[index]);
      if (verdict != null) {
        return verdict;
      }
    }
    if (!attempt.attempt().getIsLast()) {
      state.claims.invalidateClaim(decisionId);
      return createRelease(Results.createRelease(ReleaseReason.CANDIDATES_EXHAUSTED));
    }
    finishOutcome(startOutcome(OutcomeKind.REJECTED));
    failures.forEach(
        failure -> writer.putBytes(DecisionOutcome.FAILURES_FIELD_NUMBER, failure.toByteArray()));
    return new EncodedVerdict(true, writer.takeMessage());
  }

  /** Returns null, and records the failure, if the home part is infeasible. */
  private @Nullable EncodedVerdict judgeCandidate(int index, byte @Nullable [] partBytes)
      throws RefusalException {
    int coordinator = attempt.getCoordinator();
    ResolvedPart part = null;
    boolean isBlockedHere = false;
    if (partBytes != null) {
      part = state.resources.resolvePart(attempt, partBytes);
      CandidateVote own = CandidateVoter.assessPart(state, attempt, part, decisionId, age);
      if (own.getStatus() == CandidateStatus.INFEASIBLE) {
        failures.add(own.getFailure());
        return null;
      }
      isBlockedHere = own.getStatus() == CandidateStatus.BLOCKED;
    }
    Release release = findRemoteRelease(index, isBlockedHere);
    if (release != null && release.getReason() == ReleaseReason.CONTENDED) {
      long provenAge = issueAge();
      boolean isInDoubt =
          isRemotelyBlockedInDoubt(index)
              || (part != null
                  && isBlockedHere
                  && state.admission.isBlockedInDoubt(part, decisionId));
      if (isInDoubt || state.claims.isBlockedInDoubt(ageProof)) {
        state.claims.removeClaim(decisionId);
      } else if (part != null && (isBlockedHere || age != Claims.NO_AGE)) {
        state.claims.putClaim(attempt.attempt(), decisionId, part, provenAge);
      }
      return createRelease(
          release.toBuilder().setTimestamp(provenAge).setIsBlockedInDoubt(isInDoubt).build());
    } else if (release != null) {
      return createRelease(release);
    } else if (part != null
        && part.touchesReservedResource()
        && !state.quotas.hasRoomForCommit(coordinator, Quotas.computeCost(part))) {
      return createRelease(state.quotas.createRelease(coordinator));
    } else if (state.clock.getNextCommitTimestamp() > findTimestampLimit(index)) {
      return createRelease(
          Release.newBuilder()
              .setReason(ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED)
              .setTimestamp(state.clock.getTimestamp())
              .build());
    }
    return commitCandidate(index, part);
  }

  private boolean isRemotelyBlockedInDoubt(int index) {
    return state.rules.detectsReservationsInDoubt()
        && votes.values().stream().anyMatch(vote -> VoteTally.isBlockedInDoubt(vote, index));
  }

  private long issueAge() {
    return age == Claims.NO_AGE ? state.clock.issueTimestamp() : age;
  }

  private @Nullable EffectFailure findRemoteFailure(int index) {
    for (PartReference reference : attempt.listPartsIfRemote(index)) {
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
    for (PartReference reference : attempt.listPartsIfRemote(index)) {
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
      return Results.createRelease(ReleaseReason.CONTENDED);
    }
    if (missingGroup >= 0) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.CANDIDATE_LACKS_VOTE, index, missingGroup);
    }
    return null;
  }

  /** Returns the highest commit timestamp that the votes of a candidate's groups allow. */
  private long findTimestampLimit(int index) {
    long limit = Long.MAX_VALUE;
    for (PartReference reference : attempt.listPartsIfRemote(index)) {
      Vote vote = votes.get(reference.getGroup());
      if (vote != null) {
        limit = Math.min(limit, attempt.computeTimestampLimit(vote.getProposedTimestamp()));
      }
    }
    return limit;
  }

  private EncodedVerdict commitCandidate(int index, @Nullable ResolvedPart part) {
    long timestamp = state.clock.issueCommitTimestamp();
    long lastLeaseEnd = part == null ? 0 : part.findLastLeaseEnd();
    boolean hasVersion3Vote = false;

    for (PartReference reference : attempt.listPartsIfRemote(index)) {
      if (reference.getGroup() != state.group) {
        state.retention.recordCommit(reference.getGroup(), attempt.getRetentionDate());
        CandidateVote vote = findCandidateVote(reference.getGroup(), index);
        hasVersion3Vote |= !vote.hasLastLeaseEnd();
        lastLeaseEnd =
            Math.max(
                lastLeaseEnd,
                vote.hasLastLeaseEnd()
                    ? vote.getLastLeaseEnd()
                    : RetentionPolicy.UNKNOWN_LEASE_END);
      }
    }
    state.decisions.retainCommit(decisionId, lastLeaseEnd);
    if (hasVersion3Vote && state.rules.reportsCommonRetention()) {
      state.decisions.limitGuaranteedLeaseEnd(decisionId, 0);
    }
    if (part != null) {
      Commit commit = Commit.createWinner(attempt, decisionId, index, timestamp, part);
      commit.isHome = true;
      commit.admittedTimestamp = commit.timestamp;
      LeaseOrigins.assignOrigins(state, attempt, commit);
      state.commitOrder.addCommit(commit);
    }
    state.committedDecisionCount++;
    finishOutcome(
        startOutcome(OutcomeKind.COMMITTED)
            .putBytes(DecisionOutcome.BRANCH_ID_FIELD_NUMBER, attempt.getBranchId(index))
            .putNumber(DecisionOutcome.CANDIDATE_INDEX_FIELD_NUMBER, index)
            .putBytes(DecisionOutcome.BRANCH_FIELD_NUMBER, attempt.getSerializedCandidate(index))
            .putNumber(DecisionOutcome.COMMIT_TIMESTAMP_FIELD_NUMBER, timestamp));

    return new EncodedVerdict(true, writer.takeMessage());
  }

  private MessageWriter startOutcome(OutcomeKind kind) {
    return writer
        .putNumber(DecisionOutcome.KIND_FIELD_NUMBER, kind.getNumber())
        .putBytes(DecisionOutcome.ATTEMPT_ID_FIELD_NUMBER, attempt.id());
  }

  private void finishOutcome(MessageWriter outcome) {
    outcome
        .putNumber(DecisionOutcome.EPOCH_FIELD_NUMBER, state.epoch)
        .putNumber(DecisionOutcome.SEQUENCE_FIELD_NUMBER, state.sequence);
  }

  private EncodedVerdict createRelease(Release release) {
    return EncodedVerdict.fromRelease(release.toBuilder().addAllFailures(failures).build());
  }

  /** Returns the default instance if {@code group} has not evaluated the candidate. */
  private CandidateVote findCandidateVote(int group, int index) {
    Vote vote = votes.get(group);
    return vote == null || index >= vote.getCandidatesCount()
        ? CandidateVote.getDefaultInstance()
        : vote.getCandidates(index);
  }

  /** Returns the votes of {@code certificates} by group, and throws if one is invalid. */
  static Map<Integer, Vote> verifyVotes(
      GroupState state, List<Certificate> certificates, ParsedAttempt attempt)
      throws RefusalException {
    Map<Integer, Vote> votes = new HashMap<>();
    for (Certificate certificate : certificates) {
      CertificateVerifier.CertifiedResult certified =
          state.budget.verifyCertificate(state.authorizer, ReasonCode.FIELD_VOTE, certificate);
      int group = certified.receipt().getGroup();
      Vote vote = certified.result().getVote();
      if (!vote.getAttemptId().equals(attempt.id()) || votes.put(group, vote) != null) {
        throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.VOTE_UNEXPECTED, group);
      }
      state.clock.observeTimestamp(vote.getProposedTimestamp());
    }
    return votes;
  }
}
