package dev.fenceline.cli.bench;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.testkit.bench.BenchOptions;
import dev.fenceline.testkit.bench.BenchRun;
import dev.fenceline.testkit.bench.Figures;
import dev.fenceline.testkit.bench.LatencyHistogram;
import dev.fenceline.testkit.bench.RunDescription;
import dev.fenceline.testkit.workload.ProfileOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The delivery latency of a group with two shards, of which one is down during the load. */
final class StandbyDeliveryIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Principal LATE_SHARD = Principal.ofConsumer(0);
  private static final Principal LIVE_SHARD = Principal.ofConsumer(1);

  @TempDir Path root;

  @Test
  void measuresTheEarliestSaveByAnAnsweringShard() throws Exception {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=1",
            "--coordinators=2",
            "--base-port=0",
            "--ledger-standbys")
        .getOutput();
    ClusterDirectory directory = ClusterDirectory.open(root);
    try (var cluster = new LocalCluster(directory);
        var ledger = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT)) {
      cluster.startWithoutGateway();
      cluster.stopMember(LATE_SHARD);
      // The first run reads the records while the shard is down, which takes one request timeout.
      try (BenchRun first = startRun(directory, "first");
          BenchRun second = startRun(directory, "second")) {
        second.waitUntil(Double.POSITIVE_INFINITY);
        double loadSeconds = second.getElapsedSeconds();
        assertThat(readDeliveryLatency(first).getInfiniteCount()).isZero();
        double downtimeSeconds = second.getElapsedSeconds() - loadSeconds;

        cluster.start(List.of(LATE_SHARD));
        cluster.stopMember(LIVE_SHARD);
        cluster.start(List.of(LIVE_SHARD));
        // Without an active shard, a client selects the lowest index among the most advanced ones.
        await().atMost(TIMEOUT).until(() -> ledger.listUnhealthyShards(0).join().isEmpty());

        // The late shard saved every commit more than downtimeSeconds after its choice.
        LatencyHistogram latency = readDeliveryLatency(second);
        assertThat(latency.getInfiniteCount()).isZero();
        assertThat(latency.getQuantileMillis(0.5)).isLessThan(downtimeSeconds * 1000);
      }
    }
  }

  private static BenchRun startRun(ClusterDirectory directory, String runId) throws IOException {
    var description = new RunDescription(runId, ProfileOptions.createPort(20, 3, 1), null, 0);
    var options = new BenchOptions(List.of(), null, ClientOptions.DEFAULTS, null, false, 1000);
    return new BenchRun(
        directory,
        description,
        description.createWorkload(directory.getConfig()),
        options,
        new PrintWriter(Writer.nullWriter()));
  }

  private static LatencyHistogram readDeliveryLatency(BenchRun run) throws Exception {
    LatencyHistogram latency =
        run.finish().sumTimeline(0, Integer.MAX_VALUE).getLatency(Figures.Series.DELIVERY);
    assertThat(latency.getCount()).isPositive();
    return latency;
  }
}
