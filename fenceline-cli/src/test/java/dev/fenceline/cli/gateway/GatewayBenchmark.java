package dev.fenceline.cli.gateway;

import static dev.fenceline.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Measures what the gateway adds to commit latency. The same open-loop load goes alternately
 * through the Java client and through HTTP. Arguments: the directory of a running cluster,
 * decisions per second, seconds per run and the number of pairs of runs. A failure counts as one
 * hour.
 */
final class GatewayBenchmark {
  private static final int BRANCH_COUNT = 4;
  private static final int EFFECTS_PER_BRANCH = 15;
  private static final long FAILURE_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long THINK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Launches a decision, and returns the call that commits it and tells whether it committed. */
  private interface Planner {
    Callable<Boolean> launchDecision(DecisionId id, List<Branch> branches) throws Exception;
  }

  private GatewayBenchmark() {}

  static void main(String[] arguments) throws Exception {
    System.setProperty("http.maxConnections", "1000");
    Path root = Path.of(arguments[0]);
    GatewayCaller gateway =
        GatewayCaller.fromStatus(
            runCommand("cluster", "status", "--directory", root, "--json").parseOutput());
    int rate = Integer.parseInt(arguments[1]);
    int decisionCount = rate * Integer.parseInt(arguments[2]);
    try (FencelineClient client = FencelineClient.open(root, 0)) {
      for (int warmUpRate : new int[] {rate / 8, rate / 3, rate}) {
        runLoad(
            client,
            warmUpRate,
            10 * warmUpRate,
            (id, branches) -> launchWithGateway(gateway, id, branches));
        runLoad(
            client,
            warmUpRate,
            10 * warmUpRate,
            (id, branches) -> launchWithClient(client, id, branches));
      }
      for (int pair = 0; pair < Integer.parseInt(arguments[3]); pair++) {
        printLatencies(
            "client",
            runLoad(
                client,
                rate,
                decisionCount,
                (id, branches) -> launchWithClient(client, id, branches)));
        printLatencies(
            "gateway",
            runLoad(
                client,
                rate,
                decisionCount,
                (id, branches) -> launchWithGateway(gateway, id, branches)));
      }
    }
  }

  private static Callable<Boolean> launchWithClient(
      FencelineClient client, DecisionId id, List<Branch> branches) {
    Decision decision = client.launch(id, branches);
    decision.awaitSpeculations().join();
    return () -> decision.commit().join() instanceof Outcome.Committed;
  }

  private static Callable<Boolean> launchWithGateway(
      GatewayCaller gateway, DecisionId id, List<Branch> branches) throws Exception {
    ObjectNode commit =
        Json.MAPPER
            .createObjectNode()
            .put("home", id.home())
            .put("date", id.date())
            .put("name", id.name());
    ObjectNode launch = commit.deepCopy();
    branches.forEach(
        branch ->
            launch
                .withArrayProperty("branches")
                .addObject()
                .set("effects", EffectJson.formatEffects(branch.effects())));
    ArrayNode branchIds = commit.putArray("branch_ids");
    for (JsonNode branch : gateway.postJson("/v1/decisions/launch", launch, 200).get("branches")) {
      branchIds.add(branch.get("branch_id"));
    }
    return () ->
        gateway
            .postJson("/v1/decisions/commit", commit, 200)
            .get("outcome")
            .asText()
            .equals("COMMITTED");
  }

  private static Histogram runLoad(
      FencelineClient client, int rate, int decisionCount, Planner planner) throws Exception {
    long startNanos = System.nanoTime();
    List<Future<Long>> latencies = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < decisionCount; index++) {
        long launchNanos = startNanos + index * 1_000_000_000L / rate;
        DecisionId id = client.createDecisionId("T01/quay-" + index % 8, startNanos + "-" + index);
        List<Branch> branches = createBranches(id, index);
        sleepUntil(launchNanos);
        latencies.add(
            executor.submit(
                () -> {
                  Callable<Boolean> commit = planner.launchDecision(id, branches);
                  sleepUntil(launchNanos + THINK_NANOS);
                  if (!commit.call()) {
                    throw new IllegalStateException(id + " did not commit");
                  }
                  return System.nanoTime() - launchNanos - THINK_NANOS;
                }));
      }
    }
    var histogram = new Histogram(3);
    for (Future<Long> latency : latencies) {
      histogram.recordValue(
          latency.state() == Future.State.SUCCESS ? latency.resultNow() : FAILURE_NANOS);
    }
    return histogram;
  }

  /** Every second decision has effects in a second zone. */
  private static List<Branch> createBranches(DecisionId id, int index) {
    List<Branch> branches = new ArrayList<>();
    for (int branch = 0; branch < BRANCH_COUNT; branch++) {
      List<Effect> effects = new ArrayList<>();
      for (int effect = 0; effect < EFFECTS_PER_BRANCH; effect++) {
        String zone = index % 2 == 0 && effect % 3 == 0 ? "T01/quay-" + (index + 1) % 8 : id.home();
        effects.add(
            new Effect.PostLedgerLine(
                zone + "/account-" + (index + effect) % 100,
                branch + 1,
                Effect.PostLedgerLine.NO_MINIMUM,
                id.name()));
      }
      branches.add(new Branch(effects));
    }
    return branches;
  }

  private static void sleepUntil(long deadlineNanos) {
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  private static void printLatencies(String name, Histogram nanos) {
    System.out.printf(
        "%-8s decisions=%d p50=%.2f ms p90=%.2f ms p99=%.2f ms%n",
        name,
        nanos.getTotalCount(),
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(90) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6);
  }
}
