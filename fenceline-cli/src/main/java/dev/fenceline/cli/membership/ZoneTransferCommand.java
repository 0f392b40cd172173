package dev.fenceline.cli.membership;

import dev.fenceline.admin.zone.NetworkZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The options and the output of the commands that move or purge a zone. */
abstract class ZoneTransferCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Parameters(
      paramLabel = "ZONE",
      description = "TERMINAL/ZONE, or 'TERMINAL/*' for all of its zones in one group.")
  String selector = "";

  @Option(
      names = "--bytes-per-second",
      paramLabel = "N",
      description = "Limits the rate of the work. Default: ${DEFAULT-VALUE}.")
  long bytesPerSecond = ZoneMover.Options.DEFAULT_BYTES_PER_SECOND;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "For each step, and each wait for a consumer. Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 60_000;

  private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;

  abstract void runCommand(NetworkZoneMoveAccess access) throws IOException;

  /** Runs before the command connects to the cluster. */
  void readFiles(ClusterDirectory directory) throws IOException {}

  void checkOptions() {
    checkUsage(bytesPerSecond > 0, "--bytes-per-second must be positive");
    checkUsage(timeoutMs > 0, "--timeout-ms must be positive");
    checkUsage(
        selector.split("/", -1).length == 2,
        "ZONE=%s; expected TERMINAL/ZONE or TERMINAL/*".formatted(Names.quote(selector)));
    Names.checkZone(selector);
  }

  @Override
  public final Integer call() throws IOException {
    checkOptions();
    ClusterDirectory directory = directoryOption.open();
    readFiles(directory);
    try (var access = new NetworkZoneMoveAccess(directory, getTimeout())) {
      runCommand(access);
    }
    return 0;
  }

  final ZoneMover createMover(ZoneMoveAccess access, long freezeTimeoutMs) {
    return new ZoneMover(
        access,
        new ZoneMover.Options(bytesPerSecond, Duration.ofMillis(freezeTimeoutMs), getTimeout()),
        this::printProgress);
  }

  final Duration getTimeout() {
    return Duration.ofMillis(timeoutMs);
  }

  final void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }

  final void printNote(String line) {
    spec.commandLine().getErr().println(line);
  }

  final void checkUsage(boolean isValid, String problem) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }

  static String formatSize(long byteCount) {
    return String.format(Locale.ROOT, "%.1f MiB", byteCount / (double) (1 << 20));
  }

  private void printProgress(ZoneMoveStatus source, String activity) {
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
      printNote(
          "%s: %s in %d pages, %s"
              .formatted(
                  selector, formatSize(source.getByteCount()), source.getPageCount(), activity));
    }
  }
}
