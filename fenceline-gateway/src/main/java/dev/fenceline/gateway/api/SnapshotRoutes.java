package dev.fenceline.gateway.api;

import static dev.fenceline.gateway.api.RequestJson.parseBoundedLong;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.internal.call.Permits;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.ResponseFormatter;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.http.Tokens.Access;
import dev.fenceline.protocol.json.JsonFields;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The routes that read many resources at one timestamp. See docs/queries.md. */
public final class SnapshotRoutes {
  /** A request holds up to {@link SnapshotPage#MAX_LEASES} leases, which is about 10 MiB. */
  private static final int MAX_CONCURRENT_QUERIES = 32;

  private static final List<String> COMMON_NAMES = List.of("from", "to", "limit", "page_token");

  private final FencelineClient client;
  private final Permits permits =
      new Permits("concurrent snapshot queries", MAX_CONCURRENT_QUERIES);

  public SnapshotRoutes(FencelineClient client) {
    this.client = client;
  }

  public void addRoutes(Router router) {
    router.addRoute(
        "GET", "/v1/resources", request -> listResources(parseQuery(request, "prefix")));
    router.addRoute(
        "POST",
        "/v1/resources/read",
        Access.READ,
        request -> listResources(parseBody(request, "resources")));
    router.addRoute(
        "GET",
        "/v1/free-windows",
        request -> findFreeWindows(parseQuery(request, "prefix", "min_seconds")));
    router.addRoute(
        "POST",
        "/v1/free-windows",
        Access.READ,
        request -> findFreeWindows(parseBody(request, "resources", "min_seconds")));
    router.addRoute(
        "GET", "/v1/leases", request -> listLeases(parseQuery(request, "prefix", "holder")));
  }

  /** A request's fields, and the resources that they select. */
  private record Parameters(Request request, JsonFields fields, ResourceSelection selection) {}

  private static Parameters parseQuery(Request request, String... otherNames) {
    JsonFields fields = checkNames(request.parseQuery("limit", "min_seconds"), otherNames);
    return new Parameters(
        request, fields, ResourceSelection.ofPrefix(fields.getText("prefix", "")));
  }

  private static Parameters parseBody(Request request, String... otherNames) {
    JsonFields fields = checkNames(request.parseBody(), otherNames);
    return new Parameters(
        request,
        fields,
        ResourceSelection.ofResources(fields.getList("resources", SnapshotRoutes::parseName)));
  }

  private static JsonFields checkNames(JsonFields fields, String... otherNames) {
    return fields.checkNames(Stream.concat(Stream.of(otherNames), COMMON_NAMES.stream()).toList());
  }

  private static String parseName(JsonNode value) {
    if (!value.isTextual()) {
      throw new IllegalArgumentException("a resource name must be a string");
    }
    return value.textValue();
  }

  private CompletableFuture<Response> listResources(Parameters parameters) {
    return runQuery(
        parameters, SnapshotQuery.ofResources(RequestJson.parseWindow(parameters.fields())));
  }

  private CompletableFuture<Response> findFreeWindows(Parameters parameters) {
    JsonFields fields = parameters.fields();
    return runQuery(
        parameters,
        SnapshotQuery.ofFreeWindows(
            RequestJson.parseBoundedWindow(fields), RequestJson.parseMinimumLength(fields)));
  }

  private CompletableFuture<Response> listLeases(Parameters parameters) {
    JsonFields fields = parameters.fields();
    return runQuery(
        parameters,
        SnapshotQuery.ofLeases(fields.getText("holder"), RequestJson.parseWindow(fields)));
  }

  private <T> CompletableFuture<Response> runQuery(Parameters parameters, SnapshotQuery<T> query) {
    JsonFields fields = parameters.fields();
    var page =
        new PageRequest(
            (int)
                parseBoundedLong(fields, "limit", PageRequest.MAX_LIMIT, 1, PageRequest.MAX_LIMIT),
            Optional.of(fields.getText("page_token", "")).filter(token -> !token.isEmpty()));
    parameters.request().setTimeout(ClientOptions.DEFAULTS.timeout());
    int group = findFirstGroup(parameters.selection());
    permits.acquire(group);
    return ResponseFormatter.formatAsync(
            CompletableFuture.completedFuture(page)
                .thenCompose(
                    _ ->
                        query.readPage(
                            client,
                            parameters.selection(),
                            page,
                            call -> {
                              var _ = parameters.request().trackCall(call);
                            })),
            query::formatResult)
        .whenComplete((_, _) -> permits.release(group));
  }

  /** The queries of one terminal or zone take only a share of the permits during its outage. */
  private int findFirstGroup(ResourceSelection selection) {
    return ResourceRoutes.findGroup(
        client,
        switch (selection) {
          case ResourceSelection.Prefix(String prefix) -> prefix + "/";
          case ResourceSelection.Resources(List<String> resources) -> resources.getFirst();
        });
  }
}
