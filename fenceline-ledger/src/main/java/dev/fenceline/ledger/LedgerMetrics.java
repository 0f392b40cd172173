package dev.fenceline.ledger;

import com.google.protobuf.ByteString;
import dev.fenceline.monitoring.MonitoringServer;
import dev.fenceline.monitoring.Scrape;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.LedgerStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Converts the state of a shard's groups to Prometheus metrics and to its readiness. */
final class LedgerMetrics
    implements MonitoringServer.Reporter<Map<Integer, LedgerMetrics.GroupSample>> {
  /**
   * One group's state.
   *
   * @param isStopped false for a stall, which has a stream error too but ends by itself
   * @param lag empty between two subscriptions
   */
  record GroupSample(
      LedgerStatus status, LedgerRole role, boolean isStopped, Optional<Duration> lag) {}

  private final String clusterId;

  LedgerMetrics(ByteString clusterId) {
    this.clusterId = Digests.formatHex(clusterId);
  }

  /** Fails the scrape if a worker is blocked, so that the shard counts as down. */
  @Override
  public MetricSnapshots collectMetrics(@Nullable Map<Integer, GroupSample> samples) {
    if (samples == null) {
      throw new IllegalStateException("a worker of the shard has not reported its status in time");
    }
    Scrape scrape = new Scrape("fenceline_ledger_");
    samples.forEach((group, sample) -> addGroup(scrape, group, sample));
    return scrape.collectSnapshots().build();
  }

  @Override
  public @Nullable String describeUnreadiness(Map<Integer, GroupSample> samples) {
    return samples.values().stream()
        .map(sample -> sample.status().getStreamError())
        .filter(error -> !error.isEmpty())
        .findFirst()
        .or(() -> describeUnhealthyGroup(samples))
        .orElse(null);
  }

  private static Optional<String> describeUnhealthyGroup(Map<Integer, GroupSample> samples) {
    return samples.entrySet().stream()
        .filter(entry -> !entry.getValue().role().getIsHealthy())
        .findFirst()
        .map(
            entry ->
                "group=%d is at sequence=%d, and has yet to verify its position or to complete a recovery"
                    .formatted(entry.getKey(), entry.getValue().status().getSequence()));
  }

  private void addGroup(Scrape scrape, int group, GroupSample sample) {
    LedgerStatus status = sample.status();
    scrape.setLabels(Labels.of("cluster_id", clusterId, "group", Integer.toString(group)));
    scrape.addGauge("sequence", "The last applied block.", status.getSequence());
    scrape.addGauge("outages", "Resources whose commands are refused.", status.getOutagesCount());
    scrape.addFlag("active", "1 if this shard claims the commands.", sample.role().getIsActive());
    scrape.addFlag("healthy", "1 if this shard could take over.", sample.role().getIsHealthy());
    scrape.addGauge("consumer_epoch", "Rises at each takeover.", sample.role().getConsumerEpoch());
    scrape.addFlag("stopped", "1 if the stream is forked or refused.", sample.isStopped());
    scrape.addFlag(
        "stalled",
        "1 if the stream reaches no quorum, stays behind, or shares its key with another process.",
        !sample.isStopped() && !status.getStreamError().isEmpty());
    sample
        .lag()
        .ifPresent(
            lag ->
                scrape.addGauge(
                    "lag_seconds",
                    "The time since the shard was last known to be current.",
                    lag.toMillis() / 1e3));
    scrape.addCounter("effects", "Applied effects.", status.getEffectCount());
    scrape.addCounter(
        "refused_commands", "Commands refused in an outage.", status.getRefusedCommandCount());
    scrape.addCounter("violations", "Effects that failed a check.", status.getViolationCount());
  }
}
