package dev.fenceline.client.internal.call;

import dev.fenceline.client.FencelineException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An asynchronous call with a deadline. It is created on any thread and runs on the client's. */
public abstract class PendingCall<T> {
  final CompletableFuture<T> future = new CompletableFuture<>();

  /** Set before the start, if this is one step of a longer call. */
  @Nullable CallDeadline callDeadline;

  private Duration timeout = Duration.ZERO;
  private long deadlineNanos;
  private @Nullable Runnable cleanup;
  private boolean isFinished;

  protected abstract void onStart();

  /** Says what the call is waiting for, in a phrase that can follow "waiting for". */
  protected abstract String describeWait();

  /** Returns the group whose share of the permits the call takes. Any thread may call this. */
  protected int getAwaitedGroup() {
    return Permits.NO_GROUP;
  }

  protected void onTick(long nowNanos) {}

  /** Frees the call's resources, just before its future completes. */
  protected void onFinish() {}

  /** Ends the call without an answer. */
  protected void interrupt(FencelineException cause) {
    fail(cause);
  }

  protected final long getDeadlineNanos() {
    return deadlineNanos;
  }

  protected final boolean isFinished() {
    return isFinished;
  }

  public final void complete(T value) {
    if (finishCall()) {
      future.complete(value);
    }
  }

  public final void fail(RuntimeException failure) {
    if (finishCall()) {
      future.completeExceptionally(failure);
    }
  }

  final void startCall(long nowNanos, Duration newTimeout, Runnable newCleanup) {
    timeout = newTimeout;
    cleanup = newCleanup;
    // The cap keeps sums of nanoseconds from overflowing.
    long timeoutNanos = Math.min(TimeUnit.NANOSECONDS.convert(timeout), 1L << 60);
    if (callDeadline != null && callDeadline.getRemainingNanos() < timeoutNanos) {
      timeout = callDeadline.timeout;
      timeoutNanos = callDeadline.getRemainingNanos();
    }
    deadlineNanos = nowNanos + timeoutNanos;
    onStart();
  }

  final void checkDeadline(long nowNanos, GroupOutages outages) {
    if (isFinished) {
      return;
    }
    if (callDeadline != null && callDeadline.isCancelled()) {
      fail(new FencelineException(FencelineException.Code.UNAVAILABLE, "the call has ended"));
    } else if (nowNanos - deadlineNanos < 0) {
      onTick(nowNanos);
    } else {
      String message =
          "timed out after %d ms waiting for %s".formatted(timeout.toMillis(), describeWait());
      interrupt(
          new FencelineException(
              FencelineException.Code.UNAVAILABLE,
              outages.appendOutages(message, getAwaitedGroup())));
    }
  }

  private boolean finishCall() {
    if (isFinished) {
      return false;
    }
    isFinished = true;
    onFinish();
    Objects.requireNonNull(cleanup).run();
    return true;
  }
}
