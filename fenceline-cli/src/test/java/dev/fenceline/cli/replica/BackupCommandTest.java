package dev.fenceline.cli.replica;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.engine.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandTest {
  @TempDir Path root;

  @BeforeEach
  void initializeCluster() {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root.resolve("cluster"),
            "--base-port=0",
            "--groups=1",
            "--terminals=1",
            "--coordinators=1")
        .getOutput();
  }

  @Test
  void skipsAReplicaThatLacksHistory() throws IOException {
    writeState(0, 5);
    writeState(1, StoredHistory.COMPLETE);

    CommandResult result = runBackup();

    assertThat(result.getOutput()).contains("Backed up replica-0-1");
    assertThat(result.errors()).contains("Skipped replica-0-0", "lacks history");
  }

  @Test
  void failsIfEverySelectedReplicaLacksHistory() throws IOException {
    writeState(0, 5);
    writeState(1, 5);

    assertThat(runBackup().exitCode()).isOne();
    assertThat(root.resolve("backup")).isEmptyDirectory();
  }

  @Test
  void refusesARestartEpochBelowTheEpochOfAReplacedKey() throws IOException {
    writeState(0, StoredHistory.COMPLETE);
    runBackup().getOutput();
    ClusterDirectory directory = ClusterDirectory.open(root.resolve("cluster"));
    ClusterConfig config = directory.getConfig();
    Principal replica = Principal.ofReplica(0, 6);
    ByteString key = Ed25519Keyring.encodePublicKey(Ed25519Keyring.generateKeyPair().getPublic());
    MembershipChange.Builder change =
        MembershipChanges.createMemberChange(
            config, replica, config.getMember(replica).withPublicKey(key));
    change.getMemberBuilder().setStartEpoch(System.currentTimeMillis() + 1_000_000);
    SignedChange signed =
        MembershipChanges.signChange(config, directory.loadKeyring(Principal.OPERATOR), change);
    directory.withConfig(MembershipChanges.applyChanges(config, List.of(signed))).saveClusterFile();

    CommandResult result =
        runCommand(
            "restore",
            "--directory=" + directory.getRoot(),
            "--group=0",
            "--index=2",
            "--input=" + root.resolve("backup"),
            "--restart-group",
            "--accept-loss-after=0");

    assertThat(result.errors()).contains("of the group's last key replacement");
  }

  @Test
  void claimsNoRestartEpochForADamagedBackup() throws IOException {
    writeState(0, StoredHistory.COMPLETE);
    runBackup().getOutput();
    Path unlistedFile = Files.createFile(root.resolve("backup/state/unlisted"));
    Path claim = root.resolve("cluster/data/replica-0-2.restart-epoch");
    long epoch = System.currentTimeMillis();
    Object[] arguments = {
      "restore",
      "--directory=" + root.resolve("cluster"),
      "--group=0",
      "--index=2",
      "--input=" + root.resolve("backup"),
      "--restart-group",
      "--accept-loss-after=0",
      "--epoch=" + epoch
    };

    assertThat(runCommand(arguments).errors()).contains("is damaged");
    assertThat(claim).doesNotExist();
    Files.delete(unlistedFile);
    runCommand(arguments).getOutput();
    assertThat(claim).hasContent(String.valueOf(epoch));
  }

  private CommandResult runBackup() {
    return runCommand(
        "backup",
        "--directory",
        root.resolve("cluster"),
        "--group=0",
        "--index=0,1",
        "--output",
        root.resolve("backup"));
  }

  private void writeState(int index, long backfillBoundary) throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(root.resolve("cluster"));
    Principal replica = Principal.ofReplica(0, index);
    try (DataDirectory data =
            DataDirectory.open(
                directory.getDataDirectory(replica), directory.getConfig().clusterId(), replica);
        FileLog _ = FileLog.open(data, new FileLog.Options(4096, 0), _ -> {}, _ -> {});
        RocksStateStore store =
            RocksStateStore.open(
                data,
                new RocksStateStore.Options(1 << 20, 0, 0, 1, 0, 1 << 30),
                Runnable::run,
                _ -> {})) {
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> StoredHistory.writeBoundary(writer, backfillBoundary));
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
    }
  }
}
