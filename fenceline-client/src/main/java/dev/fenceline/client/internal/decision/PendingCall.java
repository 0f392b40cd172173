package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An asynchronous call with a deadline. It is created on any thread and runs on the client's. */
abstract class PendingCall<T> {
  final ClientContext context;
  final CompletableFuture<T> future = new CompletableFuture<>();
  private final Duration timeout;
  private long deadlineNanos;
  private @Nullable Permits permits;
  private boolean isFinished;

  PendingCall(ClientContext context, Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout=" + timeout + " is not positive");
    }
    this.context = context;
    this.timeout = timeout;
  }

  abstract void onStart();

  /** Says what the call is waiting for, in a phrase that can follow "waiting for". */
  abstract String describeWait();

  void onTick(long nowNanos) {}

  /** Frees the call's resources, just before its future completes. */
  void onFinish() {}

  /** Ends the call without an answer. */
  void interrupt(FencelineException cause) {
    fail(cause);
  }

  /** Starts the call, which owns one permit of {@code owner} until it ends. */
  final void start(Permits owner) {
    permits = owner;
    // The cap keeps sums of nanoseconds from overflowing.
    deadlineNanos =
        context.getNowNanos() + Math.min(TimeUnit.NANOSECONDS.convert(timeout), 1L << 60);
    context.addCall(this);
    onStart();
  }

  final long getDeadlineNanos() {
    return deadlineNanos;
  }

  final boolean isFinished() {
    return isFinished;
  }

  final void checkDeadline(long nowNanos) {
    if (isFinished) {
      return;
    }
    if (nowNanos - deadlineNanos < 0) {
      onTick(nowNanos);
    } else {
      interrupt(
          new FencelineException(
              FencelineException.Code.UNAVAILABLE,
              "timed out after %d ms waiting for %s"
                  .formatted(timeout.toMillis(), describeWait())));
    }
  }

  final void complete(T value) {
    if (finish()) {
      future.complete(value);
    }
  }

  final void fail(RuntimeException failure) {
    if (finish()) {
      future.completeExceptionally(failure);
    }
  }

  private boolean finish() {
    if (isFinished) {
      return false;
    }
    isFinished = true;
    context.removeCall(this);
    onFinish();
    Objects.requireNonNull(permits).release();
    return true;
  }
}
