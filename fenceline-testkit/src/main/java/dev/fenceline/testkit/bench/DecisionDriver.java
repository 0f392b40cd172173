package dev.fenceline.testkit.bench;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.bench.Figures.Series;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.PlannedDecision.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes one planned decision through the client, and records each call. */
final class DecisionDriver implements DecisionListener {
  private final FencelineClient client;
  private final RunContext run;
  private final DecisionId id;
  private final int homeGroup;

  /** It has no branches once the client holds them, unless the history needs every effect. */
  private PlannedDecision plan;

  private boolean hasExpectation;
  private @Nullable Decision decision;
  private @Nullable FencelineException launchRefusal;
  private @Nullable CommitTrace commitTrace;
  private long launchStartNanos;
  private boolean hasChosen;
  private int winnerIndex;

  DecisionDriver(FencelineClient client, RunContext run, PlannedDecision plan) {
    this.client = client;
    this.run = run;
    this.plan = plan;
    long granularity = client.getConfig().getSetting(Setting.DATE_GRANULARITY_SECONDS);
    long unixSeconds = run.clock().convertToUnixMicros(plan.firstLaunchNanos()) / 1_000_000;
    id = new DecisionId(plan.home(), unixSeconds - unixSeconds % granularity, plan.name());
    homeGroup = client.getConfig().getGroup(plan.home());
  }

  CompletableFuture<?> startRead(ReadDriver reads) {
    return reads.startRead(plan, id, getWinnerEffects());
  }

  /** Launch latency counts from {@code deadlineNanos} if the call starts later than that. */
  CompletableFuture<?> startLaunch(long deadlineNanos, boolean isSpeculationEnabled) {
    launchStartNanos = run.clock().getNanos();
    long scheduledNanos = Math.min(launchStartNanos, deadlineNanos);
    if (plan.branches().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    try {
      Decision launched = client.launch(id, plan.branches(), this);
      decision = launched;
      hasExpectation = hasExpectation(plan.branches());
      if (run.history() == null || run.history().isCompact()) {
        plan = plan.withBranches(List.of());
      }
      return isSpeculationEnabled
          ? launched.awaitSpeculations().handle((_, failure) -> endLaunch(scheduledNanos, failure))
          : CompletableFuture.completedFuture(null);
    } catch (FencelineException refusal) {
      launchRefusal = refusal;
      return CompletableFuture.completedFuture(endLaunch(scheduledNanos, refusal));
    }
  }

  CompletableFuture<?> startChoice() {
    hasChosen = true;
    Decision launched = decision;
    if (plan.action() == Action.ABANDON) {
      if (launched != null) {
        launched.abandon();
      }
      run.dispositions().recordLine(plan, Counter.ABANDONED, 0);
      return CompletableFuture.completedFuture(null);
    }
    long startNanos = run.clock().getNanos();
    if (plan.action() == Action.COMMIT) {
      run.measurements().recordChoice(plan, homeGroup, startNanos);
    }
    return Calls.startCall(() -> sendChoice(launched))
        .handle((outcome, failure) -> endChoice(startNanos, outcome, failure));
  }

  @Override
  public void onRerun(Rerun rerun) {
    Counter counter =
        rerun.cause() == RerunCause.EPOCH_CHANGED ? Counter.FENCED_RERUNS : Counter.EXPIRED_RERUNS;
    run.measurements().recordEvent(plan, counter, run.clock().getNanos());
  }

  @Override
  public void onCommitTraced(CommitTrace trace) {
    commitTrace = trace;
  }

  private CompletableFuture<Outcome> sendChoice(@Nullable Decision launched) {
    if (plan.action() == Action.ABORT) {
      return launched == null ? client.abort(id) : launched.abort();
    }
    return launched == null
        ? CompletableFuture.failedFuture(Objects.requireNonNull(launchRefusal))
        : launched.commit();
  }

  private Call.Span endLaunch(long scheduledNanos, @Nullable Throwable failure) {
    Call.Span span = new Call.Span(plan.coordinator(), launchStartNanos, run.clock().getNanos());
    long nanos = span.endNanos() - scheduledNanos;
    FencelineException.Code code = failure == null ? null : Calls.unwrapFailure(failure).getCode();
    if (code == null) {
      run.measurements().recordLatency(plan, Series.LAUNCH, nanos);
    } else if (!hasChosen || code != FencelineException.Code.CLOSED) {
      run.measurements().recordLatency(plan, Series.LAUNCH, LatencyHistogram.INFINITE);
      run.measurements().recordError(plan, "launch " + code);
    }
    run.writeCall(
        () ->
            new Call.Launch(
                span, id.toKey(), convertBranches(_ -> false, null), Calls.formatError(failure)));
    return span;
  }

  private Call.Span endChoice(
      long startNanos, @Nullable Outcome outcome, @Nullable Throwable failure) {
    Call.Span span = new Call.Span(plan.coordinator(), startNanos, run.clock().getNanos());
    int winningRank = 0;
    if (outcome instanceof Outcome.Committed committed && committed.branchIndex().isPresent()) {
      winnerIndex = committed.branchIndex().getAsInt();
      winningRank = winnerIndex + 1;
    }
    Call.Outcome result =
        outcome == null
            ? Call.Outcome.createFailure(Call.Status.REFUSED, Calls.formatError(failure))
            : Calls.convertOutcome(outcome);
    if (outcome == null) {
      run.measurements()
          .recordLatency(plan, Series.REFUSAL, span.endNanos() - plan.getChoiceNanos());
      run.measurements().recordError(plan, "choice " + Calls.formatErrorKind(failure));
    }
    if (plan.action() == Action.COMMIT) {
      recordCommitCall(outcome, span.endNanos());
      run.writeCall(
          () ->
              new Call.Commit(
                  span,
                  id.toKey(),
                  launchStartNanos,
                  convertBranches(result::canHaveCommitted, outcome),
                  result));
    } else {
      run.writeCall(() -> new Call.Abort(span, id.toKey(), result));
    }
    run.dispositions().recordLine(plan, getDisposition(result.status()), winningRank);
    if (decision != null && !(outcome instanceof Outcome.Certified)) {
      decision.close();
    }
    return span;
  }

  private void recordCommitCall(@Nullable Outcome outcome, long endNanos) {
    List<Integer> groups =
        outcome instanceof Outcome.Committed committed ? committed.groups() : listGroups(false);
    boolean isMultiGroup = groups.size() > 1 || groups.getFirst() != homeGroup;
    run.measurements().recordCommitCall(plan, homeGroup, isMultiGroup, outcome, endNanos);
    if (commitTrace != null) {
      run.measurements().recordTrace(plan, isMultiGroup, commitTrace, endNanos);
    }
    if (outcome instanceof Outcome.Committed committed) {
      run.deliveries()
          .addCommit(
              plan,
              committed.branchId(),
              hasExpectation
                  ? listGroups(true).stream().filter(groups::contains).toList()
                  : groups);
    } else if (!(outcome instanceof Outcome.Certified)) {
      run.deliveries().addFailure(plan);
    }
  }

  private List<Integer> listGroups(boolean omitsExpectations) {
    return getWinnerEffects().stream()
        .filter(effect -> !(omitsExpectations && effect instanceof Effect.ExpectVersion))
        .map(effect -> client.getConfig().getGroup(effect.resource()))
        .distinct()
        .toList();
  }

  /** Returns the first choice's effects if there is no winner, and none if there is no branch. */
  private List<Effect> getWinnerEffects() {
    if (!plan.branches().isEmpty()) {
      return plan.branches().get(winnerIndex).effects();
    }
    return decision == null
        ? List.of()
        : decision.getBranch(decision.getBranchIds().get(winnerIndex)).effects();
  }

  /**
   * A compact history has the effects only of the branches that match {@code canCommit}. The winner
   * has its certified id, which a zone move can change.
   */
  private List<Call.Branch> convertBranches(
      Predicate<ByteString> canCommit, @Nullable Outcome outcome) {
    Decision launched = decision;
    if (launched == null) {
      return List.of();
    }
    List<Call.Branch> converted = new ArrayList<>();
    for (BranchId launchedId : launched.getBranchIds()) {
      BranchId branchId =
          outcome instanceof Outcome.Committed winner && converted.size() == winnerIndex
              ? winner.branchId()
              : launchedId;
      List<Effect> effects = List.of();
      if (!plan.branches().isEmpty()) {
        effects = plan.branches().get(converted.size()).effects();
      } else if (canCommit.test(branchId.bytes())) {
        effects = launched.getBranch(launchedId).effects();
      }
      converted.add(new Call.Branch(branchId.bytes(), effects));
    }
    return converted;
  }

  private static boolean hasExpectation(List<Branch> branches) {
    for (Branch branch : branches) {
      for (Effect effect : branch.effects()) {
        if (effect instanceof Effect.ExpectVersion) {
          return true;
        }
      }
    }
    return false;
  }

  private static Counter getDisposition(Call.Status status) {
    return switch (status) {
      case COMMITTED -> Counter.COMMITTED;
      case REJECTED -> Counter.INFEASIBLE;
      case ABORTED -> Counter.ABORTED;
      case UNKNOWN, UNDECIDED -> Counter.UNKNOWN;
      case REFUSED -> Counter.REFUSED;
    };
  }
}
