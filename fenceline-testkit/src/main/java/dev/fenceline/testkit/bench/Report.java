package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.bench.Figures.Series;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the JSON report that docs/benchmarking.md describes. */
public final class Report {
  /** The seconds {@code [fromSecond, toSecond)} of a run. */
  public record Window(String name, int fromSecond, int toSecond) {
    public Window {
      if (fromSecond < 0 || toSecond <= fromSecond) {
        throw new IllegalArgumentException(
            "expected 0 <= from < to; found " + fromSecond + ":" + toSecond);
      }
    }
  }

  private Report() {}

  public static ObjectNode createReport(
      Measurements measurements, @Nullable ReferenceFigures reference, List<Window> windows) {
    Figures total = measurements.total;
    double seconds =
        (double) measurements.durationNanos / 1e9 - measurements.description.warmupSeconds();
    ObjectNode report = formatCounts(total, seconds);
    report.put(
        "longest_commit_gap_ms", roundValue((double) measurements.longestCommitGapNanos / 1e6));
    report.put("longest_stall_ms", roundValue((double) measurements.longestStallNanos / 1e6));
    report.set("commit_latency_ms", formatCommitLatency(total));
    report
        .putObject("commit_stages_ms")
        .<ObjectNode>set("single_group", measurements.singleGroupStages.formatQuantiles())
        .set("multi_group", measurements.multiGroupStages.formatQuantiles());
    for (Series series :
        List.of(Series.LAUNCH, Series.DELIVERY, Series.READ, Series.REFUSAL, Series.DRIVER_LAG)) {
      report.set(formatKey(series) + "_latency_ms", formatLatency(total.getLatency(series)));
    }
    addAttempts(report, total);
    for (Counter counter :
        List.of(Counter.FENCED_RERUNS, Counter.EXPIRED_RERUNS, Counter.ORDERED_READS)) {
      report.put(formatKey(counter), total.getCount(counter));
    }
    report.set("error_counts", Json.MAPPER.valueToTree(measurements.errorCounts));
    report.set(
        "reference",
        reference == null ? null : formatReference(reference, reference.total(), seconds));
    report.set("hot", formatHot(measurements, reference, seconds));
    ObjectNode coordinators = report.putObject("coordinators");
    measurements.coordinators.forEach(
        (index, figures) ->
            coordinators.set(index.toString(), formatCoordinator(figures, seconds)));
    ObjectNode windowFigures = report.putObject("windows");
    windows.forEach(window -> windowFigures.set(window.name(), formatWindow(measurements, window)));
    report.put("run_id", measurements.description.runId());
    report.put("start_unix_ms", measurements.startUnixMicros / 1000);
    report.put("warmup_seconds", measurements.description.warmupSeconds());
    report.put("measured_seconds", roundValue(seconds));
    report.set("timeline", formatTimeline(measurements));
    return report;
  }

  /** Rounds to 4 decimals. A value that is not finite becomes null. */
  public static @Nullable Double roundValue(double value) {
    return Double.isFinite(value) ? Math.rint(value * 1e4) / 1e4 : null;
  }

  private static ObjectNode formatCounts(Figures figures, double seconds) {
    ObjectNode counts = Json.MAPPER.createObjectNode();
    counts.put("decision_count", figures.getDecisionCount());
    Figures.DISPOSITIONS.forEach(
        disposition -> counts.put(formatKey(disposition), figures.getCount(disposition)));
    counts.set("winning_rank_histogram", Json.MAPPER.valueToTree(figures.getRankCounts()));
    double committed = (double) figures.getCount(Counter.COMMITTED);
    double firstChoices = (double) figures.getRankCounts().getOrDefault(1, 0L);
    counts.put("commit_share", roundValue(committed / (double) figures.getDecisionCount()));
    counts.put(
        "first_choice_share", roundValue(firstChoices / (double) figures.getDecisionCount()));
    return counts.put("committed_per_second", roundValue(committed / seconds));
  }

  private static ObjectNode formatReference(
      ReferenceFigures reference, Figures figures, double seconds) {
    return formatCounts(figures, Objects.requireNonNullElse(reference.sampleSeconds(), seconds))
        .put("sample_seconds", reference.sampleSeconds());
  }

  private static ObjectNode formatHot(
      Measurements measurements, @Nullable ReferenceFigures reference, double seconds) {
    ObjectNode hot = formatCounts(measurements.hot, seconds);
    hot.set("resources", Json.MAPPER.valueToTree(measurements.hotResources));
    addAttempts(hot, measurements.hot);
    hot.set("read_latency_ms", formatLatency(measurements.total.getLatency(Series.HOT_READ)));
    return hot.set(
        "reference",
        reference == null ? null : formatReference(reference, reference.hot(), seconds));
  }

  private static ObjectNode formatCoordinator(Figures figures, double seconds) {
    ObjectNode coordinator = formatCounts(figures, seconds);
    addAttempts(coordinator, figures);
    coordinator.set("commit_latency_ms", formatCommitLatency(figures));
    return coordinator.set("launch_latency_ms", formatLatency(figures.getLatency(Series.LAUNCH)));
  }

  private static ObjectNode formatWindow(Measurements measurements, Window window) {
    Figures figures = measurements.sumTimeline(window.fromSecond(), window.toSecond());
    double seconds = window.toSecond() - window.fromSecond();
    return formatCounts(figures, seconds)
        .put(
            "completed_per_second",
            roundValue((double) figures.getCount(Counter.COMPLETED_COMMITS) / seconds))
        .put("fenced_reruns", figures.getCount(Counter.FENCED_RERUNS))
        .<ObjectNode>set("commit_latency_ms", formatCommitLatency(figures))
        .<ObjectNode>set("delivery_latency_ms", formatLatency(figures.getLatency(Series.DELIVERY)))
        .set(
            "not_hot_delivery_latency_ms",
            formatLatency(figures.getLatency(Series.NOT_HOT_DELIVERY)));
  }

  private static ObjectNode formatTimeline(Measurements measurements) {
    ObjectNode columns = Json.MAPPER.createObjectNode();
    int secondCount = measurements.timeline.isEmpty() ? 0 : measurements.timeline.lastKey() + 1;
    for (int second = 0; second < secondCount; second++) {
      Figures figures = measurements.sumTimeline(second, second + 1);
      LatencyHistogram latency = figures.getCommitLatency();
      columns.withArrayProperty("chosen").add(figures.getDecisionCount());
      columns.withArrayProperty("committed").add(figures.getCount(Counter.COMPLETED_COMMITS));
      columns.withArrayProperty("failed").add(latency.getInfiniteCount());
      columns.withArrayProperty("fenced_reruns").add(figures.getCount(Counter.FENCED_RERUNS));
      columns.withArrayProperty("p50_ms").add(latency.getQuantileMillis(0.5));
      columns.withArrayProperty("p99_ms").add(latency.getQuantileMillis(0.99));
    }
    return columns;
  }

  private static void addAttempts(ObjectNode parent, Figures figures) {
    double mean =
        (double) figures.getCount(Counter.ATTEMPTS)
            / (double) figures.getCount(Counter.CERTIFIED_CALLS);
    parent
        .putObject("attempts_per_decision")
        .put("mean", roundValue(mean))
        .put("max", figures.getMaxAttemptCount());
  }

  private static ObjectNode formatCommitLatency(Figures figures) {
    ObjectNode latency = Json.MAPPER.createObjectNode();
    latency.set("all", formatLatency(figures.getCommitLatency()));
    for (Series series :
        List.of(Series.SINGLE_GROUP, Series.MULTI_GROUP, Series.HOT_RESOURCE, Series.NOT_HOT)) {
      latency.set(formatKey(series), formatLatency(figures.getLatency(series)));
    }
    return latency;
  }

  private static ObjectNode formatLatency(LatencyHistogram histogram) {
    return Json.MAPPER
        .createObjectNode()
        .put("p50", histogram.getQuantileMillis(0.5))
        .put("p99", histogram.getQuantileMillis(0.99))
        .put("p999", histogram.getQuantileMillis(0.999))
        .put("max", histogram.getQuantileMillis(1))
        .put("count", histogram.getCount())
        .put("infinite_count", histogram.getInfiniteCount());
  }

  private static String formatKey(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
