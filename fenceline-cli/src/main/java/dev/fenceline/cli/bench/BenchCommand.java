package dev.fenceline.cli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.testkit.bench.BenchOptions;
import dev.fenceline.testkit.bench.BenchRun;
import dev.fenceline.testkit.bench.Measurements;
import dev.fenceline.testkit.bench.RunDescription;
import dev.fenceline.testkit.bench.Summary;
import dev.fenceline.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code fenceline bench}. */
@Command(
    name = "bench",
    description = "Run open-loop load, with concurrent reads, against a running cluster.",
    abbreviateSynopsis = true,
    sortOptions = false,
    subcommands = MergeCommand.class)
public final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  // Not required, since `bench merge` runs without it.
  @Option(names = "--directory", paramLabel = "D", description = "The cluster directory. Required.")
  @Nullable Path root;

  @Mixin WorkloadOptions workloadOptions;
  @Mixin ReportOptions reportOptions;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description =
          "Record every call for `fenceline check`; JSON Lines, compressed if FILE ends in .gz, or binary and far cheaper if it ends in .bin.")
  @Nullable Path historyFile;

  @Option(
      names = "--compact-history",
      description = "Record losing branches by id, without their effects.")
  boolean isHistoryCompact;

  @Mixin DriverOptions driverOptions;

  @Option(
      names = "--coordinator",
      paramLabel = "I",
      split = ",",
      description =
          "Run only these coordinators' share. Give every process the same --run-id, --start-at and workload.")
  List<Integer> coordinators = new ArrayList<>();

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "The prefix of every decision name; never reuse one. Default: random.")
  @Nullable String runId;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the run starts. Default: at once.")
  @Nullable Long startUnixSeconds;

  @Option(
      names = "--clock-tolerance-ms",
      paramLabel = "MS",
      description =
          "The largest offset between two bench machines' clocks, for the history. Default: ${DEFAULT-VALUE}.")
  long clockToleranceMillis = 1000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (root == null) {
      throw new ParameterException(
          command.commandLine(), "Missing required option: '--directory=D'");
    }
    RunDescription description =
        workloadOptions.createDescription(runId == null ? RunDescription.createRunId() : runId);
    BenchOptions options =
        new BenchOptions(
            coordinators.stream().distinct().toList(),
            startUnixSeconds == null ? null : Instant.ofEpochSecond(startUnixSeconds),
            driverOptions.createClientOptions(),
            historyFile,
            isHistoryCompact,
            clockToleranceMillis);
    ClusterDirectory directory = ClusterDirectory.open(root);
    Workload workload = description.createWorkload(directory.getConfig());
    ReportOptions.checkOutputFile(reportOptions.file);
    ReportOptions.checkOutputFile(historyFile);
    Measurements measurements;
    try (BenchRun run =
        new BenchRun(directory, description, workload, options, command.commandLine().getErr())) {
      measurements = run.finish();
    }
    // The reference needs every coordinator's decisions, so `bench merge` computes it for shares.
    ObjectNode report =
        reportOptions.createReport(measurements, coordinators.isEmpty() ? workload : null);
    reportOptions.writeReport(report, measurements);
    command.commandLine().getOut().println(Summary.formatReport(report));
    return 0;
  }
}
