package dev.fenceline.gateway.http;

import dev.fenceline.protocol.Names;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Authenticates a request and passes it to its handler. */
public final class Router {
  /** Runs on the event loop, so it must not block. A failure becomes a {@link Problem}. */
  public interface Handler {
    CompletableFuture<? extends Response> handleRequest(Request request);
  }

  private record Route(
      String method, String template, Pattern path, boolean isPublic, Handler handler) {}

  private static final String SCHEME = "Bearer ";

  private final byte[] token;
  private final Histogram durations;
  private final List<Route> routes = new ArrayList<>();

  public Router(String token, PrometheusRegistry registry) {
    this.token = token.getBytes(StandardCharsets.UTF_8);
    durations =
        Histogram.builder()
            .name("fenceline_gateway_request_duration_seconds")
            .help("The time until the response head, by route and HTTP status.")
            .labelNames("route", "status")
            .classicOnly()
            .withoutExemplars()
            .register(registry);
  }

  /** Adds a route that needs the token. In {@code template}, {@code {name}} matches one segment. */
  public void addRoute(String method, String template, Handler handler) {
    routes.add(new Route(method, template, compileTemplate(template), false, handler));
  }

  /** Adds a GET route that needs no token. It must reveal nothing about the cluster. */
  public void addPublicRoute(String template, Handler handler) {
    routes.add(new Route("GET", template, compileTemplate(template), true, handler));
  }

  /** Returns each route as its method, a space and its template. */
  public List<String> listRoutes() {
    return routes.stream().map(route -> route.method() + " " + route.template()).toList();
  }

  /** Returns a future that does not fail. */
  CompletableFuture<Response> routeRequest(Request request) {
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      if (route.path().matcher(request.getRawPath()).matches()) {
        if (route.method().equals(request.getMethod())) {
          return runHandler(route.template(), route.isPublic(), route.handler(), request);
        }
        allowedMethods.add(route.method());
      }
    }
    // The label is fixed, so that a caller cannot create series.
    return runHandler("unmatched", false, _ -> refuseRoute(request, allowedMethods), request);
  }

  private CompletableFuture<Response> runHandler(
      String routeLabel, boolean isPublic, Handler handler, Request request) {
    long startNanos = System.nanoTime();
    CompletableFuture<? extends Response> future;
    try {
      if (!isPublic) {
        checkToken(request);
      }
      future = handler.handleRequest(request);
    } catch (RuntimeException exception) {
      future = CompletableFuture.failedFuture(exception);
    }
    return future.handle(
        (result, failure) -> {
          Response response = failure == null ? result : Problem.fromFailure(failure).toResponse();
          int status = response instanceof Response.Complete complete ? complete.status() : 200;
          durations
              .labelValues(routeLabel, Integer.toString(status))
              .observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
          return response;
        });
  }

  private static CompletableFuture<Response> refuseRoute(
      Request request, List<String> allowedMethods) {
    if (allowedMethods.isEmpty()) {
      throw new Problem(
          404,
          "NOT_FOUND",
          "no route has the path " + Names.quote(request.getRawPath()) + "; see /openapi.json");
    }
    String allowed = String.join(", ", allowedMethods);
    return CompletableFuture.completedFuture(
        new Problem(405, "METHOD_NOT_ALLOWED", "this path accepts " + allowed)
            .toResponse()
            .withHeader("Allow", allowed));
  }

  private void checkToken(Request request) {
    String header = request.getHeader("Authorization");
    if (header == null
        || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        || !MessageDigest.isEqual(
            header.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8), token)) {
      throw new Problem(
          401,
          "UNAUTHENTICATED",
          "send the header `Authorization: Bearer TOKEN` with the gateway's token");
    }
  }

  private static Pattern compileTemplate(String template) {
    return Pattern.compile(Pattern.quote(template).replaceAll("\\{\\w+}", "\\\\E[^/]+\\\\Q"));
  }
}
