package dev.fenceline.testkit.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs seeds on several threads, and sums their reports. */
public final class SeedRunner {
  /** The totals of a run. {@code failures} are in seed order. */
  public record Summary(
      long seedCount, List<Simulation.Report> failures, Map<String, Long> counts) {}

  private final PrimitiveIterator.OfLong seeds;
  private final int maxFailureCount;
  private final Consumer<Simulation.Report> listener;
  private final List<Simulation.Report> failures = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private long startedCount;

  /**
   * Starts no more seeds after {@code maxFailureCount} failures. {@code listener} runs under a
   * lock.
   */
  public SeedRunner(LongStream seeds, int maxFailureCount, Consumer<Simulation.Report> listener) {
    this.seeds = seeds.iterator();
    this.maxFailureCount = maxFailureCount;
    this.listener = listener;
  }

  public Summary runSeeds(int threadCount) throws InterruptedException, ExecutionException {
    return runSeeds(threadCount, seed -> Simulation.runSeed(seed, null));
  }

  public Summary runSeeds(int threadCount, LongFunction<Simulation.Report> runSeed)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Object> worker :
          executor.invokeAll(
              Collections.nCopies(threadCount, Executors.callable(() -> runWorker(runSeed))))) {
        worker.get();
      }
    }
    failures.sort(Comparator.comparingLong(Simulation.Report::seed));
    return new Summary(startedCount, failures, counts);
  }

  private void runWorker(LongFunction<Simulation.Report> runSeed) {
    for (Long seed = takeSeed(); seed != null; seed = takeSeed()) {
      addReport(runSeed.apply(seed));
    }
  }

  private synchronized @Nullable Long takeSeed() {
    if (!seeds.hasNext() || failures.size() >= maxFailureCount) {
      return null;
    }
    startedCount++;
    return seeds.next();
  }

  private synchronized void addReport(Simulation.Report report) {
    report.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    if (report.violation() != null) {
      failures.add(report);
    }
    listener.accept(report);
  }
}
