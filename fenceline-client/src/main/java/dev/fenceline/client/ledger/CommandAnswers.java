package dev.fenceline.client.ledger;

import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Summarizes the reports of a decision's commands on one resource, and waits for them. */
final class CommandAnswers {
  private static final long FIRST_POLL_DELAY_MS = 10;
  private static final long MAX_POLL_DELAY_MS = 500;

  /** The summary is the first of these that any command has. */
  private static final List<CommandState> PRECEDENCE =
      List.of(
          CommandState.COMMAND_PENDING,
          CommandState.COMMAND_REFUSED,
          CommandState.COMMAND_FAILED,
          CommandState.COMMAND_UNKNOWN,
          CommandState.COMMAND_EXPIRED,
          CommandState.COMMAND_EXECUTED);

  private CommandAnswers() {}

  static CommandAnswer summarizeReports(List<CommandReport> reports) {
    CommandAnswer.Builder answer = CommandAnswer.newBuilder().addAllReports(reports);
    for (CommandReport report : reports) {
      if (report.getState() == CommandState.COMMAND_REFUSED) {
        answer.addRefusals(
            CommandRefusal.newBuilder()
                .setCommitTimestamp(report.getCommitTimestamp())
                .setCommand(report.getCommand())
                .setReason(report.getResult()));
      }
    }
    return answer
        .setState(
            reports.stream()
                .map(CommandReport::getState)
                .min(Comparator.comparingInt(PRECEDENCE::indexOf))
                .orElseThrow())
        .build();
  }

  static CompletableFuture<CommandAnswer> pollUntilSettled(
      Supplier<CompletableFuture<CommandAnswer>> lookup, Duration waitTime) {
    return pollUntilSettled(lookup, System.nanoTime() + waitTime.toNanos(), FIRST_POLL_DELAY_MS);
  }

  private static CompletableFuture<CommandAnswer> pollUntilSettled(
      Supplier<CompletableFuture<CommandAnswer>> lookup, long deadlineNanos, long delayMs) {
    return lookup
        .get()
        .thenCompose(
            answer -> {
              long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
              if (answer.getState() != CommandState.COMMAND_PENDING || remainingMs <= 0) {
                return CompletableFuture.completedFuture(answer);
              }
              long nextDelayMs = Math.min(MAX_POLL_DELAY_MS, delayMs * 3 / 2);
              return CompletableFuture.completedFuture(answer)
                  .thenComposeAsync(
                      unused -> pollUntilSettled(lookup, deadlineNanos, nextDelayMs),
                      CompletableFuture.delayedExecutor(
                          Math.min(delayMs, remainingMs), TimeUnit.MILLISECONDS));
            });
  }
}
