package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.json.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The gateway and the client commands, on 2 groups of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayIT {
  private record Event(String type, String id, JsonNode data) {}

  private final String today = Instant.now().toString().substring(0, 10);
  private Path root;
  private LocalCluster cluster;
  private JsonNode status;
  private GatewayCaller gateway;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    root = directory;
    cluster = LocalCluster.initialize(root, 2, 4, 1, Map.of());
    cluster.start();
    status = runCommand("cluster", "status", "--directory", root, "--json").parseOutput();
    gateway = GatewayCaller.fromStatus(status);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void tracesACommitThatLaunchesItsOwnBranches() throws Exception {
    long earlierCount = countTracedCommits();
    commitBranch("traced", createLease("T01/quay-1/berth-traced", 100, 200));
    assertThat(countTracedCommits()).isEqualTo(earlierCount + 1);
  }

  @Test
  void commitsTheFirstFeasibleBranchAndRepeatsTheOutcome() throws Exception {
    commitBranch("earlier", createLease("T01/quay-1/berth-a", 100, 200));
    ObjectNode launch = createDecision("rivals");
    addBranch(launch, createLease("T01/quay-1/berth-a", 150, 250));
    addBranch(
        launch,
        createLease("T01/quay-1/berth-a", 200, 300),
        createLease("T01/quay-2/crane-a", 200, 300));

    JsonNode branches = gateway.postJson("/v1/decisions/launch", launch, 200).get("branches");
    assertThat(branches.at("/0/failure/reason").asText()).isEqualTo("LEASE_OVERLAP");
    assertThat(branches.at("/1/feasible").asBoolean()).isTrue();
    assertThat(branches.at("/1/epochs")).hasSize(2);
    assertThat(gateway.getJson("/v1/resources/T01/quay-2/crane-a").get("leases")).isEmpty();
    assertThat(gateway.getJson("/v1/decisions" + formatQuery("rivals")).get("outcome").asText())
        .isEqualTo("UNDECIDED");

    ObjectNode commit = createDecision("rivals");
    commit.putArray("branch_ids").add(branches.at("/0/branch_id")).add(branches.at("/1/branch_id"));
    JsonNode outcome = gateway.postJson("/v1/decisions/commit", commit, 200);
    assertThat(outcome.get("branch_id")).isEqualTo(branches.at("/1/branch_id"));
    assertThat(gateway.getText("/readyz")).isEqualTo("ok\n");
    assertThat(gateway.getText("/metrics"))
        .contains("_count{route=\"/v1/decisions/commit\",status=\"200\"}");
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).get("commit_timestamp"))
        .isEqualTo(outcome.get("commit_timestamp"));
    assertThat(
            gateway
                .postJson("/v1/decisions/abort", createDecision("rivals"), 200)
                .get("outcome")
                .asText())
        .isEqualTo("COMMITTED");
    Path certificate =
        Files.writeString(root.resolve("certificate.json"), outcome.get("certificate").toString());
    runCommand("certificate", "verify", "--directory", root, certificate).getOutput();

    assertThat(gateway.getJson("/v1/resources/T01/quay-2/crane-a").get("version").asLong())
        .isEqualTo(1);
    assertThat(
            gateway
                .getJson(
                    "/v1/resources/T01/quay-1/berth-a/free-windows?from=0&to=1970-01-01T00:10:00Z")
                .get("windows")
                .toString())
        .isEqualTo("[{\"start\":0,\"end\":100},{\"start\":300,\"end\":600}]");
    JsonNode firstPage = gateway.getJson("/v1/resources/T01/quay-1/berth-a/history?limit=1");
    JsonNode secondPage =
        gateway.getJson(
            "/v1/resources/T01/quay-1/berth-a/history?from_version="
                + firstPage.get("next_version"));
    assertThat(firstPage.get("entries").findValuesAsText("name")).containsExactly("earlier");
    assertThat(secondPage.get("entries").findValuesAsText("name")).containsExactly("rivals");
  }

  @Test
  void reportsAnotherWinnerAsAConflict() throws Exception {
    ObjectNode loser = addBranch(createDecision("taken"), createLease("T01/quay-1/berth-e", 0, 1));
    ObjectNode loserById = createDecision("taken");
    loserById
        .putArray("branch_ids")
        .add(gateway.postJson("/v1/decisions/launch", loser, 200).at("/branches/0/branch_id"));
    for (int count = 0; count < 2; count++) {
      commitBranch("taken", createLease("T01/quay-1/berth-e", 1, 2));
    }
    for (ObjectNode request : List.of(loser, loserById)) {
      JsonNode conflict = gateway.postJson("/v1/decisions/commit", request, 409);
      assertThat(conflict.get("code").asText()).isEqualTo("OTHER_BRANCH_COMMITTED");
      assertThat(conflict.get("outcome").asText()).isEqualTo("COMMITTED");
      assertThat(conflict.at("/certificate/branch_id")).isEqualTo(conflict.get("branch_id"));
    }
  }

  @Test
  void findsYesterdaysDecisionWithAnImplicitDate() throws Exception {
    ObjectNode winner =
        addBranch(Json.MAPPER.createObjectNode(), createLease("T01/quay-2/berth-f", 0, 1));
    ObjectNode loser =
        addBranch(Json.MAPPER.createObjectNode(), createLease("T01/quay-2/berth-f", 1, 2));
    ObjectNode request = createDecision("overnight").setAll(winner);
    request.put("date", LocalDate.parse(today).minusDays(1).toString());
    JsonNode first = gateway.postJson("/v1/decisions/commit", request, 200).get("decision");
    assertThat(
            gateway
                .postJson("/v1/decisions/commit", request.put("date", "today"), 200)
                .get("decision"))
        .isEqualTo(first);
    ObjectNode byId = createDecision("overnight").put("date", "today");
    byId.putArray("branch_ids")
        .add(gateway.postJson("/v1/decisions/launch", request, 200).at("/branches/0/branch_id"));
    assertThat(gateway.postJson("/v1/decisions/commit", byId, 200).get("decision"))
        .isEqualTo(first);
    JsonNode retry = gateway.postJson("/v1/decisions/commit", byId, 409);
    assertThat(retry.get("code").asText())
        .as("equal effects are no conflict")
        .isEqualTo("NOT_LAUNCHED");
    assertThat(retry.path("outcome").asText()).isEqualTo("UNKNOWN");

    Path file = Files.writeString(root.resolve("overnight.json"), winner.toString());
    Object[] command = {
      "decision", "commit", "--directory", root, "--home=T01/quay-1", "--name=overnight", file
    };
    assertThat(runCommand(command).parseOutput().get("decision")).isEqualTo(first);
    Files.writeString(file, loser.toString());
    CommandResult conflict = runCommand(command);
    assertThat(conflict.exitCode()).isEqualTo(1);
    assertThat(conflict.errors()).contains("date=" + first.get("date"));
  }

  @Test
  void commitsALaunchWithTheKindOfDateThatTheCommitHas() throws Exception {
    String yesterday = LocalDate.parse(today).minusDays(1).toString();
    for (String commitDate : List.of("today", today)) {
      String name = "fee-" + commitDate;
      ObjectNode fee =
          Json.MAPPER
              .createObjectNode()
              .put("op", "post_ledger_line")
              .put("resource", "T01/quay-1/" + name)
              .put("amount", 1);
      ObjectNode launch = addBranch(createDecision(name), fee);
      gateway.postJson("/v1/decisions/commit", launch.put("date", yesterday), 200);
      boolean isImplicit = commitDate.equals("today");
      launch.put("date", isImplicit ? today : "today");
      JsonNode launched = gateway.postJson("/v1/decisions/launch", launch, 200);
      ObjectNode commit = createDecision(name).put("date", commitDate);
      commit.putArray("branch_ids").add(launched.at("/branches/0/branch_id"));

      gateway.postJson("/v1/decisions/commit", commit, 200);

      assertThat(gateway.getJson("/v1/resources/T01/quay-1/" + name).get("balance").asLong())
          .as("fees after a commit with date=%s", commitDate)
          .isEqualTo(isImplicit ? 1 : 2);
      // The other decision's outcome must not have closed the launch.
      gateway.postJson("/v1/decisions/commit", commit.put("date", today), 200);
    }
  }

  @Test
  void keepsNonAsciiArgumentsAndOutputInTheCLocale() throws Exception {
    Path branches =
        Files.writeString(
            root.resolve("fee.json"),
            """
        {"branches": [{"effects": [{"op": "post_ledger_line", "resource": "T01/quay-1/Ø", "amount": "4503599627370497"}]}]}
        """);
    String commit = "decision commit '" + branches + "' --home T01/quay-1 --name ";

    assertThat(runInCLocale(commit + "$'fee-\\xc3\\x84'", 0)).contains("fee-Ä");
    assertThat(runInCLocale(commit + "$'fee-\\xc3\\x85'", 0)).contains("fee-Å");
    assertThat(runInCLocale(commit + "$'fee-\\xc4'", 2)).contains("is not valid UTF-8");
    assertThat(runInCLocale("resource read $'T01/quay-1/\\xc3\\x98'", 0))
        .contains("T01/quay-1/Ø", "\"balance_exact\" : \"9007199254740994\"");
    assertThat(gateway.getText("/v1/resources/T01/quay-1/%C3%98"))
        .contains("\"balance\":9007199254740994,\"balance_exact\":\"9007199254740994\"");
  }

  @Test
  void pagesFreeWindowsAndRefusesToReadAMisspelledResource() throws Exception {
    commitBranch("paged", createLease("T01/quay-1/paged", 100, 200));
    String path = "/v1/resources/T01/quay-1/paged/free-windows?to=600&limit=1&from=";
    JsonNode lastPage = gateway.getJson(path + gateway.getJson(path + 0).get("next_from"));
    assertThat(lastPage.get("windows").toString()).isEqualTo("[{\"start\":200,\"end\":600}]");
    assertThat(lastPage.get("has_more").asBoolean()).isFalse();

    CommandResult read = runCommand("resource", "read", "--directory", root, "T01/quay-1/paged ");
    assertThat(read.exitCode()).isEqualTo(2);
    assertThat(read.errors()).contains("U+0020 at index 16 is a trailing space");
    assertThat(
            runCommand(
                    "resource", "read", "--directory", root, "T01/quay-1/paged", "--from=20300131")
                .exitCode())
        .isEqualTo(2);
  }

  @Test
  void addsAndWithdrawsBranches() throws Exception {
    ObjectNode launch =
        addBranch(createDecision("revised"), createLease("T01/quay-1/berth-b", 0, 10));
    JsonNode launched = gateway.postJson("/v1/decisions/launch", launch, 200);
    JsonNode firstId = launched.at("/branches/0/branch_id");
    ObjectNode addition = createDecision("revised").set("launch_id", launched.get("launch_id"));
    ObjectNode withdrawal = addition.deepCopy().set("branch_id", firstId);
    addition.putObject("branch").putArray("effects").add(createLease("T01/quay-2/berth-b", 0, 10));
    JsonNode secondId =
        gateway.postJson("/v1/decisions/add-branch", addition, 200).get("branch_id");

    JsonNode remaining = gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 200);

    assertThat(remaining.get("branches").findValues("branch_id")).containsExactly(secondId);
    gateway.postJson("/v1/decisions/add-branch", addition, 200);
    JsonNode repeated = gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 200);
    assertThat(repeated.get("branches").findValues("branch_id")).containsExactly(secondId);
    ObjectNode commit = createDecision("revised");
    commit.putArray("branch_ids").add(firstId);
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 409).get("code").asText())
        .isEqualTo("NOT_LAUNCHED");
    commit.putArray("branch_ids").add(secondId);
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).get("branch_id"))
        .isEqualTo(secondId);
  }

  @Test
  void refusesARequestThatCouldMeanAnotherPlannersLaunch() throws Exception {
    ObjectNode shared = createLease("T01/quay-1/berth-shared", 0, 1);
    List<JsonNode> launched = new ArrayList<>();
    for (String berth : List.of("T01/quay-1/berth-first", "T01/quay-1/berth-standby")) {
      ObjectNode launch = addBranch(createDecision("standby"), createLease(berth, 0, 1));
      launched.add(gateway.postJson("/v1/decisions/launch", addBranch(launch, shared), 200));
    }
    ObjectNode addition = createDecision("standby");
    addition.putObject("branch").putArray("effects").add(createLease("T01/quay-1/added", 0, 1));
    ObjectNode withdrawal =
        createDecision("standby").set("branch_id", launched.getFirst().at("/branches/1/branch_id"));

    gateway.postJson("/v1/decisions/add-branch", addition, 400);
    gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 400);

    JsonNode launchId = launched.getFirst().get("launch_id");
    gateway.postJson("/v1/decisions/add-branch", addition.set("launch_id", launchId), 200);
    JsonNode remaining =
        gateway.postJson(
            "/v1/decisions/withdraw-branch", withdrawal.set("launch_id", launchId), 200);
    String standbyQuery =
        formatQuery("standby") + "&launch_id=" + launched.getLast().get("launch_id").asText();
    assertThat(gateway.getJson("/v1/decisions/branches" + standbyQuery).findValues("branch_id"))
        .isEqualTo(launched.getLast().findValues("branch_id"));
    ObjectNode commit = createDecision("standby");
    commit.putArray("branch_ids").addAll(remaining.findValues("branch_id"));
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).get("branch_id"))
        .isEqualTo(launched.getFirst().at("/branches/0/branch_id"));
  }

  /** To the gateway, a launch from before its restart looks like one that it has never seen. */
  @Test
  void keepsTheOnlyLaunchFromAPlannerWhoseLaunchIsGone() throws Exception {
    ObjectNode launch =
        addBranch(createDecision("outlived"), createLease("T01/quay-1/berth-outlived", 0, 1));
    JsonNode launched = gateway.postJson("/v1/decisions/launch", launch, 200);
    ObjectNode addition = createDecision("outlived");
    addition.putObject("branch").putArray("effects").add(createLease("T01/quay-1/added", 0, 1));
    ObjectNode withdrawal =
        createDecision("outlived").set("branch_id", launched.at("/branches/0/branch_id"));

    gateway.postJson("/v1/decisions/add-branch", addition, 400);
    gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 400);
    gateway.postJson("/v1/decisions/add-branch", addition.put("launch_id", "gone"), 409);
    gateway.postJson("/v1/decisions/withdraw-branch", withdrawal.put("launch_id", "gone"), 409);

    assertThat(
            gateway
                .getJson("/v1/decisions/branches" + formatQuery("outlived"))
                .findValues("branch_id"))
        .isEqualTo(launched.findValues("branch_id"));
    gateway.postJson("/v1/decisions/abort", createDecision("outlived"), 200);
  }

  @Test
  void changesNeitherOfTwoEqualLaunchesWithoutALaunchId() throws Exception {
    ObjectNode launch =
        addBranch(createDecision("twins"), createLease("T01/quay-1/berth-twin", 0, 1));
    addBranch(launch, createLease("T01/quay-1/berth-twin", 1, 2));
    JsonNode first = gateway.postJson("/v1/decisions/launch", launch, 200);
    JsonNode second = gateway.postJson("/v1/decisions/launch", launch, 200);
    ObjectNode addition = createDecision("twins");
    addition.putObject("branch").putArray("effects").add(createLease("T01/quay-1/added", 0, 1));
    ObjectNode withdrawal =
        createDecision("twins").set("branch_id", first.at("/branches/0/branch_id"));

    assertThat(
            List.of(
                gateway.postJson("/v1/decisions/add-branch", addition, 400),
                gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 400)))
        .allMatch(problem -> problem.get("detail").asText().contains("pass the launch_id"));

    for (JsonNode launched : List.of(first, second)) {
      String query = formatQuery("twins") + "&launch_id=" + launched.get("launch_id").asText();
      assertThat(gateway.getJson("/v1/decisions/branches" + query).findValues("branch_id"))
          .isEqualTo(launched.findValues("branch_id"));
    }
    gateway.postJson("/v1/decisions/abort", createDecision("twins"), 200);
  }

  @Test
  void marksTheRepetitionOfARequestWithoutADateAsAReplay() throws Exception {
    for (String route : List.of("commit", "abort")) {
      String lookupPath = "/v1/decisions?home=T01/quay-1&name=undated-" + route;
      ObjectNode request = createDecision("undated-" + route).without("date");
      JsonNode compensation = gateway.postJson("/v1/decisions/compensate", request, 200);
      assertThat(List.of(compensation, gateway.getJson(lookupPath)))
          .allMatch(answer -> answer.at("/covered_dates/first").asLong() > 0);
      if (route.equals("commit")) {
        addBranch(request, createLease("T01/quay-1/berth-undated", 0, 1));
      }
      long expectedRetainedUntil = Instant.now().plus(Duration.ofDays(7)).getEpochSecond() - 1;

      JsonNode first = gateway.postJson("/v1/decisions/" + route, request, 200);
      JsonNode second = gateway.postJson("/v1/decisions/" + route, request, 200);

      assertThat(List.of(first, second, gateway.getJson(lookupPath)))
          .allMatch(outcome -> outcome.get("retained_until").asLong() >= expectedRetainedUntil)
          .map(outcome -> outcome.get("is_replay").asBoolean())
          .containsExactly(false, true, true);
    }
  }

  @Test
  void commitsNoBranchThatWasWithdrawnFromTheNamedLaunch() throws Exception {
    ObjectNode launch = createDecision("retried");
    addBranch(launch, createLease("T01/quay-1/berth-withdrawn", 0, 1));
    addBranch(launch, createLease("T01/quay-1/berth-kept", 0, 1));
    gateway.postJson("/v1/decisions/launch", launch, 200);
    JsonNode retried = gateway.postJson("/v1/decisions/launch", launch, 200);
    List<JsonNode> branchIds = retried.findValues("branch_id");
    ObjectNode commit = createDecision("retried").set("launch_id", retried.get("launch_id"));
    gateway.postJson(
        "/v1/decisions/withdraw-branch",
        commit.deepCopy().set("branch_id", branchIds.getFirst()),
        200);

    commit.putArray("branch_ids").addAll(branchIds);
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 409).get("code").asText())
        .isEqualTo("NOT_LAUNCHED");
    gateway.postJson("/v1/decisions/commit", commit.deepCopy().without("launch_id"), 409);
    commit.putArray("branch_ids").add(branchIds.getLast());
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).get("branch_id"))
        .isEqualTo(branchIds.getLast());
  }

  @Test
  void givesACommitWithBranchIdsTheOutcomeOfAConcurrentAbort() throws Exception {
    try (var executor = Executors.newSingleThreadExecutor()) {
      for (int index = 0; index < 40; index++) {
        ObjectNode decision = createDecision("raced-" + index);
        ObjectNode launch =
            addBranch(decision.deepCopy(), createLease("T01/quay-1/berth-raced-" + index, 0, 1));
        ObjectNode commit = decision.deepCopy();
        commit
            .putArray("branch_ids")
            .add(gateway.postJson("/v1/decisions/launch", launch, 200).at("/branches/0/branch_id"));

        Future<JsonNode> abort =
            executor.submit(() -> gateway.postJson("/v1/decisions/abort", decision, 200));

        assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).get("outcome"))
            .isEqualTo(abort.get().get("outcome"));
      }
    }
  }

  @Test
  void explainsARejection() throws Exception {
    ObjectNode expectation =
        Json.MAPPER
            .createObjectNode()
            .put("op", "expect_version")
            .put("resource", "T01/quay-1/a b+é")
            .put("version", 3);

    JsonNode outcome =
        gateway.postJson(
            "/v1/decisions/commit", addBranch(createDecision("stale"), expectation), 200);

    assertThat(outcome.get("outcome").asText()).isEqualTo("REJECTED");
    assertThat(
            gateway
                .getJson("/v1/decisions/explanation" + formatQuery("stale"))
                .get("reasons")
                .toString())
        .contains("VERSION_MISMATCH");
    assertThat(gateway.getJson("/v1/resources/T01/quay-1/a%20b+%C3%A9").get("resource").asText())
        .isEqualTo("T01/quay-1/a b+é");
  }

  @Test
  void resumesTheEffectStreamWithoutLossOrRepetition() throws Exception {
    commitBranch("before", createLease("T02/quay-1/berth", 0, 1));
    Event first;
    try (Stream<String> lines = gateway.openStream("/v1/effects?terminal=T02&cursor=start")) {
      first = readEvent(lines.iterator(), "effects");
    }
    assertThat(first.data().at("/branches/0/decision/name").asText()).isEqualTo("before");
    commitBranch("other-terminal", createLease("T01/quay-1/berth-c", 0, 1));
    commitBranch(
        "while-away",
        createLease("T02/quay-1/berth", 1, 2),
        createLease("T01/quay-1/berth-c", 1, 2));

    try (Stream<String> lines =
        gateway.openStream("/v1/effects?terminal=T02&cursor=" + first.id())) {
      JsonNode branch = readEvent(lines.iterator(), "effects").data().at("/branches/0");
      assertThat(branch.get("effects"))
          .containsExactly(createLease("T02/quay-1/berth", 1, 2).put("version", 2));
    }
    try (Stream<String> lines = gateway.openStream("/v1/effects?terminal=T02")) {
      Iterator<String> iterator = lines.iterator();
      readEvent(iterator, "position");
      commitBranch("live", createLease("T02/quay-2/berth", 0, 1));
      assertThat(readEvent(iterator, "effects").data().at("/branches/0/decision/name").asText())
          .isEqualTo("live");
    }
  }

  @Test
  void reportsNoSuchCommandForALosingBranch() throws Exception {
    ObjectNode request = createDecision("losing-command");
    List<String> cranes = List.of("T01/quay-1/winner", "T01/quay-1/loser", "T01/quay-2/loser");
    for (String crane : cranes) {
      addBranch(
          request,
          Json.MAPPER
              .createObjectNode()
              .put("op", "external_command")
              .put("resource", crane)
              .put("command", "lift"));
    }
    gateway.postJson("/v1/decisions/commit", request, 200);
    commitBranch("after-losing-command", createLease(cranes.get(1), 0, 1));
    String query = "/v1/decisions/commands" + formatQuery("losing-command") + "&resource=";
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> gateway.getJson(query + cranes.get(0)).get("state").asText().equals("EXECUTED"));
    for (String crane : cranes.subList(1, 3)) {
      assertThatThrownBy(() -> gateway.getJson(query + crane))
          .hasMessageContainingAll("status=404", "NO_SUCH_COMMAND");
    }
    String undecided =
        "/v1/decisions/commands" + formatQuery("no-outcome") + "&resource=" + cranes.get(0);
    assertThatThrownBy(() -> gateway.getJson(undecided))
        .hasMessageContainingAll("status=409", "NO_OUTCOME");
  }

  @Test
  void commandLineCommitsReadsAndCompensates() throws Exception {
    Path file =
        Files.writeString(
            root.resolve("branches.json"),
            addBranch(Json.MAPPER.createObjectNode(), createLease("T04/quay-2/berth", 0, 10))
                .toString());

    assertThat(runDecisionCommand("commit", "first", file).parseOutput().get("outcome").asText())
        .isEqualTo("COMMITTED");
    assertThat(runDecisionCommand("commit", "second", file).exitCode()).isEqualTo(1);
    assertThat(runDecisionCommand("explain", "second").getOutput()).contains("LEASE_OVERLAP");
    runDecisionCommand("abort", "third").getOutput();
    assertThat(runDecisionCommand("show", "third").parseOutput().get("outcome").asText())
        .isEqualTo("ABORTED");
    assertThat(runDecisionCommand("compensate", "first").parseOutput().get("status").asText())
        .isEqualTo("REVERSED");
    assertThat(
            runCommand("resource", "read", "--directory", root, "T04/quay-2/berth")
                .parseOutput()
                .get("leases"))
        .isEmpty();
    assertThat(
            runCommand("resource", "history", "--directory", root, "T04/quay-2/berth")
                .parseOutput()
                .findValuesAsText("op"))
        .containsExactly("acquire_lease", "release_lease");
    assertThat(runCommand("group", "resume-pruning", "--directory", root, "--group", 0).getOutput())
        .contains("not paused");
  }

  @Test
  void launchSurvivesAHandover() throws Exception {
    JsonNode branch =
        gateway
            .postJson(
                "/v1/decisions/launch",
                addBranch(createDecision("fenced"), createLease("T01/quay-1/berth-d", 0, 1)),
                200)
            .at("/branches/0");
    Map.Entry<String, JsonNode> launchEpoch = branch.get("epochs").properties().iterator().next();

    runCommand("group", "handover", "--directory", root, "--group", launchEpoch.getKey())
        .getOutput();

    ObjectNode commit = createDecision("fenced");
    commit.putArray("branch_ids").add(branch.get("branch_id"));
    assertThat(gateway.postJson("/v1/decisions/commit", commit, 200).path("epoch").asLong())
        .isGreaterThan(launchEpoch.getValue().asLong());
  }

  @Test
  void answersARepeatedWithdrawalBesideAnotherPlannersLaunch() throws Exception {
    List<JsonNode> launched = new ArrayList<>();
    for (String berth : List.of("T01/quay-1/berth-repeated", "T01/quay-1/berth-other")) {
      ObjectNode launch = addBranch(createDecision("repeated"), createLease(berth, 0, 1));
      addBranch(launch, createLease(berth, 1, 2));
      launched.add(gateway.postJson("/v1/decisions/launch", launch, 200));
    }
    JsonNode first = launched.getFirst();
    ObjectNode withdrawal =
        createDecision("repeated").set("branch_id", first.at("/branches/0/branch_id"));
    withdrawal.set("launch_id", first.get("launch_id"));

    for (int count = 0; count < 2; count++) {
      JsonNode remaining = gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 200);
      assertThat(remaining.get("launch_id")).isEqualTo(first.get("launch_id"));
      assertThat(remaining.findValues("branch_id"))
          .containsExactly(first.at("/branches/1/branch_id"));
    }
  }

  @Test
  void refusesARepeatedWithdrawalOfABranchThatALaterLaunchHas() throws Exception {
    ObjectNode launch =
        addBranch(createDecision("relaunched"), createLease("T01/quay-1/berth-shared", 0, 1));
    addBranch(launch, createLease("T01/quay-1/berth-earlier", 0, 1));
    JsonNode first = gateway.postJson("/v1/decisions/launch", launch, 200);
    ObjectNode withdrawal =
        createDecision("relaunched").set("branch_id", first.at("/branches/0/branch_id"));
    ObjectNode namedWithdrawal = withdrawal.deepCopy().set("launch_id", first.get("launch_id"));
    gateway.postJson("/v1/decisions/withdraw-branch", namedWithdrawal, 200);
    JsonNode second = gateway.postJson("/v1/decisions/launch", launch, 200);

    gateway.postJson("/v1/decisions/withdraw-branch", withdrawal, 400);
    gateway.postJson("/v1/decisions/withdraw-branch", namedWithdrawal, 200);

    String query = formatQuery("relaunched") + "&launch_id=" + second.get("launch_id").asText();
    assertThat(gateway.getJson("/v1/decisions/branches" + query).findValues("branch_id"))
        .isEqualTo(second.findValues("branch_id"));
  }

  private CommandResult runDecisionCommand(String command, String name, Object... arguments) {
    return runCommand(
        Stream.concat(
                Stream.of(
                    "decision",
                    command,
                    "--directory",
                    root,
                    "--home",
                    "T04/quay-1",
                    "--date",
                    today,
                    "--name",
                    name),
                Stream.of(arguments))
            .toArray());
  }

  private static Event readEvent(Iterator<String> lines, String expectedType) {
    Map<String, String> fields = new HashMap<>();
    for (String line = lines.next(); !line.isEmpty(); line = lines.next()) {
      String[] field = line.split(": ", 2);
      assertThat(field).as(line).hasSize(2);
      fields.put(field[0], field[1]);
    }
    var event =
        new Event(
            fields.get("event"),
            fields.get("id"),
            Json.parseValue(fields.get("data").getBytes(StandardCharsets.UTF_8)));
    assertThat(event.type()).as(event.toString()).isNotEqualTo("error");
    return event.type().equals(expectedType) ? event : readEvent(lines, expectedType);
  }

  private String runInCLocale(String shellArguments, int expectedExitCode) throws Exception {
    String script =
        "LC_ALL=C FENCELINE_NO_BUILD=1 ../bin/fenceline " + shellArguments + " --directory \"$0\"";
    Process process =
        new ProcessBuilder("bash", "-c", script, root.toString()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    return output;
  }

  private void commitBranch(String name, ObjectNode... effects) throws Exception {
    assertThat(
            gateway
                .postJson("/v1/decisions/commit", addBranch(createDecision(name), effects), 200)
                .get("outcome")
                .asText())
        .isEqualTo("COMMITTED");
  }

  private long countTracedCommits() throws Exception {
    String prefix = "fenceline_gateway_commit_stage_seconds_count{stage=\"commit_phase\"} ";
    return gateway
        .getText("/metrics")
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }

  private ObjectNode createDecision(String name) {
    return Json.MAPPER
        .createObjectNode()
        .put("home", "T01/quay-1")
        .put("date", today)
        .put("name", name);
  }

  private String formatQuery(String name) {
    return "?home=T01/quay-1&date=" + today + "&name=" + name;
  }

  private static ObjectNode addBranch(ObjectNode request, ObjectNode... effects) {
    ArrayNode branches = request.withArrayProperty("branches");
    branches.addObject().putArray("effects").addAll(List.of(effects));
    return request;
  }

  private static ObjectNode createLease(String resource, int start, int end) {
    return Json.MAPPER
        .createObjectNode()
        .put("op", "acquire_lease")
        .put("resource", resource)
        .put("start", start)
        .put("end", end)
        .put("holder", "vessel");
  }
}
