package dev.fenceline.testkit.bench;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.history.HistoryHeader;
import dev.fenceline.testkit.history.HistoryWriter;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.Workload;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A running workload: one client and one thread for each coordinator. */
public final class BenchRun implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration START_DELAY = Duration.ofMillis(200);
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(10);

  private record Coordinator(int index, NettyNode node, FencelineClient client) {}

  private final ClusterDirectory directory;
  private final PrintWriter progress;
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final RunContext run;
  private int reportedSecondCount;
  private boolean isClosed;

  /** Validates the workload, connects and starts. Progress lines go to {@code progress}. */
  public BenchRun(
      ClusterDirectory directory,
      RunDescription description,
      Workload workload,
      BenchOptions options,
      PrintWriter progress)
      throws IOException {
    this.directory = directory;
    this.progress = progress;
    try {
      List<Integer> indexes =
          options.coordinators().isEmpty() ? workload.getCoordinators() : options.coordinators();
      indexes.forEach(index -> openCoordinator(index, options.client()));
      connectClients(workload);
      run = createContext(description, workload, options);
    } catch (IOException | RuntimeException exception) {
      coordinators.forEach(coordinator -> coordinator.node().close());
      throw exception;
    }
    startDrivers(workload, options.client().isSpeculationEnabled());
  }

  public double getElapsedSeconds() {
    return (double) run.clock().getNanos() / 1e9;
  }

  /** Prints progress until {@code seconds} after the start, or until the last call has ended. */
  public void waitUntil(double seconds) throws InterruptedException {
    while (!completion.isDone() && getElapsedSeconds() < seconds) {
      double wakeSeconds = Math.min(seconds, getElapsedSeconds() + 0.25);
      Thread.sleep(Duration.ofNanos((long) (Math.max(0, wakeSeconds - getElapsedSeconds()) * 1e9)));
      // A second's calls need some time to end.
      while (reportedSecondCount + 1.5 <= getElapsedSeconds()) {
        printProgress(reportedSecondCount++);
      }
    }
  }

  /** Waits for the last call, closes the history and reads the delivery times. */
  public Measurements finish() throws IOException, InterruptedException {
    waitUntil(Double.POSITIVE_INFINITY);
    completion.join();
    run.dispositions().recordUnfinished();
    Principal reader = Principal.ofCoordinator(coordinators.getFirst().index());
    try (LedgerClient ledger = new LedgerClient(directory, reader, LEDGER_TIMEOUT)) {
      run.deliveries().recordLatencies(ledger, run);
    } catch (CompletionException exception) {
      progress.println("Delivery latency is not measured: " + exception.getCause());
    }
    close();
    return run.measurements();
  }

  @Override
  public void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    coordinators.forEach(coordinator -> coordinator.node().close());
    if (run.history() != null) {
      run.history().close();
    }
  }

  private void openCoordinator(int index, ClientOptions options) {
    NettyNode node = new NettyNode(directory, Principal.ofCoordinator(index));
    node.setFailureHandler(completion::completeExceptionally);
    FencelineClient client = NettyClients.startClient(node, directory.getRoot(), options);
    coordinators.add(new Coordinator(index, node, client));
  }

  private void connectClients(Workload workload) throws IOException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      try {
        CompletableFuture.allOf(
                coordinators.stream()
                    .map(entry -> entry.client().connect(workload.getTerminals(entry.index())))
                    .toArray(CompletableFuture[]::new))
            .join();
        return;
      } catch (CompletionException exception) {
        FencelineException failure = Calls.unwrapFailure(exception);
        if (!failure.isRetryable() || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "cannot connect; check `fenceline cluster status`. " + failure.getMessage());
        }
        progress.println("Waiting for the cluster. " + failure.getMessage());
      }
    }
  }

  private RunContext createContext(
      RunDescription description, Workload workload, BenchOptions options) throws IOException {
    RunContext.Clock clock =
        RunContext.Clock.startAt(
            Objects.requireNonNullElse(options.startAt(), Instant.now().plus(START_DELAY)));
    if (clock.getNanos() > Math.max(1e9, description.warmupSeconds() * 1e9)) {
      throw new IOException(
          "the start time passed %d ms before the clients were connected"
              .formatted(clock.getNanos() / 1_000_000));
    }
    var measurements =
        new Measurements(
            description,
            workload.getDurationNanos(),
            workload.getHotResources(),
            clock.originUnixMicros());
    coordinators.forEach(coordinator -> measurements.openCoordinator(coordinator.index()));
    var header =
        new HistoryHeader(
            description.runId(),
            clock.originUnixMicros(),
            options.clockToleranceMillis(),
            options.isHistoryCompact());
    return new RunContext(
        clock,
        measurements,
        new DispositionRecorder(measurements),
        new DeliveryLog(),
        options.historyFile() == null ? null : new HistoryWriter(options.historyFile(), header));
  }

  private void startDrivers(Workload workload, boolean isSpeculationEnabled) {
    long startUnixSeconds = run.clock().originUnixMicros() / 1_000_000;
    List<CompletableFuture<Void>> drivers = new ArrayList<>();
    for (Coordinator coordinator : coordinators) {
      DecisionSource source = workload.openSource(coordinator.index(), startUnixSeconds);
      CompletableFuture<Void> driver =
          new CoordinatorDriver(
                  coordinator.client(), coordinator.node(), run, source, isSpeculationEnabled)
              .start();
      drivers.add(
          driver.exceptionally(
              failure -> {
                completion.completeExceptionally(failure);
                return null;
              }));
    }
    var _ =
        CompletableFuture.allOf(drivers.toArray(CompletableFuture[]::new))
            .thenAccept(completion::complete);
  }

  private void printProgress(int second) {
    Figures figures = run.measurements().sumTimeline(second, second + 1);
    if (second * 1e9 >= (double) run.measurements().durationNanos) {
      if (second == (int) Math.ceil((double) run.measurements().durationNanos / 1e9)) {
        progress.println("The launches are over. Waiting for the planners that still think.");
      }
      return;
    }
    StringBuilder line = new StringBuilder();
    line.append(
        "%4d s %7d commits   %s"
            .formatted(
                second + 1,
                figures.getCount(Counter.COMPLETED_COMMITS),
                Summary.formatLatency(figures.getCommitLatency())));
    Map.of(
            Counter.FENCED_RERUNS,
            "fenced and rerun",
            Counter.UNKNOWN,
            "unknown",
            Counter.REFUSED,
            "refused")
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .filter(label -> figures.getCount(label.getKey()) > 0)
        .forEach(
            label ->
                line.append("   " + figures.getCount(label.getKey()) + " " + label.getValue()));
    progress.println(line);
  }
}
