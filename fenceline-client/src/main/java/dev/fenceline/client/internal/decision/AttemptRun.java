package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.TimestampProof;
import dev.fenceline.protocol.wire.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one attempt, up to its verdict. Once its owner detaches, the attempt goes on only
 * to end its reservations.
 */
abstract sealed class AttemptRun permits HomeLastRun, ParallelRun {
  /** The receiver of an attempt's end. */
  interface Owner {
    void onOutcome(Verdict verdict, Certificate certificate);

    /** The attempt can never commit. */
    void onReleased(Release release, Certificate certificate);

    /** A group has refused the attempt, and the home has then released it. */
    void onRefused(FencelineException refusal);

    /** The attempt has no verdict. If {@code isInDoubt}, it may still commit. */
    void onFailed(FencelineException failure, boolean isInDoubt);
  }

  final AttemptPlan plan;

  protected final GroupSessions sessions;
  protected final CertifiedVotes votes;
  protected boolean isUrgent;

  private final Scheduler scheduler;
  private final TimestampWindow timestampWindow;
  private final long startNanos;

  /** The latest request to each group. */
  private final Map<GroupSession, Submission> requests = new LinkedHashMap<>();

  private @Nullable Owner owner;
  private @Nullable Submission lastAnsweredRequest;

  /** Why the client asked for the release, if it did. The home group's verdict would not say. */
  private @Nullable Release cancellation;

  private @Nullable FencelineException refusal;

  AttemptRun(
      Scheduler scheduler,
      GroupSessions sessions,
      TimestampWindow timestampWindow,
      AttemptPlan plan) {
    this.scheduler = scheduler;
    this.sessions = sessions;
    this.timestampWindow = timestampWindow;
    this.plan = plan;
    this.votes = new CertifiedVotes(plan);
    this.startNanos = scheduler.getMonotonicNanos();
  }

  protected abstract void sendRequests();

  /** Asks the groups to release the attempt, unless it is too late for that. */
  protected abstract void requestRelease();

  /** With {@code isUrgentAttempt}, the requests wait for neither a flush nor a block interval. */
  final void start(Owner newOwner, boolean isUrgentAttempt) {
    isUrgent = isUrgentAttempt;
    owner = newOwner;
    sendRequests();
  }

  /** Cancels the attempt if a participant has not voted by the expiry. */
  final void checkExpiry(long nowNanos) {
    if (nowNanos - startNanos >= plan.lifetimeNanos()
        && cancellation == null
        && findAwaitedParticipant() != null) {
      cancel(ReleaseReason.EXPIRED, "no " + describeWait());
    }
  }

  /** Detaches the owner, and ends the reservations in the background. */
  final void detach() {
    owner = null;
    if (plan.participants().isEmpty()) {
      cancelRequests();
      return;
    }
    if (!hasHomeRequest() || findAwaitedParticipant() != null) {
      cancel(ReleaseReason.CANCELLED, "");
    }
    // After the expiry, the groups resolve their reservations themselves.
    long remainingNanos = Math.max(0, plan.lifetimeNanos() - getElapsedNanos());
    scheduler.schedule(remainingNanos + Timing.MAX_TIMEOUT_NANOS, this::cancelRequests);
  }

  /** Returns whether the home group has been asked, so that it reports any earlier outcome. */
  final boolean hasHomeRequest() {
    return requests.containsKey(plan.home());
  }

  final String describeWait() {
    GroupSession participant = findAwaitedParticipant();
    return participant == null
        ? "verdict from home group=" + plan.home().group
        : "vote from group=" + participant.group;
  }

  /** For a {@code CONTENDED} attempt, returns whether no vote explains that. */
  final boolean isBlockedOnlyAtHome() {
    int index = votes.tally.listLeadingFailures().size();
    return index < plan.candidates().size()
        && votes.tally.findVote(index, CandidateStatus.BLOCKED) == null;
  }

  /** Returns the request whose result ended the attempt. */
  final Submission getLastAnsweredRequest() {
    return Objects.requireNonNull(lastAnsweredRequest);
  }

  final long getElapsedNanos() {
    return scheduler.getMonotonicNanos() - startNanos;
  }

  protected final boolean isAwaited(GroupSession session) {
    Submission request = requests.get(session);
    return request != null && request.isPending();
  }

  protected final @Nullable GroupSession findAwaitedParticipant() {
    for (GroupSession participant : plan.participants()) {
      if (isAwaited(participant)) {
        return participant;
      }
    }
    return null;
  }

  /** Sends {@code request} in place of the group's pending one. */
  protected final void sendRequest(
      GroupSession session,
      Request.Builder request,
      Predicate<Result> matcher,
      Submission.ResultHandler resultHandler,
      Submission.FailureHandler failureHandler) {
    Submission submission =
        new Submission(
            request,
            request.hasResolve() ? List.of() : plan.listParts(session.group),
            matcher,
            (result, certificate) -> {
              lastAnsweredRequest = requests.get(session);
              resultHandler.onResult(result, certificate);
            },
            failureHandler);
    Submission replaced = requests.put(session, submission);
    if (replaced != null) {
      replaced.cancel();
    }
    session.submitter.submitRequest(submission, isUrgent);
  }

  protected final void cancelRequests() {
    requests.values().forEach(Submission::cancel);
  }

  protected final void cancel(ReleaseReason reason, String message) {
    cancel(Release.newBuilder().setReason(reason).setMessage(message).build());
  }

  protected final void cancel(Release cause) {
    cancellation = cause;
    requestRelease();
  }

  protected final void onReserveRefused(FencelineException failure, boolean isCertified) {
    if (failure.getCode() == FencelineException.Code.INVALID_ARGUMENT) {
      cancel(ReleaseReason.INVALID_ATTEMPT, String.valueOf(failure.getMessage()));
    } else if (isCertified && failure.getCode() == FencelineException.Code.RESOURCE_EXHAUSTED) {
      cancel(ReleaseReason.QUOTA_EXCEEDED, String.valueOf(failure.getMessage()));
    } else {
      cancelAfterRefusal(failure);
    }
  }

  /** A refused request is still signed and could be replayed, so only a release ends the doubt. */
  protected final void cancelAfterRefusal(FencelineException failure) {
    refusal = failure;
    cancel(ReleaseReason.CANCELLED, "");
  }

  /**
   * Returns whether the home's refusal of Resolve also covers every copy of the Commit. A missing
   * grant does not: the Commit may have executed before the grant was withdrawn.
   */
  protected static boolean coversCommit(FencelineException failure, boolean isCertified) {
    return isCertified && failure.getCode() != FencelineException.Code.PERMISSION_DENIED;
  }

  protected final void reportFailure(FencelineException failure, boolean isInDoubt) {
    cancelRequests();
    if (owner != null) {
      owner.onFailed(refusal == null ? failure : refusal, isInDoubt);
    }
  }

  /** Reports a release that the votes imply. The home's verdict follows in the background. */
  protected final void reportImpliedRelease(Release release) {
    Certificate certificate = votes.selectProof(release);
    passExceededTimestamp(release, certificate);
    Owner releasedOwner = owner;
    if (releasedOwner == null) {
      return;
    }
    if (votes.hasReservation() || isAwaited(plan.home())) {
      detach();
    }
    releasedOwner.onReleased(release, certificate);
  }

  protected final void onVerdict(Result result, Certificate certificate) {
    Outcomes.requireTimestamp(sessions, plan.home().group, result.getVerdict(), certificate);
    passExceededTimestamp(result.getVerdict().getRelease(), certificate);
    reportVerdict(result.getVerdict(), certificate);
  }

  protected final void reportVerdict(Verdict verdict, Certificate certificate) {
    cancelRequests();
    if (!plan.participants().isEmpty()) {
      timestampWindow.recordAttempt(getElapsedNanos());
    }
    if (owner == null) {
      return;
    }
    if (verdict.hasOutcome()) {
      owner.onOutcome(verdict, certificate);
    } else if (refusal != null) {
      owner.onRefused(refusal);
    } else {
      owner.onReleased(cancellation == null ? verdict.getRelease() : cancellation, certificate);
    }
  }

  /** The retry's proposals must pass the clock that was ahead, even if the verdict is late. */
  private void passExceededTimestamp(Release release, Certificate certificate) {
    if (release.getReason() == ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED) {
      TimestampProof proof =
          TimestampProof.newBuilder()
              .setTimestamp(release.getTimestamp())
              .setVerdict(certificate)
              .build();
      plan.participants().forEach(participant -> participant.submitter.requireTimestamp(proof));
    }
  }
}
