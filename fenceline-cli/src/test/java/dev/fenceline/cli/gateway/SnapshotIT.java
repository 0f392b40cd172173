package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots through the gateway, the command line and a watch, on 2 groups of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SnapshotIT {
  private static final int CRANE_COUNT = 1_200;

  private final AtomicInteger decisionCount = new AtomicInteger();
  private Path root;
  private LocalCluster cluster;
  private GatewayCaller gateway;
  private FencelineClient client;

  /** Crane n is in the group of its zone, and vessel n % 100 has it from n to n + 100. */
  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    root = directory;
    cluster = LocalCluster.initialize(root, 2, 2, 2, Map.of());
    cluster.start();
    gateway =
        GatewayCaller.fromStatus(
            runCommand("cluster", "status", "--directory", root, "--json").parseOutput());
    client = FencelineClient.open(root, 1);
    for (int first = 0; first < CRANE_COUNT; first += 200) {
      commitEffects(
          IntStream.range(first, first + 200)
              .<Effect>mapToObj(
                  index ->
                      new Effect.AcquireLease(
                          getCrane(index), index, index + 100L, "vessel-" + index % 100))
              .toList());
    }
  }

  @AfterAll
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void listsAllPagesAtOneTimestamp() throws Exception {
    String path = "/v1/resources?prefix=T01/quay-&limit=700";
    JsonNode first = gateway.getJson(path);
    String last = getCrane(CRANE_COUNT - 1);
    commitEffects(List.of(new Effect.AcquireLease(last, 9_000, 9_001, "later")));
    JsonNode second =
        gateway.getJson(path + "&page_token=" + first.get("next_page_token").asText());
    commitEffects(List.of(new Effect.ReleaseLease(last, 9_000, "later")));

    assertThat(first.get("resources")).hasSize(700);
    assertThat(second.get("next_page_token").isNull()).isTrue();
    assertThat(second.get("cursor")).isEqualTo(first.get("cursor"));
    assertThat(second.get("snapshot_timestamp")).isEqualTo(first.get("snapshot_timestamp"));
    assertThat(Stream.of(first, second).flatMap(page -> page.findValuesAsText("resource").stream()))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, CRANE_COUNT).mapToObj(SnapshotIT::getCrane).toList());
    assertThat(second.findValuesAsText("holder")).hasSize(500).doesNotContain("later");
    assertThat(
            gateway
                .getJson(path + "&to=5&page_token=" + first.get("next_page_token").asText(), 400)
                .get("detail")
                .asText())
        .contains("another query");
  }

  @Test
  void answersEachQueryAlikeThroughTheGatewayAndTheCommandLine() throws Exception {
    JsonNode leases = gateway.getJson("/v1/leases?prefix=T01&holder=vessel-7&to=300").get("leases");
    assertThat(leases.findValuesAsText("start")).containsExactly("107", "207", "7");
    assertThat(runQuery("lease list --holder vessel-7 --to 300").get("leases")).isEqualTo(leases);

    JsonNode gaps =
        gateway
            .getJson("/v1/free-windows?prefix=T01/quay-1/&from=0&to=1200&min_seconds=1098")
            .get("resources");
    assertThat(gaps.get(0).toString())
        .isEqualTo(
            "{\"resource\":\"T01/quay-1/crane-0\",\"version\":1,\"windows\":[{\"start\":100,\"end\":1200}]}");
    assertThat(gaps).hasSize(2 + 51);
    assertThat(
            runQuery(
                    "resource free-windows --prefix T01/quay-1/ --from 0 --to 1200 --min-seconds"
                        + " 1098")
                .get("resources"))
        .isEqualTo(gaps);

    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putArray("resources").add(getCrane(1)).add("T02/quay-1/unused").add(getCrane(1));
    JsonNode named = gateway.postJson("/v1/resources/read", body, 200).get("resources");
    assertThat(named.findValuesAsText("version")).containsExactly("1", "0");
    assertThat(runQuery("resource read T02/quay-1/unused " + getCrane(1)).get("resources"))
        .isEqualTo(named);
    assertThat(runQuery("resource read " + getCrane(1))).isEqualTo(named.get(0));
    assertThat(
            gateway
                .postJson("/v1/free-windows", body.put("from", 1).put("to", 101), 200)
                .findValuesAsText("resource"))
        .containsExactly("T02/quay-1/unused");
    assertThat(runQuery("resource list --prefix T01/quay").get("resources")).hasSize(CRANE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/resources?prefix=T09/, unknown terminal",
    "/v1/resources?prefix=X, no terminal starts with",
    "/v1/resources?prefix=T01/a/b/c, terminal/zone/name",
    "/v1/resources?limit=10001, limit=10001",
    "/v1/resources?page_token=abc, page token",
    "/v1/resources?holder=a, holder",
    "/v1/leases?prefix=T01/, holder",
    "/v1/free-windows?prefix=T01/&from=0, to",
    "/v1/free-windows?from=1900000000000&to=1900000001000, milliseconds",
    "/v1/effects?prefix=T01/&cursor=9:1@5, is of other groups"
  })
  void refusesInvalidParameters(String path, String expectedDetail) throws Exception {
    assertThat(gateway.getJson(path, 400).get("detail").asText()).contains(expectedDetail);
  }

  @Test
  void readsTheMostNamesAndRefusesMore() throws Exception {
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode names = body.putArray("resources");
    IntStream.range(0, ResourceSelection.MAX_RESOURCES)
        .forEach(index -> names.add("T01/quay-1/%0117d".formatted(index)));

    assertThat(gateway.postJson("/v1/resources/read", body, 200).get("resources"))
        .hasSize(ResourceSelection.MAX_RESOURCES);
    names.add(getCrane(0));
    assertThat(gateway.postJson("/v1/resources/read", body, 400).get("detail").asText())
        .contains("count=10001");
  }

  @Test
  void keepsTransferSumInEverySnapshotAndContinuesInAWatch() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Integer> transfers =
        CompletableFuture.supplyAsync(
            () -> {
              int count = 0;
              for (; !isStopped.get(); count++) {
                commitEffects(List.of(createLine(1, -1), createLine(2, 1)));
              }
              return count;
            });
    JsonNode page = gateway.getJson("/v1/resources?prefix=T01/finance-");
    for (int index = 0; index < 50 || page.get("resources").isEmpty(); index++) {
      page = gateway.getJson("/v1/resources?prefix=T01/finance-");
      assertThat(page.findValues("balance").stream().mapToLong(JsonNode::asLong).sum()).isZero();
    }
    isStopped.set(true);
    long lastVersion = transfers.join() + 1L;
    commitEffects(List.of(createLine(1, -1), createLine(2, 1)));

    BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
    try (EffectConsumer consumer = EffectConsumer.open(root, Principal.OPERATOR)) {
      consumer.watchEffects(
          SnapshotCursor.parseText(page.get("cursor").asText()),
          (branches, _) ->
              branches.stream()
                  .flatMap(branch -> branch.effects().stream())
                  .filter(effect -> effect.effect().equals(createLine(1, -1)))
                  .forEach(effect -> versions.add(effect.version())));
      for (long version = page.at("/resources/0/version").asLong(); version < lastVersion; ) {
        assertThat(versions.take()).isEqualTo(++version);
      }
    }
  }

  @Test
  void watchesOnlyTheEffectsWithAPrefix() throws Exception {
    Effect selected = new Effect.ExternalCommand("T01/watched/crane-1", "lift");
    Effect other = new Effect.ExternalCommand("T01/watched/berth-1", "moor");
    JsonNode page = gateway.getJson("/v1/resources?prefix=T01/watched/");
    commitEffects(List.of(other));
    commitEffects(List.of(other, selected));

    BlockingQueue<DeliveredBranch> delivered = new LinkedBlockingQueue<>();
    try (EffectConsumer consumer = EffectConsumer.open(root, Principal.OPERATOR)) {
      consumer.watchEffects(
          SnapshotCursor.parseText(page.get("cursor").asText()),
          "T01/watched/crane-",
          (branches, _) -> delivered.addAll(branches));
      assertThat(delivered.take().effects()).map(DeliveredEffect::effect).containsExactly(selected);
    }
  }

  private JsonNode runQuery(String arguments) {
    return runCommand(
            Stream.concat(Stream.of(arguments.split(" ", -1)), Stream.of("--directory", root))
                .toArray())
        .parseOutput();
  }

  private void commitEffects(List<Effect> effects) {
    DecisionId id =
        client.createDecisionId("T01/quay-1", "call-" + decisionCount.incrementAndGet());
    assertThat(client.commit(id, List.of(new Branch(effects)), Duration.ofSeconds(60)).join())
        .isInstanceOf(Outcome.Committed.class);
  }

  private static Effect createLine(int zone, long amount) {
    return new Effect.PostLedgerLine(
        "T01/finance-" + zone + "/account", amount, Effect.PostLedgerLine.NO_MINIMUM, "");
  }

  private static String getCrane(int index) {
    return "T01/quay-" + (1 + index % 2) + "/crane-" + index;
  }
}
