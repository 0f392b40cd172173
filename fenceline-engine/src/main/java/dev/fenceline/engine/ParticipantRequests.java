package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.Watermark;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Executes the requests for decisions with another home. */
final class ParticipantRequests {
  private static final int MAX_REMEMBERED_VOTES_PER_COORDINATOR = 1 << 17;
  private static final int MAX_TOMBSTONES = 1 << 17;

  /** A decision with more reserved effects gets no further attempt, which bounds their union. */
  static final int MAX_EFFECTS_OF_EARLIER_ATTEMPTS = 512;

  private static final Release CANCELLED =
      Results.createRelease(ReleaseReason.CANCELLED, "the home group has settled the attempt");

  private final GroupState state;

  ParticipantRequests(GroupState state) {
    this.state = state;
  }

  /** {@code parts} has this group's part of each candidate, if the attempt passes the fence. */
  ByteString reserveAttempt(
      Principal sender, ReserveRequest request, ParsedAttempt attempt, byte[][] parts)
      throws RefusalException {
    GroupFence fence = attempt.findFence(state.group);
    if (fence == null || attempt.homeGroup() == state.group) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, "group=" + state.group + " is no participant of the attempt");
    }
    state.authorizer.checkAttemptSender(sender, attempt);
    DecisionKey decision = attempt.attempt().getDecision();
    RowKey decisionId = DecisionIndex.createDecisionId(attempt);
    RowKey attemptKey = new RowKey(attempt.id().toByteArray());
    ReservedAttempt reserved = state.reservations.findAttempt(decisionId, attempt.id());
    ByteString vote = reserved != null ? reserved.vote() : state.recentRecords.getValue(attemptKey);
    if (vote != null) {
      return vote;
    }
    if (fence.getExpiryMs() <= state.clock.getNowMs()) {
      return encodeDeclinedVote(decision, attempt.id(), Results.EXPIRED);
    }
    // A vote is remembered until the expiry. What cannot be remembered is refused, without a vote.
    state.retention.checkDate(decision.getDate());
    state.checkExpiryCap(fence);
    if (state.recentRecords.getRecordCount(sender.index())
        >= MAX_REMEMBERED_VOTES_PER_COORDINATOR) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          sender + " has " + MAX_REMEMBERED_VOTES_PER_COORDINATOR + " unexpired attempts");
    }
    if (lacksMemory(sender.index())) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          sender + " has used its share of the memory for votes on unexpired attempts");
    }
    vote = decideVote(sender, request, attempt, decisionId, fence, parts);
    state.recentRecords.addRecord(attemptKey, vote, fence.getExpiryMs(), sender.index());
    return vote;
  }

  void finalizeVerdict(Certificate certificate) throws RefusalException {
    CertificateVerifier.CertifiedResult certified =
        state.authorizer.verifyCertificate("verdict", certificate);
    settleVerdict(certified.receipt(), certified.result().getVerdict());
  }

  void settleVerdict(Receipt receipt, Verdict verdict) throws RefusalException {
    if (!verdict.hasOutcome() && !verdict.hasRelease()) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, "the certificate shows neither an outcome nor a release");
    }
    if (receipt.getGroup() != state.group) {
      RowKey decisionId = DecisionIndex.createDecisionId(verdict.getDecision());
      if (verdict.hasOutcome()) {
        settleDecision(decisionId, identifyAttempt(decisionId, verdict.getOutcome()));
      } else {
        releaseAttempt(decisionId, verdict);
      }
    }
  }

  /** Returns whether the decision's verdict would commit {@code part} from a reservation. */
  boolean hasWinningReservation(RowKey decisionId, WinnerPart part) {
    DecisionOutcome outcome =
        DecisionOutcome.newBuilder()
            .setAttemptId(part.getAttemptId())
            .setBranchId(part.getBranchId())
            .setCommitTimestamp(part.getCommitTimestamp())
            .build();
    ByteString attemptId = identifyAttempt(decisionId, outcome).getAttemptId();
    return state.reservations.findAttempt(decisionId, attemptId) != null;
  }

  ByteString issueWatermark(Principal sender, int homeGroup) throws RefusalException {
    Authorizer.checkRole(
        sender.isReplicaOf(homeGroup), sender, "request the watermark for group=" + homeGroup);
    state.budget.checkRoom(sender);
    state.budget.addCost((long) state.reservations.listAttempts().size() * BlockBudget.STEP_COST);
    long settledBeforeDate = state.retention.getPermanentDateFloor();
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      if (reserved.attempt().homeGroup() == homeGroup) {
        settledBeforeDate =
            Math.min(settledBeforeDate, reserved.attempt().attempt().getDecision().getDate());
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
      return encodeDeclinedVote(decision, attempt.id(), CANCELLED);
    }
    if (fence.getEpoch() != state.epoch) {
      state.staleEpochCount++;
      return encodeDeclinedVote(
          decision, attempt.id(), Results.createStaleEpochRelease(fence, state.epoch));
    }
    if (!state.budget.hasRoom(sender)) {
      return encodeDeclinedVote(decision, attempt.id(), state.budget.createRelease(sender));
    }
    ReservedDecision reserved = state.reservations.findDecision(decisionId);
    if (reserved != null
        && reserved.effectCount > MAX_EFFECTS_OF_EARLIER_ATTEMPTS
        && state.rules.isAtLeast(RulesVersion.V2)) {
      return encodeDeclinedVote(
          decision,
          attempt.id(),
          Results.createRelease(
              ReleaseReason.QUOTA_EXCEEDED,
              "the decision's earlier attempts still reserve "
                  + reserved.effectCount
                  + " effects"));
    }
    try {
      long age = state.claims.determineAge(attempt, decisionId, request.getAgeProof());
      return reserveCandidates(attempt, decisionId, age, parts);
    } catch (RefusalException exception) {
      return encodeDeclinedVote(decision, attempt.id(), Results.createInvalidRelease(exception));
    }
  }

  private ByteString reserveCandidates(
      ParsedAttempt attempt, RowKey decisionId, long age, byte[][] parts) throws RefusalException {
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
      ResolvedPart part =
          bytes == null
              ? null
              : state.resources.resolvePart(Principal.ofCoordinator(coordinator), bytes);
      CandidateVote candidate =
          part == null
              ? CandidateVote.getDefaultInstance()
              : assessPart(attempt, part, decisionId, age);
      vote.addCandidates(candidate);
      boolean isReserved = candidate.getStatus() == CandidateStatus.RESERVED;
      reservedParts.add(isReserved ? part : null);
      if (isReserved && firstReserved == null) {
        firstReserved = part;
      } else if (candidate.getStatus() == CandidateStatus.BLOCKED) {
        firstBlocked = part;
      }
    }
    if (firstReserved != null
        && !state.quotas.hasRoom(
            coordinator, ReservedAttempt.computeCost(attempt, reservedParts))) {
      return encodeDeclinedVote(decision, attempt.id(), state.quotas.createRelease(coordinator));
    }
    long proposal = state.clock.issueTimestamp();
    ByteString encodedVote = Results.encodeVote(vote.setProposedTimestamp(proposal));
    if (firstReserved != null) {
      state.reservations.addReservation(
          new ReservedAttempt(
              attempt, decisionId, proposal, state.clock.getNowMs(), encodedVote, reservedParts));
    }
    // A decision that was blocked before also claims what it has reserved. Otherwise two groups
    // could block it in turn forever.
    ResolvedPart claimed =
        firstBlocked != null || age == Claims.NO_AGE ? firstBlocked : firstReserved;
    if (claimed == null) {
      state.claims.invalidateClaim(decisionId);
    } else {
      state.claims.putClaim(attempt.attempt(), decisionId, claimed, Math.min(age, proposal));
    }
    return encodedVote;
  }

  private CandidateVote assessPart(
      ParsedAttempt attempt, ResolvedPart part, RowKey decisionId, long age)
      throws RefusalException {
    CandidateVote mismatch = LeaseOrigins.findMismatch(state, attempt, part);
    return mismatch != null
        ? mismatch
        : state.admission.assessPart(part, decisionId, attempt.getCoordinator(), age);
  }

  /** Completes an outcome that its restored home has reconstructed, with a matching reservation. */
  private DecisionOutcome identifyAttempt(RowKey decisionId, DecisionOutcome outcome) {
    ReservedDecision decision =
        outcome.getAttemptId().isEmpty() ? state.reservations.findDecision(decisionId) : null;
    if (decision == null) {
      return outcome;
    }
    for (ReservedAttempt reserved : decision.attempts) {
      int index = Restores.findReconstructedWinner(outcome, reserved.attempt());
      // A rival that was reserved after the winner's Finalize has a higher proposal.
      if (index >= 0
          && reserved.parts().get(index) != null
          && reserved.proposedTimestamp() < outcome.getCommitTimestamp()) {
        return outcome.toBuilder()
            .setAttemptId(reserved.attempt().id())
            .setCandidateIndex(index)
            .build();
      }
    }
    return outcome;
  }

  private void settleDecision(RowKey decisionId, DecisionOutcome outcome) throws RefusalException {
    ReservedAttempt winner = state.reservations.findAttempt(decisionId, outcome.getAttemptId());
    if (winner != null && findWinningPart(winner, outcome) != null) {
      state.restores.checkNotSuspended();
    }
    state.clock.observeTimestamp(outcome.getCommitTimestamp());
    state.claims.removeClaim(decisionId);
    List<Resource> releasedResources = state.reservations.removeDecision(decisionId);
    long tombstoneExpiryMs = state.getMaximumExpiryMs();
    if (winner != null && outcome.getKind() == OutcomeKind.COMMITTED) {
      commitWinner(winner, outcome);
      // The common case keeps its tombstone only as long as its vote. A rival attempt that arrives
      // later still is reserved, and then released by its own verdict.
      GroupFence fence = Objects.requireNonNull(winner.attempt().findFence(state.group));
      tombstoneExpiryMs = Math.max(fence.getExpiryMs(), state.clock.getNowMs() + 1);
    }
    drainQueues(releasedResources);
    addTombstone(decisionId, ByteString.EMPTY, tombstoneExpiryMs);
  }

  private static @Nullable ResolvedPart findWinningPart(
      ReservedAttempt winner, DecisionOutcome outcome) {
    int index = outcome.getCandidateIndex();
    return outcome.getKind() == OutcomeKind.COMMITTED && index >= 0 && index < winner.parts().size()
        ? winner.parts().get(index)
        : null;
  }

  private void commitWinner(ReservedAttempt winner, DecisionOutcome outcome) {
    int index = outcome.getCandidateIndex();
    ResolvedPart part = findWinningPart(winner, outcome);
    if (part != null) {
      Commit commit =
          Commit.createWinner(
              winner.attempt(), winner.decisionId(), index, outcome.getCommitTimestamp(), part);
      commit.admittedTimestamp = winner.proposedTimestamp();
      LeaseOrigins.assignOrigins(state, winner.attempt(), commit);
      state.commitOrder.addCommit(commit);
    }
  }

  private void releaseAttempt(RowKey decisionId, Verdict verdict) {
    state.clock.observeTimestamp(verdict.getRelease().getTimestamp());
    ReservedAttempt reserved = state.reservations.findAttempt(decisionId, verdict.getAttemptId());
    if (reserved != null) {
      drainQueues(state.reservations.removeReservation(reserved));
    } else {
      addTombstone(
          new RowKey(verdict.getAttemptId().toByteArray()),
          encodeDeclinedVote(verdict.getDecision(), verdict.getAttemptId(), CANCELLED),
          state.getMaximumExpiryMs());
    }
  }

  /**
   * A suspended group ends losing reservations, but gives no version until its import has ended.
   */
  private void drainQueues(List<Resource> resources) {
    if (!state.restores.isSuspended()) {
      resources.forEach(state.commitOrder::drainQueue);
    }
  }

  /** Without a tombstone a late attempt is reserved, and then released by its own verdict. */
  private void addTombstone(RowKey key, ByteString value, long expiryMs) {
    if (state.recentRecords.getRecordCount(ExpiringRecords.NO_OWNER) < MAX_TOMBSTONES
        && !lacksMemory(ExpiringRecords.NO_OWNER)) {
      state.recentRecords.addRecord(key, value, expiryMs, ExpiringRecords.NO_OWNER);
    }
  }

  private boolean lacksMemory(int owner) {
    return state.rules.isAtLeast(RulesVersion.V2) && !state.recentRecords.hasRoom(owner);
  }

  private static ByteString encodeDeclinedVote(
      DecisionKey decision, ByteString attemptId, Release release) {
    return Results.encodeVote(
        Vote.newBuilder().setDecision(decision).setAttemptId(attemptId).setDeclined(release));
  }
}
