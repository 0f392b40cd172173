package dev.fenceline.cli.replica;

import static dev.fenceline.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RetiredDirectories;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.log.LogReader;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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

  /** systemd skips a unit with an unmet condition, and counts that as a success. */
  @Test
  void failsTheTimersUnitWithoutTheBackupVolume() throws Exception {
    String unit = Files.readString(Path.of("../deploy/systemd/fenceline-backup@.service"));
    assertThat(unit).doesNotContain("Condition");
    String check =
        unit.replaceAll("(?s).*\nExecStartPre=([^\n]*).*", "$1")
            .replace("/var/backups/fenceline", root.resolve("volume").toString());

    Process failed = new ProcessBuilder("sh", "-c", check).start();
    assertThat(failed.getErrorStream()).asString(UTF_8).contains("No backup was taken");
    assertThat(failed.waitFor()).isOne();
    Files.createDirectory(root.resolve("volume"));
    assertThat(new ProcessBuilder("sh", "-c", check).start().waitFor()).isZero();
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
  void purgesNothingAgainstAnIncompleteBackup() throws IOException {
    writeState(0, StoredHistory.COMPLETE);
    runBackup().getOutput();
    DurableFiles.deleteRecursively(root.resolve("backup/state"));

    CommandResult result =
        runCommand(
            "zone",
            "purge",
            "T01/quay",
            "--directory",
            root.resolve("cluster"),
            "--backup",
            root.resolve("backup"));

    assertThat(result.errors()).contains("is damaged");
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

  @Test
  void retiresTheSelectedReplicasOnlyAfterACompleteFinalBackup() throws IOException {
    writeState(0, 5);
    assertThat(runOnGroup("backup", "--final", "--output", root.resolve("a")).exitCode()).isOne();
    RetiredDirectories.checkNotRetired(getDataPath(0));

    writeState(1, StoredHistory.COMPLETE);
    writeState(2, StoredHistory.COMPLETE);
    writeState(3, StoredHistory.COMPLETE);
    // Rewriting a log sets its lost-votes marker.
    LogReader.rewriteCopy(getDataPath(2).resolve("log"), Optional::of);
    CommandResult result =
        runOnGroup("backup", "--final", "--index=0,1,2", "--output", root.resolve("a"));

    assertThat(result.errors()).contains("indexes [0, 1]");
    assertRetired(getDataPath(0));
    assertRetired(getDataPath(2));
    RetiredDirectories.checkNotRetired(getDataPath(3));
  }

  @Test
  void restoresTheFirstHostsChoiceOnEveryHost() throws IOException {
    for (int index = 0; index < 3; index++) {
      writeState(index, StoredHistory.COMPLETE);
      runOnGroup("backup", "--final", "--index=" + index, "--output", root.resolve("b" + index))
          .getOutput();
    }
    String output =
        runOnGroup(
                "restore",
                "--index=0",
                "--restart-group",
                "--accept-loss-after=0",
                "--input",
                root.resolve("b0"),
                root.resolve("b1"),
                root.resolve("b2"))
            .getOutput();
    assertThat(output).contains("holds every certified commit", "a copy of " + root.resolve("b0"));
    String token = output.replaceAll("(?s).*--token ([-0-9a-f]+).*", "$1");

    assertThat(restoreWithToken("b1", token).errors()).contains("matches none");
    assertThat(restoreWithToken("b0", token.replace("-0-", "-1-")).errors())
        .contains("matches none");
    assertRetired(getDataPath(1));
    restoreWithToken("b0", token).getOutput();

    RetiredDirectories.checkNotRetired(getDataPath(1));
    assertThat(getDataPath(1).resolve("restart"))
        .hasSameTextualContentAs(getDataPath(0).resolve("restart"));
  }

  @Test
  void keepsAndRetiresEveryOldDirectoryOfARestartedReplica() throws IOException {
    writeState(0, StoredHistory.COMPLETE);
    writeState(1, StoredHistory.COMPLETE);
    runBackup().getOutput();
    assertThat(root.resolve("backup/backup.json")).content().doesNotContain("final_indexes");
    Path renamed = Files.move(getDataPath(1), getDataPath(1).resolveSibling("old"));
    long epoch = System.currentTimeMillis();

    runOnGroup(
            "restore",
            "--restart-group",
            "--accept-loss-after=0",
            "--epoch=" + epoch,
            "--input",
            root.resolve("backup"))
        .getOutput();

    Path archive = getDataPath(0).resolve("before-" + epoch);
    assertThat(archive.toFile().list()).contains("identity", "log", "state");
    assertRetired(archive);
    assertRetired(renamed);
    RetiredDirectories.checkNotRetired(getDataPath(0));
    RetiredDirectories.checkNotRetired(getDataPath(1));
  }

  private static void assertRetired(Path dataPath) {
    assertThatThrownBy(() -> RetiredDirectories.checkNotRetired(dataPath))
        .hasMessageContaining("has retired it");
  }

  private Path getDataPath(int index) {
    return root.resolve("cluster/data/replica-0-" + index);
  }

  private CommandResult restoreWithToken(String backup, String token) {
    return runOnGroup(
        "restore",
        "--index=1",
        "--restart-group",
        "--token=" + token,
        "--input",
        root.resolve(backup));
  }

  private CommandResult runOnGroup(Object... arguments) {
    return runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--directory=" + root.resolve("cluster"), "--group=0"))
            .toArray());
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
                new RocksStateStore.Options(1 << 20, 0, 0, 1, 0, 1 << 30, 0),
                Runnable::run,
                _ -> {})) {
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> StoredHistory.writeBoundary(writer, backfillBoundary));
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
    }
  }
}
