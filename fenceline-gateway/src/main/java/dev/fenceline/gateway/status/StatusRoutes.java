package dev.fenceline.gateway.status;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Explanation;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.query.Explainer;
import dev.fenceline.gateway.api.RequestJson;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.runtime.Environment;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The read-only status page. Its files are public, and its data needs the gateway's token. */
public final class StatusRoutes implements AutoCloseable {
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

  private final FencelineClient client;
  private final BranchLog branchLog;
  private final Function<DecisionId, List<BranchId>> liveBranchLister;
  private final StatusPoller poller;

  public StatusRoutes(
      ClusterDirectory directory,
      Environment environment,
      FencelineClient client,
      BranchLog branchLog,
      Function<DecisionId, List<BranchId>> liveBranchLister) {
    this.liveBranchLister = liveBranchLister;
    this.client = client;
    this.branchLog = branchLog;
    this.poller = new StatusPoller(directory, environment);
  }

  public void addRoutes(Router router) throws IOException {
    addFile(router, "/", "index.html", "text/html");
    addFile(router, "/status", "index.html", "text/html");
    router.addPublicRoute(
        "/status/",
        _ ->
            CompletableFuture.completedFuture(
                Response.ofBytes(308, "text/plain", new byte[0])
                    .withHeader("Location", "../status")));
    addFile(router, "/status/style.css", "style.css", "text/css");
    for (String script : List.of("main.js", "elements.js", "cluster.js", "decision.js")) {
      addFile(router, "/status/" + script, script, "text/javascript");
    }
    router.addRoute("GET", "/v1/status", _ -> readStatus());
    router.addRoute("GET", "/v1/status/decision", this::readDecision);
  }

  @Override
  public void close() {
    poller.close();
  }

  private CompletableFuture<Response> readStatus() {
    return poller
        .readStatus()
        .thenApply(
            status -> {
              ObjectNode json = Json.MAPPER.createObjectNode().setAll(status);
              json.putArray("recent_decisions").addAll(branchLog.formatRecentDecisions());
              return Response.ofJson(200, json);
            });
  }

  private CompletableFuture<Response> readDecision(Request request) {
    DecisionId id = RequestJson.parseDecisionId(client, request.parseQuery());
    request.setTimeout(ClientOptions.DEFAULTS.timeout());
    return request
        .trackCall(client.explainDecision(id))
        .thenCompose(
            explanation ->
                readIsCompensated(request, explanation)
                    .thenApply(isCompensated -> formatDecision(id, explanation, isCompensated)));
  }

  /** The result is empty if the home group does not answer. */
  private CompletableFuture<Optional<Boolean>> readIsCompensated(
      Request request, Explanation explanation) {
    if (!(explanation.outcome().orElse(null) instanceof Outcome.Committed committed)) {
      return CompletableFuture.completedFuture(Optional.of(false));
    }
    DecisionId original = committed.decision();
    return CompletableFuture.completedFuture(original.withDate(original.date()).toCompensationId())
        .thenCompose(id -> request.trackCall(client.lookUpDecision(id)))
        .thenApply(
            lookup -> Optional.of(lookup.outcome().orElse(null) instanceof Outcome.Committed))
        .exceptionally(_ -> Optional.empty());
  }

  private Response formatDecision(
      DecisionId id, Explanation explanation, Optional<Boolean> isCompensated) {
    return Response.ofJson(
        explanation.isUnknown() ? 504 : 200,
        ResultJson.formatExplanation(explanation)
            .put("is_final", Explainer.isFinal(explanation) && isCompensated.isPresent())
            .put("is_absent", Explainer.isAbsent(explanation))
            .put("is_compensated", isCompensated.orElse(null))
            .set("runs", branchLog.formatRuns(id, liveBranchLister.apply(id))));
  }

  private static void addFile(Router router, String path, String name, String mediaType)
      throws IOException {
    try (InputStream input =
        Objects.requireNonNull(StatusRoutes.class.getResourceAsStream(name), name)) {
      byte[] content = input.readAllBytes();
      router.addPublicRoute(
          path,
          _ ->
              CompletableFuture.completedFuture(
                  Response.ofBytes(200, mediaType + "; charset=utf-8", content)
                      .withHeader("Content-Security-Policy", SECURITY_POLICY)));
    }
  }
}
