package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.CommitTrace;
import dev.fenceline.protocol.json.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The mean stages of the commits in each bucket of latency. Unlike each stage's own quantiles, they
 * add up to a quantile of the latency. It is mergeable, and not thread-safe.
 */
final class StageBreakdown {
  private static final List<CommitTrace.Stage> STAGES = List.of(CommitTrace.Stage.values());

  /** A bucket's upper bound is 10% above its lower bound. */
  private static final double LOG_BUCKET_RATIO = Math.log(1.1);

  private static final class Bucket {
    @JsonProperty long commitCount;
    @JsonProperty long totalNanos;
    @JsonProperty long[] stageNanos = new long[STAGES.size()];
  }

  @JsonProperty private final TreeMap<Integer, Bucket> buckets = new TreeMap<>();

  /** {@code latencyNanos} exceeds the sum of the stages by the driver's lag. */
  void recordCommit(long latencyNanos, CommitTrace trace) {
    Bucket bucket =
        openBucket((int) (Math.log((double) Math.max(1, latencyNanos)) / LOG_BUCKET_RATIO));
    bucket.commitCount++;
    bucket.totalNanos += latencyNanos;
    for (int index = 0; index < STAGES.size(); index++) {
      bucket.stageNanos[index] += trace.getNanos(STAGES.get(index));
    }
  }

  void addBreakdown(StageBreakdown other) {
    for (Map.Entry<Integer, Bucket> entry : other.buckets.entrySet()) {
      Bucket bucket = openBucket(entry.getKey());
      bucket.commitCount += entry.getValue().commitCount;
      bucket.totalNanos += entry.getValue().totalNanos;
      for (int index = 0; index < STAGES.size(); index++) {
        bucket.stageNanos[index] += entry.getValue().stageNanos[index];
      }
    }
  }

  ObjectNode formatQuantiles() {
    ObjectNode quantiles = Json.MAPPER.createObjectNode();
    quantiles.set("p50", formatQuantile(0.5));
    quantiles.set("p99", formatQuantile(0.99));
    return quantiles.set("p999", formatQuantile(0.999));
  }

  /** Returns null if there is no commit. */
  private @Nullable ObjectNode formatQuantile(double quantile) {
    double rank =
        quantile * (double) buckets.values().stream().mapToLong(bucket -> bucket.commitCount).sum();
    for (Bucket bucket : buckets.values()) {
      rank -= (double) bucket.commitCount;
      if (rank <= 0) {
        return formatBucket(bucket);
      }
    }
    return null;
  }

  private static ObjectNode formatBucket(Bucket bucket) {
    double divisor = (double) bucket.commitCount * 1e6;
    long lagNanos = bucket.totalNanos - Arrays.stream(bucket.stageNanos).sum();
    ObjectNode stages =
        Json.MAPPER
            .createObjectNode()
            .put("driver_lag", Report.roundValue((double) lagNanos / divisor));
    for (int index = 0; index < STAGES.size(); index++) {
      stages.put(
          STAGES.get(index).name().toLowerCase(Locale.ROOT),
          Report.roundValue((double) bucket.stageNanos[index] / divisor));
    }
    return stages;
  }

  private Bucket openBucket(int index) {
    return buckets.computeIfAbsent(index, _ -> new Bucket());
  }
}
