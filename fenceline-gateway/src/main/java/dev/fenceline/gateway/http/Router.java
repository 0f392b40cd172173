package dev.fenceline.gateway.http;

import dev.fenceline.gateway.credentials.PeriodicTasks;
import dev.fenceline.gateway.http.Tokens.Access;
import dev.fenceline.gateway.http.Tokens.Token;
import dev.fenceline.protocol.Names;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authenticates a request and passes it to its handler. */
public final class Router {
  /** Runs on the event loop, so it must not block. A failure becomes a {@link Problem}. */
  public interface Handler {
    CompletableFuture<? extends Response> handleRequest(Request request);
  }

  /** {@code access} is null for a public route. */
  private record Route(
      String method, String template, Pattern path, @Nullable Access access, Handler handler) {}

  /** A request and its handler, which is a refusal unless the request is authorized and routed. */
  record Call(Request request, String routeLabel, Handler handler, boolean needsBody) {}

  private static final String SCHEME = "Bearer ";

  private final Supplier<Tokens> tokens;
  private final ProxyRouting proxyRouting;
  private final Counter tokenRequests;
  private final Histogram durations;
  private final List<Route> routes = new ArrayList<>();

  private volatile boolean isDraining;
  private volatile @Nullable Problem stopCause;

  public Router(
      Supplier<Tokens> tokens, IntSupplier unreachableGroupCount, PrometheusRegistry registry) {
    proxyRouting = new ProxyRouting(unreachableGroupCount);
    this.tokens = tokens;
    tokenRequests =
        Counter.builder()
            .name("fenceline_gateway_token_requests")
            .help("Authenticated requests, by the name of their token.")
            .labelNames("token")
            .withoutExemplars()
            .register(registry);
    durations =
        Histogram.builder()
            .name("fenceline_gateway_request_duration_seconds")
            .help("The time until the response head, by route and HTTP status.")
            .labelNames("route", "status")
            .classicOnly()
            .withoutExemplars()
            .register(registry);
  }

  /** Adds a route that needs read access if it is a GET, and otherwise write access. */
  public void addRoute(String method, String template, Handler handler) {
    addRoute(method, template, method.equals("GET") ? Access.READ : Access.WRITE, handler);
  }

  /** In {@code template}, {@code {name}} matches one segment. */
  public void addRoute(String method, String template, Access access, Handler handler) {
    Handler routed =
        request -> {
          proxyRouting.checkGateway(request);
          return handler.handleRequest(request);
        };
    routes.add(
        new Route(
            method,
            template,
            compileTemplate(template),
            access,
            access == Access.METRICS ? handler : routed));
  }

  /** Exports zero counts for a route's failures. Prometheus ignores a series' first value. */
  public void initializeFailureSeries(String template) {
    for (String status : List.of("429", "500", "502", "503", "504", "507")) {
      durations.initLabelValues(template, status);
    }
  }

  /** Adds a GET route that needs no token. It must reveal nothing about the cluster. */
  public void addPublicRoute(String template, Handler handler) {
    routes.add(new Route("GET", template, compileTemplate(template), null, handler));
  }

  /** From now on, each response ends its connection. Requests still run. */
  public void markDraining() {
    isDraining = true;
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** From now on, no request starts, and {@code CLOSED} means that the request can be repeated. */
  public void markStopping(Problem cause) {
    stopCause = cause;
  }

  /** Returns each route as its method, a space and its template. */
  public List<String> listRoutes() {
    return routes.stream().map(route -> route.method() + " " + route.template()).toList();
  }

  /** Selects the handler from the request's head alone. A GET route also serves HEAD. */
  Call routeRequest(Request request) {
    String method = request.getMethod().equals("HEAD") ? "GET" : request.getMethod();
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      if (route.path().matcher(request.getRawPath()).matches()) {
        if (route.method().equals(method)) {
          var call = new Call(request, route.template(), route.handler(), !method.equals("GET"));
          Access access = route.access();
          return access == null ? call : authorizeCall(call, access);
        }
        allowedMethods.add(route.method().equals("GET") ? "GET, HEAD" : route.method());
      }
    }
    // The label is fixed, so that a caller cannot create series.
    return authorizeCall(
        new Call(request, "unmatched", _ -> refuseRoute(request, allowedMethods), false),
        Access.METRICS);
  }

  /** Returns a future that does not fail. */
  CompletableFuture<Response> runCall(Call call) {
    long startNanos = System.nanoTime();
    String routeLabel = call.routeLabel();
    CompletableFuture<? extends Response> future;
    try {
      Problem cause = stopCause;
      future =
          cause != null
              ? CompletableFuture.failedFuture(cause)
              : call.handler().handleRequest(call.request());
    } catch (RuntimeException exception) {
      future = CompletableFuture.failedFuture(exception);
    }
    return future.handle(
        (result, failure) -> {
          Response response = failure == null ? result : formatFailure(failure, call.request());
          int status = response instanceof Response.Complete complete ? complete.status() : 200;
          durations
              .labelValues(routeLabel, Integer.toString(status))
              .observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
          return response instanceof Response.Events events
              ? superviseStream(events, call.request())
              : response;
        });
  }

  private Response formatFailure(Throwable failure, Request request) {
    if (failure instanceof ProxyRouting.Redirect redirect) {
      return redirect.toResponse();
    }
    Problem problem = Problem.fromFailure(failure);
    Problem cause = stopCause;
    return (cause != null && problem.getCode().equals("CLOSED") ? cause : problem)
        .toResponse(request.isRepeated());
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

  private Call authorizeCall(Call call, Access requiredAccess) {
    Token token = findToken(call.request());
    if (token == null) {
      return new Call(call.request(), call.routeLabel(), _ -> refuseToken(), false);
    }
    tokenRequests.labelValues(token.name()).inc();
    call.request().tokenName = token.name();
    return token.access().compareTo(requiredAccess) >= 0
        ? call
        : new Call(
            call.request(), call.routeLabel(), _ -> refuseAccess(token, requiredAccess), false);
  }

  private @Nullable Token findToken(Request request) {
    String header = request.getHeader("Authorization");
    return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? tokens.get().findToken(header.substring(SCHEME.length()).strip())
        : null;
  }

  /**
   * Closes the stream within 1 s once the token of {@code request} loses its read access, or its
   * proxy should route it again.
   */
  private Response.Events superviseStream(Response.Events events, Request request) {
    if (isPublic(request)) {
      return events;
    }
    return new Response.Events(
        events.eventLoop(),
        stream -> {
          BooleanSupplier isMisrouted = proxyRouting.createStreamCheck(request);
          Runnable checkStream =
              () -> {
                Token token = findToken(request);
                if (token == null
                    || token.access() == Access.METRICS
                    || isMisrouted.getAsBoolean()) {
                  stream.abortConnection();
                }
              };
          Future<?> check =
              PeriodicTasks.scheduleTask(events.eventLoop(), Duration.ofSeconds(1), checkStream);
          stream.addCloseListener(() -> check.cancel(false));
          events.producer().accept(stream);
        });
  }

  private boolean isPublic(Request request) {
    return routes.stream()
        .anyMatch(
            route ->
                route.access() == null && route.path().matcher(request.getRawPath()).matches());
  }

  private static CompletableFuture<Response> refuseAccess(Token token, Access requiredAccess) {
    return CompletableFuture.failedFuture(
        new Problem(
            403,
            "PERMISSION_DENIED",
            "the token %s has access=%s, and this route needs access=%s"
                .formatted(
                    token,
                    token.access().name().toLowerCase(Locale.ROOT),
                    requiredAccess.name().toLowerCase(Locale.ROOT))));
  }

  private static CompletableFuture<Response> refuseToken() {
    return CompletableFuture.failedFuture(
        new Problem(
            401,
            "UNAUTHENTICATED",
            "send the header `Authorization: Bearer TOKEN` with one of the gateway's tokens"));
  }

  private static Pattern compileTemplate(String template) {
    return Pattern.compile(Pattern.quote(template).replaceAll("\\{\\w+}", "\\\\E[^/]+\\\\Q"));
  }
}
