package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommandState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both shards of a group lose their disks in turn, and both are healthy in between. */
final class ReplacedShardPairIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ZONE = "T01/test";
  private static final String CRANE = ZONE + "/crane";

  @TempDir Path root;
  private LocalCluster cluster;
  private LedgerClient ledger;
  private Outcome.Committed commit;

  @BeforeEach
  void replaceBothShards() throws IOException, InterruptedException {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=1",
            "--coordinators=1",
            "--base-port=0",
            "--ledger-standbys")
        .getOutput();
    cluster = new LocalCluster(ClusterDirectory.open(root));
    ledger = new LedgerClient(cluster.getDirectory(), Principal.OPERATOR, TIMEOUT);
    cluster.startWithoutGateway();
    try (var planner =
        FencelineClient.open(
            root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      Branch branch = Branch.of(new Effect.ExternalCommand(CRANE, "lift"));
      commit =
          (Outcome.Committed)
              planner.commit(planner.createDecisionId(ZONE, "lift"), List.of(branch)).join();
    }
    for (Principal shard : ledger.listShards(0)) {
      await().atMost(TIMEOUT).until(() -> readCommandState() == CommandState.COMMAND_EXECUTED);
      cluster.killMember(shard);
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(shard));
      ReplacedShard.writeMarker(cluster.getDirectory(), shard);
      cluster.start(List.of(shard));
      await().atMost(TIMEOUT).until(() -> ledger.listUnhealthyShards(0).join().isEmpty());
    }
  }

  @AfterEach
  void stopCluster() {
    ledger.close();
    cluster.close();
  }

  @Test
  void keepsTheResultOfAnEarlierCommand() {
    assertThat(readCommandState()).isEqualTo(CommandState.COMMAND_EXECUTED);
  }

  private CommandState readCommandState() {
    return ledger.awaitCommandState(commit, CRANE, TIMEOUT).join().getState();
  }
}
