package dev.fenceline.gateway.api;

import static dev.fenceline.gateway.api.RequestJson.parseBoundedLong;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.JsonFields;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes under {@code /v1/resources}. */
public final class ResourceRoutes {
  private static final String RESOURCE_PATH = "/v1/resources/{terminal}/{zone}/{name}";
  private static final int DEFAULT_HISTORY_LIMIT = 100;

  private final FencelineClient client;

  public ResourceRoutes(FencelineClient client) {
    this.client = client;
  }

  public void addRoutes(Router router) {
    router.addRoute("GET", RESOURCE_PATH, this::readResource);
    router.addRoute("GET", RESOURCE_PATH + "/history", this::readHistory);
    router.addRoute("GET", RESOURCE_PATH + "/free-windows", this::findFreeWindows);
  }

  private CompletableFuture<Response> readResource(Request request) {
    JsonFields query =
        request.parseQuery("from", "to", "limit").checkNames(List.of("from", "to", "limit"));
    int limit =
        (int) parseBoundedLong(query, "limit", Limits.MAX_PAGE_SIZE, 0, Limits.MAX_PAGE_SIZE);
    return client
        .readResource(getResource(request), RequestJson.parseWindow(query), limit)
        .thenApply(state -> Response.ofJson(200, ResultJson.formatResource(state)));
  }

  private CompletableFuture<Response> readHistory(Request request) {
    JsonFields query =
        request.parseQuery("from_version", "limit").checkNames(List.of("from_version", "limit"));
    long fromVersion = parseBoundedLong(query, "from_version", 1, 1, Long.MAX_VALUE);
    int limit =
        (int) parseBoundedLong(query, "limit", DEFAULT_HISTORY_LIMIT, 1, Limits.MAX_PAGE_SIZE);
    return client
        .readHistory(getResource(request), fromVersion, limit)
        .thenApply(page -> Response.ofJson(200, ResultJson.formatHistory(page)));
  }

  private CompletableFuture<Response> findFreeWindows(Request request) {
    JsonFields query =
        request
            .parseQuery("from", "to", "min_seconds")
            .checkNames(List.of("from", "to", "min_seconds"));
    var window =
        new TimeWindow(
            EffectJson.parseIsoTime(query, "from"), EffectJson.parseIsoTime(query, "to"));
    Duration minimumLength =
        Duration.ofSeconds(parseBoundedLong(query, "min_seconds", 1, 1, Long.MAX_VALUE));
    String resource = getResource(request);
    return client
        .findFreeWindows(resource, window, minimumLength)
        .thenApply(windows -> Response.ofJson(200, ResultJson.formatWindows(resource, windows)));
  }

  private static String getResource(Request request) {
    return request.getPathSegments(2, 5);
  }
}
