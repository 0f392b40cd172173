package dev.fenceline.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.LedgerStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real shard and a real group that commits nothing except the shard's acknowledgements. */
final class OutageCopyIT {
  private static final Principal SHARD = Principal.ofConsumer(0);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void refusesADirectoryThatLacksOnlyAnOutageChange(@TempDir Path root) throws Exception {
    try (LocalCluster cluster = LocalCluster.initialize(root, 1, 1, 1, Map.of())) {
      cluster.start();
      ClusterDirectory directory = ClusterDirectory.open(root);
      try (var operator = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT)) {
        operator.setOutage("T01/quay/crane", true, "hoist fault").join();

        cluster.killMember(SHARD);
        DurableFiles.deleteRecursively(directory.getDataDirectory(SHARD));
        new LedgerDirectory(directory, SHARD).format();
        cluster.start(List.of(SHARD));

        LedgerStatus status =
            await()
                .atMost(TIMEOUT)
                .until(
                    () -> operator.readStatus(0).join(),
                    current ->
                        !current.getIsPositionUnverified() || !current.getStreamError().isEmpty());
        assertThat(status.getStreamError()).startsWith("POSITION_ACKNOWLEDGED");
      }
    }
  }
}
