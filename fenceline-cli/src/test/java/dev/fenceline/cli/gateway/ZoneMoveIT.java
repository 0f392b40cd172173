package dev.fenceline.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.Watch;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Moves a zone to an added group and back, under load. No process restarts. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ZoneMoveIT {
  private static final String ZONE = "T01/quay-1";
  private static final String ACCOUNT = ZONE + "/test-account";
  private static final String CRANE = ZONE + "/test-crane";
  private static final String OTHER_CRANE = "T01/test-bank/crane";
  private static final String OTHER_ACCOUNT = "T01/test-bank/account";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private FencelineClient client;
  private GatewayCaller gateway;
  private LedgerClient ledger;

  @Test
  void keepsEveryPromiseWhileAZoneMovesThereAndBack() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 3, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster.start();
      gateway = GatewayCaller.fromStatus(runCommand("cluster status --json").parseOutput());
      try (FencelineClient planner = FencelineClient.open(root, 2);
          var shards =
              new LedgerClient(
                  cluster.getDirectory(), Principal.OPERATOR, Duration.ofSeconds(30))) {
        client = planner;
        ledger = shards;
        runCommand("group add").getOutput();
        runCommand("cluster start").getOutput();
        ObjectNode launchedCommit = moveUnderLoad();
        runCommand("cluster stop --only coordinator-0").getOutput();
        runCommand("cluster start").getOutput();
        checkRetryWithLaunchedIds(launchedCommit);
        assertThat(runCommand("zone move T01/unused --to 1").getOutput())
            .contains("T01/unused had no data in group 0")
            .doesNotContain("Moved");
      } finally {
        runCommand("cluster stop").getOutput();
      }
    }
  }

  /** Returns a request that has committed a launch from before the first move. */
  private ObjectNode moveUnderLoad() throws Exception {
    Outcome.Committed early = commitBranch("early");
    Outcome.Committed reversed = commitBranch("reversed");
    ledger.setOutage(CRANE, true, "broken").join();
    ledger.setOutage(OTHER_CRANE, true, "broken").join();
    Decision launched =
        client.launch(client.createDecisionId(ZONE, "launched"), List.of(createBranch("launched")));
    launched.awaitSpeculations().join();
    ReadSnapshot snapshot = client.openReadSnapshot(ResourceSelection.ofPrefix(ZONE + "/")).join();
    CompletableFuture<CommandResult> bench =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "bench --profile hot-berth --rate 40 --hot-berth-rate 60 --seconds 30 --warmup-seconds 0 --think-ms 0:500 --timeout-ms 60000 --history %s --report %s"
                        .formatted(root.resolve("history"), root.resolve("report.json"))));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                gateway
                        .getJson("/v1/resources?limit=5&prefix=" + ZONE + "/")
                        .get("resources")
                        .size()
                    == 5);

    ObjectNode launchedCommit;
    try (Stream<String> events = gateway.openStream("/v1/effects?prefix=" + ACCOUNT)) {
      Iterator<String> lines = events.iterator();
      String earlyCursor =
          Stream.generate(lines::next)
              .filter(line -> line.startsWith("id: "))
              .findFirst()
              .orElseThrow()
              .substring("id: ".length());
      commitBranch("before");
      launchedCommit = launchOverHttp();
      moveZoneWithDelayedEnd();

      assertThat(listOutages(0)).containsExactly(OTHER_CRANE);
      assertThat(listOutages(1)).containsExactly(CRANE);
      checkRetryWithLaunchedIds(launchedCommit);
      checkFirstOutcome(early);
      Outcome.Committed late = (Outcome.Committed) launched.commit(launched.getBranchIds()).join();
      assertThat(late.groups()).containsExactly(0, 1);
      assertThat(launched.getBranch(late.branchId())).isEqualTo(createBranch("launched"));
      assertThat(client.compensate(reversed.decision()).join().status())
          .isEqualTo(Compensation.Status.REVERSED);
      checkCommandState(early, CommandState.COMMAND_EXECUTED);
      checkCommandState(late, CommandState.COMMAND_REFUSED);
      ledger.setOutage(CRANE, false, "").join();
      assertThat(snapshot.listResources().join().items())
          .extracting(ResourceState::version)
          .containsOnly(2L);

      moveZone(0);
      checkFirstOutcome(early);
      checkFirstOutcome(late);
      checkCommandState(late, CommandState.COMMAND_REFUSED);
      checkCommandState(commitBranch("back"), CommandState.COMMAND_EXECUTED);
      checkStream(lines);
      for (String cursor : List.of(earlyCursor, snapshot.getCursor().toString())) {
        try (Stream<String> resumed =
            gateway.openStream("/v1/effects?prefix=" + ACCOUNT + "&cursor=" + cursor)) {
          checkStream(resumed.iterator());
        }
      }
    }
    checkWatch(snapshot.getCursor());
    checkHistory();
    assertThat(client.readResource(CRANE).join().leases())
        .extracting(ResourceState.Lease::holder)
        .containsExactlyInAnyOrder("early", "before", "launched", "back");

    bench.join().getOutput();
    JsonNode report = Json.parseValue(Files.readAllBytes(root.resolve("report.json")));
    assertThat(report.get("refused").asInt() + report.get("unknown").asInt()).isZero();
    runCommand("check --history " + root.resolve("history")).getOutput();
    runCommand("audit").getOutput();
    return launchedCommit;
  }

  /** The lock keeps the command from signing the end, so the log still names the source. */
  private void moveZoneWithDelayedEnd() throws IOException {
    CompletableFuture<Void> move =
        CompletableFuture.runAsync(() -> moveZone(1), Thread::startVirtualThread);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.getConfig().getShardMap().findOpenMove() != null);
    try (var _ = ClusterDirectory.open(root).acquireMembershipLock(Duration.ofSeconds(30))) {
      var line = new Effect.PostLedgerLine(ZONE + "/probe", 1, 0, "");
      long version = 0;
      Outcome.Committed probe;
      do {
        probe =
            (Outcome.Committed)
                client
                    .commit(
                        client.createDecisionId(ZONE, "probe-" + ++version),
                        List.of(Branch.of(line)))
                    .join();
      } while (probe.groups().contains(0));
      long expectedVersion = version;
      ResourceQuery query = ResourceQuery.newBuilder().setResource(line.resource()).build();
      await()
          .atMost(Duration.ofSeconds(20))
          .until(() -> ledger.readResource(query).join().getVersion() == expectedVersion);
    }
    move.join();
  }

  /** Returns the request that commits the launch. */
  private ObjectNode launchOverHttp() throws IOException {
    ObjectNode commit = Json.MAPPER.createObjectNode().put("home", ZONE).put("name", "by-id");
    ObjectNode launch = commit.deepCopy();
    var line = new Effect.PostLedgerLine(ZONE + "/by-id", 1, 0, "");
    // The move splits this part, and the record then has its effects in another order.
    var otherLine = new Effect.PostLedgerLine("T01/unmoved/by-id", 1, 0, "");
    launch
        .putArray("branches")
        .addObject()
        .set("effects", EffectJson.formatEffects(List.of(line, otherLine, line)));
    commit
        .putArray("branch_ids")
        .add(gateway.postJson("/v1/decisions/launch", launch, 200).at("/branches/0/branch_id"));
    return commit;
  }

  private void checkRetryWithLaunchedIds(ObjectNode commit) throws IOException {
    JsonNode winnerId = gateway.postJson("/v1/decisions/commit", commit, 200).get("branch_id");
    assertThat(winnerId).isNotEqualTo(commit.at("/branch_ids/0"));
    JsonNode retry = gateway.postJson("/v1/decisions/commit", commit, 200);
    assertThat(retry.get("branch_id")).isEqualTo(winnerId);
    assertThat(retry.get("branch_index")).isEqualTo(IntNode.valueOf(0));
  }

  private void moveZone(int target) {
    assertThat(runCommand("zone move " + ZONE + " --to " + target).getOutput()).contains("Moved");
  }

  private List<String> listOutages(int group) {
    return ledger.readStatus(group).join().getOutagesList().stream()
        .map(Outage::getResource)
        .toList();
  }

  /** The branch has one part in group 0, and two while the zone is in group 1. */
  private static Branch createBranch(String name) {
    long start = Math.floorMod(name.hashCode(), 1_000_000);
    return Branch.of(
        new Effect.PostLedgerLine(ACCOUNT, 1, 0, name),
        new Effect.PostLedgerLine(OTHER_ACCOUNT, 1, 0, name),
        new Effect.AcquireLease(CRANE, start, start + 1, name),
        new Effect.ExternalCommand(CRANE, name));
  }

  private Outcome.Committed commitBranch(String name) {
    return (Outcome.Committed)
        client.commit(client.createDecisionId(ZONE, name), List.of(createBranch(name))).join();
  }

  private void checkFirstOutcome(Outcome.Committed first) throws Exception {
    Outcome.Committed retry = commitBranch(first.decision().name());
    assertThat(retry.isReplay()).isTrue();
    assertThat(retry.branchIndex()).hasValue(0);
    assertThat(retry.branchId()).isEqualTo(first.branchId());
    assertThat(retry.commitTimestamp()).isEqualTo(first.commitTimestamp());
    assertThat(client.abort(first.decision()).join()).isInstanceOf(Outcome.Committed.class);
    assertThat(client.lookUpEffects(first.decision()).join().effects()).hasSize(4);
    for (Outcome.Committed outcome : List.of(first, retry)) {
      Path file =
          Files.writeString(
              root.resolve("certificate.json"),
              CertificateJson.formatCertificate(outcome.certificate()).toString());
      runCommand("certificate verify " + file).getOutput();
    }
  }

  private void checkCommandState(Outcome.Committed commit, CommandState expected) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(
                        ledger
                            .readCommandState(
                                CRANE, commit.decision().toKey(), commit.commitTimestamp())
                            .join()
                            .getState())
                    .isEqualTo(expected));
  }

  private static void checkStream(Iterator<String> lines) {
    assertThat(
            Stream.generate(lines::next)
                .filter(line -> line.contains(ACCOUNT))
                .limit(4)
                .map(line -> line.replaceAll(".*\"version\":([0-9]+).*", "$1")))
        .containsExactly("3", "4", "5", "6");
  }

  /** The consumer already reads the move's target, and the second watch also the source. */
  private void checkWatch(SnapshotCursor cursor) {
    List<List<Long>> versionLists =
        List.of(new CopyOnWriteArrayList<>(), new CopyOnWriteArrayList<>());
    List<Watch> watches = new ArrayList<>();
    try (EffectConsumer consumer = EffectConsumer.open(root, Principal.ofCoordinator(2))) {
      consumer.subscribe(Position.createStart(1), _ -> {});
      for (List<Long> versions : versionLists) {
        watches.add(
            consumer.watchEffects(
                cursor,
                ACCOUNT,
                (branches, _) ->
                    branches.forEach(
                        branch ->
                            branch.effects().forEach(effect -> versions.add(effect.version())))));
        await().atMost(Duration.ofSeconds(30)).until(() -> versions.size() >= 4);
      }
    }
    assertThat(versionLists).containsOnly(List.of(3L, 4L, 5L, 6L));
    watches.forEach(
        watch -> assertThat(watch.getTermination()).succeedsWithin(Duration.ofSeconds(30)));
  }

  private void checkHistory() {
    List<Long> versions = new ArrayList<>();
    HistoryPage page;
    do {
      page = client.readHistory(ACCOUNT, versions.size() + 1L, 100).join();
      page.entries().forEach(entry -> versions.add(entry.version()));
    } while (page.hasMore());
    assertThat(versions).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runCommand((Object[]) (command + " --directory " + root).split(" "));
  }
}
