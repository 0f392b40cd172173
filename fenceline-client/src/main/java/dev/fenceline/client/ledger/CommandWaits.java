package dev.fenceline.client.ledger;

import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Polls for pending commands. All waits of one client share a rate. It is thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class CommandWaits {
  private static final long FIRST_POLL_DELAY_MS = 10;
  private static final long MAX_POLL_DELAY_MS = 500;

  /**
   * A delay is at least this long for each running wait, so all send at most 500 polls a second.
   */
  private static final long POLL_DELAY_MS_PER_WAIT = 2;

  private final AtomicInteger waitCount = new AtomicInteger();

  /** The polls end once the returned future is done, also if the caller cancels it. */
  CompletableFuture<CommandAnswer> pollUntilSettled(
      Supplier<CompletableFuture<CommandAnswer>> lookup, Duration waitTime) {
    long deadlineNanos = System.nanoTime() + waitTime.toNanos();
    CompletableFuture<CommandAnswer> firstAnswer = lookup.get();
    var result = new CompletableFuture<CommandAnswer>();
    waitCount.incrementAndGet();
    result.whenComplete((answer, failure) -> waitCount.decrementAndGet());
    followAnswer(firstAnswer, lookup, deadlineNanos, FIRST_POLL_DELAY_MS, result);
    return result;
  }

  private void followAnswer(
      CompletableFuture<CommandAnswer> poll,
      Supplier<CompletableFuture<CommandAnswer>> lookup,
      long deadlineNanos,
      long delayMs,
      CompletableFuture<CommandAnswer> result) {
    poll.whenComplete(
        (answer, failure) -> {
          long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (answer.getState() != CommandState.COMMAND_PENDING || remainingMs <= 0) {
            result.complete(answer);
          } else if (!result.isDone()) {
            long sharedDelayMs = Math.max(delayMs, waitCount.get() * POLL_DELAY_MS_PER_WAIT);
            followAnswer(
                poll.thenComposeAsync(
                    unused -> result.isDone() ? poll : lookup.get(),
                    CompletableFuture.delayedExecutor(
                        Math.min(sharedDelayMs, remainingMs), TimeUnit.MILLISECONDS)),
                lookup,
                deadlineNanos,
                Math.min(MAX_POLL_DELAY_MS, delayMs * 3 / 2),
                result);
          }
        });
  }
}
