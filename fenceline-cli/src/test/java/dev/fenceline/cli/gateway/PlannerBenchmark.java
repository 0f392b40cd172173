package dev.fenceline.cli.gateway;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.PortMix;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import dev.fenceline.testkit.workload.RateSchedule;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Times a planner that runs the port mix, open loop, through the Java client or a running gateway.
 * See docs/benchmarking.md. A failure counts as one hour.
 */
final class PlannerBenchmark {
  private static final long FAILURE_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long MAX_LAUNCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int RAMP_FACTOR = 10;

  /** Each commit returns whether it got a certificate. */
  interface Planner {
    /** Waits for the hints, and returns the call that commits. */
    Callable<Boolean> launchDecision(DecisionId id, List<Branch> branches) throws Exception;

    boolean commitDecision(DecisionId id, List<Branch> branches) throws Exception;
  }

  /** When the planner commits. */
  private enum Mode {
    /** After the think time, from which the latency counts. */
    THINK,
    /** As soon as it has the hints. The latency counts from the launch. */
    HINTS,
    /** In the call that launches. */
    IMMEDIATE
  }

  private record JavaPlanner(FencelineClient client) implements Planner {
    @Override
    public Callable<Boolean> launchDecision(DecisionId id, List<Branch> branches) {
      Decision decision = client.launch(id, branches);
      decision.awaitSpeculations().join();
      return () -> decision.commit().join() instanceof Outcome.Certified;
    }

    @Override
    public boolean commitDecision(DecisionId id, List<Branch> branches) {
      return client.commit(id, branches).join() instanceof Outcome.Certified;
    }
  }

  private PlannerBenchmark() {}

  /** Arguments: DIRECTORY COORDINATOR java|http, and then steps of the form MODE:RATE:SECONDS. */
  static void main(String[] arguments) throws Exception {
    ClusterDirectory directory = ClusterDirectory.open(Path.of(arguments[0]));
    int coordinator = Integer.parseInt(arguments[1]);
    List<String> steps = List.of(arguments).subList(3, arguments.length);
    if (arguments[2].equals("http")) {
      var planner = new HttpPlanner(directory, coordinator);
      steps.forEach(step -> runStep(directory, coordinator, planner, step));
      return;
    }
    ClientOptions options = ClientOptions.DEFAULTS.withCertificateFormat(CertificateFormat.VOTES);
    try (FencelineClient client =
        FencelineClient.open(directory.getRoot(), Principal.ofCoordinator(coordinator), options)) {
      steps.forEach(step -> runStep(directory, coordinator, new JavaPlanner(client), step));
    }
  }

  /** The rate rises during the first third of a step, and the second half is measured. */
  private static void runStep(
      ClusterDirectory directory, int coordinator, Planner planner, String step) {
    String[] fields = step.split(":", -1);
    Mode mode = Mode.valueOf(fields[0]);
    double seconds = Double.parseDouble(fields[2]);
    DecisionSource source =
        openSource(directory, coordinator, Double.parseDouble(fields[1]), seconds);
    Histogram latencies = new ConcurrentHistogram(2);
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (PlannedDecision next = source.readDecision();
          next != null;
          next = source.readDecision()) {
        PlannedDecision plan = next;
        sleepUntil(startNanos + plan.launchNanos());
        executor.execute(
            () -> {
              long nanos = timeDecision(planner, mode, plan, startNanos);
              if (plan.launchNanos() > seconds / 2 * 1e9) {
                latencies.recordValue(nanos);
              }
            });
      }
    }
    System.out.printf(
        "%s decisions=%d failures=%d p50=%.1f ms p90=%.1f ms p99=%.1f ms%n",
        step,
        latencies.getTotalCount(),
        latencies.getCountBetweenValues(FAILURE_NANOS, FAILURE_NANOS),
        latencies.getValueAtPercentile(50) / 1e6,
        latencies.getValueAtPercentile(90) / 1e6,
        latencies.getValueAtPercentile(99) / 1e6);
  }

  private static DecisionSource openSource(
      ClusterDirectory directory, int coordinator, double rate, double seconds) {
    long seed = System.nanoTime();
    var schedule =
        new RateSchedule(
            RateSchedule.Change.NONE,
            1,
            List.of(new RateSchedule.Change(0, seconds / 3, RAMP_FACTOR)));
    long coordinatorCount =
        directory.getConfig().members().keySet().stream()
            .filter(member -> member.role() == Principal.Role.COORDINATOR)
            .count();
    double clusterRate = rate * (double) coordinatorCount / RAMP_FACTOR;
    var options =
        new ProfileOptions(
            clusterRate,
            seconds,
            seed,
            schedule,
            null,
            Map.of(),
            ProfileOptions.HotBerthRole.MIXED,
            0,
            0,
            PortMix.DEFAULTS);
    return new ProfileWorkload(
            directory.getConfig(), options, Long.toString(seed, Character.MAX_RADIX))
        .openSource(coordinator, System.currentTimeMillis() / 1000);
  }

  private static long timeDecision(
      Planner planner, Mode mode, PlannedDecision plan, long startNanos) {
    var id = new DecisionId(plan.home(), LocalDate.now(ZoneOffset.UTC), plan.name());
    long choiceNanos =
        startNanos + (mode == Mode.THINK ? plan.getChoiceNanos() : plan.launchNanos());
    try {
      if (System.nanoTime() - startNanos - plan.launchNanos() > MAX_LAUNCH_DELAY_NANOS) {
        return FAILURE_NANOS;
      }
      Callable<Boolean> commit =
          mode == Mode.IMMEDIATE
              ? () -> planner.commitDecision(id, plan.branches())
              : planner.launchDecision(id, plan.branches());
      sleepUntil(choiceNanos);
      return commit.call() ? System.nanoTime() - choiceNanos : FAILURE_NANOS;
    } catch (Exception exception) {
      return FAILURE_NANOS;
    }
  }

  private static void sleepUntil(long deadlineNanos) {
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }
}
