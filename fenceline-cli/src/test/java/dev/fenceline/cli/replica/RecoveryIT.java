package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.Main;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterFileWriter;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The procedures of docs/operations.md, on one group of real processes under load. The log keeps
 * almost no blocks, so a replica that falls behind needs a snapshot.
 */
class RecoveryIT {
  private static final List<Principal> REPLICAS =
      IntStream.range(0, Quorums.GROUP_SIZE)
          .mapToObj(index -> Principal.ofReplica(0, index))
          .toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path root;

  private static LocalCluster cluster;
  private static CommitLoad load;

  @BeforeAll
  static void startCluster() throws Exception {
    Map<Setting, Long> settings =
        Map.of(
            Setting.CHECKPOINT_INTERVAL_MS, 200L,
            Setting.STATE_FLUSH_INTERVAL_MS, 1_000L,
            Setting.RETAINED_LOG_BYTES, 0L,
            Setting.SNAPSHOT_CHUNK_BYTES, 16_384L,
            Setting.MIN_FREE_DISK_BYTES, 0L);
    cluster = LocalCluster.initialize(root.resolve("cluster"), 1, 1, 1, settings);
    cluster.start(REPLICAS);
    load = new CommitLoad(cluster.getDirectory().getRoot());
  }

  @AfterAll
  static void stopCluster() {
    if (load != null) {
      load.close();
    }
    cluster.close();
  }

  @BeforeEach
  void startLoad() {
    load.startLoad();
    load.awaitDecisions(100);
  }

  @AfterEach
  void verifyGroup() throws Exception {
    cluster.start(REPLICAS);
    load.awaitDecisions(20);
    load.stopLoad();
    load.verifyCommits();
    await().atMost(CommitLoad.TIMEOUT).until(() -> listHeadReceipts().size() == 1);
    for (Principal replica : REPLICAS) {
      assertThat(getDataPath(replica).resolve("evidence")).doesNotExist();
      assertThat(readLog(replica)).doesNotContain("internal error");
    }
  }

  @Test
  void losesNoCommitWhenAllReplicasAreKilled() throws Exception {
    cluster.kill(REPLICAS);
    cluster.start(REPLICAS);
  }

  @Test
  void failsNoDecisionDuringARollingRestart() throws Exception {
    for (Principal replica : REPLICAS) {
      cluster.stopMember(replica);
      assertThat(readLog(replica)).endsWith("stopped\n");
      assertThat(rejoinReplica(replica)).doesNotContain("ERROR", "does not vote");
      load.awaitDecisions(10);
    }
  }

  @Test
  void rebuildsAWipedLeaderFromASnapshot() throws Exception {
    Principal leader =
        await().until(() -> cluster.findLeader(0), Optional::isPresent).orElseThrow();
    cluster.killMember(leader);
    DurableFiles.deleteRecursively(getDataPath(leader));
    assertThat(rejoinReplica(leader)).contains("is missing", "installed the snapshot", "rejoined");
  }

  @Test
  void detectsARolledBackDisk() throws Exception {
    Principal replica = REPLICAS.get(1);
    Path image = root.resolve("image");
    cluster.stopMember(replica);
    copyTree(getDataPath(replica), image);
    cluster.start(List.of(replica));
    load.awaitDecisions(100);
    cluster.killMember(replica);
    DurableFiles.deleteRecursively(getDataPath(replica));
    Files.move(image, getDataPath(replica));
    assertThat(rejoinReplica(replica)).contains("its log lacks", "rejoined");
  }

  @Test
  void repairsADamagedLogAndADamagedState() throws Exception {
    cluster.kill(REPLICAS.subList(2, 4));
    overwriteFirstFile(getDataPath(REPLICAS.get(2)), ".segment");
    overwriteFirstFile(getDataPath(REPLICAS.get(3)), "CURRENT");
    assertThat(rejoinReplica(REPLICAS.get(3))).contains("state.damaged");
    assertThat(rejoinReplica(REPLICAS.get(2))).contains("log.damaged", "rejoined");
  }

  @Test
  void replacesADeadMachineAtANewAddress() throws Exception {
    Principal replica = REPLICAS.get(4);
    cluster.killMember(replica);
    DurableFiles.deleteRecursively(getDataPath(replica));
    moveReplica(replica, "127.0.0.2");
    assertThat(rejoinReplica(replica)).contains("rejoined");
    // With two others down, no decision commits without the new machine.
    cluster.stop(REPLICAS.subList(0, 2));
    load.awaitDecisions(20);
  }

  @Test
  void restoresOneReplicaFromAnOnlineBackup() throws Exception {
    Principal replica = REPLICAS.get(5);
    String backup = root.resolve("online-backup").toString();
    runCommand(0, "backup", "--output", backup);
    assertThat(runCommand(1, "restore", "--index", "5", "--input", backup)).contains("in use");
    cluster.killMember(replica);
    DurableFiles.deleteRecursively(getDataPath(replica));
    runCommand(0, "restore", "--index", "5", "--input", backup);
    assertThat(rejoinReplica(replica)).contains("does not vote until", "rejoined");
  }

  @Test
  void restartsTheGroupFromTheBackupOfThreeSurvivors() throws Exception {
    String backup = root.resolve("final-backup").toString();
    cluster.kill(REPLICAS);
    String sequence =
        runCommand(0, "backup", "--index", "0,3,6", "--final", "--output", backup)
            .replaceAll("(?s).*certified_sequence=([0-9]+).*", "$1");
    assertThatThrownBy(() -> cluster.start(List.of(REPLICAS.get(3))))
        .hasMessageContaining("has retired it");
    for (Principal replica : REPLICAS) {
      DurableFiles.deleteRecursively(getDataPath(replica));
    }
    assertThat(runCommand(1, "restore", "--input", backup, "--restart-group"))
        .contains("--accept-loss-after " + sequence);
    runCommand(0, "restore", "--input", backup, "--restart-group", "--accept-loss-after", sequence);
    cluster.start(REPLICAS);
    assertThat(cluster.getStatus())
        .allMatch(report -> report.status().orElseThrow().getEpoch() > Integer.MAX_VALUE);
    assertThat(
            runCommand(
                1, "group", "accept-restore", "--accept-loss=0:consumer-0", "--timeout-ms=3000"))
        .contains("UNREACHABLE: the external service", "member revoke consumer-0")
        .doesNotContain("--accept-loss");
    CommandResult.runCommand(
            "member", "revoke", "consumer-0", "--directory", cluster.getDirectory().getRoot())
        .getOutput();
    assertThat(
            runCommand(
                0,
                "group",
                "accept-restore",
                "--accept-loss=0:consumer-0",
                "--accept-loss=0:external-service"))
        .contains("ACCEPTED LOSS: 0:consumer-0", "Accepted the restore");
  }

  @Test
  void servesMetricsAndReportsReadinessOnlyWithAQuorum() throws Exception {
    Principal replica = REPLICAS.get(6);
    assertThat(getPage(replica, "/readyz").statusCode()).isEqualTo(200);
    assertThat(getPage(replica, "/metrics").body())
        .containsPattern("fenceline_active\\{cluster_id=\"\\w+\",group=\"0\",index=\"6\"} 1\\.0")
        .contains("fenceline_log_syncs_total");
    cluster.kill(REPLICAS.subList(3, 7));
    await()
        .atMost(CommitLoad.TIMEOUT)
        .until(() -> getPage(REPLICAS.getFirst(), "/readyz").body().contains("a commit needs 4"));
    assertThat(getPage(REPLICAS.getFirst(), "/metrics").body())
        .containsPattern("fenceline_active\\{cluster_id=\"\\w+\",group=\"0\",index=\"0\"} 0\\.0");
    cluster.startMember(replica);
    await()
        .atMost(CommitLoad.TIMEOUT)
        .ignoreExceptions()
        .until(() -> getPage(replica, "/livez").statusCode() == 200);
    assertThat(getPage(replica, "/readyz").statusCode()).isEqualTo(503);
  }

  /** Starts {@code replica}, waits until it is active, and returns what it has logged meanwhile. */
  private static String rejoinReplica(Principal replica) throws Exception {
    int offset = readLog(replica).length();
    cluster.start(List.of(replica));
    return readLog(replica).substring(offset);
  }

  private static Set<List<ByteString>> listHeadReceipts() {
    Set<List<ByteString>> heads = new HashSet<>();
    cluster
        .getStatus()
        .forEach(
            report ->
                heads.add(
                    report
                        .status()
                        .map(status -> status.getHead().getReceiptsList())
                        .orElse(List.of())));
    return heads;
  }

  private static Path getDataPath(Principal replica) {
    return cluster.getDirectory().getDataDirectory(replica);
  }

  private static String readLog(Principal replica) throws IOException {
    return Files.readString(cluster.getDirectory().getLogFile(replica));
  }

  private static String runCommand(int expectedExitCode, String... commandAndOptions) {
    String[] arguments =
        Stream.concat(
                Stream.of(commandAndOptions),
                Stream.of(
                    "--directory", cluster.getDirectory().getRoot().toString(), "--group", "0"))
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }

  private static HttpResponse<String> getPage(Principal replica, String path) throws Exception {
    ClusterConfig.Member member = cluster.getDirectory().getConfig().getMember(replica);
    URI uri = URI.create("http://" + member.host() + ":" + member.metricsPort() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void moveReplica(Principal replica, String host) throws IOException {
    ClusterConfig moved = cluster.getDirectory().getConfig().moveMembers(List.of(replica), host);
    DurableFiles.replaceFile(
        cluster.getDirectory().getClusterFile(),
        ClusterFileWriter.formatFile(moved).getBytes(StandardCharsets.UTF_8));
  }

  private static void overwriteFirstFile(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      Path file =
          files.filter(path -> path.toString().endsWith(suffix)).sorted().findFirst().orElseThrow();
      Files.write(file, new byte[(int) Files.size(file)]);
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
