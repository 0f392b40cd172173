package dev.fenceline.gateway.http;

import dev.fenceline.protocol.Names;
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
  private final List<Route> routes = new ArrayList<>();

  public Router(String token) {
    this.token = token.getBytes(StandardCharsets.UTF_8);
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

  CompletableFuture<? extends Response> routeRequest(Request request) {
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      if (route.path().matcher(request.getRawPath()).matches()) {
        if (route.method().equals(request.getMethod())) {
          if (!route.isPublic()) {
            checkToken(request);
          }
          return route.handler().handleRequest(request);
        }
        allowedMethods.add(route.method());
      }
    }
    checkToken(request);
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
