package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileWriter;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Edits of the cluster file, on one group of real processes. */
class ClusterFileIT {
  private static final List<Principal> REPLICAS =
      IntStream.range(0, Quorums.GROUP_SIZE)
          .mapToObj(index -> Principal.ofReplica(0, index))
          .toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void refusesAnotherReplicatedSettingAndRemovesACoordinator() throws Exception {
    Map<Setting, Long> settings =
        Map.of(Setting.MIN_FREE_DISK_BYTES, 0L, Setting.CHECKPOINT_INTERVAL_MS, 60_000L);
    try (LocalCluster cluster =
        LocalCluster.initialize(root.resolve("cluster"), 1, 1, 2, settings)) {
      ClusterDirectory directory = cluster.getDirectory();
      cluster.start(REPLICAS);
      assertThat(postLine(directory, 1, "first")).isEqualTo(1);
      assertThat(postLine(directory, 1, "second")).isEqualTo(2);
      cluster.kill(REPLICAS);

      Map<Principal, ClusterConfig.Member> members =
          new LinkedHashMap<>(directory.getConfig().members());
      members.remove(Principal.ofCoordinator(1));
      writeClusterFile(directory, members, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L));
      Principal replica = REPLICAS.getFirst();
      cluster.startMember(replica);
      await()
          .atMost(CommitLoad.TIMEOUT)
          .until(
              () ->
                  Files.readString(directory.getLogFile(replica))
                      .contains("the cluster file has 1000 for setting checkpoint_interval_ms"));
      await().atMost(CommitLoad.TIMEOUT).until(() -> cluster.getProcess(replica).isEmpty());

      writeClusterFile(directory, members, settings);
      cluster.start(REPLICAS);
      assertThat(postLine(directory, 0, "third")).isEqualTo(3);
    }
  }

  /** Credits the account with 1, and returns its balance. */
  private static long postLine(ClusterDirectory directory, int coordinator, String name) {
    try (FencelineClient client =
        FencelineClient.open(
            directory.getRoot(),
            Principal.ofCoordinator(coordinator),
            ClientOptions.DEFAULTS.withTimeout(CommitLoad.TIMEOUT))) {
      String account = "T01/finance/account";
      client
          .commit(
              client.createDecisionId("T01/finance", name),
              List.of(Branch.of(new Effect.PostLedgerLine(account, 1, 0, ""))))
          .join();
      return client.readResource(account).join().balance();
    }
  }

  private static void writeClusterFile(
      ClusterDirectory directory,
      Map<Principal, ClusterConfig.Member> members,
      Map<Setting, Long> settings)
      throws IOException {
    ClusterConfig config = directory.getConfig();
    Files.writeString(
        directory.getClusterFile(),
        ClusterFileWriter.formatFile(
            new ClusterConfig(
                config.clusterId(),
                config.certificateAuthority(),
                config.groupCount(),
                members,
                config.terminals(),
                settings)));
  }
}
