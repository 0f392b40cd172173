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
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Pem;
import dev.fenceline.protocol.effect.Effect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Edits of the cluster file, on one group of real processes. */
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
  void replacesAKeyWithoutRestartsAndNeverAcceptsTheOldOneAgain() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(
            root.resolve("cluster"), 1, 1, 2, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      ClusterDirectory directory = cluster.getDirectory();
      ClusterConfig original = directory.getConfig();
      cluster.start(REPLICAS);
      ClusterDirectory stolen = copyKeys(directory, "stolen");
      assertThat(postLine(stolen, 1, "first")).isEqualTo(1);

      KeyPair newKeys = Ed25519Keyring.generateKeyPair();
      Map<Principal, ClusterConfig.Member> members = new LinkedHashMap<>(original.members());
      members.put(
          SECOND,
          new ClusterConfig.Member(
              Ed25519Keyring.encodePublicKey(newKeys.getPublic()),
              "localhost",
              0,
              0,
              Set.of("T01"),
              List.of()));
      Files.writeString(
          directory.getSigningKeyFile(SECOND), Pem.formatPrivateKey(newKeys.getPrivate()));
      writeClusterFile(directory, members, original.settings());
      await()
          .atMost(CommitLoad.TIMEOUT)
          .until(
              () ->
                  cluster.getStatus().stream()
                      .allMatch(
                          report ->
                              report
                                  .status()
                                  .filter(
                                      status ->
                                          status.getConfigGeneration() == 1
                                              && !status.getIsConfigChangePending())
                                  .isPresent()));
      assertThat(postLine(directory, 1, "second")).isEqualTo(2);
      assertRefusedByEveryReplica(stolen);

      cluster.kill(REPLICAS);
      writeClusterFile(directory, original.members(), original.settings());
      cluster.start(REPLICAS);
      assertThat(postLine(directory, 0, "third")).isEqualTo(3);
      assertRefusedByEveryReplica(stolen);
    }
  }

  private ClusterDirectory copyKeys(ClusterDirectory source, String name) throws IOException {
    ClusterDirectory copy = ClusterDirectory.ofConfig(root.resolve(name), source.getConfig());
    Files.createDirectories(copy.getKeyDirectory());
    Files.copy(source.getClusterFile(), copy.getClusterFile());
    Files.copy(source.getSigningKeyFile(SECOND), copy.getSigningKeyFile(SECOND));
    Files.copy(source.getTlsFile(SECOND), copy.getTlsFile(SECOND));
    return copy;
  }

  /** Any member may read a status, so its failure shows that the connection is refused. */
  private static void assertRefusedByEveryReplica(ClusterDirectory directory) {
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
