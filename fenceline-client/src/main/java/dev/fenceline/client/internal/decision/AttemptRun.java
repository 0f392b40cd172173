package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.ReplicaHealth;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ImpliedRelease;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.TimestampProof;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt: Reserve in the participants, and Commit in the home group. If the participants
 * forward their votes, all requests leave together. Otherwise, or if the home answers that it lacks
 * a vote, a Commit follows the votes and carries them. Once its owner detaches, the attempt goes on
 * only to end its reservations.
 */
final class AttemptRun {

  private static final int SLOW_ROUND_PERCENT = 140;

  /** An attempt takes 2 rounds, unless a leader delays its forwarded votes. */
  private static final int MAX_FORWARDED_ROUNDS = 3;

  /** The receiver of an attempt's end. */
  interface Owner {
    void onOutcome(Verdict verdict, Certificate certificate);

    /** The attempt can never commit. */
    void onReleased(Release release, Certificate certificate);

    /** The attempt has no verdict. If {@code isInDoubt}, it may still commit. */
    void onFailed(FencelineException failure, boolean isInDoubt);
  }

  final List<EncodedBranch> candidates;

  private final Scheduler scheduler;
  private final GroupSessions sessions;
  private final TimestampWindow timestampWindow;
  private final DecisionKey decision;
  private final GroupSession home;
  private final List<GroupSession> participants = new ArrayList<>(2);
  private final List<Submission> reserves = new ArrayList<>(2);
  private final VoteTally votes = new VoteTally();
  private final boolean isLast;

  /** Whether votes that imply a release end the attempt without the home group's verdict. */
  private final boolean isHomeOptional;

  private final boolean areVotesForwarded;
  private final ByteString bytes;
  private final ByteString id;
  private final @Nullable Certificate ageProof;
  private final long homeEpoch;
  private final long startNanos;
  private final long expiryNanos;
  private @Nullable Owner owner;
  private boolean isCommitSigned;

  private boolean isUrgent;
  private @Nullable Submission homeRequest;

  /** Why the client asked for the release, if it did. The home group's verdict would not say. */
  private @Nullable Release cancellation;

  private @Nullable FencelineException refusal;

  AttemptRun(
      Environment environment,
      GroupSessions sessions,
      TimestampWindow timestampWindow,
      LiveDecision liveDecision,
      CandidateSelector selection,
      long callId,
      boolean isLast,
      boolean isHomeOptional,
      @Nullable Certificate ageProof) {
    this.scheduler = environment.scheduler();
    this.sessions = sessions;
    this.timestampWindow = timestampWindow;
    this.decision = liveDecision.key;
    this.home = sessions.getSession(liveDecision.homeGroup);
    this.homeEpoch = home.view.getEpoch();
    this.candidates = selection.getCandidates();
    this.isLast = isLast;
    this.isHomeOptional = isHomeOptional;
    this.ageProof = ageProof;
    long lifetimeMs =
        Timing.computeLifetimeMs(environment.config(), liveDecision.expiredAttemptCount);
    this.startNanos = scheduler.getMonotonicNanos();
    this.expiryNanos = startNanos + Timing.toNanos(lifetimeMs);
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setDecision(decision)
            .setCoordinator(environment.keyring().getPrincipal().index())
            .setNonce(sessions.createMessageId())
            .setCallId(callId)
            .setIsDateImplicit(liveDecision.id.isDateImplicit())
            .setIsLast(isLast);
    candidates.forEach(
        candidate -> attempt.addCandidates(EncodedBranch.createCandidate(candidate.parts)));
    BitSet groups = selection.getGroups();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      GroupSession session = sessions.getSession(group);
      attempt.addFences(
          GroupFence.newBuilder()
              .setGroup(group)
              .setEpoch(session.view.getEpoch())
              .setIsVoteSkipped(group != home.group && !selection.needsVote(group))
              .addAllLeaseOrigins(liveDecision.leaseOrigins.getOrDefault(group, List.of()))
              .setExpiryMs(session.view.getGroupClockMs() + lifetimeMs));
      if (selection.needsVote(group)) {
        participants.add(session);
      }
    }
    if (groups.cardinality() > 1) {
      attempt.setTimestampWindowMs(
          timestampWindow.computeWindowMs(liveDecision.exceededWindowCount));
    }
    this.areVotesForwarded =
        isHomeOptional
            && ageProof == null
            && !participants.isEmpty()
            && participants.stream().allMatch(home::canCollectVotes);
    this.bytes = attempt.setAreVotesForwarded(areVotesForwarded).build().toByteString();
    this.id = Digests.computeDigest(Digests.Domain.ATTEMPT, bytes);
  }

  /**
   * With {@code isLate}, the call needs more than the usual rounds, and its requests are urgent.
   */
  void start(Owner newOwner, boolean isLate) {
    isUrgent = isLate;
    owner = newOwner;
    participants.forEach(this::sendReserve);
    if (participants.isEmpty() || areVotesForwarded) {
      sendCommit();
    }
  }

  /** Releases the attempt if a participant has not voted by the expiry. */
  void checkExpiry(long nowNanos) {
    if (isAwaitingVotes() && nowNanos - expiryNanos >= 0) {
      cancel(
          Release.newBuilder()
              .setReason(ReleaseReason.EXPIRED)
              .setMessage("no " + describeWait())
              .build());
    }
  }

  /** Detaches the owner, and ends the reservations in the background. */
  void detach() {
    owner = null;
    if (homeRequest == null || isAwaitingVotes()) {
      cancel(Release.newBuilder().setReason(ReleaseReason.CANCELLED).build());
    }
    if (participants.isEmpty()) {
      cancelHomeRequest();
    } else {
      // After the expiry, the participants resolve their reservations themselves.
      long remainingNanos = Math.max(0, expiryNanos - scheduler.getMonotonicNanos());
      scheduler.schedule(remainingNanos + Timing.MAX_TIMEOUT_NANOS, this::cancelHomeRequest);
    }
  }

  String describeWait() {
    for (int index = 0; index < reserves.size(); index++) {
      if (reserves.get(index).isPending()) {
        return "vote from group=" + participants.get(index).group;
      }
    }
    return "verdict from home group=" + home.group;
  }

  /** For a {@code CONTENDED} attempt, returns whether the votes alone do not explain that. */
  boolean isBlockedOnlyAtHome() {
    return hasAllVotes() && votes.findImpliedRelease(candidates.size(), isLast) == null;
  }

  /** Returns the request whose result was the verdict. */
  Submission getHomeRequest() {
    return Objects.requireNonNull(homeRequest);
  }

  boolean isNamedBy(DecisionOutcome outcome) {
    return outcome.getAttemptId().equals(id);
  }

  private boolean hasAllVotes() {
    return votes.certificates.size() == participants.size();
  }

  private boolean isAwaitingVotes() {
    return reserves.stream().anyMatch(Submission::isPending);
  }

  private void cancelHomeRequest() {
    if (homeRequest != null) {
      homeRequest.cancel();
    }
  }

  private void sendReserve(GroupSession participant) {
    ReserveRequest.Builder request = ReserveRequest.newBuilder().setAttempt(bytes);
    if (ageProof != null) {
      request.setAgeProof(ageProof);
    }
    Submission reserve =
        new Submission(
            Request.newBuilder().setReserve(request),
            listParts(participant.group),
            result -> result.hasVote() && result.getVote().getAttemptId().equals(id),
            this::onVote,
            this::onReserveRefused);
    reserves.add(reserve);
    participant.submitter.submitRequest(reserve, isUrgent);
  }

  private void onVote(Result result, Certificate certificate) {
    if (result.getVote().hasDeclined()) {
      cancel(result.getVote().getDeclined());
      return;
    }
    votes.addVote(result.getVote(), certificate);
    if (!hasAllVotes()) {
      return;
    }

    ImpliedRelease implied =
        isHomeOptional ? votes.findImpliedRelease(candidates.size(), isLast) : null;
    if (implied == null) {
      isUrgent |=
          votes.isBestCandidateInfeasible()
              || scheduler.getMonotonicNanos() - startNanos
                  > home.health.getLatencyNanos() * SLOW_ROUND_PERCENT / 100;
      if (homeRequest == null) {
        sendCommit();
      }
      return;
    }
    // Either no Commit is signed, or the home applies the same rule. Only reservations need a
    // verdict.
    Owner releasedOwner = Objects.requireNonNull(owner);
    if (votes.hasReservation()) {
      detach();
    } else {
      cancelHomeRequest();
    }
    releasedOwner.onReleased(implied.release(), votes.certificates.get(implied.voteIndex()));
  }

  private void onReserveRefused(FencelineException failure, boolean isCertified) {
    boolean isInvalid = failure.getCode() == FencelineException.Code.INVALID_ARGUMENT;
    if (isInvalid
        || (isCertified && failure.getCode() == FencelineException.Code.RESOURCE_EXHAUSTED)) {
      cancel(
          Release.newBuilder()
              .setReason(isInvalid ? ReleaseReason.INVALID_ATTEMPT : ReleaseReason.QUOTA_EXCEEDED)
              .setMessage(String.valueOf(failure.getMessage()))
              .build());
    } else {
      cancel(failure);
    }
  }

  private void sendCommit() {
    CommitRequest.Builder request =
        CommitRequest.newBuilder().setAttempt(bytes).addAllVotes(votes.certificates);
    if (ageProof != null) {
      request.setAgeProof(ageProof);
    }
    isCommitSigned = true;
    boolean mayLackVotes = !hasAllVotes();
    Submission commit =
        new Submission(
            Request.newBuilder().setCommit(request),
            listParts(home.group),
            mayLackVotes ? this::namesAttempt : this::isVerdict,
            mayLackVotes ? this::onForwardedVerdict : this::onVerdict,
            (failure, isCertified) -> cancel(failure));
    if (mayLackVotes) {
      BitSet awaitedGroups = new BitSet();
      participants.forEach(participant -> awaitedGroups.set(participant.group));
      commit.setAwaitedGroups(awaitedGroups);
    }
    sendToHome(commit);
  }

  /** A refused request is still signed and could be replayed, so only a release ends the doubt. */
  private void cancel(FencelineException cause) {
    refusal = cause;
    cancel(Release.newBuilder().setReason(ReleaseReason.CANCELLED).build());
  }

  private void cancel(Release cause) {
    cancellation = cause;
    reserves.forEach(Submission::cancel);
    sendToHome(
        new Submission(
            Request.newBuilder().setResolve(ResolveRequest.newBuilder().setAttempt(bytes)),
            List.of(),
            this::isVerdict,
            this::onVerdict,
            this::onResolveRefused));
  }

  /**
   * A certified refusal that is about the decision itself also covers every copy of the Commit. A
   * missing grant does not: the Commit may have executed before the grant was withdrawn.
   */
  private void onResolveRefused(FencelineException failure, boolean isCertified) {
    boolean coversCommit =
        isCertified && failure.getCode() != FencelineException.Code.PERMISSION_DENIED;
    if (owner != null) {
      owner.onFailed(refusal == null ? failure : refusal, isCommitSigned && !coversCommit);
    }
  }

  private void sendToHome(Submission request) {
    cancelHomeRequest();
    homeRequest = request;
    home.submitter.submitRequest(request, isUrgent);
  }

  private boolean namesAttempt(Result result) {
    return result.getVerdict().getDecision().equals(decision)
        && result.getVerdict().getAttemptId().equals(id);
  }

  private boolean isVerdict(Result result) {
    return namesAttempt(result)
        && (result.getVerdict().hasOutcome() || result.getVerdict().hasRelease());
  }

  /** Receives the reply to the Commit that carries no votes. It may be undecided. */
  private void onForwardedVerdict(Result result, Certificate certificate) {
    if (!isVerdict(result)
        || scheduler.getMonotonicNanos() - startNanos
            > MAX_FORWARDED_ROUNDS * home.health.getLatencyNanos() + Timing.HEDGE_DELAY_NANOS) {
      home.health.suspectReplicas(
          ReplicaHealth.Duty.COLLECT_VOTES, 1 << Quorums.getLeaderIndex(homeEpoch));
    }
    if (isVerdict(result)) {
      onVerdict(result, certificate);
      return;
    }
    homeRequest = null;
    if (owner == null) {
      detach();
    } else if (hasAllVotes()) {
      sendCommit();
    }
  }

  /** Participants do not reply with a forwarded vote, so the attempt's outcome stands for it. */
  private void finishReserves(Verdict verdict) {
    for (int index = 0; index < reserves.size(); index++) {
      if (reserves.get(index).isPending() && isNamedBy(verdict.getOutcome())) {
        participants.get(index).requests.recordAnswers(1, scheduler.getMonotonicNanos());
      }
      reserves.get(index).cancel();
    }
  }

  private void onVerdict(Result result, Certificate certificate) {
    finishReserves(result.getVerdict());
    Verdict verdict = result.getVerdict();
    if (!participants.isEmpty()) {
      timestampWindow.recordAttempt(scheduler.getMonotonicNanos() - startNanos);
    }
    Outcomes.requireTimestamp(sessions, home.group, verdict, certificate);
    if (verdict.getRelease().getReason() == ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED) {
      // The retry's proposals must pass the home's clock, even if this verdict is late.
      TimestampProof proof =
          TimestampProof.newBuilder()
              .setTimestamp(verdict.getRelease().getTimestamp())
              .setVerdict(certificate)
              .build();
      participants.forEach(participant -> participant.submitter.requireTimestamp(proof));
    }
    if (owner == null) {
      return;
    }
    if (verdict.hasOutcome()) {
      owner.onOutcome(verdict, certificate);
    } else if (refusal != null) {
      owner.onFailed(refusal, false);
    } else {
      owner.onReleased(cancellation == null ? verdict.getRelease() : cancellation, certificate);
    }
  }

  private List<EncodedBranch.Part> listParts(int group) {
    List<EncodedBranch.Part> parts = new ArrayList<>(candidates.size());
    for (EncodedBranch candidate : candidates) {
      EncodedBranch.Part part = candidate.findPart(group);
      if (part != null) {
        parts.add(part);
      }
    }
    return parts;
  }
}
