package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.backup.LogSummary;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an accepted restore leaves for a second one, on real processes. */
class SecondRestoreIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Principal SHARD = Principal.ofConsumer(0);
  private static final String ZONE = "T01/quay-1";
  private static final String ACCOUNT = ZONE + "/account";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private LocalCluster cluster;
  private FencelineClient client;

  @AfterEach
  void stopProcesses() {
    try (LocalCluster _ = cluster) {
      if (client != null) {
        client.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesWithoutTheDroppedCommit(boolean hasLaterCheckpoint) throws Exception {
    startCluster(hasLaterCheckpoint ? 1_000 : 60_000);
    Outcome kept = commitLine("kept", 1);
    awaitDeliveredBalance(1);
    Path early = createBackup("early");
    cluster.killMember(SHARD);
    Outcome dropped = commitLine("dropped", 10);
    Path late = root.resolve("late");
    long earlySequence =
        BackupManifest.readManifest(early, client.getConfig().clusterId()).certifiedSequence();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              commitLine("dropped-" + System.nanoTime(), 10);
              DurableFiles.deleteRecursively(late);
              createBackup("late");
              return !hasLaterCheckpoint
                  || Backups.readCutInput(late, earlySequence).log().equals(LogSummary.EMPTY);
            });
    long restorePoint = restoreGroup(early, "may lack later commits");
    acceptRestore();

    long keptSequence = restoreGroup(late, "dropped its blocks after sequence=" + restorePoint);
    assertThat(keptSequence).isEqualTo(hasLaterCheckpoint ? 0 : restorePoint);
    acceptRestore();

    assertThat(client.readOutcome(kept.decision()).join()).isPresent();
    assertThat(client.readOutcome(dropped.decision()).join()).isEmpty();
    commitLine("new", 100);
    assertThat(client.readResource(ACCOUNT).join().balance()).isEqualTo(101);
    awaitDeliveredBalance(101);
    assertThat(runCommand("audit").getOutput()).contains("No conflict");
  }

  /** Only the outcome of the compensation prevents the repair after a second restore. */
  @Test
  void commitsTheCompensationOfAMissingPart() throws Exception {
    startCluster(1_000);
    commitLine("kept", 1);
    awaitDeliveredBalance(1);
    Path backup = createBackup("early");
    cluster.killMember(SHARD);
    var missing = (Outcome.Committed) commitLine("missing", 10);
    Path certificate =
        Files.writeString(
            root.resolve("certificate.json"),
            CertificateJson.formatCertificate(missing.certificate()).toString());
    restoreGroup(backup, "may lack later commits");
    acceptRestore("--certificate=" + certificate);

    for (int callCount = 0; callCount < 2; callCount++) {
      Compensation compensation = client.compensate(missing.decision()).join();
      assertThat(compensation.status()).isEqualTo(Compensation.Status.REVERSED);
      assertThat(compensation.reversingEffects()).isEmpty();
    }
    assertThat(runCommand("group", "repair", "--group=0").output())
        .contains("the compensation leaves nothing to repair");
    commitLine("new", 100);
    awaitDeliveredBalance(101);
  }

  private void startCluster(long checkpointIntervalMs) throws Exception {
    cluster =
        LocalCluster.initialize(
            root.resolve("cluster"),
            1,
            1,
            1,
            Map.of(
                Setting.MIN_FREE_DISK_BYTES,
                0L,
                Setting.CHECKPOINT_INTERVAL_MS,
                checkpointIntervalMs));
    cluster.startWithoutGateway();
    client =
        FencelineClient.open(
            cluster.getDirectory().getRoot(),
            Principal.ofCoordinator(0),
            ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
  }

  private Path createBackup(String name) {
    runCommand("backup", "--group=0", "--output", root.resolve(name)).getOutput();
    return root.resolve(name);
  }

  /** Confirms and returns the sequence that the command names. */
  private long restoreGroup(Path backup, String expectedCause) throws Exception {
    List<Principal> replicas = client.getConfig().getPrincipals(Principal.Role.REPLICA);
    cluster.kill(replicas);
    String error =
        runCommand("restore", "--group=0", "--input=" + backup, "--restart-group").errors();
    assertThat(error).contains(expectedCause);
    Matcher option = Pattern.compile("--accept-loss-after (\\d+)").matcher(error);
    assertThat(option.find()).isTrue();
    runCommand(
            "restore",
            "--group=0",
            "--input=" + backup,
            "--restart-group",
            "--accept-loss-after=" + option.group(1))
        .getOutput();
    cluster.start(replicas);
    return Long.parseLong(option.group(1));
  }

  private void acceptRestore(String... options) throws Exception {
    cluster.killMember(SHARD);
    runCommand("external", "recover", "--index=0", "--group=0", "--commands=execute").getOutput();
    cluster.start(List.of(SHARD));
    runCommand(
            Stream.concat(
                    Stream.of(
                        "group",
                        "accept-restore",
                        "--group=0",
                        "--timeout-ms=" + TIMEOUT.toMillis()),
                    Stream.of(options))
                .toArray())
        .getOutput();
  }

  private void awaitDeliveredBalance(long expected) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runCommand("external", "read", ACCOUNT).parseOutput().path("balance").asLong()
                    == expected);
  }

  private Outcome commitLine(String name, long amount) {
    Outcome outcome =
        client
            .commit(
                client.createDecisionId(ZONE, name),
                List.of(Branch.of(new Effect.PostLedgerLine(ACCOUNT, amount, 0, ""))))
            .join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return outcome;
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--directory", cluster.getDirectory().getRoot()))
            .toArray());
  }
}
