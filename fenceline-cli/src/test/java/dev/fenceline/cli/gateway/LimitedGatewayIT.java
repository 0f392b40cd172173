package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that is granted 1 of its group's 2 terminals, in a cluster with dates of 1 s. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LimitedGatewayIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private LocalCluster cluster;
  private GatewayCaller gateway;

  @BeforeAll
  void startCluster(@TempDir Path root) throws Exception {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=2",
            "--coordinators=1",
            "--base-port=0",
            "--grant=0=T01",
            "--set=date_granularity_seconds=1")
        .getOutput();
    cluster = new LocalCluster(ClusterDirectory.open(root));
    cluster.start();
    gateway =
        GatewayCaller.fromStatus(
            runCommand("cluster", "status", "--directory", root, "--json").parseOutput());
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsALedgerShardAsSilentOnlyWhileItIsDown() throws Exception {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(readAlarms()).isEqualTo("[]"));

    cluster.killMember(Principal.ofConsumer(0));

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readAlarms()).contains("consumer-0 does not answer"));
  }

  @Test
  void withdrawsFromOneOfTwoEqualLaunchesOnDifferentDates() throws Exception {
    JsonNode first = launchBranches("retried", "a", "b");
    awaitNextDate();
    JsonNode retry = launchBranches("retried", "a", "b");
    assertThat(retry.at("/branches/0/branch_id")).isNotEqualTo(first.at("/branches/0/branch_id"));

    String path = "/v1/decisions/branches?home=T01/quay-1&name=retried";
    assertThat(gateway.getJson(path).get("launch_id")).isEqualTo(retry.get("launch_id"));

    withdrawFirstBranch("retried", retry);

    assertThat(
            gateway
                .getJson(path + "&launch_id=" + retry.get("launch_id").asText())
                .findValues("branch_id"))
        .containsExactly(retry.at("/branches/1/branch_id"));
    assertThat(
            gateway
                .getJson(path + "&launch_id=" + first.get("launch_id").asText())
                .findValues("branch_id"))
        .isEqualTo(first.findValues("branch_id"));
    gateway.postJson(
        "/v1/decisions/commit", createCommit("retried", first).without("launch_id"), 409);
  }

  @Test
  void keepsAWithdrawnBranchInADifferentLaunchOfTheNextDate() throws Exception {
    JsonNode first = launchBranches("standby", "a", "b");
    awaitNextDate();
    JsonNode standby = launchBranches("standby", "a", "c");

    withdrawFirstBranch("standby", first);

    ObjectNode commit = createDecision("standby").set("launch_id", standby.get("launch_id"));
    commit.putArray("branch_ids").addAll(standby.findValues("branch_id"));
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).get("branch_id"))
        .isEqualTo(standby.at("/branches/0/branch_id"));
  }

  @Test
  void reportsTheDateOfTheLaunchForABranchThatIsAddedOnTheNextDate() throws Exception {
    JsonNode launch = launchBranches("added", "a");
    awaitNextDate();

    JsonNode addition =
        gateway.postJson(
            "/v1/decisions/add-branch",
            createLaunchRequest("added", launch).set("branch", createBranch("b")),
            200);

    assertThat(addition.at("/decision/date").asLong())
        .isPositive()
        .isEqualTo(launch.at("/decision/date").asLong());
  }

  @Test
  void addsNoBranchForARequestThatFails() throws Exception {
    JsonNode launch = launchBranches("refused", "a");
    ObjectNode addition = createLaunchRequest("refused", launch);
    List<Principal> stopped =
        IntStream.range(4, 7).mapToObj(index -> Principal.ofReplica(0, index)).toList();

    cluster.kill(stopped);
    try {
      gateway.postJson("/v1/decisions/add-branch", addition.set("branch", createBranch("b")), 503);
    } finally {
      cluster.start(stopped);
    }

    addition.set("branch", createBranch("c"));
    JsonNode added =
        await()
            .atMost(TIMEOUT)
            .ignoreException(AssertionError.class)
            .until(() -> gateway.postJson("/v1/decisions/add-branch", addition, 200), _ -> true);
    assertThat(added.get("branches").findValues("branch_id"))
        .containsExactly(launch.at("/branches/0/branch_id"), added.get("branch_id"));
  }

  /** The replicas refuse to create the account, so the commit ends without an outcome. */
  @Test
  void fixesTheBranchesOfALaunchWhoseCommitSpellsOutItsDate() throws Exception {
    JsonNode launch = launchBranches("spelled", "b\u0435rth", "b");
    ObjectNode commit = createCommit("spelled", launch).set("date", launch.at("/decision/date"));
    gateway.postJson("/v1/decisions/commit", commit, 400);

    ObjectNode withdrawal = createWithdrawal("spelled", launch);
    assertThat(
            gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 409).get("code").asText())
        .isEqualTo("CLOSED");
  }

  @Test
  void refusesAWithdrawalWhileAnEarlierRepetitionOfTheLaunchCommits() throws Exception {
    JsonNode first = launchBranches("committing", "a", "b");
    JsonNode retry = launchBranches("committing", "a", "b");
    List<Principal> stopped =
        IntStream.range(4, 7).mapToObj(index -> Principal.ofReplica(0, index)).toList();
    ObjectNode commit = createCommit("committing", first).put("timeout_ms", 90_000);
    var call = new FutureTask<>(() -> gateway.postJson("/v1/decisions/commit", commit, 200));
    ObjectNode addition = createDecision("committing").set("branch", createBranch("a"));
    addition.set("launch_id", first.get("launch_id"));

    cluster.kill(stopped);
    try {
      Thread.startVirtualThread(call);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> gateway.postJson("/v1/decisions/add-branch", addition, 409));
      ObjectNode withdrawal = createWithdrawal("committing", first);
      assertThat(
              gateway
                  .postJson("/v1/decisions/withdraw-branch", withdrawal, 409)
                  .get("code")
                  .asText())
          .isEqualTo("CLOSED");
      gateway.postJson(
          "/v1/decisions/withdraw-branch",
          createWithdrawal("committing", retry).without("launch_id"),
          400);
    } finally {
      cluster.start(stopped);
    }

    assertThat(call.get().get("branch_id")).isEqualTo(first.at("/branches/0/branch_id"));
  }

  private static ObjectNode createLaunchRequest(String name, JsonNode launch) {
    return createDecision(name).set("launch_id", launch.get("launch_id"));
  }

  private static ObjectNode createWithdrawal(String name, JsonNode launch) {
    return createLaunchRequest(name, launch).set("branch_id", launch.at("/branches/0/branch_id"));
  }

  private static ObjectNode createCommit(String name, JsonNode launch) {
    ObjectNode commit = createLaunchRequest(name, launch);
    commit.putArray("branch_ids").addAll(launch.findValues("branch_id"));
    return commit;
  }

  private static void awaitNextDate() {
    long startSecond = Instant.now().getEpochSecond();
    await().until(() -> Instant.now().getEpochSecond() > startSecond + 1);
  }

  private static ObjectNode createBranch(String account) {
    ObjectNode branch = Json.MAPPER.createObjectNode();
    branch
        .putArray("effects")
        .addObject()
        .put("op", "post_ledger_line")
        .put("resource", "T01/quay-1/" + account)
        .put("amount", 1);
    return branch;
  }

  private String readAlarms() throws IOException {
    return gateway.getJson("/v1/status").get("alarms").toString();
  }

  private JsonNode launchBranches(String name, String... accounts) throws IOException {
    ObjectNode request = createDecision(name);
    for (String account : accounts) {
      request.withArrayProperty("branches").add(createBranch(account));
    }
    return gateway.postJson("/v1/decisions/launch", request, 200);
  }

  private void withdrawFirstBranch(String name, JsonNode launch) throws IOException {
    gateway.postJson("/v1/decisions/withdraw-branch", createWithdrawal(name, launch), 200);
  }

  private static ObjectNode createDecision(String name) {
    return Json.MAPPER
        .createObjectNode()
        .put("home", "T01/quay-1")
        .put("date", "today")
        .put("name", name);
  }
}
