package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.Submission;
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
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt: Reserve in the participants, and Commit in the home group. Once its owner detaches,
 * it goes on only to end its reservations.
 */
final class AttemptRun {

  private static final int SLOW_ROUND_PERCENT = 140;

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
  private final ByteString bytes;
  private final ByteString id;
  private final @Nullable Certificate ageProof;
  private final long startNanos;
  private final long expiryNanos;
  private @Nullable Owner owner;
  private boolean maySkipHome;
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
      @Nullable Certificate ageProof) {
    this.scheduler = environment.scheduler();
    this.sessions = sessions;
    this.timestampWindow = timestampWindow;
    this.decision = liveDecision.key;
    this.home = sessions.getSession(liveDecision.homeGroup);
    this.candidates = selection.getCandidates();
    this.isLast = isLast;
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
    this.bytes = attempt.build().toByteString();
    this.id = Digests.computeDigest(Digests.Domain.ATTEMPT, bytes);
  }

  /**
   * With {@code isHomeOptional}, votes that imply a release end the attempt without a Commit. With
   * {@code isLate}, the call needs more than the usual rounds, and its requests are urgent.
   */
  void start(Owner newOwner, boolean isHomeOptional, boolean isLate) {
    isUrgent = isLate;
    owner = newOwner;
    maySkipHome = isHomeOptional;
    if (participants.isEmpty()) {
      sendCommit();
    }
    participants.forEach(this::sendReserve);
  }

  /** Releases the attempt if a participant has not voted by the expiry. */
  void checkExpiry(long nowNanos) {
    if (homeRequest == null && nowNanos - expiryNanos >= 0) {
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
    if (homeRequest == null) {
      cancel(Release.newBuilder().setReason(ReleaseReason.CANCELLED).build());
    }
    Submission request = Objects.requireNonNull(homeRequest);
    if (participants.isEmpty()) {
      request.cancel();
    } else {
      // After the expiry, the participants resolve their reservations themselves.
      long remainingNanos = Math.max(0, expiryNanos - scheduler.getMonotonicNanos());
      scheduler.schedule(remainingNanos + Timing.MAX_TIMEOUT_NANOS, request::cancel);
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
    return votes.findImpliedRelease(candidates.size(), isLast) == null;
  }

  boolean isNamedBy(DecisionOutcome outcome) {
    return outcome.getAttemptId().equals(id);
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
    if (votes.certificates.size() < participants.size()) {
      return;
    }
    VoteTally.ImpliedRelease implied =
        maySkipHome ? votes.findImpliedRelease(candidates.size(), isLast) : null;
    if (implied == null) {
      isUrgent |=
          votes.isBestCandidateInfeasible()
              || scheduler.getMonotonicNanos() - startNanos
                  > home.health.getLatencyNanos() * SLOW_ROUND_PERCENT / 100;
      sendCommit();
      return;
    }
    // No Commit of this attempt is signed, so it cannot commit. Only reservations need a verdict.
    Owner releasedOwner = Objects.requireNonNull(owner);
    if (votes.hasReservation()) {
      detach();
    }
    releasedOwner.onReleased(implied.release(), implied.certificate());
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
    sendToHome(
        Request.newBuilder().setCommit(request),
        listParts(home.group),
        (failure, isCertified) -> cancel(failure));
  }

  /** A refused request is still signed and could be replayed, so only a release ends the doubt. */
  private void cancel(FencelineException cause) {
    refusal = cause;
    cancel(Release.newBuilder().setReason(ReleaseReason.CANCELLED).build());
  }

  private void cancel(Release cause) {
    cancellation = cause;
    reserves.forEach(Submission::cancel);
    boolean isCommitSent = homeRequest != null;
    sendToHome(
        Request.newBuilder().setResolve(ResolveRequest.newBuilder().setAttempt(bytes)),
        List.of(),
        (failure, isCertified) -> {
          if (owner != null) {
            // A certified refusal of Resolve is about the decision itself, so it covers a replay.
            owner.onFailed(refusal == null ? failure : refusal, isCommitSent && !isCertified);
          }
        });
  }

  private void sendToHome(
      Request.Builder request,
      List<EncodedBranch.Part> parts,
      Submission.FailureHandler onFailure) {
    homeRequest = new Submission(request, parts, this::isVerdict, this::onVerdict, onFailure);
    home.submitter.submitRequest(homeRequest, isUrgent);
  }

  private boolean isVerdict(Result result) {
    Verdict verdict = result.getVerdict();
    return verdict.getDecision().equals(decision)
        && verdict.getAttemptId().equals(id)
        && (verdict.hasOutcome() || verdict.hasRelease());
  }

  private void onVerdict(Result result, Certificate certificate) {
    Verdict verdict = result.getVerdict();
    if (!participants.isEmpty()) {
      timestampWindow.recordAttempt(scheduler.getMonotonicNanos() - startNanos);
    }
    Outcomes.requireTimestamp(sessions, home.group, verdict, certificate);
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
