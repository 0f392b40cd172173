package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.ledger.LedgerMetrics.GroupSample;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.LedgerStatus;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LedgerMetricsTest {
  private final LedgerMetrics metrics = new LedgerMetrics(ByteString.fromHex("ab01"));

  @Test
  void labelsEverySeriesWithItsCluster() {
    assertThat(metrics.collectMetrics(Map.of(0, createSample(true, ""))))
        .isNotEmpty()
        .allMatch(
            metric ->
                "ab01".equals(metric.getDataPoints().getFirst().getLabels().get("cluster_id")));
  }

  @Test
  void isReadyOnlyIfEveryGroupIsHealthy() {
    GroupSample healthy = createSample(true, "");

    assertThat(metrics.describeUnreadiness(Map.of(0, healthy))).isNull();
    assertThat(metrics.describeUnreadiness(Map.of(0, healthy, 1, createSample(false, ""))))
        .contains("group=1", "sequence=3000");
  }

  @Test
  void namesAStreamErrorBeforeARecovery() {
    var samples = new TreeMap<>(Map.of(0, createSample(false, ""), 1, createSample(false, "fork")));

    assertThat(metrics.describeUnreadiness(samples)).isEqualTo("fork");
  }

  private static GroupSample createSample(boolean isHealthy, String streamError) {
    return new GroupSample(
        LedgerStatus.newBuilder().setSequence(3000).setStreamError(streamError).build(),
        LedgerRole.newBuilder().setIsHealthy(isHealthy).build(),
        !streamError.isEmpty(),
        Optional.empty());
  }
}
