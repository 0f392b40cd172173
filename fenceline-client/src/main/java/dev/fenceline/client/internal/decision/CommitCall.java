package dev.fenceline.client.internal.decision;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.CommitWindow;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes attempts, one at a time, until the decision has an outcome or the call times out. */
final class CommitCall extends PendingCall<Outcome>
    implements AttemptRun.Owner, CommitWindow.Waiter {

  private static final int MAX_INVALID_ATTEMPTS = 3;

  /**
   * One attempt in this many goes to the home group whatever the votes say. The home group may find
   * the blocked candidate infeasible, or know an outcome.
   */
  private static final int HOME_VISIT_INTERVAL = 6;

  /** A retry could not read the outcome either, so {@code Unknown} would never be resolved. */
  private static final Set<FencelineException.Code> FINAL_READ_REFUSALS =
      Set.of(
          FencelineException.Code.DATE_OUT_OF_RETENTION, FencelineException.Code.PERMISSION_DENIED);

  private final Attempts attempts;
  private final Verdicts verdicts;
  private final ReleaseCheck releaseCheck;
  private final LiveDecision decision;

  /** The decision's id, with the kind of date that this call has. */
  private final DecisionId id;

  private final List<EncodedBranch> ranking;
  private final CertificateFormat format;
  private final boolean isRejectionAllowed;
  private final List<Infeasibility> failures = new ArrayList<>(0);

  /** The branches ranked above this index are certified as infeasible. */
  private int firstOpenIndex;

  private @Nullable AttemptRun attempt;
  private @Nullable PartLaunch missingLaunch;
  private @Nullable Certificate ageProof;
  private boolean isBlockedInDoubt;
  private @Nullable Release lastRelease;
  private Scheduler.@Nullable Timer backoffTimer;

  /** The window in which the first attempt waits. It passes its groups in ascending order. */
  private @Nullable CommitWindow awaitedWindow;

  private int lastWindowGroup = -1;

  /** Set once the home group has named another date for the implicit one. No attempt follows. */
  private @Nullable DecisionKey decidedKey;

  private long backoffNanos;
  private long callId;
  private long startNanos;
  private long probeDelayNanos;
  private long probeAtNanos;
  private long firstAttemptNanos;
  private int attemptCount;
  private int invalidAttemptCount;
  private int attemptGeneration;
  private boolean areStalledGroupsProbed;
  private boolean isOutcomeProbed;
  private boolean isClockChecked;

  /** Once the home group has blocked the decision, each attempt renews the claim there. */
  private boolean isBlockedAtHome;

  /** Set once every branch has failed, and none because of an ambiguous release. */
  private boolean areReleasesChecked;

  private boolean isReadingLeases;

  /**
   * Set once a launch was renewed because of a full disk, so that no stale answer ends the call.
   */
  private boolean isDiskProbed;

  /** Set once a refusal has ruled out any further attempt. */
  private boolean isReadingOutcome;

  CommitCall(
      Attempts attempts,
      Verdicts verdicts,
      ReleaseCheck releaseCheck,
      LiveDecision decision,
      DecisionId id,
      List<EncodedBranch> ranking,
      CertificateFormat format) {
    this.format = format;
    this.attempts = attempts;
    this.verdicts = verdicts;
    this.releaseCheck = releaseCheck;
    this.decision = decision;
    this.id = id;
    this.ranking = ranking;
    // A rejection is final, and would make the original decision irreversible.
    this.isRejectionAllowed = !id.isCompensation();
  }

  @Override
  protected void onStart() {
    startNanos = attempts.getNowNanos();
    probeDelayNanos = Timing.computeOutcomeProbeDelayNanos(getDeadlineNanos() - startNanos);
    probeAtNanos = startNanos + probeDelayNanos;
    callId = attempts.createCallId();
    decision.addCommit(this, ranking);
    startAttemptIfReady();
  }

  @Override
  protected void onTick(long nowNanos) {
    if (attempt == null) {
      startAttemptIfReady();
    } else {
      attempt.checkExpiry(nowNanos);
    }
    if (!isOutcomeProbed && nowNanos - probeAtNanos >= 0 && isAwaitingParticipant()) {
      probeOutcome();
    }
  }

  private boolean isAwaitingParticipant() {
    if (isFinished() || decidedKey != null || isReadingOutcome) {
      return false;
    }
    if (attempt != null) {
      return !attempt.hasHomeRequest();
    }
    if (awaitedWindow != null) {
      return lastWindowGroup != decision.homeGroup;
    }
    return missingLaunch != null
        && !missingLaunch.isAcknowledged()
        && missingLaunch.launcher.session.group != decision.homeGroup;
  }

  /** An earlier call's outcome needs only the home group. Without one, the wait continues. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void probeOutcome() {
    isOutcomeProbed = true;
    verdicts
        .readOutcome(id)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null || (answer.hasOutcome() && !isAwaitingParticipant())) {
                isOutcomeProbed = false;
                probeAtNanos = attempts.getNowNanos() + probeDelayNanos;
              } else if (answer.hasOutcome()) {
                if (attempt != null) {
                  takeAttempt().detach();
                }
                redirectToOutcome(Outcomes.getDecidedId(id, answer));
              } else {
                // Another call can still decide without the participant.
                isOutcomeProbed = false;
                probeDelayNanos *= 2;
                probeAtNanos = attempts.getNowNanos() + probeDelayNanos;
              }
            });
  }

  @Override
  protected void interrupt(FencelineException cause) {
    complete(new Outcome.Unknown(id, String.valueOf(cause.getMessage()), attemptCount));
  }

  @Override
  protected void onFinish() {
    if (backoffTimer != null) {
      backoffTimer.cancel();
    }
    if (attempt != null) {
      attempt.detach();
    }
    if (awaitedWindow != null) {
      awaitedWindow.removeWaiter(this);
    }
    decision.removeCommit(this);
  }

  @Override
  protected String describeWait() {
    if (isReadingLeases) {
      return "the resources of the effects with an ambiguous name or time";
    }
    if (isReadingOutcome) {
      return "any earlier outcome, since a group refuses new attempts";
    }
    if (awaitedWindow != null) {
      return "group=" + lastWindowGroup + " to answer this client's earlier commits";
    }
    String wait =
        attempt != null
            ? "the " + attempt.describeWait()
            : missingLaunch != null ? missingLaunch.describeWait() : "the next attempt";
    if (lastRelease == null) {
      return wait;
    }
    return "%s; an earlier attempt ended as %s %s"
        .formatted(wait, lastRelease.getReason(), Reason.fromRelease(lastRelease).formatEscaped());
  }

  void startAttemptIfReady() {
    if (isFinished()
        || attempt != null
        || backoffTimer != null
        || decidedKey != null
        || isReadingLeases
        || isReadingOutcome
        || awaitedWindow != null) {
      return;
    }
    CandidateSelector selection =
        attempts.createSelector(
            decision.homeGroup, firstOpenIndex > 0 || ageProof != null, attemptCount == 0);
    if (!decision.getHomeLaunch().isAcknowledged()) {
      awaitLaunch(decision.getHomeLaunch());
    } else if (!selection.selectCandidates(listEligibleBranches())) {
      awaitLaunch(selection.getMissingLaunch());
    } else if (!listExhaustedLaunches(selection).isEmpty()) {
      handleFullDisks(listExhaustedLaunches(selection));
    } else if (probeStalledGroups(selection)) {
      startAttemptIfReady();
    } else if (attemptCount > 0 || passWindows(selection.getGroups())) {
      areStalledGroupsProbed = false;
      int lastIndex = firstOpenIndex + selection.getCandidates().size() - 1;
      boolean isReleaseCheck = needsReleaseCheck(lastIndex);
      boolean isLast = lastIndex == ranking.size() - 1 && !isReleaseCheck;
      boolean isParallel = format == CertificateFormat.VOTES;
      boolean isLate =
          attemptCount > 0 || missingLaunch != null || (!isParallel && selection.hasExtraRound());
      missingLaunch = null;
      if (attemptCount++ == 0) {
        firstAttemptNanos = attempts.getNowNanos();
      }

      // Only the home group knows whether this decision has itself released the missing lease.
      boolean needsHome = isReleaseCheck || isBlockedAtHome;
      var terms =
          new Attempts.Terms(
              callId,
              id.isDateImplicit(),
              isClockChecked,
              isLast && isRejectionAllowed,
              isParallel,
              !needsHome && attemptCount % HOME_VISIT_INTERVAL != 0,
              ageProof);
      attemptGeneration = attempts.getGeneration();
      attempt = attempts.createAttempt(decision, selection, terms);
      // The retries of a contended resource are many, and a block for each would overload its
      // group.
      attempt.start(this, isLate && ageProof == null);
    }
  }

  @Override
  public void onOutcome(Verdict verdict, Certificate certificate) {
    AttemptRun ended = takeAttempt();
    DecisionOutcome outcome = verdict.getOutcome();
    boolean isReplay = !outcome.getAttemptId().equals(ended.plan.id());
    if (isReplay) {
      failures.clear();
    } else {
      addFailures(outcome.getFailuresList());
      recordLeases(ended, outcome);
    }
    Submission request = ended.getLastAnsweredRequest();
    decision.reportTrace(
        new CallTrace(
            startNanos,
            firstAttemptNanos,
            request.getQueuedNanos(),
            request.getRoundTrip(),
            attempts.getNowNanos()));
    complete(
        Outcomes.createOutcome(
                verdicts.retention, id, verdict, certificate, isReplay, failures, attemptCount)
            .applyRanking(listBranchIds()));
  }

  @Override
  public void onReleased(Release release, Certificate certificate) {
    AttemptRun ended = takeAttempt();
    lastRelease = release;
    int firstFailedIndex = firstOpenIndex;
    addFailures(release.getFailuresList());
    int lastFailedIndex = firstOpenIndex - 1;
    boolean needsLeases = lastFailedIndex >= firstFailedIndex && needsReleaseCheck(lastFailedIndex);
    if (endCallOnFailures()) {
      return;
    }
    if (needsLeases) {
      readLeases(ranking.get(lastFailedIndex));
    }
    switch (release.getReason()) {
      case CANDIDATES_EXHAUSTED -> {
        backoffNanos = 0;
      }
      case TIMESTAMP_WINDOW_EXCEEDED -> decision.exceededWindowCount++;
      case DECIDED_ON_OTHER_DATE -> {
        redirectToOutcome(id.withDate(release.getDecidedDate()));
        return;
      }
      case STALE_IMPLICIT_DATE -> {
        isClockChecked = verdicts.checkClock(this, release);
        if (!isClockChecked) {
          return;
        }
      }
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
        if (getDeadlineNanos() - attempts.getNowNanos() < retryNanos) {
          reportRefusal(
              new FencelineException(
                  FencelineException.Code.RESOURCE_EXHAUSTED,
                  "every attempt was released, and the last exceeded a quota: "
                      + Reason.fromRelease(release).formatEscaped()));
          return;
        }
      }
      case EXPIRED -> {
        decision.expiredAttemptCount++;
        decision.expiryCorrections.clearCorrections();
        renewLaunches(ended);
      }
      case INVALID_ATTEMPT -> {
        // An expiry beyond the cap is invalid too, but the caller's input is not.
        if (!decision.expiryCorrections.recordExcess(
                release, ended.plan.attempt().getFencesList(), attempts.getExpiryMarginMs())
            && !spansMembershipChange(release)
            && !attempts.hasExpiredTimestampProof(ended.plan)
            && ++invalidAttemptCount == MAX_INVALID_ATTEMPTS) {
          reportRefusal(
              new FencelineException(
                  FencelineException.Code.INVALID_ARGUMENT,
                  "the attempt is invalid: " + Reason.fromRelease(release).formatEscaped()));
          return;
        }
        decision.getLaunches().forEach(launch -> launch.launcher.session.view.resetClock());
        renewLaunches(ended);
      }
      default -> {}
    }
    retryAfterBackoff();
  }

  @Override
  public void onFailed(FencelineException failure, boolean isInDoubt) {
    attempt = null;
    if (isInDoubt) {
      interrupt(failure);
    } else {
      fail(failure);
    }
  }

  @Override
  public void onRefused(FencelineException refusal) {
    attempt = null;
    reportRefusal(refusal);
  }

  /** A release can precede the home's search for an outcome on another date, or omit it. */
  private void reportRefusal(FencelineException refusal) {
    if (id.isDateImplicit()) {
      failUnlessDecided(refusal);
    } else {
      fail(refusal);
    }
  }

  private void redirectToOutcome(DecisionId decided) {
    decidedKey = decided.toKey();
    decision.decidedKey = decidedKey;
    verdicts.redirectToOutcome(this, decided, outcome -> outcome.applyRanking(listBranchIds()));
  }

  /** Lists the launches in the groups that must order an attempt's release, but would refuse it. */
  private List<PartLaunch> listExhaustedLaunches(CandidateSelector selection) {
    if (decision.getHomeLaunch().isDiskShareExhausted) {
      return List.of(decision.getHomeLaunch());
    }
    if (format != CertificateFormat.VOTES) {
      return List.of();
    }
    return selection.getCandidates().stream()
        .flatMap(candidate -> candidate.parts.stream())
        .map(EncodedBranch.Part::getLaunch)
        .filter(launch -> launch.isDiskShareExhausted)
        .toList();
  }

  /** Ends the call without signing an attempt, which would stay in doubt without a release. */
  private void handleFullDisks(List<PartLaunch> launches) {
    if (!isDiskProbed) {
      isDiskProbed = true;
      launches.forEach(PartLaunch::renewRun);
      startAttemptIfReady();
      return;
    }
    String message =
        "the disks of group=%d are nearly full".formatted(launches.get(0).launcher.session.group);
    failUnlessDecided(new FencelineException(FencelineException.Code.DISK_FULL, message));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void failUnlessDecided(FencelineException refusal) {
    isReadingOutcome = true;
    verdicts
        .readOutcome(id)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null
                  && failure.getCause() instanceof FencelineException cause
                  && FINAL_READ_REFUSALS.contains(cause.getCode())) {
                fail(cause);
              } else if (failure != null) {
                String reason =
                    refusal.getMessage()
                        + ", and the outcome is unreadable: "
                        + failure.getMessage();
                complete(new Outcome.Unknown(id, reason, attemptCount));
              } else if (!answer.hasOutcome()) {
                fail(refusal);
              } else if (!isFinished()) {
                redirectToOutcome(Outcomes.getDecidedId(id, answer));
              }
            });
  }

  /** A group refuses the keys and grants of another generation than its own. */
  private boolean spansMembershipChange(Release release) {
    return release.hasGeneration()
        && Math.min(release.getGeneration(), attemptGeneration) < attempts.getGeneration();
  }

  private void recordLeases(AttemptRun ended, DecisionOutcome outcome) {
    int index = outcome.getCandidateIndex();
    if (outcome.getKind() == OutcomeKind.COMMITTED
        && index >= 0
        && index < ended.plan.candidates().size()) {
      attempts.recordWinner(ended.plan.candidates().get(index));
    }
  }

  /** Returns the ids that the ranking has under the date of the outcome. */
  private List<BranchId> listBranchIds() {
    DecisionKey key = decidedKey;
    List<BranchId> ids = new ArrayList<>(ranking.size());
    for (EncodedBranch branch : ranking) {
      ids.add(key == null ? branch.id : branch.computeId(key));
    }
    return ids;
  }

  /**
   * An ambiguous release that finds no lease is invalid input, as is an expected version of a
   * missing resource with an ambiguous name. It must lead to neither a lower rank nor a rejection,
   * so its branch is the last candidate of an attempt that cannot reject.
   */
  private boolean needsReleaseCheck(int index) {
    return ranking.get(index).hasAmbiguousCondition && !areReleasesChecked;
  }

  /** Delays the next attempt until the releases of {@code failed} are known to have leases. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void readLeases(EncodedBranch failed) {
    isReadingLeases = true;
    releaseCheck
        .checkReleases(failed)
        .whenComplete(
            (ignored, failure) -> {
              isReadingLeases = false;
              if (failure == null) {
                startAttemptIfReady();
              } else {
                fail(
                    failure.getCause() instanceof RuntimeException cause
                        ? cause
                        : new IllegalStateException(failure));
              }
            });
  }

  private List<EncodedBranch> listEligibleBranches() {
    int lastIndex = firstOpenIndex;
    while (lastIndex < ranking.size() - 1 && !needsReleaseCheck(lastIndex)) {
      lastIndex++;
    }
    return ranking.subList(firstOpenIndex, lastIndex + 1);
  }

  /** Returns whether the failures of released attempts have ended the call. */
  private boolean endCallOnFailures() {
    if (!isRejectionAllowed && firstOpenIndex == ranking.size()) {
      fail(new InfeasibleException(failures.stream().findFirst()));
      return true;
    }
    for (Infeasibility failure : failures) {
      if (isRejectionAllowed && failure.findWarning().isPresent()) {
        fail(
            new FencelineException(
                FencelineException.Code.INVALID_ARGUMENT, failure.formatMessage()));
        return true;
      }
    }
    if (firstOpenIndex == ranking.size()) {
      // The last branch is judged again, in an attempt that can reject.
      areReleasesChecked = true;
      BranchId lastId = ranking.get(--firstOpenIndex).id;
      failures.removeIf(failure -> failure.branchId().equals(lastId));
    }
    return false;
  }

  private boolean passWindows(BitSet groups) {
    while (awaitedWindow == null && groups.length() > lastWindowGroup + 1) {
      lastWindowGroup = groups.nextSetBit(lastWindowGroup + 1);
      CommitWindow window = attempts.getCommitWindow(lastWindowGroup);
      awaitedWindow = window.passOrWait(this) ? null : window;
    }
    return awaitedWindow == null;
  }

  @Override
  public void onWindowOpen() {
    awaitedWindow = null;
    startAttemptIfReady();
  }

  private AttemptRun takeAttempt() {
    AttemptRun ended = Objects.requireNonNull(attempt);
    attempt = null;
    return ended;
  }

  private void awaitLaunch(PartLaunch launch) {
    missingLaunch = launch;
    if (launch.failure == null) {
      launch.requestRun(true);
    } else {
      fail(launch.failure);
    }
  }

  private void addFailures(List<EffectFailure> certified) {
    for (int index = 0; index < certified.size() && firstOpenIndex < ranking.size(); index++) {
      EffectFailure failure = certified.get(index);
      ranking
          .get(firstOpenIndex++)
          .locateFailure(failure.getGroup(), failure)
          .ifPresent(failures::add);
    }
  }

  /**
   * Renews the launches in groups that seem to have no quorum, once for each attempt, and returns
   * whether it did. The attempt would otherwise strand reservations in its other groups.
   */
  private boolean probeStalledGroups(CandidateSelector selection) {
    if (areStalledGroupsProbed || selection.getGroups().cardinality() == 1) {
      return false;
    }
    probeIfStalled(decision.getHomeLaunch());
    for (EncodedBranch candidate : selection.getCandidates()) {
      candidate.parts.forEach(part -> probeIfStalled(part.getLaunch()));
    }
    return areStalledGroupsProbed;
  }

  private void probeIfStalled(PartLaunch launch) {
    if (launch.launcher.session.health.isQuorumInDoubt()) {
      launch.renewRun();
      areStalledGroupsProbed = true;
    }
  }

  /**
   * Makes the next attempt wait for new acknowledgements. They carry each group's clock, and keep
   * the call from reserving resources again while one of its groups has no quorum.
   */
  private void renewLaunches(AttemptRun ended) {
    decision.getHomeLaunch().renewRun();
    for (EncodedBranch candidate : ended.plan.candidates()) {
      candidate.parts.forEach(part -> part.getLaunch().renewRun());
    }
  }

  /** The first retry is immediate. Later ones wait for a random, growing delay. */
  private void retryAfterBackoff() {
    if (backoffNanos == 0) {
      backoffNanos = Timing.MIN_BACKOFF_NANOS;
      startAttemptIfReady();
      return;
    }
    backoffTimer =
        attempts.scheduleRetry(
            backoffNanos,
            () -> {
              backoffTimer = null;
              startAttemptIfReady();
            });
    backoffNanos = Math.min(backoffNanos * 3 / 2, Timing.MAX_BACKOFF_NANOS);
  }
}
