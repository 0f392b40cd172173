package dev.fenceline.client.internal.decision;

import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.CommitWindow;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes attempts, one at a time, until the decision has an outcome or the call times out. {@link
 * CommitState} lists the transitions.
 */
final class CommitCall extends PendingCall<Outcome>
    implements AttemptRun.Owner, CommitWindow.Waiter {

  /** A retry could not read the outcome either, so {@code Unknown} would never be resolved. */
  private static final Set<FencelineException.Code> FINAL_READ_REFUSALS =
      Set.of(
          FencelineException.Code.DATE_OUT_OF_RETENTION,
          FencelineException.Code.PERMISSION_DENIED,
          FencelineException.Code.EFFECTS_LOST);

  private final Attempts attempts;
  private final Verdicts verdicts;
  private final ReleaseCheck releaseCheck;
  private final ConflictReader conflictReader;
  private final LiveDecision decision;

  /** The decision's id, with the kind of date that this call has. */
  private final DecisionId id;

  private final CertificateFormat format;
  private final CommitRanking ranking;
  private final RetryPolicy retries;
  private final LaunchProbes launchProbes;
  private final WindowAdmission windows = new WindowAdmission();
  private final OutcomeProbe outcomeProbe = new OutcomeProbe();

  private CommitState state = CommitState.Preparing.INSTANCE;

  /** The last launch that has delayed the next attempt. */
  private @Nullable PartLaunch missingLaunch;

  private long callId;
  private long startNanos;
  private long firstAttemptNanos;
  private int attemptCount;

  CommitCall(
      Attempts attempts,
      Verdicts verdicts,
      ReleaseCheck releaseCheck,
      ConflictReader conflictReader,
      LiveDecision decision,
      DecisionId id,
      List<EncodedBranch> branches,
      CertificateFormat format) {
    this.format = format;
    this.attempts = attempts;
    this.verdicts = verdicts;
    this.releaseCheck = releaseCheck;
    this.conflictReader = conflictReader;
    this.decision = decision;
    this.id = id;
    // A rejection is final, and would make the original decision irreversible.
    ranking = new CommitRanking(branches, /* isRejectionAllowed= */ !id.isCompensation());
    retries = new RetryPolicy(attempts, decision);
    launchProbes = new LaunchProbes(decision);
  }

  @Override
  protected void onStart() {
    startNanos = attempts.getNowNanos();
    outcomeProbe.scheduleFirstProbe(startNanos, getDeadlineNanos());
    callId = attempts.createCallId();
    decision.addCommit(this, ranking.getBranches());
    startAttemptIfReady();
  }

  @Override
  protected void onTick(long nowNanos) {
    if (state instanceof CommitState.Attempting attempting) {
      attempting.run().checkExpiry(nowNanos);
    } else if (state instanceof CommitState.ReadingConflicts reading
        && nowNanos - reading.startNanos() >= Timing.CONFLICT_READ_TIMEOUT_NANOS) {
      complete(reading.createOutcome());
    } else {
      startAttemptIfReady();
    }
    if (outcomeProbe.isDue(nowNanos) && isAwaitingParticipant()) {
      outcomeProbe.probeOutcome(
          attempts, verdicts, id, this::isAwaitingParticipant, this::redirectToOutcome);
    }
  }

  private boolean isAwaitingParticipant() {
    if (isFinished()) {
      return false;
    }
    if (state instanceof CommitState.Attempting attempting) {
      return !attempting.run().hasHomeRequest();
    }
    if (state instanceof CommitState.Queued) {
      return windows.getLastGroup() != decision.homeGroup;
    }
    return state instanceof CommitState.Preparing
        && missingLaunch != null
        && !missingLaunch.isAcknowledged()
        && missingLaunch.launcher.session.group != decision.homeGroup;
  }

  @Override
  protected void interrupt(FencelineException cause) {
    complete(
        state instanceof CommitState.ReadingConflicts reading
            ? reading.createOutcome()
            : new Outcome.Unknown(id, String.valueOf(cause.getMessage()), attemptCount));
  }

  @Override
  protected void onFinish() {
    if (state instanceof CommitState.Released released && released.backoffTimer != null) {
      released.backoffTimer.cancel();
    } else if (state instanceof CommitState.Attempting attempting) {
      attempting.run().detach();
    }
    windows.removeWaiter(this);
    decision.removeCommit(this);
  }

  @Override
  protected String describeWait() {
    if (state instanceof CommitState.Released released && released.isReadingLeases) {
      return "the resources of the effects with an ambiguous name or time";
    }
    if (state instanceof CommitState.ReadingOutcome
        || (state instanceof CommitState.Redirected redirected && redirected.followsRefusal())) {
      return "any earlier outcome, since a group refuses new attempts";
    }
    if (decision.isPaused()) {
      return "the move of a zone";
    }
    if (windows.isWaiting()) {
      return "group=" + windows.getLastGroup() + " to answer this client's earlier commits";
    }
    if (state instanceof CommitState.Attempting attempting) {
      return retries.appendLastRelease("the " + attempting.run().describeWait());
    }
    return retries.appendLastRelease(
        missingLaunch != null ? missingLaunch.describeWait() : "the next attempt");
  }

  void startAttemptIfReady() {
    if (isFinished() || !(state instanceof CommitState.Preparing)) {
      return;
    }
    if (!decision.updateRouting()) {
      if (decision.routingFailure != null) {
        failUnlessDecided(decision.routingFailure);
      }
      return;
    }
    CandidateSelector selection =
        attempts.createSelector(
            decision.homeGroup,
            ranking.getFirstOpenIndex() > 0 || retries.getAgeProof() != null,
            attemptCount == 0);
    if (!decision.getHomeLaunch().isAcknowledged()) {
      awaitLaunch(decision.getHomeLaunch());
    } else if (!selection.selectCandidates(ranking.listEligibleBranches())) {
      awaitLaunch(selection.getMissingLaunch());
    } else if (!launchProbes.listExhaustedLaunches(selection, format).isEmpty()) {
      handleFullDisks(launchProbes.listExhaustedLaunches(selection, format));
    } else if (attemptCount == 0
        && !windows.passWindows(attempts, selection.getRequiredGroups(), this)) {
      state = CommitState.Queued.INSTANCE;
    } else if (launchProbes.probeStalledGroups(selection)) {
      startAttemptIfReady();
    } else {
      startAttempt(selection);
    }
  }

  private void startAttempt(CandidateSelector selection) {
    int lastIndex = ranking.getFirstOpenIndex() + selection.getCandidates().size() - 1;
    boolean isParallel = format == CertificateFormat.VOTES;
    boolean isLate =
        attemptCount > 0 || missingLaunch != null || (!isParallel && selection.hasExtraRound());
    missingLaunch = null;
    if (attemptCount++ == 0) {
      firstAttemptNanos = attempts.getNowNanos();
    }
    launchProbes.onAttemptStarted();
    retries.onAttemptStarted();

    // Only the home group knows whether this decision has itself released the missing lease.
    boolean needsHome = ranking.needsReleaseCheck(lastIndex) || retries.needsHome(attemptCount);
    var terms =
        new Attempts.Terms(
            callId,
            id.isDateImplicit(),
            retries.isClockChecked(),
            ranking.mayReject(lastIndex),
            isParallel,
            !needsHome,
            retries.getAgeProof());
    AttemptRun run = attempts.createAttempt(decision, selection, terms);
    state = new CommitState.Attempting(run);
    // The retries of a contended resource are many, and a block for each would overload its group.
    run.start(this, isLate && retries.getAgeProof() == null);
  }

  @Override
  public void onWindowOpen() {
    windows.removeWaiter(this);
    if (state instanceof CommitState.Queued) {
      state = CommitState.Preparing.INSTANCE;
      startAttemptIfReady();
    }
  }

  @Override
  public void onOutcome(Verdict verdict, Certificate certificate) {
    AttemptRun ended = takeAttempt();
    DecisionOutcome outcome = verdict.getOutcome();
    boolean isReplay = !outcome.getAttemptId().equals(ended.plan.id());
    if (!isReplay) {
      ranking.addFailures(outcome.getFailuresList());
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
    List<Infeasibility> failures = isReplay ? List.of() : ranking.getFailures();
    Outcome.Certified certified =
        Outcomes.createOutcome(
            verdicts.retention, id, verdict, certificate, isReplay, failures, attemptCount);
    if (certified instanceof Outcome.Rejected rejected) {
      readConflicts(rejected);
    } else {
      complete(rankOutcome(certified));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void readConflicts(Outcome.Rejected rejected) {
    List<CompletableFuture<Infeasibility>> reads = new ArrayList<>();
    var reading = new CommitState.ReadingConflicts(rejected, reads, attempts.getNowNanos());
    state = reading;
    for (Infeasibility failure : rejected.failures()) {
      reads.add(
          ConflictReader.isHidden(id, failure)
              ? conflictReader.addConflict(failure, ranking.getEffects(failure.branchId()))
              : CompletableFuture.completedFuture(failure));
    }
    CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> complete(reading.createOutcome()));
  }

  private Outcome.Certified rankOutcome(Outcome.Certified outcome) {
    return ranking.rankOutcome(outcome, decision.router.getShardMap());
  }

  List<EncodedBranch> getBranches() {
    return ranking.getBranches();
  }

  boolean isAttempting() {
    return state instanceof CommitState.Attempting;
  }

  @Override
  public void onReleased(Release release, Certificate certificate) {
    AttemptRun ended = takeAttempt();
    var released = new CommitState.Released();
    state = released;
    int firstFailedIndex = ranking.getFirstOpenIndex();
    ranking.addFailures(release.getFailuresList());
    RuntimeException finalFailure = ranking.findFinalFailure();
    if (finalFailure != null) {
      fail(finalFailure);
      return;
    }
    int lastFailedIndex = ranking.getFirstOpenIndex() - 1;
    if (lastFailedIndex >= firstFailedIndex && ranking.needsReleaseCheck(lastFailedIndex)) {
      readLeases(released, ranking.getBranches().get(lastFailedIndex));
    }
    ranking.reopenLastBranch();
    if (release.getReason() == ReleaseReason.STALE_IMPLICIT_DATE
        && !verdicts.checkClock(this, release)) {
      return;
    }

    if (ZoneRouter.isMoveRelease(release)) {
      decision.pauseForMove();
    }
    FencelineException refusal =
        retries.recordRelease(ended, release, certificate, launchProbes, getDeadlineNanos());
    if (refusal != null) {
      reportRefusal(refusal);
    } else if (release.getReason() == ReleaseReason.DECIDED_ON_OTHER_DATE) {
      redirectToOutcome(id.withDate(release.getDecidedDate()));
    } else {
      retryAfterBackoff(released);
    }
  }

  @Override
  public void onFailed(FencelineException failure, boolean isInDoubt) {
    clearAttempt();
    if (isInDoubt) {
      interrupt(failure);
    } else {
      fail(failure);
    }
  }

  @Override
  public void onRefused(FencelineException refusal) {
    clearAttempt();
    if (ZoneRouter.isMoveFailure(refusal)) {
      decision.pauseForMove();
    } else {
      reportRefusal(refusal);
    }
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
    if (state instanceof CommitState.Attempting) {
      takeAttempt().detach();
    }
    state = new CommitState.Redirected(state instanceof CommitState.ReadingOutcome);
    decision.decidedKey = decided.toKey();
    verdicts.redirectToOutcome(this, decided, this::rankOutcome);
  }

  /** Ends the call without signing an attempt, which would stay in doubt without a release. */
  private void handleFullDisks(List<PartLaunch> launches) {
    if (launchProbes.probeDisks(launches)) {
      startAttemptIfReady();
      return;
    }
    String message =
        ("this coordinator has used its quota of the disks of group=%d,"
                + " or its share of min_free_disk_bytes if they are nearly full")
            .formatted(launches.get(0).launcher.session.group);
    failUnlessDecided(new FencelineException(FencelineException.Code.DISK_FULL, message));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void failUnlessDecided(FencelineException refusal) {
    state = CommitState.ReadingOutcome.INSTANCE;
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

  private void recordLeases(AttemptRun ended, DecisionOutcome outcome) {
    int index = outcome.getCandidateIndex();
    if (outcome.getKind() == OutcomeKind.COMMITTED
        && index >= 0
        && index < ended.plan.candidates().size()) {
      attempts.recordWinner(ended.plan.candidates().get(index));
    }
  }

  /** Delays the next attempt until the releases of {@code failed} are known to have leases. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void readLeases(CommitState.Released released, EncodedBranch failed) {
    released.isReadingLeases = true;
    releaseCheck
        .checkReleases(failed)
        .whenComplete(
            (ignored, failure) -> {
              released.isReadingLeases = false;
              if (failure == null) {
                retryIfDue();
              } else {
                fail(
                    failure.getCause() instanceof RuntimeException cause
                        ? cause
                        : new IllegalStateException(failure));
              }
            });
  }

  private void awaitLaunch(PartLaunch launch) {
    missingLaunch = launch;
    windows.reset();
    if (launch.failure == null || ZoneRouter.isMoveFailure(launch.failure)) {
      launch.requestRun(true);
    } else {
      fail(launch.failure);
    }
  }

  private AttemptRun takeAttempt() {
    AttemptRun ended = ((CommitState.Attempting) state).run();
    clearAttempt();
    return ended;
  }

  private void clearAttempt() {
    if (state instanceof CommitState.Attempting) {
      state = CommitState.Preparing.INSTANCE;
    }
  }

  private void retryAfterBackoff(CommitState.Released released) {
    Runnable endBackoff =
        () -> {
          released.backoffTimer = null;
          released.isBackoffElapsed = true;
          retryIfDue();
        };
    long backoffNanos = retries.takeBackoffNanos();
    if (backoffNanos == 0) {
      endBackoff.run();
    } else {
      released.backoffTimer = attempts.scheduleRetry(backoffNanos, endBackoff);
    }
  }

  private void retryIfDue() {
    if (state instanceof CommitState.Released released
        && released.isBackoffElapsed
        && !released.isReadingLeases) {
      state = CommitState.Preparing.INSTANCE;
      startAttemptIfReady();
    }
  }
}
