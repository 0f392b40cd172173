package dev.fenceline.cli.ledger;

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
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real shard that is stopped while its real group is restored. */
final class MissedRestoreIT {
  private static final Principal SHARD = Principal.ofConsumer(0);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String CRANE = "T01/quay/crane";

  @TempDir Path root;
  private LocalCluster cluster;
  private List<Principal> replicas;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.initialize(
            root.resolve("cluster"), 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L));
    replicas = cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA);
    cluster.startWithoutGateway();
    commitCommand("old");
    awaitRecord("delivery", "old");
    cluster.stopMember(SHARD);
    runCommand("backup", "--group=0", "--output", root.resolve("backup")).getOutput();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void runsNoCommandFromAnOldCopyUntilItsOutagesAreConfirmed() throws Exception {
    Path data = cluster.getDirectory().getDataDirectory(SHARD);
    copyDirectory(data, root.resolve("copy"));
    cluster.start(List.of(SHARD));
    runCommand("external", "set-down", CRANE).getOutput();
    cluster.stopMember(SHARD);
    restoreGroup();
    copyDirectory(root.resolve("copy"), data);
    cluster.start(List.of(SHARD));
    runCommand("group", "accept-restore", "--group=0", "--accept-loss=0:consumer-0").getOutput();

    commitCommand("new");
    awaitUncertainCommands();
    assertThat(recoverShard("--through-sequence=1", "--set-down", CRANE, "--reason=hoist fault"))
        .contains("hoist fault");
    awaitRecord("refusal", "new");
  }

  @Test
  void appliesNoSkipOfASuspensionToTheOriginalHistory() throws Exception {
    DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(SHARD));
    restoreGroup();
    recoverShard();
    cluster.stopMember(SHARD);
    cluster.kill(replicas);
    Path shardData = cluster.getDirectory().getDataDirectory(SHARD);
    copyDirectory(shardData, root.resolve("original").resolve(shardData.getFileName()));
    copyDirectory(root.resolve("original"), root.resolve("cluster/data"));
    cluster.startWithoutGateway();

    awaitUncertainCommands();
    recoverShard();
    commitCommand("new");
    awaitRecord("delivery", "new");
    assertThat(listNames("skipped_command")).containsExactly("old");
  }

  /** Keeps the data root as it was in {@code original}. */
  private void restoreGroup() throws Exception {
    Path backup = root.resolve("backup");
    cluster.kill(replicas);
    copyDirectory(root.resolve("cluster/data"), root.resolve("original"));
    for (Principal replica : replicas) {
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(replica));
    }
    long sequence =
        BackupManifest.readManifest(backup, cluster.getDirectory().getConfig().clusterId())
            .certifiedSequence();
    runCommand(
            "restore",
            "--group=0",
            "--input",
            backup,
            "--restart-group",
            "--accept-loss-after",
            sequence)
        .getOutput();
    cluster.start(replicas);
  }

  private String recoverShard(Object... options) throws Exception {
    cluster.kill(List.of(SHARD));
    String output =
        runCommand(
                Stream.concat(
                        Stream.of(
                            "external", "recover", "--index=0", "--group=0", "--commands=skip"),
                        Stream.of(options))
                    .toArray())
            .getOutput();
    cluster.start(List.of(SHARD));
    return output;
  }

  private void commitCommand(String name) {
    try (FencelineClient client =
        FencelineClient.open(
            cluster.getDirectory().getRoot(),
            Principal.ofCoordinator(0),
            ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      List<Branch> branches = List.of(Branch.of(new Effect.ExternalCommand(CRANE, "lift")));
      assertThat(client.commit(client.createDecisionId("T01/quay", name), branches).join())
          .isInstanceOf(Outcome.Committed.class);
    }
  }

  private void awaitUncertainCommands() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(runCommand("external", "status").output())
                    .contains("COMMANDS_UNCERTAIN"));
  }

  private void awaitRecord(String type, String name) {
    await().atMost(TIMEOUT).until(() -> listNames(type).contains(name));
  }

  private List<String> listNames(String type) {
    return runCommand("external", "record", "--group=0")
        .getOutput()
        .lines()
        .map(line -> Json.parseValue(line.getBytes(StandardCharsets.UTF_8)))
        .filter(line -> line.get("type").asText().equals(type))
        .map(line -> line.get("name").asText())
        .toList();
  }

  private static void copyDirectory(Path source, Path target) throws Exception {
    DurableFiles.deleteRecursively(target);
    assertThat(
            new ProcessBuilder("cp", "-a", source.toString(), target.toString()).start().waitFor())
        .isZero();
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--directory", cluster.getDirectory().getRoot()))
            .toArray());
  }
}
