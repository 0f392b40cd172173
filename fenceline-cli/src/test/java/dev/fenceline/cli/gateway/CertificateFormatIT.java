package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.fixture.SampleBranch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The format that the gateway and the command line return for a winner in two groups. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CertificateFormatIT {
  @TempDir static Path root;
  private static LocalCluster cluster;
  private static GatewayCaller gateway;
  private static ClusterConfig config;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.initialize(root, 2, 1, 2, Map.of());
    cluster.start();
    gateway =
        GatewayCaller.fromStatus(
            runCommand("cluster", "status", "--directory", root, "--json").parseOutput());
    config = ClusterDirectory.open(root).getConfig();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({",2", "1,1", "2,2"})
  void returnsTheFormatOverHttpAndCompensatesTheCommit(@Nullable Integer format, int expectedFormat)
      throws IOException {
    ObjectNode decision =
        Json.MAPPER.createObjectNode().put("home", getZone(0)).put("name", "http-" + format);
    ObjectNode request = createBranches().setAll(decision);
    if (format != null) {
      request.put("certificate_format", format);
    }
    checkResponse(gateway.postJson("/v1/decisions/commit", request, 200), expectedFormat);
    assertThat(gateway.postJson("/v1/decisions/compensate", decision, 200).get("status").asText())
        .isEqualTo("REVERSED");
  }

  @ParameterizedTest
  @CsvSource({",2", "1,1", "2,2"})
  void returnsTheFormatOnTheCommandLine(@Nullable Integer format, int expectedFormat)
      throws IOException {
    checkResponse(runCommit(format).parseOutput(), expectedFormat);
  }

  @Test
  void refusesAnUnknownFormatOnTheCommandLine() throws IOException {
    CommandResult result = runCommit(3);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("certificate format=3; expected 1 or 2");
  }

  private static CommandResult runCommit(@Nullable Integer format) throws IOException {
    Path file = Files.writeString(root.resolve("branches.json"), createBranches().toString());
    List<Object> arguments =
        new ArrayList<>(List.of("decision", "commit", "--directory", root, file));
    arguments.addAll(List.of("--coordinator=1", "--home", getZone(0), "--name=cli-" + format));
    if (format != null) {
      arguments.add("--certificate-format=" + format);
    }
    return runCommand(arguments.toArray());
  }

  private static void checkResponse(JsonNode response, int expectedFormat) throws IOException {
    assertThat(response.at("/certificate/format_version").asInt()).isEqualTo(expectedFormat);
    Path file = Files.writeString(root.resolve("response.json"), response.toString());
    assertThat(runCommand("certificate", "verify", "--directory", root, file).output())
        .startsWith("VALID");
  }

  private static ObjectNode createBranches() {
    List<Effect> effects = new ArrayList<>();
    for (int group = 0; group < 2; group++) {
      effects.add(
          new Effect.PostLedgerLine(
              getZone(group) + "/account", 1, Effect.PostLedgerLine.NO_MINIMUM, ""));
    }
    ObjectNode document = Json.MAPPER.createObjectNode();
    document.putArray("branches").addObject().set("effects", EffectJson.formatEffects(effects));
    return document;
  }

  private static String getZone(int group) {
    return SampleBranch.findZone(config, group);
  }
}
