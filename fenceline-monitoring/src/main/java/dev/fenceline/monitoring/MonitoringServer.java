package dev.fenceline.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fenceline.protocol.Limits;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves /metrics, /livez and /readyz. Each request reads one status, of type {@code S}. */
public final class MonitoringServer<S> implements AutoCloseable {
  private static final long STATUS_TIMEOUT_SECONDS = 5;
  private static final int MAX_QUEUED_SCRAPES = 512;
  private static final String TOKEN_HINT =
      "another host must send the token of this process's " + MetricsAccess.TOKEN_FILE_VARIABLE;

  /** {@code /-/healthy} is the name that Prometheus's own servers give to {@code /livez}. */
  private static final Set<String> PROBE_PATHS = Set.of("/livez", "/-/healthy", "/readyz");

  /** Interprets the status of one kind of process. */
  public interface Reporter<S> {
    /** {@code status} is null if the process did not answer in time. */
    MetricSnapshots collectMetrics(@Nullable S status);

    /** Returns why the process cannot do its job, or null if it is ready. */
    @Nullable String describeUnreadiness(S status);
  }

  private final Supplier<CompletableFuture<S>> statusSource;
  private final Reporter<S> reporter;
  private final HttpServer http;
  private final MetricsAccess access;

  /** A reporter may block on a disk, which on a virtual thread would hold a shared carrier. */
  private final ExecutorService collector =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_SCRAPES),
          Thread.ofPlatform().name("metrics").daemon().factory());

  private MonitoringServer(
      HttpServer http,
      MetricsAccess access,
      Supplier<CompletableFuture<S>> statusSource,
      Reporter<S> reporter) {
    this.http = http;
    this.access = access;
    this.statusSource = statusSource;
    this.reporter = reporter;
  }

  public static <S> MonitoringServer<S> start(
      InetSocketAddress address,
      MetricsAccess access,
      Supplier<CompletableFuture<S>> statusSource,
      Reporter<S> reporter)
      throws IOException {
    HttpServer http;
    try {
      http = HttpServer.create(address, Limits.METRICS_BACKLOG);
    } catch (IOException exception) {
      throw new IOException(
          "cannot serve metrics on " + address + ": " + exception.getMessage(), exception);
    }
    var server = new MonitoringServer<>(http, access, statusSource, reporter);
    PrometheusRegistry registry = new PrometheusRegistry();
    registry.register((MultiCollector) server::collectMetrics);
    http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    var metrics = new MetricsHandler(registry);
    http.createContext(
        "/metrics",
        exchange -> {
          if (access.isAuthorized(exchange)) {
            metrics.handle(exchange);
          } else {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            sendText(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, TOKEN_HINT);
          }
        });
    http.createContext("/", server::answerProbe);
    http.start();
    return server;
  }

  @Override
  public void close() {
    http.stop(0);
    collector.shutdown();
  }

  private MetricSnapshots collectMetrics() {
    S status = awaitStatus();
    return CompletableFuture.supplyAsync(() -> reporter.collectMetrics(status), collector)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Returns null if the process does not answer in time. */
  private @Nullable S awaitStatus() {
    return statusSource
        .get()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join()
        .orElse(null);
  }

  private void answerProbe(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (!PROBE_PATHS.contains(String.valueOf(path))) {
      sendText(exchange, HttpURLConnection.HTTP_NOT_FOUND, "expected /metrics, /livez or /readyz");
      return;
    }
    S status = awaitStatus();
    String cause = null;
    if (status == null) {
      cause = "the process has not reported its status within " + STATUS_TIMEOUT_SECONDS + " s";
    } else if (path.equals("/readyz")) {
      cause = reporter.describeUnreadiness(status);
    }
    if (cause == null) {
      sendText(exchange, HttpURLConnection.HTTP_OK, "ok");
    } else {
      sendText(
          exchange,
          HttpURLConnection.HTTP_UNAVAILABLE,
          access.isAuthorized(exchange) ? cause : "for the cause, " + TOKEN_HINT);
    }
  }

  private static void sendText(HttpExchange exchange, int code, String text) throws IOException {
    try (exchange) {
      byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(code, hasBody ? body.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
