package dev.fenceline.client.internal.call;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The one deadline of a call with several steps. No step starts after it, and a running one ends at
 * the next tick. It is thread-safe. See journal/call-deadlines.md.
 */
public final class CallDeadline {
  final Duration timeout;

  private final Scheduler scheduler;
  private final long startNanos;
  private volatile boolean isCancelled;

  CallDeadline(Scheduler scheduler, Duration timeout) {

    this.scheduler = scheduler;
    this.timeout = timeout;
    startNanos = scheduler.getMonotonicNanos();
  }

  /** Starts the call. Its steps end once its future is done, also if the caller cancels that. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public <T> CompletableFuture<T> runSteps(Function<CallDeadline, CompletableFuture<T>> steps) {
    CompletableFuture<T> result = steps.apply(this);
    result.whenComplete((value, failure) -> isCancelled = true);
    return result;
  }

  public boolean hasPassed() {
    return isCancelled || getRemainingNanos() <= 0;
  }

  /** Returns whether a step that starts now gets most of the timeout. */
  public boolean isInFirstHalf() {
    return getRemainingNanos() > TimeUnit.NANOSECONDS.convert(timeout) / 2;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  long getRemainingNanos() {
    return TimeUnit.NANOSECONDS.convert(timeout) - (scheduler.getMonotonicNanos() - startNanos);
  }

  <T> CompletableFuture<T> createTimeout() {
    return CompletableFuture.failedFuture(
        new FencelineException(
            FencelineException.Code.UNAVAILABLE,
            "timed out after %d ms, before the call's next step".formatted(timeout.toMillis())));
  }
}
