package dev.fenceline.testkit.bench;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.TimeQueue;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Plays one coordinator's decisions, open loop. It runs on the client's own thread, so a call costs
 * no hand-off, and time that the client spends elsewhere shows as latency.
 */
final class CoordinatorDriver {
  private static final int DECISIONS_PER_READ = 10;

  /**
   * A turn plays every event that was due at its start, as planners on other threads would, so that
   * the client sees the backlog. This bound, half the default {@code maxRequestCount}, lets it read
   * the replies.
   */
  private static final int MAX_EVENTS_PER_TURN = 2048;

  /** A launch may wait this long, so that several are encoded while the CPU's caches are warm. */
  private static final long MAX_LAUNCH_DELAY_NANOS = 4_000_000;

  /** Each wake-up costs CPU time, so a choice may wait this long. The wait counts as latency. */
  private static final long MIN_TURN_INTERVAL_NANOS = 1_000_000;

  /** Decisions are generated in bursts, during which the generator stays in the CPU's caches. */
  private static final int READ_AHEAD_COUNT = 8;

  private record Thinking(DecisionDriver driver, boolean isReadAfterwards) {}

  private final FencelineClient client;
  private final Scheduler scheduler;
  private final RunContext run;
  private final DecisionSource source;
  private final boolean isSpeculationEnabled;
  private final ReadDriver reads;
  private final TimeQueue<Thinking> thinking = new TimeQueue<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final ArrayDeque<PlannedDecision> upcoming = new ArrayDeque<>();
  private boolean isSourceEnded;
  private long launchCount;

  /** The calls in flight, plus 1 until the last choice is made. */
  private int pendingCount = 1;

  CoordinatorDriver(
      FencelineClient client,
      Scheduler scheduler,
      RunContext run,
      DecisionSource source,
      boolean isSpeculationEnabled) {
    this.client = client;
    this.scheduler = scheduler;
    this.run = run;
    this.source = source;
    this.isSpeculationEnabled = isSpeculationEnabled;
    reads = new ReadDriver(client, run);
    readAhead();
  }

  /** Returns a future that completes once every call has ended. */
  CompletableFuture<Void> start() {
    scheduler.execute(this::runDueEvents);
    return completion;
  }

  private void runDueEvents() {
    long turnStartNanos = run.clock().getNanos();
    boolean areLaunchesDue = getLaunchDeadline() <= turnStartNanos;
    for (int count = 0; count < MAX_EVENTS_PER_TURN; count++) {
      long choiceNanos = thinking.getFirstTime();
      PlannedDecision plan = upcoming.peek();
      if (choiceNanos <= turnStartNanos) {
        makeChoice(thinking.removeFirst());
      } else if (areLaunchesDue && plan != null && plan.launchNanos() <= turnStartNanos) {
        launchDecision(upcoming.remove());
        readAhead();
      } else if (plan == null && thinking.getSize() == 0) {
        endCall(null);
        return;
      } else {
        long dueNanos = Math.min(choiceNanos, getLaunchDeadline());
        long wakeNanos = Math.max(dueNanos, turnStartNanos + MIN_TURN_INTERVAL_NANOS);
        scheduler.schedule(Math.max(1, wakeNanos - run.clock().getNanos()), this::runDueEvents);
        return;
      }
    }
    // A timer, unlike execute, lets the event loop read its sockets first.
    scheduler.schedule(1, this::runDueEvents);
  }

  private void readAhead() {
    if (!upcoming.isEmpty()) {
      return;
    }
    while (!isSourceEnded && upcoming.size() < READ_AHEAD_COUNT) {
      PlannedDecision plan = source.readDecision();
      isSourceEnded = plan == null;
      if (plan != null) {
        upcoming.add(plan);
      }
    }
  }

  private void launchDecision(PlannedDecision plan) {
    long readPhase = launchCount++ % (2 * DECISIONS_PER_READ);
    DecisionDriver driver = new DecisionDriver(client, run, plan);
    CompletableFuture<?> launch = driver.startLaunch(getDeadline(plan), isSpeculationEnabled);
    trackCall(
        readPhase == DECISIONS_PER_READ
            ? launch.thenCompose(_ -> driver.startRead(reads))
            : launch);
    thinking.addElement(plan.getChoiceNanos(), new Thinking(driver, readPhase == 0));
  }

  private void makeChoice(Thinking entry) {
    CompletableFuture<?> choice = entry.driver().startChoice();
    trackCall(
        entry.isReadAfterwards()
            ? choice.thenCompose(_ -> entry.driver().startRead(reads))
            : choice);
  }

  private void trackCall(CompletableFuture<?> call) {
    pendingCount++;
    var _ = call.whenComplete((_, failure) -> endCall(failure));
  }

  private void endCall(@Nullable Throwable failure) {
    if (failure != null) {
      completion.completeExceptionally(failure);
    } else if (--pendingCount == 0) {
      completion.complete(null);
    }
  }

  private long getLaunchDeadline() {
    long deadlineNanos = Long.MAX_VALUE;
    for (PlannedDecision plan : upcoming) {
      deadlineNanos = Math.min(deadlineNanos, getDeadline(plan));
    }
    return deadlineNanos;
  }

  private static long getDeadline(PlannedDecision plan) {
    return plan.launchNanos() + Math.min(MAX_LAUNCH_DELAY_NANOS, plan.thinkNanos() / 64);
  }
}
