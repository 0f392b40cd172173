package dev.fenceline.cli.verify;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.Acknowledged;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.check.Promise;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands against a running cluster. The steps share it, and the last one ends its use. */
final class CheckIT {
  @TempDir Path root;

  @Test
  void passesARealRunAndFailsOnDoctoredCopiesAndOnAFork() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root.resolve("cluster"), 1, 2, 2, Map.of())) {
      cluster.startWithoutGateway();
      Path history = recordRun();
      assertThat(runOnCluster("check", "--history", history).getOutput()).contains("PASSED");
      checkInShards(history);
      checkDoctoredCopies(history);
      assertThat(runOnCluster("audit", "--history", history).getOutput())
          .contains("7 of 7 replicas answered");
      reportFork(cluster);
      assertViolates(
          runOnCluster("check", "--history", history, "--settle-seconds", 10), Promise.P6);
    }
  }

  private Path recordRun() {
    Path history = root.resolve("history.jsonl");
    runOnCluster(
            "bench",
            "--profile=port",
            "--rate=40",
            "--seconds=10",
            "--think-ms=10:50",
            "--timeout-ms=60000",
            "--history",
            history)
        .getOutput();
    return history;
  }

  private void checkInShards(Path history) throws IOException {
    for (int index = 0; index < 2; index++) {
      int coordinator = index;
      List<ObjectNode> lines = readLines(history);
      lines.removeIf(line -> line.path("coordinator").asInt(coordinator) != coordinator);
      runOnCluster(
              "check",
              "--history",
              writeLines(lines),
              "--coordinator",
              index,
              "--shard-index",
              index,
              "--shard-count=2",
              "--summary",
              root.resolve("summary-" + index),
              "--signature-interval=4")
          .getOutput();
    }
    assertThat(
            runOnCluster("check", "--merge", root.resolve("summary-0"), root.resolve("summary-1"))
                .getOutput())
        .contains("PASSED");

    Path summary = root.resolve("summary-0");
    Path absent = root.resolve("absent.jsonl");
    assertThat(
            runOnCluster("check", "--history", absent, "--shard-count=2", "--summary", summary)
                .exitCode())
        .isEqualTo(1);
    assertThat(summary).as("the earlier summary of a shard that has failed").doesNotExist();
  }

  private void checkDoctoredCopies(Path history) throws IOException {
    Predicate<JsonNode> isCommit =
        line -> line.path("outcome").asText().equals("COMMITTED") && line.has("branches");
    Predicate<JsonNode> isRead = line -> line.has("balance") && line.path("version").asLong() > 0;
    checkDoctoredCopy(
        history, Promise.P1, isCommit, line -> line.put("branch_id", "00".repeat(Digests.SIZE)));
    checkDoctoredCopy(history, Promise.P2, isCommit, line -> line.put("certificate", "CAE="));
    checkDoctoredCopy(
        history, Promise.P3, isRead, line -> line.put("balance", line.get("balance").asLong() + 1));
    checkDoctoredCopy(
        history,
        Promise.P4,
        isRead,
        line ->
            line.put("start_ns", 1L << 50)
                .put("end_ns", 1L << 51)
                .put("version", 0)
                .put("balance", 0)
                .putArray("leases"));
    checkDoctoredCopy(
        history,
        Promise.P5,
        isCommit,
        line -> line.put("outcome", "ABORTED").remove("certificate"));
  }

  private void checkDoctoredCopy(
      Path history, Promise promise, Predicate<JsonNode> selector, Consumer<ObjectNode> change)
      throws IOException {
    List<ObjectNode> lines = readLines(history);
    lines.stream().filter(selector).forEach(change);
    assertViolates(runOnCluster("check", "--history", writeLines(lines)), promise);
  }

  /** Certifies another first block with the group's keys, as 5 colluding replicas could. */
  private void reportFork(LocalCluster cluster) throws IOException {
    SigningGroup colluders = new SigningGroup(cluster.getDirectory(), 0);
    colluders.appendBlock(
        Result.newBuilder().setAcknowledged(Acknowledged.getDefaultInstance()).build());
    Path certificate =
        Files.writeString(
            root.resolve("rival.json"),
            CertificateJson.formatCertificate(colluders.createCertificate(1, 0)).toString());
    CommandResult audit = runOnCluster("audit", "--certificate", certificate);
    assertThat(audit.output()).contains("two certified receipts for sequence=1");
    assertThat(audit.exitCode()).isEqualTo(1);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                cluster.getStatus().stream()
                    .allMatch(
                        report ->
                            report
                                .status()
                                .filter(status -> status.getEvidenceCount() == 1)
                                .isPresent()));
    assertThat(runCommand("external", "status", "--directory", root.resolve("cluster")).output())
        .contains("\"is_forked\":true");
  }

  private CommandResult runOnCluster(Object... arguments) {
    return runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", root.resolve("cluster")))
            .toArray());
  }

  private static List<ObjectNode> readLines(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> (ObjectNode) Json.parseValue(line.getBytes(StandardCharsets.UTF_8)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Path writeLines(List<ObjectNode> lines) throws IOException {
    return Files.write(root.resolve("copy.jsonl"), lines.stream().map(JsonNode::toString).toList());
  }

  private static void assertViolates(CommandResult result, Promise promise) {
    assertThat(result.output() + result.errors()).contains(promise.getDescription() + ": VIOLATED");
    assertThat(result.exitCode()).isEqualTo(1);
  }
}
