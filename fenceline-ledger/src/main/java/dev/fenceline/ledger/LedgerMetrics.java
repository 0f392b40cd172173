package dev.fenceline.ledger;

import com.sun.net.httpserver.HttpServer;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.LedgerStatus;
import io.prometheus.metrics.exporter.httpserver.HealthyHandler;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Serves a shard's Prometheus metrics, with one series for each group. */
final class LedgerMetrics {
  private static final String PREFIX = "fenceline_ledger_";
  private static final long STATUS_TIMEOUT_SECONDS = 5;

  private final Map<Integer, LedgerStatus> statuses;

  private LedgerMetrics(Map<Integer, LedgerStatus> statuses) {
    this.statuses = statuses;
  }

  static HttpServer startServer(
      InetSocketAddress address,
      Supplier<CompletableFuture<Map<Integer, LedgerStatus>>> statusSource)
      throws IOException {
    PrometheusRegistry registry = new PrometheusRegistry();
    MultiCollector collector =
        () ->
            new LedgerMetrics(
                    statusSource.get().orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS).join())
                .collectMetrics();
    registry.register(collector);
    try {
      HttpServer http = HttpServer.create(address, Limits.METRICS_BACKLOG);
      http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      http.createContext("/metrics", new MetricsHandler(registry));
      http.createContext("/-/healthy", new HealthyHandler());
      http.start();
      return http;
    } catch (IOException exception) {
      throw new IOException(
          "cannot serve metrics on " + address + ": " + exception.getMessage(), exception);
    }
  }

  private MetricSnapshots collectMetrics() {
    return MetricSnapshots.of(
        createGauge("sequence", "The last applied block.", LedgerStatus::getSequence),
        createGauge(
            "outages", "Resources whose commands are refused.", LedgerStatus::getOutagesCount),
        createGauge(
            "stopped",
            "1 if the stream is forked or refused.",
            status -> status.getStreamError().isEmpty() ? 0 : 1),
        createCounter("effects", "Applied effects.", LedgerStatus::getEffectCount),
        createCounter(
            "refused_commands",
            "Commands refused in an outage.",
            LedgerStatus::getRefusedCommandCount),
        createCounter(
            "violations", "Effects that failed a check.", LedgerStatus::getViolationCount));
  }

  private GaugeSnapshot createGauge(String name, String help, ToLongFunction<LedgerStatus> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    statuses.forEach(
        (group, status) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(createLabels(group))
                    .value((double) value.applyAsLong(status))
                    .build()));
    return gauge.build();
  }

  private CounterSnapshot createCounter(
      String name, String help, ToLongFunction<LedgerStatus> value) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    statuses.forEach(
        (group, status) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(createLabels(group))
                    .value((double) value.applyAsLong(status))
                    .build()));
    return counter.build();
  }

  private static Labels createLabels(int group) {
    return Labels.of("group", Integer.toString(group));
  }
}
