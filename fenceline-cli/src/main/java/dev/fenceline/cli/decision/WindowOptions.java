package dev.fenceline.cli.decision;

import dev.fenceline.client.TimeWindow;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select leases by time. */
final class WindowOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only leases that end after this time, in Unix seconds or ISO 8601.")
  @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Only leases that start before this time.")
  @Nullable String to;

  TimeWindow parseWindow() {
    return new TimeWindow(
        TimeArguments.parseTime("from", from, Long.MIN_VALUE),
        TimeArguments.parseTime("to", to, Long.MAX_VALUE));
  }
}
