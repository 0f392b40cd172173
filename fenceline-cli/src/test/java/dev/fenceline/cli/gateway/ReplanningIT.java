package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.fixture.SampleBranch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The jobs of docs/replanning.md, through the gateway and the command line. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReplanningIT {
  private Path root;
  private LocalCluster cluster;
  private GatewayCaller gateway;
  private String home;
  private String remoteZone;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    root = directory;
    cluster = LocalCluster.initialize(root, 2, 2, 1, Map.of());
    cluster.start();
    gateway =
        GatewayCaller.fromStatus(
            runCommand("cluster", "status", "--directory", root, "--json").parseOutput());
    ClusterConfig config = ClusterDirectory.open(root).getConfig();
    home = SampleBranch.findZone(config, 0);
    remoteZone = SampleBranch.findZone(config, 1);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void looksUpTheEffectsOfADecisionAndItsCompensation() throws Exception {
    assertThat(lookUpEffects("booking").get("effects")).isEmpty();
    Effect lease = new Effect.AcquireLease(remoteZone + "/berth", 100, 200, "vessel");
    Effect fee = createFee("fees", 5);
    commitEffects("booking", lease, fee);

    JsonNode lookup = lookUpEffects("booking");
    assertThat(parseEffects(lookup.get("effects"))).containsExactly(fee, lease);
    assertThat(lookup.get("is_compensated").asBoolean()).isFalse();

    gateway.postJson("/v1/decisions/compensate", createDecision("booking"), 200);
    JsonNode printed = runDecisionCommand("show", "booking", "--effects");
    assertThat(printed.get("effects")).isEqualTo(lookup.get("effects"));
    assertThat(printed.get("is_compensated").asBoolean()).isTrue();
  }

  @Test
  void namesTheConflictingLeaseInEveryGroupAndFormat() throws Exception {
    for (String zone : List.of(home, remoteZone)) {
      String berth = zone + "/taken";
      commitEffects(berth, new Effect.AcquireLease(berth, 100, 200, "first"));
      for (int format = 1; format <= 2; format++) {
        ObjectNode rival =
            createCommit(
                    berth + format,
                    createFee("unpaid", 1),
                    new Effect.AcquireLease(berth, 150, 300, "second"))
                .put("certificate_format", format);
        assertThat(
                gateway
                    .postJson("/v1/decisions/commit", rival, 200)
                    .at("/failures/0/conflicting_lease"))
            .hasToString("{\"start\":100,\"end\":200,\"holder\":\"first\"}");
      }
    }
  }

  @Test
  void namesALeaseOfAnotherTerminalOnlyOutsideTheCertificate() throws Exception {
    String berth = "T02/quay-1/confidential";
    commitEffects(
        "foreign",
        new Effect.AcquireLease(berth, 0, 100, "released"),
        new Effect.AcquireLease(berth, 100, 200, "secret-carrier"));
    Effect[] effects = {
      new Effect.ReleaseLease(berth, 0, "released"), new Effect.AcquireLease(berth, 50, 300, "b")
    };

    JsonNode rejection =
        gateway.postJson("/v1/decisions/commit", createCommit("diversion", effects), 200);
    assertThat(rejection.at("/failures/0/conflicting_lease"))
        .hasToString("{\"start\":100,\"end\":200,\"holder\":\"secret-carrier\"}");
    assertThat(lookUpEffects("diversion").at("/certificate/bytes").asText())
        .asBase64Decoded()
        .asString(StandardCharsets.ISO_8859_1)
        .contains("diversion")
        .doesNotContain("secret-carrier");
  }

  @Test
  void keepsAnExtensionFromAStalePlanner() throws Exception {
    String berth = remoteZone + "/extended";
    Effect release = new Effect.ReleaseLease(berth, 100, 200, "vessel");
    commitEffects("short", new Effect.AcquireLease(berth, 100, 200, "vessel"));
    commitEffects("extension", release, new Effect.AcquireLease(berth, 100, 300, "vessel"));

    JsonNode failure =
        gateway
            .postJson("/v1/decisions/commit", createCommit("stale", release), 200)
            .at("/failures/0");

    assertThat(failure.get("reason").asText()).isEqualTo("LEASE_NOT_HELD");
    assertThat(failure.at("/conflicting_lease/end").asLong()).isEqualTo(300);
    assertThat(parseEffects(lookUpEffects("extension").get("effects"))).startsWith(release);
  }

  @Test
  void closesAWindowOfABookedCrane() throws Exception {
    String crane = remoteZone + "/crane";
    String path = "/v1/resources/" + crane;
    commitEffects("lift", new Effect.AcquireLease(crane, 100, 200, "vessel"));
    commitEffects(
        "breakdown",
        new Effect.BlockResource(crane, 150, 400),
        new Effect.BlockResource(crane, 160, 170));

    assertThat(gateway.getJson(path).get("leases")).hasSize(1);
    assertThat(gateway.getJson(path + "?from=170").get("blocked_windows"))
        .hasToString("[{\"start\":150,\"end\":400}]");
    assertThat(gateway.getJson(path + "/free-windows?from=0&to=500").get("windows"))
        .hasToString("[{\"start\":0,\"end\":100},{\"start\":400,\"end\":500}]");
    Effect lease = new Effect.AcquireLease(crane, 300, 350, "other");
    assertThat(
            gateway
                .postJson("/v1/decisions/commit", createCommit("refused", lease), 200)
                .at("/failures/0/blocked_window/end")
                .asLong())
        .isEqualTo(400);

    commitEffects("reopening", new Effect.UnblockResource(crane, 150, 400), lease);
    runCommand("external", "status", "--directory", root).getOutput();
  }

  @Test
  void cancelsACallThatWasMoved() throws Exception {
    String berth = remoteZone + "/moved";
    Effect lease = new Effect.AcquireLease(berth, 100, 200, "vessel");
    Effect release = new Effect.ReleaseLease(berth, 100, "vessel");
    commitEffects("call", lease, createFee("dues", 500));
    commitEffects(
        "move", release, new Effect.AcquireLease(berth, 300, 400, "vessel"), createFee("dues", 50));

    JsonNode call =
        gateway.postJson(
            "/v1/decisions/compensate", createDecision("call").put("remainder", true), 200);
    JsonNode move = runDecisionCommand("compensate", "move", "--remainder");

    assertThat(parseEffects(call.get("skipped_effects"))).containsExactly(release);
    assertThat(parseEffects(move.get("skipped_effects"))).containsExactly(lease);
    assertThat(gateway.getJson("/v1/resources/" + berth).get("leases")).isEmpty();
    assertThat(gateway.getJson("/v1/resources/" + home + "/dues").get("balance").asLong()).isZero();
    assertThat(gateway.getJson("/v1/resources/" + berth + "/history").findValuesAsText("op"))
        .contains("void_window");
    gateway.postJson(
        "/v1/decisions/commit", createCommit("void", new Effect.VoidWindow(berth, 100, 200)), 400);
  }

  private JsonNode runDecisionCommand(String command, String name, String option) throws Exception {
    return runCommand(
            "decision", command, "--directory", root, "--home", home, "--name", name, option)
        .parseOutput();
  }

  private JsonNode lookUpEffects(String name) throws IOException {
    return gateway.getJson("/v1/decisions?include=effects&home=" + home + "&name=" + name);
  }

  private void commitEffects(String name, Effect... effects) throws IOException {
    assertThat(
            gateway
                .postJson("/v1/decisions/commit", createCommit(name, effects), 200)
                .get("outcome")
                .asText())
        .isEqualTo("COMMITTED");
  }

  private Effect createFee(String account, long amount) {
    return new Effect.PostLedgerLine(
        home + "/" + account, amount, Effect.PostLedgerLine.NO_MINIMUM, "");
  }

  private ObjectNode createDecision(String name) {
    return Json.MAPPER.createObjectNode().put("home", home).put("name", name);
  }

  private ObjectNode createCommit(String name, Effect... effects) {
    ObjectNode request = createDecision(name);
    request
        .putArray("branches")
        .addObject()
        .set("effects", EffectJson.formatEffects(List.of(effects)));
    return request;
  }

  private static List<Effect> parseEffects(JsonNode effects) {
    return effects.valueStream().map(EffectJson::parseEffect).toList();
  }
}
