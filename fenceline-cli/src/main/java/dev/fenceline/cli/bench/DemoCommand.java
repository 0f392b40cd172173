package dev.fenceline.cli.bench;

import dev.fenceline.cli.bench.Subprocesses.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.bench.BenchOptions;
import dev.fenceline.testkit.bench.BenchRun;
import dev.fenceline.testkit.bench.Measurements;
import dev.fenceline.testkit.bench.ReferenceFigures;
import dev.fenceline.testkit.bench.Report;
import dev.fenceline.testkit.bench.RunDescription;
import dev.fenceline.testkit.bench.Summary;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.Workload;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code fenceline demo}. */
@Command(
    name = "demo",
    description = "Run the main job on a temporary cluster, kill a leader, and check the history.")
public final class DemoCommand implements Callable<Integer> {
  private static final int GROUP_COUNT = 2;
  private static final int TERMINAL_COUNT = 2;
  private static final int COORDINATOR_COUNT = 2;
  private static final int RATE_PER_CORE = 10;
  private static final int MAX_RATE = 150;
  private static final double WARMUP_SECONDS = 11;
  private static final double KILL_SECONDS = 14.5;
  private static final double RESTART_SECONDS = 19.5;
  private static final double END_SECONDS = 27;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws Exception {
    try (ScratchDirectory scratch = new ScratchDirectory("fenceline-demo-", getProgress())) {
      boolean isPassed;
      try (LocalCluster cluster =
          LocalCluster.initialize(
              scratch.getPath(), GROUP_COUNT, TERMINAL_COUNT, COORDINATOR_COUNT, Map.of())) {
        getProgress()
            .println(
                "Starting 2 groups of 7 replicas and the external service in "
                    + scratch.getPath()
                    + ".");
        // In so short a run, the optimizing compiler would use more CPU than the replicas do.
        cluster.addJvmOption("-XX:TieredStopAtLevel=1");
        cluster.addJvmOption("-Dfenceline.populateHeap=false");
        cluster.startWithoutGateway();
        isPassed = runDemo(cluster);
      }
      if (!isPassed) {
        scratch.keepFiles();
        return 1;
      }
    }
    getOutput().println("\nThe demo passed. The cluster is stopped and its files are deleted.");
    return 0;
  }

  private boolean runDemo(LocalCluster cluster) throws Exception {
    ClusterDirectory directory = cluster.getDirectory();
    int coreCount = Runtime.getRuntime().availableProcessors();
    // The first core carries the idle cost of 16 JVMs.
    int rate = Math.clamp(RATE_PER_CORE * (coreCount - 1L), RATE_PER_CORE, MAX_RATE);
    String runId = RunDescription.createRunId();
    var description =
        new RunDescription(
            runId,
            ProfileOptions.createPort(rate, END_SECONDS, runId.hashCode()),
            null,
            WARMUP_SECONDS);
    Workload workload = description.createWorkload(directory.getConfig());
    Path history = directory.getRoot().resolve("history.jsonl");
    var options = new BenchOptions(List.of(), null, ClientOptions.DEFAULTS, history, false, 0);
    getProgress()
        .printf("Running the port profile: %d decisions/s of 3 to 6 rival branches.%n", rate);
    Outcome.Committed rival;
    Measurements measurements;
    try (BenchRun run = new BenchRun(directory, description, workload, options, getProgress())) {
      rival = failLeader(cluster, run);
      measurements = run.finish();
    }
    getOutput().println("\nChecking the history against the replicas and the external service.");
    CommandResult check = Subprocesses.checkHistory(directory, history, getProgress());
    getOutput().println(check.output());
    var reference =
        ReferenceFigures.computeFigures(description, workload, measurements.getCoordinators());
    getOutput()
        .printf(
            "%nThe figures include the leader failure, with 16 newly started JVMs on %d cores:%n",
            coreCount);
    getOutput()
        .println(Summary.formatReport(Report.createReport(measurements, reference, List.of())));
    getOutput()
        .println("\nBranch B's certificate, which verifies offline against the cluster file:");
    getOutput()
        .println(Json.formatIndented(CertificateJson.formatCertificate(rival.certificate())));
    return check.isSuccessful();
  }

  private Outcome.Committed failLeader(LocalCluster cluster, BenchRun run) throws Exception {
    try (FenceScenario scenario = new FenceScenario(cluster, getOutput())) {
      run.waitUntil(KILL_SECONDS);
      scenario.launchStaleBranch();
      Principal killed = scenario.killLeader();
      Outcome.Committed rival = scenario.commitRival();
      run.waitUntil(Math.max(RESTART_SECONDS, run.getElapsedSeconds() + 2));
      getOutput().println("Restarting " + killed + " from its disk.");
      cluster.startMember(killed);
      run.waitUntil(END_SECONDS + 0.5);
      cluster.start(List.of(killed));
      getOutput().println(killed + " has caught up and is ACTIVE.");
      return rival;
    }
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }

  private PrintWriter getProgress() {
    return command.commandLine().getErr();
  }
}
