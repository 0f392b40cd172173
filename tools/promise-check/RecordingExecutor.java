import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * An instance of docs/commands.md that appends each start and each report to a JSON Lines file.
 *
 * <p>Arguments: DIRECTORY CONSUMER_INDEX SHARED_CONSUMER_INDEX OUTPUT_FILE CLOCK_ORIGIN_NS. The
 * last one is the Unix time at which CLOCK_MONOTONIC was 0.
 */
public final class RecordingExecutor {
  private final CompletableFuture<CommandExecutor> executor = new CompletableFuture<>();
  private final String name;
  private final FileOutputStream output;
  private final long clockOriginNanos;

  private RecordingExecutor(String name, FileOutputStream output, long clockOriginNanos) {
    this.name = name;
    this.output = output;
    this.clockOriginNanos = clockOriginNanos;
  }

  public static void main(String[] arguments) throws IOException {
    var recorder =
        new RecordingExecutor(
            "consumer-" + arguments[1],
            new FileOutputStream(arguments[3], true),
            Long.parseLong(arguments[4]));
    try (CommandExecutor executor =
        CommandExecutor.start(
            Path.of(arguments[0]),
            Integer.parseInt(arguments[1]),
            ExecutorOptions.forSharedConsumer(Integer.parseInt(arguments[2])),
            recorder::executeCommand)) {
      recorder.executor.complete(executor);
      executor.getTermination().join();
    }
  }

  /** One command in 8 gets two more reports, of which the second must never take effect. */
  private CommandResult executeCommand(ClaimedCommand command) {
    int hash = command.text().hashCode() & Integer.MAX_VALUE;
    CommandResult result =
        switch (hash % 16) {
          case 0 -> CommandResult.ofUnknown("handler of " + name);
          case 2 -> CommandResult.ofRefused("handler of " + name);
          case 3 -> CommandResult.ofFailed("handler of " + name);
          default -> CommandResult.ofExecuted("handler of " + name);
        };
    appendRow("start", command, result);
    if (hash % 16 < 2) {
      CommandResult second =
          hash / 16 % 2 == 0
              ? CommandResult.ofExecuted("second")
              : CommandResult.ofUnknown("second");
      var delayed = CompletableFuture.delayedExecutor(hash / 32 % 200, TimeUnit.MILLISECONDS);
      var _ =
          CompletableFuture.runAsync(() -> {}, delayed)
              .thenCompose(_ -> reportResult(command, CommandResult.ofFailed("first")))
              .thenCompose(_ -> reportResult(command, second));
    }
    return result;
  }

  private CompletableFuture<Void> reportResult(ClaimedCommand command, CommandResult result) {
    appendRow("report", command, result);
    return executor
        .join()
        .reportResult(command.id(), result)
        .thenRunAsync(() -> appendRow("confirmation", command, result));
  }

  /** One unbuffered write for each row, so that SIGKILL loses none. */
  private void appendRow(String event, ClaimedCommand command, CommandResult result) {
    String row =
        ("{\"event\":\"%s\",\"instance\":\"%s\",\"time_us\":%d,\"name\":\"%s\",\"resource\":\"%s\","
                + "\"command\":\"%s\",\"group\":%d,\"token\":[%d,%d],\"state\":\"%s\","
                + "\"result\":\"%s\"}\n")
            .formatted(
                event,
                name,
                (clockOriginNanos + System.nanoTime()) / 1000,
                command.decision().name(),
                command.resource(),
                command.text(),
                command.id().group(),
                command.token().restartEpoch(),
                command.token().consumerEpoch(),
                result.state(),
                result.text());
    try {
      output.write(row.getBytes(StandardCharsets.UTF_8));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
