package dev.fenceline.gateway.api;

import static dev.fenceline.gateway.api.RequestJson.parseBoundedLong;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.internal.call.Permits;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.ResponseFormatter;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.json.JsonFields;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes that read one resource. */
public final class ResourceRoutes {
  private static final String RESOURCE_PATH = "/v1/resources/{terminal}/{zone}/{name}";
  private static final int DEFAULT_HISTORY_LIMIT = 100;

  /** A read holds a page of up to about 300 KiB while it waits for its quorum. */
  private static final int MAX_CONCURRENT_READS = 1024;

  private final FencelineClient client;
  private final Permits readPermits =
      new Permits("concurrent resource reads", MAX_CONCURRENT_READS);

  public ResourceRoutes(FencelineClient client) {
    this.client = client;
  }

  public void addRoutes(Router router) {
    router.addRoute("GET", RESOURCE_PATH, limitReads(this::readResource));
    router.addRoute("GET", RESOURCE_PATH + "/history", limitReads(this::readHistory));
    router.addRoute("GET", RESOURCE_PATH + "/free-windows", limitReads(this::findFreeWindows));
  }

  private Router.Handler limitReads(Router.Handler handler) {
    return request -> {
      int group = findGroup(client, getResource(request));
      readPermits.acquire(group);
      return CompletableFuture.completedFuture(request)
          .thenCompose(handler::handleRequest)
          .whenComplete((_, _) -> readPermits.release(group));
    };
  }

  private CompletableFuture<Response> readResource(Request request) {
    JsonFields query = request.parseQuery("limit").checkNames(List.of("from", "to", "limit"));
    int limit =
        (int) parseBoundedLong(query, "limit", Limits.MAX_PAGE_SIZE, 0, Limits.MAX_PAGE_SIZE);
    return request
        .trackCall(client.readResource(getResource(request), RequestJson.parseWindow(query), limit))
        .thenApply(state -> Response.ofJson(200, ResultJson.formatResource(state)));
  }

  private CompletableFuture<Response> readHistory(Request request) {
    JsonFields query =
        request.parseQuery("from_version", "limit").checkNames(List.of("from_version", "limit"));
    long fromVersion = parseBoundedLong(query, "from_version", 1, 1, Long.MAX_VALUE);
    int limit =
        (int) parseBoundedLong(query, "limit", DEFAULT_HISTORY_LIMIT, 1, Limits.MAX_PAGE_SIZE);
    return ResponseFormatter.formatAsync(
        request.trackCall(client.readHistory(getResource(request), fromVersion, limit)),
        ResultJson::formatHistory);
  }

  private CompletableFuture<Response> findFreeWindows(Request request) {
    JsonFields query =
        request
            .parseQuery("min_seconds", "limit")
            .checkNames(List.of("from", "to", "min_seconds", "limit"));
    TimeWindow window = RequestJson.parseBoundedWindow(query);
    Duration minimumLength = RequestJson.parseMinimumLength(query);
    int limit =
        (int)
            parseBoundedLong(
                query, "limit", FreeWindowPage.MAX_WINDOWS, 1, FreeWindowPage.MAX_WINDOWS);
    return request
        .trackCall(client.findFreeWindows(getResource(request), window, minimumLength, limit))
        .thenApply(page -> Response.ofJson(200, ResultJson.formatWindows(page)));
  }

  /** The client reports an invalid name, with its cause. */
  static int findGroup(FencelineClient client, String zoneOrResource) {
    try {
      return client.getConfig().getGroup(zoneOrResource);
    } catch (IllegalArgumentException exception) {
      return Permits.NO_GROUP;
    }
  }

  private static String getResource(Request request) {
    return request.getPathSegments(2, 5);
  }
}
