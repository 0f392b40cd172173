package dev.fenceline.cli;

import dev.fenceline.testkit.simulation.SeedRunner;
import dev.fenceline.testkit.simulation.Simulation;
import dev.fenceline.testkit.simulation.SwarmProfile;
import dev.fenceline.testkit.simulation.invariant.ViolationException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Run the deterministic fault simulation, and check the promises.")
final class SimulateCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Spec CommandSpec spec;

  @Option(names = "--seed", required = true, paramLabel = "N", description = "The first seed.")
  long firstSeed;

  @Option(
      names = "--seed-count",
      paramLabel = "N",
      description = "The number of consecutive seeds (default: ${DEFAULT-VALUE}).")
  long seedCount = 1;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "Run and count only the seeds of one profile: general, durability, catch_up, contention or restore.")
  @Nullable SwarmProfile profile;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds to run at once (default: one per core).")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
  int maxFailureCount = 20;

  @Option(
      names = "--trace",
      description = "Print every fault, frame, block and log line of one seed.")
  boolean isTracing;

  @Option(
      names = "--zone-moves",
      description = "Run other seeds, which move zones and interrupt each step.")
  boolean movesZones;

  @Option(names = "--counts", description = "Print how often each fault and outcome occurred.")
  boolean printsCounts;

  private long finishedCount;
  private long lastProgressNanos = System.nanoTime();

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--seed-count, --threads and --max-failures must be positive");
    }
    if (movesZones && profile != null) {
      throw new ParameterException(spec.commandLine(), "--zone-moves takes no --profile");
    }
    if (isTracing && seedCount > 1) {
      throw new ParameterException(spec.commandLine(), "--trace needs --seed-count=1");
    }
    // The nodes log every injected fault. No logger exists yet, so these properties take effect.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", isTracing ? "debug" : "off");
    System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
    System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
    return seedCount == 1 ? runOneSeed() : runManySeeds();
  }

  private LongStream selectSeeds() {
    return LongStream.iterate(firstSeed, seed -> seed + 1)
        .filter(seed -> profile == null || SwarmProfile.ofSeed(seed) == profile)
        .limit(seedCount);
  }

  private Simulation.Report runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return movesZones
        ? Simulation.runZoneMoveSeed(seed, traceOutput)
        : Simulation.runSeed(seed, traceOutput);
  }

  private int runOneSeed() {
    PrintWriter output = spec.commandLine().getOut();
    Simulation.Report report =
        runSeed(selectSeeds().findFirst().orElseThrow(), isTracing ? output::println : null);
    printCounts(report.counts());
    ViolationException violation = report.violation();
    if (violation != null && violation.getCause() != null) {
      violation.getCause().printStackTrace(spec.commandLine().getErr());
    }
    output.println(formatReport(report));
    return violation == null ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private int runManySeeds() throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    SeedRunner.Summary summary =
        new SeedRunner(selectSeeds(), maxFailureCount, this::printProgress)
            .runSeeds(threadCount, seed -> runSeed(seed, null));
    printCounts(summary.counts());
    spec.commandLine()
        .getOut()
        .println(
            String.format(
                Locale.ROOT,
                "%d seeds from %d, %d failed, in %.1f s",
                summary.seedCount(),
                firstSeed,
                summary.failures().size(),
                (System.nanoTime() - startNanos) / 1e9));
    return summary.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void printProgress(Simulation.Report report) {
    finishedCount++;
    if (report.violation() != null) {
      spec.commandLine().getOut().println(formatReport(report));
    }
    if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = System.nanoTime();
      spec.commandLine().getErr().println(finishedCount + " of " + seedCount + " seeds");
    }
  }

  private void printCounts(Map<String, Long> counts) {
    if (printsCounts) {
      counts.forEach((name, count) -> spec.commandLine().getOut().println(name + " " + count));
    }
  }

  private static String formatReport(Simulation.Report report) {
    ViolationException violation = report.violation();
    return "seed=%d fingerprint=%016x %s"
        .formatted(
            report.seed(),
            report.fingerprint(),
            violation == null ? "passed" : "FAILED " + violation.getMessage());
  }
}
