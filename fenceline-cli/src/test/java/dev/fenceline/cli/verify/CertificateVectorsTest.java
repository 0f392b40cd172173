package dev.fenceline.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.fixture.Forgery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The published vectors fix the format: a change that breaks them invalidates saved certificates.
 */
final class CertificateVectorsTest {
  private static final Path VECTOR_DIRECTORY = Path.of("../docs/certificate-vectors");

  @TempDir Path root;
  private JsonNode vectors;

  @BeforeEach
  void readVectors() throws IOException {
    vectors = Json.parseValue(Files.readAllBytes(VECTOR_DIRECTORY.resolve("vectors.json")));
  }

  @Test
  void acceptsEachValidVector() throws IOException {
    assertThat(vectors.get("valid").size()).isGreaterThan(4);
    for (JsonNode certificate : vectors.get("valid")) {
      assertThat(verifyText(certificate.toString()).getOutput()).startsWith("VALID");
    }
  }

  @Test
  void rejectsEachInvalidVector() throws IOException {
    assertThat(vectors.get("invalid").size()).isGreaterThan(Forgery.values().length);
    for (Map.Entry<String, JsonNode> vector : vectors.get("invalid").properties()) {
      assertThat(verifyText(vector.getValue().toString()).exitCode())
          .as(vector.getKey())
          .isEqualTo(1);
    }
  }

  @Test
  void checksTheDecisionOfAnEnclosingResponse() throws IOException {
    ObjectNode decision = vectors.at("/valid/committed/decision").deepCopy();
    ObjectNode response = Json.MAPPER.createObjectNode().set("decision", decision);
    response.set("certificate", vectors.at("/valid/committed"));
    assertThat(verifyText(response.toString()).exitCode()).isZero();
    decision.put("name", "another");
    assertThat(verifyText(response.toString()).output()).startsWith("INVALID").contains("decision");
  }

  @Test
  void acceptsExactlyTheValidVectorsOfFormat2() throws IOException {
    Path directory = VECTOR_DIRECTORY.resolve("format-2");
    JsonNode voteVectors = Json.parseValue(Files.readAllBytes(directory.resolve("vectors.json")));
    for (String kind : List.of("valid", "invalid")) {
      assertThat(voteVectors.get(kind)).isNotEmpty();
      for (Map.Entry<String, JsonNode> vector : voteVectors.get(kind).properties()) {
        assertThat(verifyText(directory, vector.getValue().toString()).output())
            .as(vector.getKey())
            .startsWithIgnoringCase(kind);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"valid,0,0", "valid_with_receipts,1,0", "invalid,1,1"})
  void appliesTheRulesForReplacedKeys(String section, int codeWithoutReceipts, int codeWithReceipts)
      throws IOException {
    Path directory = VECTOR_DIRECTORY.resolve("replaced-keys");
    Files.copy(directory.resolve("cluster.json"), root.resolve("cluster.json"));
    JsonNode certificates =
        Json.parseValue(Files.readAllBytes(directory.resolve("vectors.json"))).get(section);
    assertThat(certificates).isNotEmpty();
    for (Map.Entry<String, JsonNode> vector : certificates.properties()) {
      Path file = Files.writeString(root.resolve("certificate.json"), vector.getValue().toString());
      assertThat(List.of(root, directory))
          .as(vector.getKey())
          .map(
              each ->
                  CommandResult.runCommand("certificate", "verify", "--directory", each, file)
                      .exitCode())
          .containsExactly(codeWithoutReceipts, codeWithReceipts);
    }
  }

  @Test
  void auditFindsNoForkAmongTheCertificatesOfRetiredKeys() throws IOException {
    Path directory = VECTOR_DIRECTORY.resolve("replaced-keys");
    Files.copy(directory.resolve("cluster.json"), root.resolve("cluster.json"));
    List<Object> arguments = new ArrayList<>(List.of("audit", "--offline", "--directory", root));
    for (JsonNode section :
        Json.parseValue(Files.readAllBytes(directory.resolve("vectors.json")))) {
      for (Map.Entry<String, JsonNode> vector : section.properties()) {
        arguments.add("--certificate");
        arguments.add(
            Files.writeString(
                root.resolve(vector.getKey() + ".json"), vector.getValue().toString()));
      }
    }

    assertThat(CommandResult.runCommand(arguments.toArray()).getOutput()).startsWith("No conflict");
  }

  @Test
  void mapsEachZoneToItsGroup() {
    ClusterConfig config = ClusterDirectory.open(VECTOR_DIRECTORY).getConfig();
    assertThat(vectors.get("zone_groups").properties())
        .isNotEmpty()
        .allMatch(zone -> config.getGroup(zone.getKey()) == zone.getValue().intValue());
  }

  @Test
  void checksTheClaimsOfAnEnclosingResponse() throws IOException {
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("outcome", "COMMITTED")
            .set("certificate", vectors.at("/valid/committed"));
    assertThat(verifyText(response.toString()).exitCode()).isZero();
    response.set("certificate", vectors.at("/valid/committed/bytes"));
    assertThat(verifyText(response.toString()).exitCode()).isZero();
    assertThat(verifyText(response.put("outcome", "ABORTED").toString()).output())
        .startsWith("INVALID")
        .contains("outcome");
  }

  @ParameterizedTest
  @CsvSource({
    "aborted_compensation,ABORTED,VALID",
    "aborted_compensation,REVERSED,INVALID: status",
    "committed,REVERSED,INVALID: status"
  })
  void checksTheStatusOfACompensateResponse(String vector, String status, String expected)
      throws IOException {
    ObjectNode response = Json.MAPPER.createObjectNode().put("status", status);
    response.putObject("compensation").set("certificate", vectors.at("/valid/" + vector));
    assertThat(verifyText(response.toString()).output()).startsWith(expected);
  }

  @Test
  void listsTheFieldsThatItHasNotChecked() throws IOException {
    ObjectNode outcome = Json.MAPPER.createObjectNode().put("outcome", "ABORTED");
    outcome.putNull("branch_index").set("certificate", vectors.at("/valid/aborted_compensation"));
    assertThat(verifyText(outcome.toString()).getOutput()).doesNotContain("unchecked");
    assertThat(verifyText(outcome.put("branch_index", 1).toString()).getOutput())
        .startsWith("VALID\n  unchecked_fields: [\"branch_index\"]\n");

    ObjectNode response = Json.MAPPER.createObjectNode().put("status", "ABORTED");
    response.putArray("reversing_effects");
    assertThat(verifyText(response.set("compensation", outcome).toString()).getOutput())
        .contains("unchecked_fields: [\"reversing_effects\",\"compensation.branch_index\"]");
  }

  @Test
  void checksWhetherAHistoryLineIsOfACompensation() throws IOException {
    ObjectNode line = vectors.at("/valid/committed/decision").deepCopy();
    line.set("certificate", vectors.at("/valid/committed/bytes"));
    line.remove("is_compensation");
    assertThat(verifyText(line.toString()).exitCode()).isZero();
    assertThat(verifyText(line.put("is_compensation", true).toString()).output())
        .startsWith("INVALID")
        .contains("is_compensation");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{",
        "{\"bytes\": 1}",
        "{\"bytes\": \"*\"}",
        "{\"bytes\": \"\"}",
        "{\"certificate\": \"*\"}"
      })
  void reportsAMalformedFileAsInvalid(String text) throws IOException {
    CommandResult result = verifyText(text);
    assertThat(result.output()).startsWith("INVALID: ");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private CommandResult verifyText(String text) throws IOException {
    return verifyText(VECTOR_DIRECTORY, text);
  }

  private CommandResult verifyText(Path directory, String text) throws IOException {
    Path file = Files.writeString(root.resolve("certificate.json"), text);
    return CommandResult.runCommand("certificate", "verify", "--directory", directory, file);
  }
}
