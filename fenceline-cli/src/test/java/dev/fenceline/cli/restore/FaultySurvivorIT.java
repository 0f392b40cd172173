package dev.fenceline.cli.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restores a group from survivors with different checkpoints, of which one has altered a row. */
class FaultySurvivorIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String BERTH = "T01/quay/berth";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private LocalCluster cluster;
  private int commitCount;

  @Test
  void restoresTheRowsOfTheHonestSurvivors() throws Exception {
    int basePort = FreePorts.findRange(new ClusterLayout.Size(1, 1, 1, 1).getLocalPortCount());
    try (LocalCluster started =
        LocalCluster.initialize(
            root.resolve("cluster"),
            ClusterLayout.createLocal(1, 1, 1, 1, basePort),
            Map.of(
                Setting.MIN_FREE_DISK_BYTES, 0L,
                Setting.CHECKPOINT_INTERVAL_MS, 1L,
                Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L,
                Setting.STATE_FLUSH_INTERVAL_MS, 0L))) {
      cluster = started;
      cluster.startWithoutGateway();
      List<Principal> replicas =
          cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA);
      try (FencelineClient client = openClient()) {
        commitEffect(client, new Effect.AcquireLease(BERTH, 0, 10, "honest-ship"));
        commitFees(client);
        runCommand("backup", "--group=0", "--output", root.resolve("early")).getOutput();
        for (int index : List.of(6, 5)) {
          commitFees(client);
          cluster.stopMember(Principal.ofReplica(0, index));
        }
        commitFees(client);
      }
      cluster.stop(replicas);
      replaceHolder(Principal.ofReplica(0, 0));
      for (int index : List.of(0, 1, 5, 6)) {
        runCommand(
                "backup", "--group=0", "--final", "--index=" + index, "--output", getBackup(index))
            .getOutput();
      }

      // Both replicas 5 and 6 have earlier checkpoints, so these comparisons execute blocks.
      assertThat(restoreGroup(getBackup(1), getBackup(5), getBackup(6)).errors())
          .contains("The backups of 3 replicas have its rows");
      assertThat(restoreGroup(getBackup(0), getBackup(5), getBackup(6)).errors())
          .contains("nothing is restored", getBackup(5) + " has other rows")
          .doesNotContain("--accept-loss-after");
      assertThat(confirmRestore(getBackup(0), getBackup(1), getBackup(5), getBackup(6)))
          .contains("Ignored backup " + getBackup(0), "holds every certified commit");
      resumeGroup(replicas);

      // This restore drops the survivors' last blocks, so no replica could rejoin from them.
      cluster.stop(replicas);
      confirmRestore(root.resolve("early"));
      resumeGroup(replicas);
      cluster.stopMember(Principal.ofReplica(0, 3));
      DurableFiles.deleteRecursively(
          cluster.getDirectory().getDataDirectory(Principal.ofReplica(0, 3)));
      CommandResult refused =
          runCommand("restore", "--group=0", "--index=3", "--input", getBackup(1));
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.errors()).contains("has dropped");
    }
  }

  private void resumeGroup(List<Principal> replicas) throws Exception {
    cluster.start(replicas);
    runCommand("group", "accept-restore", "--group=0").getOutput();
    try (FencelineClient client = openClient()) {
      assertThat(client.readResource(BERTH).join().leases())
          .map(lease -> lease.holder())
          .containsExactly("honest-ship");
    }
  }

  private void replaceHolder(Principal replica) throws IOException {
    try (DataDirectory data =
            DataDirectory.open(
                cluster.getDirectory().getDataDirectory(replica),
                cluster.getDirectory().getConfig().clusterId(),
                replica);
        RocksStateStore store =
            RocksStateStore.open(
                data,
                new RocksStateStore.Options(1 << 20, 0, 0, 1, 0, 1 << 30, 0),
                Runnable::run,
                _ -> {})) {
      var checkpoint = new Checkpoint(store.getDurableSequence());
      int[] alteredCount = {0};
      store.scan(
          KeySpace.RESOURCE.createKey(0),
          KeySpace.LEASE_PAGE.createEndKey(),
          (key, value) -> {
            String text = new String(value, ISO_8859_1);
            if (text.contains("honest-ship")) {
              alteredCount[0]++;
              checkpoint.addChange(
                  writer ->
                      writer.put(
                          key, text.replace("honest-ship", "forged-ship").getBytes(ISO_8859_1)));
            }
            return true;
          });
      assertThat(alteredCount[0]).isPositive();
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.flushCheckpoints();
    }
  }

  /** Returns once every running replica has committed new blocks, each with a checkpoint. */
  private void commitFees(FencelineClient client) {
    for (int count = 0; count < 5; count++) {
      commitEffect(client, new Effect.PostLedgerLine("T01/quay/account", 1, 0, ""));
    }
    long sequence =
        listStatuses().mapToLong(ReplicaStatus::getCommittedSequence).max().orElseThrow();
    await()
        .atMost(TIMEOUT)
        .until(() -> listStatuses().allMatch(status -> status.getCommittedSequence() >= sequence));
  }

  private Stream<ReplicaStatus> listStatuses() {
    return cluster.getStatus().stream().flatMap(report -> report.status().stream());
  }

  private void commitEffect(FencelineClient client, Effect effect) {
    assertThat(
            client
                .commit(
                    client.createDecisionId("T01/quay", "call-" + commitCount++),
                    List.of(Branch.of(effect)))
                .join())
        .isInstanceOf(Outcome.Committed.class);
  }

  private String confirmRestore(Object... backups) {
    String option =
        restoreGroup(backups)
            .errors()
            .replaceAll("(?s).*(--accept-loss-after) ([0-9]+).*", "$1=$2");
    return restoreGroup(Stream.concat(Stream.of(backups), Stream.of(option)).toArray()).getOutput();
  }

  private CommandResult restoreGroup(Object... arguments) {
    return runCommand(
        Stream.concat(
                Stream.of("restore", "--group=0", "--restart-group", "--input"),
                Stream.of(arguments))
            .toArray());
  }

  private FencelineClient openClient() {
    return FencelineClient.open(
        cluster.getDirectory().getRoot(),
        Principal.ofCoordinator(0),
        ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
  }

  private Path getBackup(int index) {
    return root.resolve("survivor-" + index);
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--directory", cluster.getDirectory().getRoot()))
            .toArray());
  }
}
