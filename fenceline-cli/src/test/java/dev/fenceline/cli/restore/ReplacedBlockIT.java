package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.backup.LogSummary;
import dev.fenceline.server.storage.backup.PreparedBlocks;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a group from a backup whose last, prepared block the group has since replaced. */
class ReplacedBlockIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ZONE = "T01/quay-1";
  private static final String ACCOUNT = ZONE + "/account";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private LocalCluster cluster;

  @Test
  void discardsThePreparedBlockAndImportsItsReplacement() throws Exception {
    Path backup = root.resolve("backup");
    try (LocalCluster started =
        LocalCluster.initialize(
            root.resolve("cluster"),
            1,
            1,
            1,
            Map.of(Setting.MIN_FREE_DISK_BYTES, 0L, Setting.STATE_FLUSH_INTERVAL_MS, 3_600_000L))) {
      cluster = started;
      List<Principal> replicas =
          cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA);
      cluster.start(replicas);
      commitLine("kept", 1);
      long preparedSequence = commitLine("contested", 10);
      cluster.kill(replicas);
      for (Principal replica : replicas) {
        LogReader.rewriteCopy(
            getLogPath(replica),
            record ->
                Optional.of(record).filter(bytes -> parseProvenSequence(bytes) < preparedSequence));
        clearMarker(replica);
      }
      runCommand("backup", "--group=0", "--output", backup).getOutput();
      for (int index = 0; index < 3; index++) {
        runCommand("backup", "--group=0", "--index=" + index, "--output", backup + "-" + index)
            .getOutput();
      }
      for (Principal replica : replicas) {
        removeCertificates(replica);
      }
      cluster.startWithoutGateway();
      commitLine("contested", 100);
      waitForBalance(101);
      cluster.kill(replicas);
      for (Principal replica : replicas) {
        Files.move(cluster.getDirectory().getDataDirectory(replica), getOldDirectory(replica));
      }

      String originalFile = Files.readString(cluster.getDirectory().getClusterFile());
      LogSummary log = LogSummary.readSummary(backup.resolve(DataDirectory.LOG_DIRECTORY));
      assertThat(restartGroup(backup, log.certified().getSequence()).exitCode()).isEqualTo(1);
      restartGroup(backup, log.committed().getSequence()).getOutput();
      assertRefusesOldDirectory(replicas.getFirst());
      cluster.start(replicas);
      assertThat(runCommand("group", "accept-restore", "--group=0").getOutput())
          .contains("after sequence=" + log.committed().getSequence());
      commitLine("new", 1_000);
      waitForBalance(1_101);
      assertThat(runCommand("audit").getOutput()).contains("No conflict");
      Path oldHost = assertArchivesOldDirectoryOnAnotherHost(replicas.getLast(), originalFile);
      cluster.kill(replicas);
      assertRefusesAcceptedEpoch(oldHost, backup, log.committed().getSequence());
    }
  }

  private void assertRefusesOldDirectory(Principal replica) throws IOException {
    Path data = cluster.getDirectory().getDataDirectory(replica);
    Path restored = Files.move(data, root.resolve("restored"));
    Files.move(getOldDirectory(replica), data);
    assertThatThrownBy(() -> cluster.start(List.of(replica)))
        .hasMessageContaining("is from before the group's restore");
    DurableFiles.deleteRecursively(data);
    Files.move(restored, data);
  }

  /** Returns the directory of a host that only another process can tell of the restore. */
  private Path assertArchivesOldDirectoryOnAnotherHost(Principal replica, String originalFile)
      throws Exception {
    cluster.kill(List.of(replica));
    Path host = Files.createDirectory(root.resolve("old-host"));
    Files.writeString(ClusterDirectory.getClusterFile(host), originalFile);
    ClusterDirectory directory = ClusterDirectory.open(host);
    Files.createSymbolicLink(directory.getKeyDirectory(), cluster.getDirectory().getKeyDirectory());
    Files.createDirectory(directory.getDataRoot());
    Files.move(getOldDirectory(replica), directory.getDataDirectory(replica));
    try (LocalCluster oldHost = new LocalCluster(directory)) {
      oldHost.start(List.of(replica));
    }
    assertThat(DurableFiles.listFiles(directory.getDataDirectory(replica)))
        .filteredOn(file -> file.getFileName().toString().startsWith("before-"))
        .singleElement()
        .satisfies(archive -> assertThat(archive.resolve("log")).isNotEmptyDirectory());
    return host;
  }

  /** The host has learned the accepted epoch, but has no file that claims it. */
  private static void assertRefusesAcceptedEpoch(Path host, Path backup, long sequence) {
    long epoch = ClusterDirectory.open(host).getConfig().log().getRestartEpoch(0);
    CommandResult restore =
        CommandResult.runCommand(
            "restore",
            "--directory=" + host,
            "--group=0",
            "--index=0",
            "--input=" + backup,
            "--restart-group",
            "--accept-loss-after=" + sequence,
            "--epoch=" + epoch);
    assertThat(restore.errors()).contains("of an accepted restore of the group");
  }

  private Path getOldDirectory(Principal replica) {
    return root.resolve("old-" + replica);
  }

  /** Leaves the log of a replica that has voted for the block, but received no certificate. */
  private void removeCertificates(Principal replica) throws IOException {
    PreparedBlocks.removeCertificates(getLogPath(replica));
    clearMarker(replica);
  }

  /** Rewriting a log sets its lost-votes marker. */
  private void clearMarker(Principal replica) throws IOException {
    try (DataDirectory data =
            DataDirectory.open(
                cluster.getDirectory().getDataDirectory(replica),
                cluster.getDirectory().getConfig().clusterId(),
                replica);
        FileLog log =
            FileLog.open(
                data, new FileLog.Options(FileLog.DEFAULT_SEGMENT_BYTES, 0), _ -> {}, _ -> {})) {
      log.setMayHaveLostRecords(false);
    }
  }

  private static long parseProvenSequence(ByteString record) {
    try {
      List<ByteString> receipts = LogRecord.parseFrom(record).getCommitProof().getReceiptsList();
      return receipts.isEmpty() ? 0 : Receipt.parseFrom(receipts.getLast()).getSequence();
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }

  /** Returns the sequence of the commit's block. A new client has no receipt of an earlier one. */
  private long commitLine(String name, long amount) throws IOException {
    try (FencelineClient client =
        FencelineClient.open(
            cluster.getDirectory().getRoot(),
            Principal.ofCoordinator(0),
            ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      Branch branch = Branch.of(new Effect.PostLedgerLine(ACCOUNT, amount, 0, ""));
      var outcome =
          (Outcome.Committed)
              client.commit(client.createDecisionId(ZONE, name), List.of(branch)).join();
      return Receipt.parseFrom(outcome.certificate().getProof().getReceipts(0)).getSequence();
    }
  }

  private void waitForBalance(long expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        runCommand("external", "read", ACCOUNT)
                            .parseOutput()
                            .path("balance")
                            .asLong())
                    .isEqualTo(expected));
  }

  private Path getLogPath(Principal replica) {
    return cluster.getDirectory().getDataDirectory(replica).resolve(DataDirectory.LOG_DIRECTORY);
  }

  private CommandResult restartGroup(Path backup, long sequence) {
    return runCommand(
        "restore",
        "--group=0",
        "--input",
        backup,
        backup + "-0",
        backup + "-1",
        backup + "-2",
        "--restart-group",
        "--accept-loss-after",
        sequence);
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--directory", cluster.getDirectory().getRoot()))
            .toArray());
  }
}
