package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.fixture.SampleBranch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The home group has the fee and another group the berth, so the home sees no lease. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LeaseRetentionIT {
  private static final long RETENTION_SECONDS = Long.getLong("retentionSeconds", 10);

  private GatewayCaller gateway;
  private String home;
  private int fillerCount;

  @Test
  void findsAndCompensatesABookingAfterItsDateAndBlocksArePruned(@TempDir Path root)
      throws Exception {
    Map<Setting, Long> settings =
        Map.of(Setting.RETENTION_SECONDS, RETENTION_SECONDS, Setting.DATE_GRANULARITY_SECONDS, 1L);
    try (LocalCluster cluster = LocalCluster.initialize(root, 2, 1, 1, settings)) {
      cluster.start();
      gateway =
          GatewayCaller.fromStatus(
              runCommand("cluster", "status", "--directory", root, "--json").parseOutput());
      ClusterConfig config = ClusterDirectory.open(root).getConfig();
      home = SampleBranch.findZone(config, 0);
      String account = home + "/account";
      String berth = SampleBranch.findZone(config, 1) + "/berth";
      long leaseEnd = Instant.now().plus(Duration.ofDays(30)).getEpochSecond();
      ObjectNode booking =
          createCommit(
                  "booking",
                  new Effect.AcquireLease(berth, leaseEnd - 3600, leaseEnd, "vessel"),
                  new Effect.PostLedgerLine(account, -100, Effect.PostLedgerLine.NO_MINIMUM, ""))
              .put("certificate_format", 2);
      JsonNode first = gateway.postJson("/v1/decisions/commit", booking, 200);
      assertThat(first.get("retained_until").asLong()).isEqualTo(leaseEnd + RETENTION_SECONDS);

      await()
          .atMost(Duration.ofMinutes(4))
          .pollInterval(Duration.ofMillis(200))
          .until(() -> commitAndCheckPruning(account, berth));

      assertThat(lookUpName("filler-0").at("/covered_dates/first").asLong())
          .isGreaterThan(first.at("/decision/date").asLong());
      assertThat(
              List.of(
                  lookUpName("booking"),
                  runCommand(
                          "decision", "show", "--directory", root, "--home", home, "--name=booking")
                      .parseOutput(),
                  gateway.postJson("/v1/decisions/abort", createDecision("booking"), 200),
                  gateway.postJson("/v1/decisions/commit", booking, 200),
                  gateway.postJson(
                      "/v1/decisions/commit", booking.set("date", first.at("/decision/date")), 200),
                  gateway.postJson(
                      "/v1/decisions/commit", booking.put("certificate_format", 1), 200)))
          .allSatisfy(
              outcome -> {
                assertThat(outcome.get("is_replay").asBoolean()).isTrue();
                for (String field : List.of("decision", "commit_timestamp", "retained_until")) {
                  assertThat(outcome.get(field)).isEqualTo(first.get(field));
                }
              });
      for (boolean isReplay : List.of(false, true)) {
        JsonNode compensation =
            gateway.postJson("/v1/decisions/compensate", createDecision("booking"), 200);
        assertThat(compensation.get("status").asText()).isEqualTo("REVERSED");
        assertThat(compensation.at("/compensation/is_replay").asBoolean()).isEqualTo(isReplay);
        assertThat(compensation.at("/compensation/retained_until"))
            .isEqualTo(first.get("retained_until"));
      }
      assertThat(gateway.getJson("/v1/resources/" + berth).get("leases")).isEmpty();
      assertThat(gateway.getJson("/v1/resources/" + account).get("balance").asLong()).isZero();
    }
  }

  /** Returns whether both resources' first versions and the first filler are past retention. */
  private boolean commitAndCheckPruning(String account, String berth) throws IOException {
    gateway.postJson(
        "/v1/decisions/commit",
        createCommit(
            "filler-" + fillerCount++,
            new Effect.ExternalCommand(account, "audit"),
            new Effect.ExternalCommand(berth, "inspect")),
        200);
    return isFirstVersionPruned(account)
        && isFirstVersionPruned(berth)
        && lookUpName("filler-0").has("covered_dates");
  }

  private boolean isFirstVersionPruned(String resource) throws IOException {
    return gateway.getJson("/v1/resources/" + resource + "/history").get("is_pruned").asBoolean();
  }

  private JsonNode lookUpName(String name) throws IOException {
    return gateway.getJson("/v1/decisions?home=" + home + "&name=" + name);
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
}
