package dev.fenceline.engine.attempt;

import dev.fenceline.engine.admission.Admission;
import dev.fenceline.engine.admission.Claims;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Casts this group's vote on the candidates of an attempt, and reserves those that it admits. */
final class CandidateVoter {
  private final GroupState state;

  CandidateVoter(GroupState state) {
    this.state = state;
  }

  /** Throws, with nothing reserved, if the attempt is invalid. */
  Vote castVote(ParsedAttempt attempt, RowKey decisionId, Certificate ageProof, byte[][] parts)
      throws RefusalException {
    if (state.rules.endsAttemptsOfExcludedGroups()) {
      state.authorizer.checkNoExcludedGroup(attempt);
    }
    long age = state.claims.determineAge(attempt, decisionId, ageProof, state.budget);
    int coordinator = attempt.attempt().getCoordinator();
    DecisionKey decision = attempt.attempt().getDecision();
    Vote.Builder vote = Vote.newBuilder().setDecision(decision).setAttemptId(attempt.id());
    List<@Nullable ResolvedPart> reservedParts = new ArrayList<>(parts.length);
    ResolvedPart firstReserved = null;
    ResolvedPart firstBlocked = null;
    for (byte[] bytes : parts) {
      if (bytes != null && firstBlocked != null) {
        // A rank below a blocked one rarely wins, and its reservation would block others meanwhile.
        vote.addCandidates(Admission.BLOCKED);
        reservedParts.add(null);
        continue;
      }
      ResolvedPart part = bytes == null ? null : state.resources.resolvePart(attempt, bytes);
      CandidateVote candidate =
          part == null
              ? CandidateVote.getDefaultInstance()
              : assessPart(state, attempt, part, decisionId, age);
      boolean isReserved = candidate.getStatus() == CandidateStatus.RESERVED;
      if (state.rules.retainsCommitsByLeaseEnd()
          && !attempt.isCompensation()
          && (part == null ? attempt.homeGroup() == state.group : isReserved)) {
        candidate =
            candidate.toBuilder()
                .setLastLeaseEnd(part == null ? 0 : part.findLastLeaseEnd())
                .build();
      }
      vote.addCandidates(candidate);
      reservedParts.add(isReserved ? part : null);
      if (isReserved && firstReserved == null) {
        firstReserved = part;
      } else if (part != null && candidate.getStatus() == CandidateStatus.BLOCKED) {
        firstBlocked = part;
        vote.setIsBlockedInDoubt(state.admission.isBlockedInDoubt(part, decisionId));
      }
    }
    // Any vote on a parallel attempt can be part of a certificate, so it is kept until the verdict.
    boolean isKept = firstReserved != null || attempt.isParallel();
    if (isKept
        && !state.quotas.hasRoom(
            coordinator, ReservedAttempt.computeCost(attempt, reservedParts))) {
      return vote.clearCandidates().setDeclined(state.quotas.createRelease(coordinator)).build();
    }
    // The highest proposal for a parallel attempt is its commit timestamp, which must be unique.
    long proposal =
        attempt.isParallel() ? state.clock.issueCommitTimestamp() : state.clock.issueTimestamp();
    Vote castVote =
        vote.setProposedTimestamp(proposal)
            .setSequence(attempt.isParallel() ? state.sequence : 0)
            .build();
    if (isKept) {
      state.reservations.addReservation(
          new ReservedAttempt(
              attempt,
              decisionId,
              proposal,
              state.clock.getNowMs(),
              Results.encodeVote(castVote),
              reservedParts,
              new VoteTally(attempt)));
    }
    // A decision that was blocked before also claims what it has reserved. Otherwise two groups
    // could block it in turn forever.
    ResolvedPart claimed =
        firstBlocked != null || age == Claims.NO_AGE ? firstBlocked : firstReserved;
    if (claimed == null) {
      state.claims.invalidateClaim(decisionId);
    } else if (castVote.getIsBlockedInDoubt() || state.claims.isBlockedInDoubt(ageProof)) {
      state.claims.removeClaim(decisionId);
    } else {
      state.claims.putClaim(attempt.attempt(), decisionId, claimed, Math.min(age, proposal));
    }
    return castVote;
  }

  /** Reserves nothing. */
  static CandidateVote assessPart(
      GroupState state, ParsedAttempt attempt, ResolvedPart part, RowKey decisionId, long age)
      throws RefusalException {
    CandidateVote mismatch = LeaseOrigins.findMismatch(state, attempt, part);
    CandidateVote vote =
        mismatch != null
            ? mismatch
            : state.admission.assessPart(part, decisionId, attempt.getCoordinator(), age);
    return vote.hasFailure() && state.rules.hidesConflictsOfOtherTerminals()
        ? hideForeignConflict(vote, part, attempt.attempt().getDecision().getHome())
        : vote;
  }

  /** A failure enters the home's results, whose readers need no grant for another terminal. */
  private static CandidateVote hideForeignConflict(
      CandidateVote vote, ResolvedPart part, String home) {
    String resource = part.effects.get(vote.getFailure().getEffectIndex()).resource.getName();
    if (Names.getTerminal(resource).equals(Names.getTerminal(home))) {
      return vote;
    }
    return vote.toBuilder()
        .setFailure(vote.getFailure().toBuilder().clearConflictingLease().clearBlockedWindow())
        .build();
  }
}
