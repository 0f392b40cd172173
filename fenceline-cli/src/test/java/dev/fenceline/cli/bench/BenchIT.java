package dev.fenceline.cli.bench;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class BenchIT {
  private static final String TRACE = "../examples/traces/berth-calls.jsonl";
  private static final String COLD_BURST =
      "benchmark --groups 2 --coordinators 4 --profile port --rate 4000 --seconds 1"
          + " --warmup-seconds 0 --multi-group-share 1 --think-ms 0:0 --report ROOT/report.json";

  @TempDir Path root;

  @Test
  void benchmarkSurvivesTheLossOfEveryReplica() throws IOException {
    runSuccessfully(
        "benchmark --profile port --rate 30 --seconds 45 --think-ms 0:500 --timeout-ms 60000"
            + " --fault kill_all --fault-at 5 --repair-after 0 --report ROOT/report.json"
            + " --window before=0:5 --window outage=6:10 --window after=35:45");
    JsonNode report = readReport("report.json");
    assertThat(report.path("is_check_passed").asBoolean()).isTrue();
    assertThat(report.path("faults")).hasSize(1);
    // Without a quorum a client may refuse new decisions, but each one that it admits must end.
    assertThat(report.path("unknown").asInt(-1)).isZero();
    assertThat(report.path("error_counts").fieldNames())
        .toIterable()
        .allMatch(error -> error.endsWith("RESOURCE_EXHAUSTED"));
    assertThat(report.path("infeasible").asInt()).isLessThan(report.path("committed").asInt() / 20);
    assertThat(report.at("/windows/outage/committed").asInt()).isPositive();
    double admittedCount = report.path("decision_count").asInt() - report.path("refused").asInt();
    assertThat(report.path("committed").asInt() / admittedCount).isGreaterThan(0.95);
    // With a quorum it refuses none, either before the fault or after the restart.
    assertThat(report.at("/windows/before/refused").asInt(-1)).isZero();
    assertThat(report.at("/windows/after/refused").asInt(-1)).isZero();
    assertThat(report.at("/windows/after/commit_share").asDouble()).isGreaterThan(0.95);
    assertThat(report.at("/cluster/replica/cpu_us_per_commit").isMissingNode()).isFalse();
  }

  @Test
  void replaysATraceAndMergesADistributedRun() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root.resolve("cluster"), 1, 2, 2, Map.of())) {
      cluster.startWithoutGateway();
      // The distributed run comes first, so that the trace's timing meets compiled code.
      runTwoShares();
      runSuccessfully(
          "bench merge --directory ROOT/cluster --window all=0:60 --report ROOT/merged ROOT/r0 ROOT/r1");
      JsonNode merged = readReport("merged");
      assertThat(merged.path("decision_count")).isEqualTo(merged.at("/reference/decision_count"));
      assertThat(merged.at("/delivery_latency_ms/p50").isNumber()).isTrue();
      assertThat(merged.at("/hot/committed").asLong()).isPositive();
      assertThat(merged.at("/windows/all/not_hot_delivery_latency_ms/count").asLong())
          .isPositive()
          .isLessThan(merged.at("/windows/all/delivery_latency_ms/count").asLong());
      runSuccessfully("check --directory ROOT/cluster --history ROOT/h0.gz --history ROOT/h1.gz");

      runSuccessfully(
          "bench --directory ROOT/cluster --report ROOT/r --history ROOT/h --trace " + TRACE);
      JsonNode report = readReport("r");
      assertThat(report.path("decision_count").asInt()).isEqualTo(8);
      for (String field :
          List.of("committed", "infeasible", "aborted", "abandoned", "winning_rank_histogram")) {
        assertThat(report.path(field)).as(field).isEqualTo(report.path("reference").path(field));
      }
      runSuccessfully("check --directory ROOT/cluster --history ROOT/h");
    }
  }

  /** It runs on 2 CPUs, so that a larger host gives the same result. */
  @Test
  @ExpectedToFail(
      value = "Cold JVMs are too slow for the burst",
      withExceptions = AssertionError.class)
  void commitsACrossGroupBurstInAColdCluster() throws IOException, InterruptedException {
    String commandLine =
        "taskset %s ../bin/fenceline %s --no-check".formatted(selectCpuMask(2), COLD_BURST);
    var builder = new ProcessBuilder(splitWords(commandLine)).inheritIO();
    builder.environment().put("FENCELINE_NO_BUILD", "1");
    int exitCode = builder.start().waitFor();
    if (exitCode != 0) {
      throw new IllegalStateException("the benchmark has exitCode=" + exitCode);
    }
    JsonNode report = readReport("report.json");
    assertThat(report.required("refused").asInt() + report.required("unknown").asInt()).isZero();
  }

  /** How many decisions it refuses depends on the host's speed, but none may hang or be wrong. */
  @Test
  void answersEveryDecisionOfACrossGroupBurstInAColdCluster() throws IOException {
    runSuccessfully(COLD_BURST + " --timeout-ms 180000");
    JsonNode report = readReport("report.json");
    assertThat(report.required("unknown").asInt()).isZero();
    assertThat(report.required("committed").asInt()).isPositive();
    assertThat(report.required("is_check_passed").asBoolean()).isTrue();
  }

  /** Returns the hexadecimal mask of the last {@code cpuCount} CPUs that this process may use. */
  private static String selectCpuMask(int cpuCount) throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    var mask =
        new BigInteger(
            status.replaceAll("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1").replace(",", ""), 16);
    while (mask.bitCount() > cpuCount) {
      mask = mask.clearBit(mask.getLowestSetBit());
    }
    return mask.toString(16);
  }

  private void runTwoShares() {
    String share =
        "bench --directory ROOT/cluster --profile hot-berth --hot-berth-rate 50 --rate 30 --seconds 5"
            + " --warmup-seconds 3 --run-id run1 --compact-history --start-at "
            + (Instant.now().getEpochSecond() + 5)
            + " --coordinator INDEX --history ROOT/hINDEX.gz --report ROOT/rINDEX";
    CompletableFuture<Void> second =
        CompletableFuture.runAsync(() -> runSuccessfully(share.replace("INDEX", "1")));
    runSuccessfully(share.replace("INDEX", "0"));
    second.join();
  }

  private void runSuccessfully(String commandLine) {
    CommandResult result = runCommand(splitWords(commandLine).toArray());
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  private List<String> splitWords(String commandLine) {
    return Arrays.stream(commandLine.split(" ", -1))
        .map(word -> word.replace("ROOT", root.toString()))
        .toList();
  }

  private JsonNode readReport(String name) throws IOException {
    return Json.parseValue(Files.readAllBytes(root.resolve(name)));
  }
}
