package dev.fenceline.server.process;

import dev.fenceline.protocol.wire.OrderTimes;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;

/** The histogram of each stage of a batch at the leader. */
final class OrderMetrics {
  private final Histogram histogram;
  private final DistributionDataPoint leaderQueue;
  private final DistributionDataPoint preparePhase;
  private final DistributionDataPoint commitPhase;

  OrderMetrics(Labels labels) {
    histogram =
        Histogram.builder()
            .name("fenceline_order_stage_seconds")
            .help("The stages of a batch at the leader, from its arrival to its commit.")
            .constLabels(labels)
            .labelNames("stage")
            .classicOnly()
            .classicExponentialUpperBounds(0.0005, 2, 12)
            .withoutExemplars()
            .build();
    leaderQueue = histogram.labelValues("leader_queue");
    preparePhase = histogram.labelValues("prepare_phase");
    commitPhase = histogram.labelValues("commit_phase");
  }

  void recordBatch(OrderTimes times) {
    leaderQueue.observe(times.getLeaderQueueUs() / 1e6);
    preparePhase.observe(times.getPreparePhaseUs() / 1e6);
    commitPhase.observe(times.getCommitPhaseUs() / 1e6);
  }

  MetricSnapshot collectMetric() {
    return histogram.collect();
  }
}
