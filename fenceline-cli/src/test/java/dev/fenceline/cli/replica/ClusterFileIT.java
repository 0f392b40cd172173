package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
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
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Cluster files that contradict the state or a revocation, on one group of real processes. */
class ClusterFileIT {
  private static final Principal SECOND = Principal.ofCoordinator(1);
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

  @Test
  void replacesAKeyWithoutRestartsAndRefusesTheOldOneAfterARestoreWithTheOldFile()
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(
            root.resolve("cluster"), 1, 1, 2, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      ClusterDirectory directory = cluster.getDirectory();
      ClusterConfig original = directory.getConfig();
      cluster.start(REPLICAS);
      ClusterDirectory stolen = copyKeys(directory, SECOND);
      assertThat(postLine(stolen, 1, "first")).isEqualTo(1);

      Path backup = root.resolve("backup");
      CommandResult.runCommand(
              "backup", "--directory", directory.getRoot(), "--group", 0, "--output", backup)
          .getOutput();
      CommandResult.runCommand("member", "rotate", SECOND, "--directory", directory.getRoot())
          .getOutput();
      assertThat(postLine(directory, 1, "second")).isEqualTo(2);
      assertRefusedByEveryReplica(stolen);

      cluster.kill(REPLICAS);
      ClusterDirectory operator =
          copyKeys(ClusterDirectory.open(directory.getRoot()), Principal.OPERATOR);
      writeClusterFile(directory, original.members(), original.settings());
      DurableFiles.deleteRecursively(directory.getDataRoot());
      Files.createDirectory(directory.getDataRoot());
      long sequence =
          Json.parseValue(Files.readAllBytes(backup.resolve("backup.json")))
              .get("certified_sequence")
              .asLong();
      CommandResult.runCommand(
              "restore",
              "--directory",
              directory.getRoot(),
              "--group",
              0,
              "--input",
              backup,
              "--restart-group",
              "--accept-loss-after",
              sequence)
          .getOutput();
      cluster.start(REPLICAS);
      CommandResult.runCommand("member", "revoke", "consumer-0", "--directory", operator.getRoot())
          .getOutput();
      CommandResult.runCommand(
              "group",
              "accept-restore",
              "--directory",
              operator.getRoot(),
              "--group",
              0,
              "--accept-loss=0:consumer-0",
              "--accept-loss=0:external-service",
              "--timeout-ms",
              5_000)
          .getOutput();

      assertThat(postLine(directory, 0, "third")).isEqualTo(2);
      assertRefusedByEveryReplica(stolen);
    }
  }

  private ClusterDirectory copyKeys(ClusterDirectory source, Principal member) throws IOException {
    ClusterDirectory copy =
        ClusterDirectory.ofConfig(root.resolve(member.toString()), source.getConfig());
    source.copyKeys(copy, List.of(member));
    copy.saveClusterFile();
    return copy;
  }

  /** Any member may read a status, so its failure shows that the connection is refused. */
  private static void assertRefusedByEveryReplica(ClusterDirectory directory) throws IOException {
    // A client that has saved the retirement of its key would not even connect.
    Files.deleteIfExists(directory.getLearnedFile());
    try (FencelineClient client = FencelineClient.open(directory.getRoot(), SECOND.index())) {
      for (Principal replica : REPLICAS) {
        assertThat(
                client.getOperations().readStatus(0, replica.index(), false, Duration.ofSeconds(5)))
            .failsWithin(CommitLoad.TIMEOUT)
            .withThrowableOfType(ExecutionException.class);
      }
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
