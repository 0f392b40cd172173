package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What each interface of a real cluster reports when a part of it cannot do its job. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HealthIT {
  private static final Principal SHARD = Principal.ofConsumer(0);
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);
  private static final List<Principal> THREE_REPLICAS =
      IntStream.range(4, 7).mapToObj(index -> Principal.ofReplica(0, index)).toList();

  @TempDir Path root;
  private LocalCluster cluster;
  private GatewayCaller gateway;

  @BeforeEach
  void startCluster() throws IOException, InterruptedException {
    cluster = LocalCluster.initialize(root, 1, 1, 1, Map.of());
    cluster.start();
    gateway =
        GatewayCaller.fromStatus(
            Json.MAPPER.readTree(
                runCommand("cluster", "status", "--directory", root, "--json").getOutput()));
    commitLine("first", 60_000, 200);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsAGroupThatIsDownThroughEveryInterface() throws Exception {
    assertThat(checkHealth(60).exitCode()).isZero();
    try (Stream<String> stream = gateway.openStream("/v1/effects?terminal=T01")) {
      Iterator<String> lines = stream.iterator();
      // A slow start of the group is a stall too.
      Path shardLog = cluster.getDirectory().getLogFile(SHARD);
      int logOffset = Files.readString(shardLog).length();
      cluster.kill(cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA));

      assertThat(readEvent(lines, "stalled")).contains("\"group\":0", "connection refused");
      assertThat(runCommand("cluster", "status", "--directory", root).getOutput())
          .contains(
              "ALARM: group=0 has no working quorum: 7 replicas do not answer",
              "connection refused");
      assertThat(gateway.getJson("/v1/status").get("alarms").toString())
          .contains("connection refused");
      assertThat(gateway.getJson("/v1/effects?terminal=T01", 503).toString())
          .contains("connection refused");
      assertFailure(checkHealth(1), "group=0 has no working quorum");
      waitUntilAsserted(
          () ->
              assertFailure(
                  runCommand("external", "status", "--directory", root), "connection refused"));
      assertThat(commitLine("second", 500, 504).toString()).contains("connection refused");
      int metricsPort = cluster.getDirectory().getConfig().getMember(SHARD).metricsPort();
      var shard = new GatewayCaller("http://127.0.0.1:" + metricsPort, "");
      assertThat(shard.getText("/metrics"))
          .containsPattern("fenceline_ledger_stalled\\{cluster_id=\"\\w+\",group=\"0\"} 1")
          .containsPattern("fenceline_ledger_stopped\\{cluster_id=\"\\w+\",group=\"0\"} 0");
      assertThat(shard.getText("/livez")).isEqualTo("ok\n");
      assertThatThrownBy(() -> shard.getText("/readyz")).hasMessageContaining("503");
      waitUntilAsserted(
          () ->
              assertThat(Files.readString(shardLog).substring(logOffset))
                  .containsOnlyOnce("is stalled"));
      waitUntilAsserted(
          () ->
              assertThat(cluster.getDirectory().getLogFile(COORDINATOR))
                  .content()
                  .contains("reaches no quorum of group=0"));

      cluster.start();
      assertThat(readEvent(lines, "resumed")).isEqualTo("data: {\"group\":0}");
    }
    assertThat(checkHealth(60).exitCode()).isZero();
  }

  @Test
  void reportsAConsumerThatIsNotCurrent() throws Exception {
    cluster.killMember(SHARD);
    commitLine("second", 60_000, 200);

    assertFailure(checkHealth(1), "consumer-0 has acknowledged sequence=");
    assertThat(gateway.getJson("/v1/status").at("/groups/0/health").asText())
        .isEqualTo("DELIVERY_STALLED");

    runCommand("member", "revoke", SHARD, "--directory", root).getOutput();
    waitUntilAsserted(() -> assertFailure(checkHealth(1), "group=0 has no ledger shard"));
  }

  @Test
  void reportsNoLostQuorumForRepliesThatMissOnePoll() throws Exception {
    signalReplicas("-STOP");
    var status = new FutureTask<>(() -> gateway.getJson("/v1/status"));
    Thread.ofPlatform().start(status);
    // The fault: longer than a first poll, and shorter than the one that confirms it.
    Thread.sleep(3_000);
    signalReplicas("-CONT");

    assertThat(status.get().at("/groups/0/health").asText()).isIn("HEALTHY", "DEGRADED");
  }

  @Test
  void completesACommitThatIsInProgressAtSigterm() throws Exception {
    signalReplicas("-STOP");
    int port = cluster.getDirectory().getConfig().getMember(COORDINATOR).port();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String body = formatCommit("second", 60_000);
      String request =
          "POST /v1/decisions/commit HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(gateway.token(), body.length(), body);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      cluster.getProcess(COORDINATOR).orElseThrow().destroy();
      waitUntilAsserted(
          () ->
              assertThatThrownBy(() -> gateway.getText("/livez"))
                  .isInstanceOf(ConnectException.class));
      signalReplicas("-CONT");

      assertThat(socket.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .startsWith("HTTP/1.1 200")
          .contains("connection: close", "COMMITTED");
    }
  }

  @Test
  void tellsAStreamThatTheGatewayIsStopping() throws Exception {
    try (Stream<String> stream = gateway.openStream("/v1/effects?terminal=T01")) {
      cluster.stopMember(COORDINATOR);
      assertThat(readEvent(stream.iterator(), "error")).contains("stopping", "\"retryable\":true");
    }
  }

  private void signalReplicas(String signal) throws IOException, InterruptedException {
    for (Principal replica : THREE_REPLICAS) {
      String pid = Long.toString(cluster.getProcess(replica).orElseThrow().pid());
      assertThat(new ProcessBuilder("kill", signal, pid).start().waitFor()).isZero();
    }
  }

  private CommandResult checkHealth(int timeoutSeconds) {
    return runCommand(
        "cluster", "health", "--directory", root, "--timeout-seconds", timeoutSeconds);
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
  }

  private static void assertFailure(CommandResult result, String expectedOutput) {
    assertThat(result.output()).contains(expectedOutput);
    assertThat(result.exitCode()).isOne();
  }

  private JsonNode commitLine(String name, int timeoutMs, int expectedStatus) throws IOException {
    return gateway.postJson(
        "/v1/decisions/commit",
        Json.MAPPER.readTree(formatCommit(name, timeoutMs)),
        expectedStatus);
  }

  private static String formatCommit(String name, int timeoutMs) {
    return """
    {"home": "T01/quay", "date": "today", "name": "%s", "timeout_ms": %d, "branches": [
      {"effects": [{"op": "post_ledger_line", "resource": "T01/quay/account", "amount": 1}]}]}
    """
        .formatted(name, timeoutMs);
  }

  /** Returns the data line of the next event of {@code type}. */
  private static String readEvent(Iterator<String> lines, String type) {
    return Stream.generate(lines::next)
        .dropWhile(line -> !line.equals("event: " + type))
        .filter(line -> line.startsWith("data: "))
        .findFirst()
        .orElseThrow();
  }
}
