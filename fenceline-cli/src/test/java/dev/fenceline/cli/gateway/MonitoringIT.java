package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Prometheus targets, the dashboard and the periodic backups, on a real cluster. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class MonitoringIT {
  private static final Principal SOURCE = Principal.ofReplica(0, 5);
  private static final Path DASHBOARD = Path.of("../deploy/grafana-dashboard.json");

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static GatewayCaller gateway;

  @BeforeAll
  static void startCluster() throws IOException, InterruptedException {
    cluster = LocalCluster.initialize(root, 1, 1, 1, Map.of());
    cluster.start();
    gateway =
        GatewayCaller.fromStatus(
            Json.MAPPER.readTree(
                runCommand("cluster", "status", "--directory", root, "--json").getOutput()));
    postBranch("commit");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesEachMetricOfTheDashboardAtTheListedTargets() throws IOException {
    JsonNode targets =
        Json.MAPPER.readTree(runCommand("cluster", "targets", "--directory", root).getOutput());
    assertThat(targets.findValuesAsText("job"))
        .hasSize(9)
        .containsOnly("fenceline-replica", "fenceline-ledger", "fenceline-gateway");
    var metrics = new StringBuilder();
    for (JsonNode target : targets) {
      metrics.append(readMetrics(target.at("/targets/0").asText()));
    }
    JsonNode dashboard = Json.MAPPER.readTree(DASHBOARD.toFile());
    List<String> queries = dashboard.findValuesAsText("expr");

    assertThat(queries).hasSizeGreaterThanOrEqualTo(dashboard.get("panels").size());
    for (String query : queries) {
      assertThat(findAll("fenceline_\\w+", query))
          .as(query)
          .isNotEmpty()
          .allSatisfy(
              name -> assertThat(findAll("(?m)^" + name + "[{ ]", metrics)).as(name).isNotEmpty());
      assertThat(findAll("\\w+=\"[^\"]*\"", query))
          .allSatisfy(label -> assertThat(metrics.indexOf(label)).as(label).isNotNegative());
    }
  }

  @Test
  void listsAMemberThatTheClusterFileLacks(@TempDir Path output) throws IOException {
    Path clusterFile = cluster.getDirectory().getClusterFile();
    Path stale = Files.createDirectory(output.resolve("stale"));
    Files.copy(clusterFile, stale.resolve("cluster.json"));
    Files.createSymbolicLink(stale.resolve("keys"), root.resolve("keys"));
    runCommand(
            "member", "add", "coordinator-1", "--directory", root, "--terminals=T01", "--port=7001")
        .getOutput();

    runCommand(
            "cluster", "targets", "--directory", stale, "--output", output.resolve("targets.json"))
        .getOutput();

    runCommand("member", "revoke", "coordinator-1", "--directory", root).getOutput();

    assertThat(output.resolve("targets.json")).content().contains("coordinator-1", ":7001");
    assertThat(runCommand("cluster", "targets", "--directory", stale).getOutput())
        .contains("coordinator-0")
        .doesNotContain("coordinator-1");
  }

  @Test
  void reportsTheStateSizeAndTheQuotaUse() throws IOException {
    postBranch("launch");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(readGauge("fenceline_provisional_quota_used_ratio"))
                    .isStrictlyBetween(0.0, 1.0));
    assertThat(readGauge("fenceline_state_bytes")).isPositive();
  }

  @Test
  void backsUpOnlyAReadyReplicaAndRestoresItFromTheRepository(@TempDir Path repository)
      throws Exception {
    assertThat(readGauge("fenceline_last_backup_timestamp_seconds")).isZero();
    double startSeconds = (double) Instant.now().getEpochSecond() - 1;
    runBackup(repository).getOutput();
    String output = runBackup(repository).getOutput();
    assertThat(output).containsPattern("Deleted .*/00000001-");
    assertThat(readGauge("fenceline_last_backup_timestamp_seconds"))
        .isGreaterThanOrEqualTo(startSeconds);

    cluster.stopMember(SOURCE);
    CommandResult refused = runBackup(repository);
    DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(SOURCE));
    String backup = findAll("/\\S+/00000002-\\w+", output).getFirst();
    runCommand("restore", "--directory", root, "--group=0", "--index=5", "--input", backup)
        .getOutput();
    cluster.start();

    assertThat(refused.exitCode()).isOne();
    assertThat(refused.errors()).contains("no selected replica is ready");
    await().atMost(Duration.ofMinutes(1)).until(() -> readGauge("fenceline_ready") == 1);
  }

  private static CommandResult runBackup(Path repository) {
    return runCommand(
        "backup",
        "--directory",
        root,
        "--group=0",
        "--index=5",
        "--repository",
        repository,
        "--keep=1");
  }

  private static void postBranch(String action) throws IOException {
    String body =
        """
        {"home": "T01/quay", "name": "%s", "branches": [
          {"effects": [{"op": "post_ledger_line", "resource": "T01/quay/account", "amount": 1}]}]}
        """
            .formatted(action);
    gateway.postJson("/v1/decisions/" + action, Json.MAPPER.readTree(body), 200);
  }

  private static double readGauge(String name) throws IOException {
    int port = cluster.getDirectory().getConfig().getMember(SOURCE).metricsPort();
    String line = findAll("(?m)^" + name + "\\{.*", readMetrics("127.0.0.1:" + port)).getFirst();
    return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
  }

  private static String readMetrics(String address) throws IOException {
    return new GatewayCaller("http://" + address, gateway.token()).getText("/metrics");
  }

  private static List<String> findAll(String regex, CharSequence text) {
    return Pattern.compile(regex).matcher(text).results().map(MatchResult::group).toList();
  }
}
