package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The compact text form of a report. */
public final class Summary {
  private Summary() {}

  public static String formatReport(JsonNode report) {
    List<String> lines = new ArrayList<>();
    report
        .path("windows")
        .forEachEntry(
            (name, window) ->
                lines.add(
                    formatText(
                        "window %s: %.0f commits/s, %d unknown, %d refused, %s",
                        name,
                        window.path("completed_per_second").asDouble(),
                        window.path("unknown").asLong(),
                        window.path("refused").asLong(),
                        formatQuantiles(window.at("/commit_latency_ms/all")))));
    lines.add(formatCounts("decisions", report));
    lines.add(formatShares(report));
    if (report.at("/hot/decision_count").asLong() > 0) {
      lines.add(formatCounts("hot", report.path("hot")));
      lines.add(formatShares(report.path("hot")));
    }
    lines.add(
        formatText(
            "%-14s%9s%9s%9s%9s%10s", "latency, ms", "p50", "p99", "p99.9", "max", "samples"));
    JsonNode commitLatency = report.path("commit_latency_ms");
    addRow(lines, "commit", commitLatency.path("all"));
    addRow(lines, " single-group", commitLatency.path("single_group"));
    addRow(lines, " multi-group", commitLatency.path("multi_group"));
    if (addRow(lines, " hot resource", commitLatency.path("hot_resource"))) {
      addRow(lines, " not hot", commitLatency.path("not_hot"));
    }
    for (String name : List.of("launch", "delivery", "read", "refusal", "driver_lag")) {
      addRow(lines, name.replace('_', ' '), report.path(name + "_latency_ms"));
    }
    addStageRows(lines, report.path("commit_stages_ms"));
    lines.add(
        formatText(
            "longest commit gap %.0f ms, longest stall %.0f ms, %d fenced reruns",
            report.path("longest_commit_gap_ms").asDouble(),
            report.path("longest_stall_ms").asDouble(),
            report.path("fenced_reruns").asLong()));
    if (!report.path("error_counts").isEmpty()) {
      lines.add("errors " + report.path("error_counts"));
    }
    return String.join("\n", lines);
  }

  /** Formats with a decimal point in every locale. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static String formatText(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }

  static String formatLatency(LatencyHistogram latency) {
    return latency.getCount() == 0
        ? ""
        : formatText(
            "p50 %6s ms   p99 %6s ms",
            formatMillis(latency.getQuantileMillis(0.5)),
            formatMillis(latency.getQuantileMillis(0.99)));
  }

  private static String formatCounts(String label, JsonNode counts) {
    StringBuilder line = new StringBuilder();
    line.append(
        formatText(
            "%s: %d, committed %d (%.1f/s)",
            label,
            counts.path("decision_count").asLong(),
            counts.path("committed").asLong(),
            counts.path("committed_per_second").asDouble()));
    for (String disposition : List.of("infeasible", "aborted", "abandoned", "unknown", "refused")) {
      line.append(", ").append(disposition).append(' ').append(counts.path(disposition).asLong());
    }
    return line.toString();
  }

  private static String formatShares(JsonNode counts) {
    return formatText(
        "  commit share %s, first choice %s, attempts %.3f (max %d)",
        formatShare(counts, "commit_share"),
        formatShare(counts, "first_choice_share"),
        counts.at("/attempts_per_decision/mean").asDouble(),
        counts.at("/attempts_per_decision/max").asInt());
  }

  private static String formatShare(JsonNode counts, String name) {
    JsonNode reference = counts.path("reference").path(name);
    return formatText("%.2f%%", 100 * counts.path(name).asDouble())
        + (reference.isNumber()
            ? formatText(" (reference %.2f%%)", 100 * reference.asDouble())
            : "");
  }

  private static boolean addRow(List<String> lines, String label, JsonNode latency) {
    if (latency.path("count").asLong() == 0) {
      return false;
    }
    StringBuilder row = new StringBuilder(formatText("%-14s", label));
    for (String quantile : List.of("p50", "p99", "p999", "max")) {
      row.append(formatText("%9s", formatQuantile(latency, quantile)));
    }
    return lines.add(row + formatText("%10d", latency.path("count").asLong()));
  }

  /** Adds a row for each stage, with a column for each kind of commit and quantile that has one. */
  private static void addStageRows(List<String> lines, JsonNode kinds) {
    Map<String, StringBuilder> cellsByLabel = new LinkedHashMap<>();
    BiConsumer<String, String> addCell =
        (label, cell) ->
            cellsByLabel
                .computeIfAbsent(label, _ -> new StringBuilder())
                .append(formatText("%12s", cell));
    for (Map.Entry<String, JsonNode> kind : kinds.properties()) {
      for (Map.Entry<String, JsonNode> quantile : kind.getValue().properties()) {
        if (quantile.getValue().isObject()) {
          addCell.accept("stage, ms", kind.getKey().replace("_group", " ") + quantile.getKey());
          quantile
              .getValue()
              .forEachEntry(
                  (stage, millis) ->
                      addCell.accept(
                          " " + stage.replace('_', ' '), formatMillis(millis.asDouble())));
        }
      }
    }
    cellsByLabel.forEach((label, cells) -> lines.add(formatText("%-15s%s", label, cells)));
  }

  private static String formatQuantiles(JsonNode latency) {
    return latency.path("count").asLong() == 0
        ? "no sample"
        : "p50 "
            + formatQuantile(latency, "p50")
            + " ms, p99 "
            + formatQuantile(latency, "p99")
            + " ms";
  }

  private static String formatQuantile(JsonNode latency, String name) {
    return formatMillis(latency.path(name).isNumber() ? latency.path(name).asDouble() : null);
  }

  private static String formatMillis(@Nullable Double millis) {
    return millis == null ? "inf" : formatText("%.1f", millis);
  }
}
