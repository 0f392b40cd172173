package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two real shards whose real group is restored from a backup. */
final class RestoredStandbyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String CRANE = "T01/quay/crane";

  @TempDir Path root;

  @Test
  void keepsAnOutageFromAfterTheBackupAndTakesOver(@TempDir Path backups) throws Exception {
    try (var cluster = createCluster()) {
      ClusterDirectory directory = cluster.getDirectory();
      cluster.startWithoutGateway();
      assertThat(commitAndAwaitCommand("kept")).isEqualTo(CommandState.COMMAND_EXECUTED);
      Path backup = backups.resolve("backup");
      runCommand("backup", "--directory", root, "--group=0", "--output", backup).getOutput();
      runCommand("external", "set-down", "--directory", root, CRANE).getOutput();
      assertThat(commitAndAwaitCommand("lost")).isEqualTo(CommandState.COMMAND_REFUSED);

      restoreGroup(cluster, backup);
      acceptRestore();

      assertThat(commitAndAwaitCommand("lost")).isEqualTo(CommandState.COMMAND_REFUSED);
      assertThat(commitAndAwaitCommand("new")).isEqualTo(CommandState.COMMAND_REFUSED);
      try (var ledger = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT)) {
        await().atMost(TIMEOUT).until(() -> ledger.listUnhealthyShards(0).join().isEmpty());
        cluster.killMember(
            Principal.ofConsumer(ledger.readStatus(0).join().getRole().getConsumer()));
      }
      assertThat(commitAndAwaitCommand("standby")).isEqualTo(CommandState.COMMAND_REFUSED);
      runCommand("external", "set-up", "--directory", root, CRANE).getOutput();
      assertThat(commitAndAwaitCommand("last")).isEqualTo(CommandState.COMMAND_EXECUTED);
    }
  }

  @Test
  void keepsAnOutageThatAStoppedShardHasMissed(@TempDir Path backups) throws Exception {
    Principal staleShard = Principal.ofConsumer(0);
    try (var cluster = createCluster()) {
      cluster.startWithoutGateway();
      runCommand("external", "set-down", "--directory", root, CRANE + "-2").getOutput();
      Path backup = backups.resolve("backup");
      runCommand("backup", "--directory", root, "--group=0", "--output", backup).getOutput();
      cluster.stopMember(staleShard);
      assertThat(recoverFirstShard("--set-down", CRANE).errors()).contains("share their outages");
      runCommand("external", "set-down", "--directory", root, CRANE).getOutput();
      assertThat(commitAndAwaitCommand("lost")).isEqualTo(CommandState.COMMAND_REFUSED);

      restoreGroup(cluster, backup);
      CommandResult refusal = recoverFirstShard("--set-down", CRANE);
      assertThat(refusal.exitCode()).isOne();
      assertThat(refusal.errors()).contains("`group accept-restore` replaces the outages");
      recoverFirstShard().getOutput();
      cluster.start(List.of(staleShard));
      acceptRestore();

      assertThat(commitAndAwaitCommand("new")).isEqualTo(CommandState.COMMAND_REFUSED);
      cluster.killMember(Principal.ofConsumer(1));
      assertThat(commitAndAwaitCommand("stale")).isEqualTo(CommandState.COMMAND_REFUSED);
      assertThat(commitAndAwaitCommand("lost")).isEqualTo(CommandState.COMMAND_UNKNOWN);
    }
  }

  @Test
  void keepsAMovedZoneInAShardThatStartedFromACopy(@TempDir Path backups) throws Exception {
    Principal copiedShard = Principal.ofConsumer(0);
    try (var cluster = createCluster(2)) {
      cluster.startWithoutGateway();
      ClusterConfig config = cluster.getDirectory().getConfig();
      String zone = config.getGroup("T01/quay-1") == 1 ? "T01/quay-1" : "T01/quay-2";
      assertThat(config.getGroup(zone)).isOne();
      postLedgerLine(zone, 100);
      postLedgerLine(zone.equals("T01/quay-1") ? "T01/quay-2" : "T01/quay-1", 1);
      Path backup = backups.resolve("backup");
      runCommand("backup", "--directory", root, "--group=0", "--output", backup).getOutput();
      runCommand("zone", "move", zone, "--to=0", "--directory", root).getOutput();
      postLedgerLine(zone, 20);
      cluster.stopMember(copiedShard);
      runCommand("external", "copy-state", "--directory", root, "--index=0", "--group=0")
          .getOutput();
      cluster.start(List.of(copiedShard));
      runCommand("cluster", "health", "--directory", root, "--timeout-seconds=60").getOutput();

      restoreGroup(cluster, backup);
      acceptRestore();
      postLedgerLine(zone, 3);

      try (var ledger = new LedgerClient(cluster.getDirectory(), Principal.OPERATOR, TIMEOUT)) {
        cluster.kill(
            ledger.listShards(0).stream().filter(shard -> !shard.equals(copiedShard)).toList());
        var query = ResourceQuery.newBuilder().setResource(zone + "/account").build();
        await().atMost(TIMEOUT).until(() -> ledger.readResource(query).join().getVersion() == 3);
        assertThat(ledger.readResource(query).join().getBalance()).isEqualTo(123);
        assertThat(ledger.readStatus(0).join().getViolationsList()).isEmpty();
      }
    }
  }

  @Test
  void recoversASoleShardUnattendedOnlyOnceItsOutagesAreStoredAgain(@TempDir Path backups)
      throws Exception {
    Principal shard = Principal.ofConsumer(0);
    try (var cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      ClusterDirectory directory = cluster.getDirectory();
      cluster.startWithoutGateway();
      assertThat(commitAndAwaitCommand("kept")).isEqualTo(CommandState.COMMAND_EXECUTED);
      Path backup = backups.resolve("backup");
      runCommand("backup", "--directory", root, "--group=0", "--output", backup).getOutput();
      cluster.stopMember(shard);
      restoreGroup(cluster, backup);

      Path journal = directory.getDataDirectory(shard).resolve("group-0");
      Path saved = Files.move(journal, backups.resolve("journal"));
      ReplacedShard.writeMarker(directory, shard);
      assertThatThrownBy(() -> ReplacedShard.recoverIfMarked(directory, shard))
          .hasMessageContaining("has no list of the resources that are down");
      Files.move(saved, journal);
      recoverFirstShard().getOutput();
      cluster.start(List.of(shard));
      acceptRestore();
      try (var consumer = NettyClients.openConsumer(directory, shard, _ -> {})) {
        var read = FailoverUpdate.newBuilder().setSharedConsumer(CommandCursors.LEDGER_CONSUMER);
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    consumer.submitFailoverUpdate(0, read.build()).join().getState().hasOutages());
      }

      cluster.killMember(shard);
      DurableFiles.deleteRecursively(journal);
      ReplacedShard.writeMarker(directory, shard);
      cluster.start(List.of(shard));
      assertThat(commitAndAwaitCommand("new")).isEqualTo(CommandState.COMMAND_EXECUTED);
    }
  }

  private void postLedgerLine(String zone, long amount) {
    try (var client = openPlanner()) {
      var line = new Effect.PostLedgerLine(zone + "/account", amount, 0, "");
      assertThat(
              client
                  .commit(client.createDecisionId(zone, "line-" + amount), List.of(Branch.of(line)))
                  .join())
          .isInstanceOf(Outcome.Committed.class);
    }
  }

  private FencelineClient openPlanner() {
    return FencelineClient.open(
        root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
  }

  private LocalCluster createCluster() throws Exception {
    return createCluster(1);
  }

  private LocalCluster createCluster(int groupCount) throws Exception {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=" + groupCount,
            "--terminals=1",
            "--coordinators=1",
            "--base-port=0",
            "--ledger-standbys",
            "--set=min_free_disk_bytes=0")
        .getOutput();
    return new LocalCluster(ClusterDirectory.open(root));
  }

  private void restoreGroup(LocalCluster cluster, Path backup) throws Exception {
    ClusterConfig config = cluster.getDirectory().getConfig();
    List<Principal> replicas =
        config.getPrincipals(Principal.Role.REPLICA).stream()
            .filter(replica -> replica.group() == 0)
            .toList();
    cluster.kill(replicas);
    for (Principal replica : replicas) {
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(replica));
    }
    long sequence = BackupManifest.readManifest(backup, config.clusterId()).certifiedSequence();
    runCommand(
            "restore",
            "--directory",
            root,
            "--group=0",
            "--input",
            backup,
            "--restart-group",
            "--accept-loss-after",
            sequence)
        .getOutput();
    cluster.start(replicas);
  }

  private CommandResult recoverFirstShard(String... options) {
    Stream<String> command =
        Stream.of(
            "external",
            "recover",
            "--directory=" + root,
            "--index=0",
            "--group=0",
            "--commands=execute");
    return runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  private void acceptRestore() {
    runCommand("group", "accept-restore", "--directory", root, "--group=0").getOutput();
  }

  private CommandState commitAndAwaitCommand(String name) {
    Principal coordinator = Principal.ofCoordinator(0);
    try (var client = openPlanner();
        var ledger = new LedgerClient(ClusterDirectory.open(root), coordinator, TIMEOUT)) {
      List<Branch> branches = List.of(Branch.of(new Effect.ExternalCommand(CRANE, "lift")));
      var commit =
          (Outcome.Committed)
              client.commit(client.createDecisionId("T01/quay", name), branches).join();
      return ledger.awaitCommandState(commit, CRANE, TIMEOUT).join().getState();
    }
  }
}
