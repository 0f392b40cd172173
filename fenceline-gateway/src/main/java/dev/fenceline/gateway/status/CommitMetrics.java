package dev.fenceline.gateway.status;

import dev.fenceline.client.CommitTrace;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** The histogram of each stage of the gateway's commit calls. */
public final class CommitMetrics {
  private final Map<CommitTrace.Stage, DistributionDataPoint> stages =
      new EnumMap<>(CommitTrace.Stage.class);

  public CommitMetrics(PrometheusRegistry registry) {
    Histogram histogram =
        Histogram.builder()
            .name("fenceline_gateway_commit_stage_seconds")
            .help("The stages of a commit call that returned a certified outcome.")
            .labelNames("stage")
            .classicOnly()
            .classicExponentialUpperBounds(0.0005, 2, 12)
            .withoutExemplars()
            .register(registry);
    for (CommitTrace.Stage stage : CommitTrace.Stage.values()) {
      stages.put(stage, histogram.labelValues(stage.name().toLowerCase(Locale.ROOT)));
    }
  }

  void recordTrace(CommitTrace trace) {
    stages.forEach((stage, histogram) -> histogram.observe(trace.getNanos(stage) / 1e9));
  }
}
