package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Release;
import org.jspecify.annotations.Nullable;

/** Derives the terms and the delay of a commit's next attempt from the releases of earlier ones. */
final class RetryPolicy {
  private static final int MAX_INVALID_ATTEMPTS = 3;

  /**
   * One attempt in this many goes to the home group whatever the votes say. The home group may find
   * the blocked candidate infeasible, or know an outcome.
   */
  private static final int HOME_COMMIT_ATTEMPT_INTERVAL = 6;

  private final Attempts attempts;
  private final LiveDecision decision;
  private @Nullable Release lastRelease;
  private @Nullable Certificate ageProof;
  private boolean isBlockedInDoubt;
  private boolean isClockChecked;

  /** Once the home group has blocked the decision, each attempt renews the claim there. */
  private boolean isBlockedAtHome;

  private long backoffNanos;
  private int invalidAttemptCount;
  private int attemptGeneration;

  RetryPolicy(Attempts attempts, LiveDecision decision) {
    this.attempts = attempts;
    this.decision = decision;
  }

  @Nullable Certificate getAgeProof() {
    return ageProof;
  }

  boolean isClockChecked() {
    return isClockChecked;
  }

  /** Returns whether the attempt must reach the home group, even if the votes block it. */
  boolean needsHome(int attemptNumber) {
    return isBlockedAtHome || attemptNumber % HOME_COMMIT_ATTEMPT_INTERVAL == 0;
  }

  void onAttemptStarted() {
    attemptGeneration = attempts.getGeneration();
  }

  /** Returns the refusal that rules out further attempts, or null if the call may retry. */
  @Nullable FencelineException recordRelease(
      AttemptRun ended,
      Release release,
      Certificate certificate,
      LaunchProbes launchProbes,
      long deadlineNanos) {
    lastRelease = release;
    switch (release.getReason()) {
      case CANDIDATES_EXHAUSTED -> {
        backoffNanos = 0;
      }
      case TIMESTAMP_WINDOW_EXCEEDED -> decision.exceededWindowCount++;
      // The call has checked the clock.
      case STALE_IMPLICIT_DATE -> isClockChecked = true;
      case CONTENDED -> {
        // The proof of a wait for a reservation in doubt stops the claims in every group.
        if (ageProof == null || isBlockedInDoubt || release.getIsBlockedInDoubt()) {
          ageProof = certificate;
        }
        isBlockedInDoubt = release.getIsBlockedInDoubt();
        isBlockedAtHome |= ended.isBlockedOnlyAtHome();
      }
      case QUOTA_EXCEEDED -> {
        // An attempt that is in flight at the deadline would make the outcome unknown.
        long retryNanos =
            Timing.MAX_BACKOFF_NANOS
                + Math.max(Timing.MIN_TIMEOUT_NANOS, 2 * ended.getElapsedNanos());
        if (deadlineNanos - attempts.getNowNanos() < retryNanos) {
          return new FencelineException(
              FencelineException.Code.RESOURCE_EXHAUSTED,
              "every attempt was released, and the last exceeded a quota: "
                  + Reason.fromRelease(release).formatEscaped());
        }
      }
      case EXPIRED -> {
        decision.expiredAttemptCount++;
        decision.expiryCorrections.clearCorrections();
        launchProbes.renewLaunches(ended);
      }
      case INVALID_ATTEMPT -> {
        // An expiry beyond the cap is invalid too, but the caller's input is not.
        if (!decision.expiryCorrections.recordExcess(
                release, ended.plan.attempt().getFencesList(), attempts.getExpiryMarginMs())
            && !spansMembershipChange(release)
            && !attempts.hasExpiredTimestampProof(ended.plan)
            && ++invalidAttemptCount == MAX_INVALID_ATTEMPTS) {
          return new FencelineException(
              FencelineException.Code.INVALID_ARGUMENT,
              "the attempt is invalid: " + Reason.fromRelease(release).formatEscaped());
        }
        decision.getLaunches().forEach(launch -> launch.launcher.session.view.resetClock());
        launchProbes.renewLaunches(ended);
      }
      default -> {}
    }
    return null;
  }

  /** Returns 0 for the first retry, and a growing delay for later ones. */
  long takeBackoffNanos() {
    long delayNanos = backoffNanos;
    backoffNanos =
        delayNanos == 0
            ? Timing.MIN_BACKOFF_NANOS
            : Math.min(delayNanos * 3 / 2, Timing.MAX_BACKOFF_NANOS);
    // Such a call has no claim to renew, and there can be thousands for as long as an outage lasts.
    return isBlockedInDoubt ? Math.max(delayNanos, attempts.reserveInDoubtRetry()) : delayNanos;
  }

  String appendLastRelease(String wait) {
    return lastRelease == null
        ? wait
        : "%s; an earlier attempt ended as %s %s"
            .formatted(
                wait, lastRelease.getReason(), Reason.fromRelease(lastRelease).formatEscaped());
  }

  /** A group refuses the keys and grants of another generation than its own. */
  private boolean spansMembershipChange(Release release) {
    return release.hasGeneration()
        && Math.min(release.getGeneration(), attemptGeneration) < attempts.getGeneration();
  }
}
