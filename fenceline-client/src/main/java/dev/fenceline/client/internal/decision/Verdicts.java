package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.OrderedCall;
import dev.fenceline.client.internal.group.RefusalTally;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Gets a decision's certified outcome from its home group, without proposing a branch. */
final class Verdicts {
  private final class VerdictCall extends OrderedCall<Outcome> {
    private final DecisionId id;
    private final boolean isLookup;

    /** Set while the call waits to repeat an abort that the home has released. */
    private boolean isRetryDue;

    private boolean isDecisionBound;
    private boolean isClockChecked;
    private long abortNonce;
    private long retryAtNanos = scheduler.getMonotonicNanos();

    VerdictCall(DecisionId id, int homeGroup, Request.Builder request) {
      super(sessions, homeGroup, request, createMatcher(id, request));
      this.id = id;
      this.isLookup = request.hasResolve();
      this.abortNonce = request.getAbort().getNonce();
    }

    @Override
    protected void onTick(long nowNanos) {
      if (isRetryDue && nowNanos - retryAtNanos >= 0) {
        isRetryDue = false;
        retryAtNanos = nowNanos + Timing.MIN_TIMEOUT_NANOS;
        Request.Builder request = createAbortRequest(id);
        abortNonce = request.getAbortBuilder().setIsClockChecked(isClockChecked).getNonce();
        submitNextRequest(request, createMatcher(id, request));
      }
    }

    @Override
    protected void onResult(Result result, Certificate certificate) {
      Verdict verdict = result.getVerdict();
      if (ZoneRouter.isMoveRelease(verdict.getRelease())) {
        fail(RefusalTally.createMoveFailure(getAwaitedGroup()));
        return;
      }
      if (verdict.getRelease().getReason() == ReleaseReason.OUT_OF_RETENTION) {
        fail(
            new FencelineException(
                FencelineException.Code.DATE_OUT_OF_RETENTION,
                "the decision with date=" + id.date() + " was pruned during the lookup"));
        return;
      }
      if (verdict.getRelease().getReason() == ReleaseReason.RIVAL_ATTEMPT) {
        isRetryDue = true;
        isDecisionBound = true;
        return;
      }
      if (verdict.getRelease().getReason() == ReleaseReason.STALE_IMPLICIT_DATE) {
        isClockChecked = checkClock(this, verdict.getRelease());
        isRetryDue = isClockChecked;
        return;
      }
      if (verdict.hasRelease()) {
        // A lookup is not enough: a compensation can be undecided on the date of its original.
        redirectCall(
            this,
            id.withDate(verdict.getRelease().getDecidedDate()),
            Verdicts.this::createAbort,
            UnaryOperator.identity());
        return;
      }
      completeWithOutcome(verdict, certificate);
    }

    private void completeWithOutcome(Verdict verdict, Certificate certificate) {
      if (principal.role() == Principal.Role.COORDINATOR) {
        Outcomes.requireTimestamp(sessions, getAwaitedGroup(), verdict, certificate);
      }
      boolean isReplay = isLookup || !isOwnAbort(verdict.getOutcome(), certificate);
      complete(Outcomes.createOutcome(retention, id, verdict, certificate, isReplay, List.of(), 0));
    }

    private boolean isOwnAbort(DecisionOutcome outcome, Certificate certificate) {
      if (outcome.getAbortNonce() != 0) {
        return outcome.getAbortNonce() == abortNonce;
      }
      // Protocol version 3 records only the block.
      return outcome.getKind() == OutcomeKind.ABORTED
          && outcome.getSequence()
              == VoteCertificates.parseAnyFormat(certificate).receipt().getSequence();
    }

    @Override
    protected String describeWait() {
      return isDecisionBound
          ? "the participants' votes on an attempt of this decision"
          : super.describeWait();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    protected void interrupt(FencelineException cause) {
      if (!isLookup || cause.getCode() != FencelineException.Code.DISK_FULL) {
        completeAsUnknown(cause);
        return;
      }
      dispatcher
          .startNestedCall(new StoredOutcomeCall(sessions, getAwaitedGroup(), id.toKey(), cause))
          .whenComplete(
              (stored, failure) -> {
                if (failure == null) {
                  completeWithOutcome(stored.verdict(), stored.certificate());
                } else {
                  completeAsUnknown(failure);
                }
              });
    }

    private void completeAsUnknown(Throwable cause) {
      complete(new Outcome.Unknown(id, String.valueOf(cause.getMessage()), 0));
    }
  }

  final RetentionPolicy retention;

  private final ZoneRouter router;
  private final Principal principal;
  private final Scheduler scheduler;
  private final Dispatcher dispatcher;
  private final GroupSessions sessions;
  private final Function<DecisionId, CompletableFuture<OutcomeAnswer>> outcomeReader;

  Verdicts(
      Environment environment,
      Dispatcher dispatcher,
      GroupSessions sessions,
      ZoneRouter router,
      Function<DecisionId, CompletableFuture<OutcomeAnswer>> outcomeReader) {
    this.outcomeReader = outcomeReader;
    this.router = router;
    this.retention = RetentionPolicy.fromConfig(environment.config());
    this.principal = environment.keyring().getPrincipal();
    this.scheduler = environment.scheduler();
    this.dispatcher = dispatcher;
    this.sessions = sessions;
  }

  /** Reads an outcome without a certificate. The future fails if the read cannot start. */
  CompletableFuture<OutcomeAnswer> readOutcome(DecisionId id) {
    return CompletableFuture.completedFuture(id).thenCompose(outcomeReader);
  }

  CompletableFuture<Outcome> lookUpOutcome(DecisionId id, CallDeadline deadline) {
    return runAtHome(
        id, deadline, shardMap -> dispatcher.startStep(deadline, createLookup(id, shardMap)));
  }

  CompletableFuture<Outcome> abortDecision(DecisionId id) {
    CallDeadline deadline = dispatcher.createDeadline();
    return runAtHome(
        id, deadline, shardMap -> dispatcher.startStep(deadline, createAbort(id, shardMap)));
  }

  /** Like any other timeout, that of a move leaves the outcome unknown. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Outcome> runAtHome(
      DecisionId id, CallDeadline deadline, Function<ShardMap, CompletableFuture<Outcome>> call) {
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    router
        .runRouted(deadline, call)
        .whenComplete(
            (outcome, failure) -> {
              if (failure == null) {
                result.complete(outcome);
              } else if (failure instanceof FencelineException cause
                  && cause.getCode() == FencelineException.Code.UNAVAILABLE) {
                result.complete(new Outcome.Unknown(id, String.valueOf(cause.getMessage()), 0));
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /**
   * Names {@code homeGroup} unless it is the original one, which keeps other attempts unchanged.
   */
  static void setHomeGroup(Attempt.Builder attempt, ShardMap shardMap, int homeGroup) {
    if (!shardMap.moves().isEmpty()
        && shardMap.getOriginalGroup(attempt.getDecision().getHome()) != homeGroup) {
      attempt.setHomeGroup(homeGroup);
    }
  }

  /** Completes a running {@code call} with the converted outcome of {@code decided}. */
  void redirectToOutcome(
      PendingCall<Outcome> call, DecisionId decided, UnaryOperator<Outcome.Certified> converter) {
    redirectCall(call, decided, this::createLookup, converter);
  }

  /**
   * Returns true if an implicit date is stale only because its id is old. If this process's clock
   * is behind too, it fails {@code call}: a retry within the retention could then commit again.
   */
  boolean checkClock(PendingCall<Outcome> call, Release staleDate) {
    long nowSeconds = scheduler.getWallClockMillis() / 1000;
    boolean isCurrent = nowSeconds >= staleDate.getMinimumDate();
    if (!isCurrent) {
      call.fail(
          new FencelineException(
              FencelineException.Code.DATE_OUT_OF_RETENTION,
              "this host's clock shows %s, but the home group's retention time has passed %s, so it would forget the decision early; correct the clocks"
                  .formatted(
                      Instant.ofEpochSecond(nowSeconds),
                      Instant.ofEpochSecond(staleDate.getMinimumDate()))));
    }
    return isCurrent;
  }

  private VerdictCall createAbort(DecisionId id, ShardMap shardMap) {
    return new VerdictCall(id, shardMap.getGroup(id.home()), createAbortRequest(id));
  }

  private Request.Builder createAbortRequest(DecisionId id) {
    return Request.newBuilder()
        .setAbort(
            AbortRequest.newBuilder()
                .setDecision(id.toKey())
                .setIsDateImplicit(id.isDateImplicit())
                .setNonce(sessions.createMessageId()));
  }

  private static Predicate<Result> createMatcher(DecisionId id, Request.Builder request) {
    ByteString attemptId =
        request.hasAbort()
            ? Digests.encodeAbortId(request.getAbort().getNonce())
            : Digests.computeDigest(Digests.Domain.ATTEMPT, request.getResolve().getAttempt());
    return result ->
        result.getVerdict().getAttemptId().equals(attemptId) && isAnswer(id, result.getVerdict());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void redirectCall(
      PendingCall<Outcome> call,
      DecisionId decided,
      BiFunction<DecisionId, ShardMap, VerdictCall> createCall,
      UnaryOperator<Outcome.Certified> converter) {
    runAtHome(
            decided,
            dispatcher.createDeadline(),
            shardMap -> dispatcher.startNestedCall(createCall.apply(decided, shardMap)))
        .whenComplete(
            (outcome, failure) -> {
              if (failure instanceof RuntimeException refusal) {
                call.fail(refusal);
              } else {
                call.complete(
                    outcome instanceof Outcome.Certified certified
                        ? converter.apply(certified)
                        : outcome);
              }
            });
  }

  private static boolean isAnswer(DecisionId id, Verdict verdict) {
    return verdict.getDecision().equals(id.toKey())
        && (verdict.hasOutcome()
            || ZoneRouter.isMoveRelease(verdict.getRelease())
            || verdict.getRelease().getReason() == ReleaseReason.OUT_OF_RETENTION
            || verdict.getRelease().getReason() == ReleaseReason.RIVAL_ATTEMPT
            || (id.isDateImplicit()
                && (verdict.getRelease().getReason() == ReleaseReason.DECIDED_ON_OTHER_DATE
                    || verdict.getRelease().getReason() == ReleaseReason.STALE_IMPLICIT_DATE)));
  }

  /**
   * Creates a call for an explicit id that is known to have an outcome. It resolves an attempt that
   * was never made, which any reader may do and which cannot change the decision.
   */
  private VerdictCall createLookup(DecisionId id, ShardMap shardMap) {
    DecisionKey decision = id.toKey();
    int homeGroup = shardMap.getGroup(decision.getHome());
    PartReference.Builder part =
        PartReference.newBuilder()
            .setGroup(homeGroup)
            .setDigest(ByteString.copyFrom(new byte[Digests.SIZE]));
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setDecision(decision)
            .setCoordinator(principal.index())
            .setNonce(sessions.createMessageId())
            .addCandidates(Candidate.newBuilder().addParts(part))
            .addFences(GroupFence.newBuilder().setGroup(homeGroup));
    setHomeGroup(attempt, shardMap, homeGroup);
    return new VerdictCall(
        id,
        homeGroup,
        Request.newBuilder()
            .setResolve(ResolveRequest.newBuilder().setAttempt(attempt.build().toByteString())));
  }
}
