package dev.fenceline.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.SettingsOption;
import dev.fenceline.cli.bench.Subprocesses.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.testkit.bench.BenchOptions;
import dev.fenceline.testkit.bench.BenchRun;
import dev.fenceline.testkit.bench.Measurements;
import dev.fenceline.testkit.bench.RunDescription;
import dev.fenceline.testkit.bench.Summary;
import dev.fenceline.testkit.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code fenceline benchmark}. */
@Command(
    name = "benchmark",
    description = "Start a temporary cluster, run bench, measure CPU and memory, check and stop.",
    abbreviateSynopsis = true,
    sortOptions = false)
public final class BenchmarkCommand implements Callable<Integer> {
  private static final double DECISIONS_PER_COORDINATOR = 3000;
  private static final double PRELOAD_LEASES_PER_SECOND = 100_000;

  @Spec CommandSpec command;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Groups of 7 replicas. Default: ${DEFAULT-VALUE}.")
  int groupCount = 1;

  @Option(
      names = "--terminals",
      paramLabel = "N",
      description = "Default: 3 for every 10 groups, and at least 2.")
  @Nullable Integer terminalCount;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Each has one thread. Default: 1 for every 3,000 decisions/s, and at least 2.")
  @Nullable Integer coordinatorCount;

  @Mixin SettingsOption settingsOption;

  @Option(
      names = "--directory",
      paramLabel = "D",
      description = "Create the cluster here, and keep its files. Default: a temporary directory.")
  @Nullable Path keptDirectory;

  @Option(
      names = "--preload-leases",
      paramLabel = "N",
      description = "Commit this many leases before the run.")
  long preloadLeaseCount;

  @Option(names = "--no-check", description = "Record no history, and skip the check.")
  boolean isCheckSkipped;

  @Mixin CpuOptions cpus;
  @Mixin FaultInjector faults;
  @Mixin WorkloadOptions workloadOptions;
  @Mixin DriverOptions driverOptions;
  @Mixin ReportOptions reportOptions;

  @Override
  public Integer call() throws Exception {
    RunDescription description = workloadOptions.createDescription(RunDescription.createRunId());
    ClientOptions clientOptions = driverOptions.createClientOptions();
    if (cpus.replicasPerProcess < 1) {
      throw new ParameterException(
          command.commandLine(), "--replicas-per-process must be positive");
    }
    ReportOptions.checkOutputFile(reportOptions.file);
    if (keptDirectory != null) {
      return runBenchmark(keptDirectory, description, clientOptions);
    }
    try (ScratchDirectory scratch = new ScratchDirectory("fenceline-benchmark-", getProgress())) {
      int status = runBenchmark(scratch.getPath(), description, clientOptions);
      if (status != 0) {
        scratch.keepFiles();
      }
      return status;
    }
  }

  private int runBenchmark(Path root, RunDescription description, ClientOptions clientOptions)
      throws Exception {
    Path history = isCheckSkipped ? null : root.resolve("history.bin");
    try (LocalCluster cluster = createCluster(root)) {
      ClusterDirectory directory = cluster.getDirectory();
      Workload workload = description.createWorkload(directory.getConfig());
      startCluster(cluster);
      BenchOptions options = new BenchOptions(List.of(), null, clientOptions, history, true, 0);
      UsageSampler sampler = new UsageSampler(cluster);
      Measurements measurements;
      JsonNode faultEvents;
      try (BenchRun run = new BenchRun(directory, description, workload, options, getProgress())) {
        double endSeconds = (double) workload.getDurationNanos() / 1e9;
        faultEvents = superviseRun(cluster, run, sampler, description.warmupSeconds(), endSeconds);
        measurements = run.finish();
      }
      ObjectNode usage = sampler.createFigures(measurements);
      CommandResult check =
          history == null ? null : Subprocesses.checkHistory(directory, history, getProgress());
      cluster.kill(cluster.listMembers());
      ObjectNode report = reportOptions.createReport(measurements, workload);
      report.<ObjectNode>set("cluster", usage).set("faults", faultEvents);
      report.put("is_check_passed", check == null ? null : check.isSuccessful());
      reportOptions.writeReport(report, measurements);
      printSummary(report, check);
      return (check == null || check.isSuccessful()) && usage.path("inactive_replicas").asInt() == 0
          ? 0
          : 1;
    }
  }

  private LocalCluster createCluster(Path root) throws IOException {
    double rate = Objects.requireNonNullElse(workloadOptions.rate, 0.0);
    try {
      return LocalCluster.initialize(
          root,
          groupCount,
          terminalCount == null ? Math.max(2, groupCount * 3 / 10) : terminalCount,
          coordinatorCount == null
              ? Math.max(2, (int) Math.ceil(rate / DECISIONS_PER_COORDINATOR))
              : coordinatorCount,
          settingsOption.parseSettings());
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command.commandLine(), exception.getMessage(), exception);
    }
  }

  private void startCluster(LocalCluster cluster) throws IOException, InterruptedException {
    getProgress().println("Starting the cluster in " + cluster.getDirectory().getRoot() + ".");
    cpus.startMembers(
        cluster,
        cluster.listMembers().stream()
            .filter(m -> m.role() != Principal.Role.COORDINATOR)
            .toList());
    Subprocesses.pinProcess(ProcessHandle.current(), cpus.clientCpus);
    if (preloadLeaseCount <= 0) {
      return;
    }
    CommandResult preload =
        Subprocesses.runCommand(
            getProgress(),
            "bench",
            "--directory=" + cluster.getDirectory().getRoot(),
            "--profile=preload",
            "--rate=0",
            "--preload-rate=" + PRELOAD_LEASES_PER_SECOND,
            "--seconds=" + (double) preloadLeaseCount / PRELOAD_LEASES_PER_SECOND,
            "--no-reference");
    if (!preload.isSuccessful()) {
      throw new IOException("the preload failed");
    }
    getProgress().println("Preload " + preload.output().lines().findFirst().orElse(""));
  }

  /** Samples the cluster and injects the faults until the launches end. Returns the faults. */
  private JsonNode superviseRun(
      LocalCluster cluster,
      BenchRun run,
      UsageSampler sampler,
      double warmupSeconds,
      double endSeconds)
      throws Exception {
    int fromSecond = (int) Math.ceil(warmupSeconds);
    int toSecond = Math.max(fromSecond + 1, (int) endSeconds);
    var target = new FaultInjector.Target(cluster, cpus, run, getProgress());

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<JsonNode> events =
          threads.submit(() -> faults.injectFaults(target, warmupSeconds, endSeconds));
      Future<?> processes =
          threads.submit(
              () -> {
                sampler.sampleProcesses(run, fromSecond, toSecond);
                return null;
              });
      Future<?> status =
          threads.submit(
              () -> {
                sampler.sampleStatus(run, toSecond);
                return null;
              });
      run.waitUntil(Double.POSITIVE_INFINITY);
      processes.get();
      status.get();
      return events.get();
    }
  }

  private void printSummary(ObjectNode report, @Nullable CommandResult check) {
    PrintWriter output = command.commandLine().getOut();
    if (check != null) {
      (check.isSuccessful() ? getProgress() : output).println(check.output());
    }
    output.println(Summary.formatReport(report));
    output.println(UsageSampler.formatFigures(report.path("cluster")));
    output.println(
        "check " + (check == null ? "skipped" : check.isSuccessful() ? "passed" : "FAILED"));
  }

  private PrintWriter getProgress() {
    return command.commandLine().getErr();
  }
}
