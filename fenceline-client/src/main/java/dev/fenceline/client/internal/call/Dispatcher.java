package dev.fenceline.client.internal.call;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes work from any thread to the client's until it closes, and ends overdue calls. */
public final class Dispatcher {
  private final Scheduler scheduler;
  private final TaskQueue tasks;
  private final TaskAdmission admission;
  private final Ticker ticker;
  private final GroupOutages outages;
  private final Duration defaultTimeout;
  private final Permits requestPermits;
  private final Permits waitPermits;
  private final Set<PendingCall<?>> calls = new LinkedHashSet<>();
  private volatile boolean isClosed;
  private volatile @Nullable FencelineException retirement;

  public Dispatcher(
      Scheduler scheduler, Ticker ticker, GroupOutages outages, ClientOptions options) {
    this.tasks = new TaskQueue(scheduler, ticker::requestTick);
    this.admission = new TaskAdmission(tasks);
    this.scheduler = scheduler;
    this.ticker = ticker;
    this.outages = outages;
    this.defaultTimeout = options.timeout();
    this.requestPermits = new Permits("maxRequestCount", options.maxRequestCount());
    this.waitPermits = new Permits("maxDecisionCount", options.maxDecisionCount());
    ticker.addListener(this::checkDeadlines);
    ticker.addListener(nowNanos -> admission.sampleQueue(ticker.getLastLagNanos()));
  }

  /** Admits a new decision or read, unless the client is closed or its thread is overloaded. */
  public void admitCall() {
    checkOpen();
    admission.checkCapacity();
  }

  /** Starts the timeout of a call with several steps. */
  public CallDeadline createDeadline() {
    return createDeadline(defaultTimeout);
  }

  public CallDeadline createDeadline(Duration timeout) {
    return new CallDeadline(scheduler, timeout);
  }

  public <T> CompletableFuture<T> startStep(CallDeadline deadline, PendingCall<T> step) {
    return startStep(deadline, step, deadline.timeout);
  }

  /** Ends {@code step} after {@code timeout}, or at {@code deadline} if that is earlier. */
  public <T> CompletableFuture<T> startStep(
      CallDeadline deadline, PendingCall<T> step, Duration timeout) {
    step.callDeadline = deadline;
    return deadline.hasPassed() ? deadline.createTimeout() : startCall(step, timeout);
  }

  /** Like {@link #startWait}, for a step. */
  public <T> CompletableFuture<T> startWaitStep(CallDeadline deadline, PendingCall<T> step) {
    step.callDeadline = deadline;
    return deadline.hasPassed() ? deadline.createTimeout() : startWait(step, deadline.timeout);
  }

  public <T> CompletableFuture<T> startCall(PendingCall<T> call) {
    return startCall(call, defaultTimeout);
  }

  public <T> CompletableFuture<T> startCall(PendingCall<T> call, Duration timeout) {
    return startCall(call, timeout, requestPermits);
  }

  private <T> CompletableFuture<T> startCall(
      PendingCall<T> call, Duration timeout, Permits permits) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout=" + timeout + " is not positive");
    }
    int group = call.getAwaitedGroup();
    execute(permits, group, () -> runCall(call, timeout, () -> permits.release(group)));
    return call.future;
  }

  /** Starts a call that sends no request of its own, so it takes no request permit. */
  public <T> CompletableFuture<T> startWait(PendingCall<T> call) {
    return startWait(call, defaultTimeout);
  }

  public <T> CompletableFuture<T> startWait(PendingCall<T> call, Duration timeout) {
    return startCall(call, timeout, waitPermits);
  }

  /** On the client's thread, starts a step of a call that already holds a permit. */
  public <T> CompletableFuture<T> startNestedCall(PendingCall<T> call) {
    runCall(call, defaultTimeout, () -> {});
    return call.future;
  }

  public synchronized void execute(Runnable task) {
    checkOpen();
    tasks.addTask(task);
  }

  /** Runs {@code task}, which then owns one of {@code permits}. */
  public synchronized void execute(Permits permits, int group, Runnable task) {
    checkOpen();
    permits.acquire(group);
    tasks.addTask(task);
  }

  public synchronized void executeIfOpen(Runnable task) {
    if (!isClosed) {
      tasks.addTask(task);
    }
  }

  /**
   * After the work passed so far, ends every call and runs {@code lastTask}. Returns false if the
   * client was already closed.
   */
  public synchronized boolean close(Runnable lastTask) {
    boolean wasOpen = !isClosed;
    executeIfOpen(
        () -> {
          ticker.stopTicks();
          List.copyOf(calls).forEach(call -> call.interrupt(createClosedFailure()));
          lastTask.run();
        });
    tasks.flushTasks();
    isClosed = true;
    return wasOpen;
  }

  private void runCall(PendingCall<?> call, Duration timeout, Runnable permitRelease) {
    calls.add(call);
    ticker.requestTick();
    call.startCall(
        ticker.getNowNanos(),
        timeout,
        () -> {
          calls.remove(call);
          permitRelease.run();
        });
  }

  private boolean checkDeadlines(long nowNanos) {
    FencelineException failure = retirement;
    for (PendingCall<?> call : new ArrayList<>(calls)) {
      if (failure == null) {
        call.checkDeadline(nowNanos, outages);
      } else if (!call.isFinished()) {
        call.interrupt(failure);
      }
    }
    return !calls.isEmpty();
  }

  /** Ends every present and later call at the next tick, since no replica accepts the key again. */
  public void onKeyRetired(RuntimeException cause) {
    retirement =
        new FencelineException(
            FencelineException.Code.PERMISSION_DENIED, String.valueOf(cause.getMessage()));
  }

  /** Throws {@code CLOSED} after {@link #close}. */
  public void checkOpen() {
    if (isClosed) {
      throw createClosedFailure();
    }
  }

  private static FencelineException createClosedFailure() {
    return new FencelineException(FencelineException.Code.CLOSED, "the client is closed");
  }
}
