package dev.fenceline.monitoring;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.Map;

/** Collects the series of one scrape. A name can have a series for each set of labels. */
public final class Scrape {
  private final String prefix;
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private Labels labels = Labels.EMPTY;

  public Scrape(String prefix) {
    this.prefix = prefix;
  }

  /** Sets the labels of the series that are added from now on. */
  public void setLabels(Labels newLabels) {
    labels = newLabels;
  }

  public void addFlag(String name, String help, boolean value) {
    addGauge(name, help, value ? 1 : 0);
  }

  public void addGauge(String name, String help, Number value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(prefix + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  public void addCounter(String name, String help, Number value) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(prefix + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  public MetricSnapshots.Builder collectSnapshots() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    return snapshots;
  }
}
