package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.server.storage.DurableFiles;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Gives up a restore whose suspended group a running client and a running shard have reached. */
class AbandonedRestoreIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ZONE = "T01/quay-1";
  private static final String ACCOUNT = ZONE + "/account";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private LocalCluster cluster;
  private FencelineClient client;
  private List<Principal> replicas;

  @BeforeEach
  void suspendGroup() throws Exception {
    cluster =
        LocalCluster.initialize(
            root.resolve("cluster"), 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L));
    replicas = cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA);
    cluster.startWithoutGateway();
    client =
        FencelineClient.open(
            cluster.getDirectory().getRoot(),
            Principal.ofCoordinator(0),
            ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
    assertThat(commitLine("kept").join()).isInstanceOf(Outcome.Committed.class);
    Path backup = root.resolve("backup");
    runCommand("backup", "--group=0", "--output", backup).getOutput();
    assertThat(commitLine("later").join()).isInstanceOf(Outcome.Committed.class);
    cluster.kill(replicas);
    for (Principal replica : replicas) {
      Files.move(cluster.getDirectory().getDataDirectory(replica), getOriginalDirectory(replica));
    }
    long sequence =
        BackupManifest.readManifest(backup, client.getConfig().clusterId()).certifiedSequence();
    runCommand(
            "restore",
            "--group=0",
            "--input=" + backup,
            "--restart-group",
            "--accept-loss-after=" + sequence)
        .getOutput();
    cluster.start(replicas);
    // An abort is ordered, so its refusal has a certificate of the restart epoch.
    assertThat(client.abort(client.createDecisionId(ZONE, "refused")).join().toString())
        .contains("RESTORE_PENDING");
    await()
        .atMost(TIMEOUT)
        .until(() -> runCommand("external", "status").output().contains("RESTORE_PENDING"));
  }

  @AfterEach
  void stopProcesses() {
    try (LocalCluster _ = cluster) {
      if (client != null) {
        client.close();
      }
    }
  }

  @Test
  void commitsAndDeliversWithoutARestartOfTheClientOrTheShard() throws Exception {
    startOriginalDirectories(replicas);

    assertThat(commitLine("new").join()).isInstanceOf(Outcome.Committed.class);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runCommand("external", "read", ACCOUNT).parseOutput().path("balance").asInt() == 3);
    assertThat(runCommand("audit").getOutput()).contains("No conflict");
  }

  @Test
  @ExpectedToFail(
      value = "The 2 replicas prove votes that the original directories lack, as after a rollback",
      withExceptions = AssertionError.class)
  void commitsWhileTwoReplicasKeepTheRestoredDirectories() throws Exception {
    startOriginalDirectories(replicas.subList(2, 7));

    CompletableFuture<Outcome> outcome = commitLine("new");
    await().atMost(TIMEOUT.multipliedBy(2)).until(() -> outcome.isDone() || lacksQuorum());

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Committed.class);
    Assumptions.abort("the commit may have preceded the first answer of the 2 replicas");
  }

  private boolean lacksQuorum() {
    return runCommand("cluster", "status").output().contains("so the group has no quorum");
  }

  private void startOriginalDirectories(List<Principal> reverted)
      throws IOException, InterruptedException {
    cluster.kill(reverted);
    for (Principal replica : reverted) {
      Path data = cluster.getDirectory().getDataDirectory(replica);
      DurableFiles.deleteRecursively(data);
      Files.move(getOriginalDirectory(replica), data);
      Files.delete(data.resolveSibling(replica + ".restart-epoch"));
      cluster.startMember(replica);
    }
  }

  private CompletableFuture<Outcome> commitLine(String name) {
    return client.commit(
        client.createDecisionId(ZONE, name),
        List.of(Branch.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, ""))));
  }

  private Path getOriginalDirectory(Principal replica) {
    return root.resolve("original-" + replica);
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--directory", cluster.getDirectory().getRoot()))
            .toArray());
  }
}
