package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.RestartMarker;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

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
    // A backup keeps the block of "later" as committed only if another block follows it.
    assertThat(client.abort(client.createDecisionId(ZONE, "last")).join())
        .isInstanceOf(Outcome.Aborted.class);
    // The acceptance refuses the record of a shard that the group has never answered.
    awaitLedgerBalance(2);
    cluster.kill(replicas);
    for (Principal replica : replicas) {
      Files.move(cluster.getDirectory().getDataDirectory(replica), getOriginalDirectory(replica));
    }
    long sequence = readManifest(backup).certifiedSequence();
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

  /** Hosts that took no part in the restore have no restart-epoch file, and so start. */
  @Test
  void commitsAndDeliversWithoutARestartOfTheClientOrTheShard() throws Exception {
    revertDirectories(replicas);
    for (Principal replica : replicas) {
      Files.delete(RestartMarker.getClaimPath(cluster.getDirectory().getDataRoot(), replica));
    }
    cluster.start(replicas);

    assertCommitsAndDelivers();
  }

  @Test
  void resumesAfterASecondRestoreWhileTwoReplicasKeepTheFirst() throws Exception {
    List<Principal> reverted = replicas.subList(2, 7);
    revertDirectories(reverted);
    assertThatThrownBy(() -> cluster.start(List.of(reverted.getFirst())))
        .hasMessageContaining("To give up a restore");
    Path backup = root.resolve("final-backup");
    runCommand("backup", "--group=0", "--index=2,3,4", "--final", "--output", backup).getOutput();
    long restartEpoch = System.currentTimeMillis();
    for (Principal replica : reverted) {
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(replica));
      runCommand(
              "restore",
              "--group=0",
              "--index=" + replica.index(),
              "--input=" + backup,
              "--restart-group",
              "--epoch=" + restartEpoch,
              "--accept-loss-after=" + readManifest(backup).certifiedSequence())
          .getOutput();
    }
    cluster.startMember(replicas.get(0));
    cluster.startMember(replicas.get(1));
    cluster.start(reverted);
    await()
        .atMost(TIMEOUT)
        .until(() -> runCommand("cluster", "status").output().contains("has dropped"));

    runCommand("group", "accept-restore", "--group=0", "--timeout-ms=" + TIMEOUT.toMillis())
        .getOutput();

    assertCommitsAndDelivers();
  }

  @Test
  void rejoinsFromAnOriginalDirectoryAfterTheAcceptance() throws Exception {
    runCommand("group", "accept-restore", "--group=0", "--timeout-ms=" + TIMEOUT.toMillis())
        .getOutput();
    Principal outdated = replicas.getFirst();
    revertDirectories(List.of(outdated));
    cluster.start(replicas.subList(1, 7));

    cluster.start(List.of(outdated));

    await()
        .atMost(TIMEOUT)
        .until(() -> runCommand("cluster", "health", "--timeout-seconds=5").exitCode() == 0);
    cluster.kill(replicas.subList(5, 7));
    assertThat(commitLine("new").join()).isInstanceOf(Outcome.Committed.class);
    assertThat(DurableFiles.listFiles(cluster.getDirectory().getDataDirectory(outdated)))
        .filteredOn(file -> file.getFileName().toString().startsWith("before-"))
        .singleElement()
        .satisfies(archive -> assertThat(archive.resolve("log")).isNotEmptyDirectory());
  }

  /** A replica that was filled from a backup may not vote, so it starts before the acceptance. */
  @Test
  void stopsARunningReplicaWithDroppedBlocksAtTheAcceptanceSoThatItRejoins() throws Exception {
    Principal outdated = replicas.getFirst();
    revertDirectories(List.of(outdated));
    Path backup = root.resolve("dropped-backup");
    runCommand("backup", "--group=0", "--index=0", "--final", "--output", backup).getOutput();
    DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(outdated));
    runCommand("restore", "--group=0", "--index=0", "--input=" + backup).getOutput();
    cluster.startMember(outdated);
    cluster.start(replicas.subList(1, 7));
    await()
        .atMost(TIMEOUT)
        .until(() -> runCommand("cluster", "status").output().contains("has dropped"));
    ProcessHandle process = cluster.getProcess(outdated).orElseThrow();

    runCommand("group", "accept-restore", "--group=0", "--timeout-ms=" + TIMEOUT.toMillis())
        .getOutput();

    assertThat(process.onExit()).succeedsWithin(TIMEOUT);
    cluster.start(List.of(outdated));
    await()
        .atMost(TIMEOUT)
        .until(() -> runCommand("cluster", "health", "--timeout-seconds=5").exitCode() == 0);
  }

  private void assertCommitsAndDelivers() {
    assertThat(commitLine("new").join()).isInstanceOf(Outcome.Committed.class);
    awaitLedgerBalance(3);
    assertThat(runCommand("audit").getOutput()).contains("No conflict");
  }

  private void awaitLedgerBalance(int balance) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              CommandResult read = runCommand("external", "read", ACCOUNT);
              return read.exitCode() == 0 && read.parseOutput().path("balance").asInt() == balance;
            });
  }

  /** Stops the whole group. */
  private void revertDirectories(List<Principal> reverted) throws Exception {
    cluster.kill(replicas);
    for (Principal replica : reverted) {
      Path data = cluster.getDirectory().getDataDirectory(replica);
      DurableFiles.deleteRecursively(data);
      Files.move(getOriginalDirectory(replica), data);
    }
  }

  private BackupManifest readManifest(Path backup) throws IOException {
    return BackupManifest.readManifest(backup, client.getConfig().clusterId());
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
