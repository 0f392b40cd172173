package dev.fenceline.cli.bench;

import dev.fenceline.cli.Main;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Runs system utilities, and other {@code fenceline} commands. */
final class Subprocesses {
  /** The exit status and the standard output of a {@code fenceline} command. */
  record CommandResult(boolean isSuccessful, String output) {}

  private Subprocesses() {}

  static void sendSignal(ProcessHandle process, String signal)
      throws IOException, InterruptedException {
    runUtility("sh", "-c", "kill -" + signal + " " + process.pid());
  }

  /** Restricts every thread of a process to a CPU list. Does nothing if {@code cpus} is null. */
  static void pinProcess(ProcessHandle process, @Nullable String cpus)
      throws IOException, InterruptedException {
    if (cpus == null) {
      return;
    }
    // taskset fails if a thread exits while it iterates.
    for (int attempt = 1; ; attempt++) {
      try {
        runUtility(
            "taskset", "--all-tasks", "--cpu-list", "--pid", cpus, Long.toString(process.pid()));
        return;
      } catch (IOException exception) {
        if (attempt == 3) {
          throw exception;
        }
      }
    }
  }

  /** Runs a command in this JVM. */
  static CommandResult runCommand(PrintWriter progress, String... arguments) {
    StringWriter output = new StringWriter();
    int status =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(output, true))
            .setErr(progress)
            .execute(arguments);
    return new CommandResult(status == 0, output.toString().stripTrailing());
  }

  static CommandResult checkHistory(
      ClusterDirectory directory, Path history, PrintWriter progress) {
    return runCommand(
        progress,
        "check",
        "--directory",
        directory.getRoot().toString(),
        "--history",
        history.toString());
  }

  private static void runUtility(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String errors = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + errors.strip());
    }
  }
}
