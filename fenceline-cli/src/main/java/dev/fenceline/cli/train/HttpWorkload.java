package dev.fenceline.cli.train;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Launches and commits through a gateway, in a closed loop. */
final class HttpWorkload {
  private static final int DECISION_COUNT = 600;
  private static final int THREAD_COUNT = 40;

  private final URI decisionsUri;
  private final String token;

  HttpWorkload(ClusterDirectory directory, Principal gateway) throws IOException {
    ClusterConfig.Member member = directory.getConfig().getMember(gateway);
    decisionsUri = URI.create("http://%s:%d/v1/decisions/".formatted(member.host(), member.port()));
    token = Files.readString(directory.getGatewayTokenFile(gateway)).strip();
  }

  static byte[] createBranchesJson() {
    return Json.formatBytes(createBranches(SampleBranches.sampleZone(), "holder"));
  }

  void runDecisions() throws InterruptedException {
    List<Callable<JsonNode>> decisions =
        IntStream.range(0, DECISION_COUNT)
            .<Callable<JsonNode>>mapToObj(index -> () -> runDecision("http-" + index))
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<JsonNode>> results = threads.invokeAll(decisions);
      if (results.stream().allMatch(result -> result.state() == Future.State.FAILED)) {
        throw new IllegalStateException(
            "every decision through the gateway failed", results.getLast().exceptionNow());
      }
    }
  }

  private JsonNode runDecision(String name) throws IOException {
    String home = SampleBranches.sampleZone();
    ObjectNode request = createBranches(home, name).put("home", home).put("name", name);
    JsonNode launched = postJson("launch", request);
    request.remove("branches");
    request.putArray("branch_ids").addAll(launched.path("branches").findValues("branch_id"));
    return postJson("commit", request);
  }

  private static ObjectNode createBranches(String home, String holder) {
    ObjectNode request = Json.MAPPER.createObjectNode();
    ArrayNode branches = request.putArray("branches");
    for (Branch branch : new SampleBranches().createBranches(home, holder)) {
      branches.addObject().set("effects", EffectJson.formatEffects(branch.effects()));
    }
    return request;
  }

  private JsonNode postJson(String action, JsonNode body) throws IOException {
    URLConnection connection = decisionsUri.resolve(action).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setDoOutput(true);
    connection.getOutputStream().write(Json.formatBytes(body));
    try (InputStream response = connection.getInputStream()) {
      return Json.parseValue(response.readAllBytes());
    }
  }
}
