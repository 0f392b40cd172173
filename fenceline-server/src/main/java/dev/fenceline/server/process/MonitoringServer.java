package dev.fenceline.server.process;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.wire.ReplicaStatus;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves /metrics, /livez and /readyz. It costs the event loop one status call per request. */
final class MonitoringServer {
  private static final long STATUS_TIMEOUT_SECONDS = 5;

  private final Supplier<CompletableFuture<ReplicaStatus>> statusSource;

  private MonitoringServer(Supplier<CompletableFuture<ReplicaStatus>> statusSource) {
    this.statusSource = statusSource;
  }

  static void start(
      InetSocketAddress address,
      Supplier<CompletableFuture<ReplicaStatus>> statusSource,
      ReplicaMetrics metrics)
      throws IOException {
    MonitoringServer server = new MonitoringServer(statusSource);
    PrometheusRegistry registry = new PrometheusRegistry();
    registry.register((MultiCollector) () -> metrics.collectMetrics(server.awaitStatus()));
    try {
      HttpServer http = HttpServer.create(address, Limits.METRICS_BACKLOG);
      http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      http.createContext("/metrics", new MetricsHandler(registry));
      http.createContext("/", server::answerProbe);
      http.start();
    } catch (IOException exception) {
      throw new IOException(
          "cannot serve metrics on " + address + ": " + exception.getMessage(), exception);
    }
  }

  /** Returns null if the event loop does not answer in time. */
  private @Nullable ReplicaStatus awaitStatus() {
    return statusSource
        .get()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join()
        .orElse(null);
  }

  private void answerProbe(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (!"/livez".equals(path) && !"/readyz".equals(path)) {
      sendText(exchange, HttpURLConnection.HTTP_NOT_FOUND, "expected /metrics, /livez or /readyz");
      return;
    }
    ReplicaStatus status = awaitStatus();
    if (status == null) {
      sendText(exchange, HttpURLConnection.HTTP_UNAVAILABLE, "the event loop does not answer");
    } else if (path.equals("/readyz") && !Readiness.isReady(status)) {
      sendText(
          exchange,
          HttpURLConnection.HTTP_UNAVAILABLE,
          "state=" + status.getState() + ": " + status.getRecoveryCause());
    } else {
      sendText(exchange, HttpURLConnection.HTTP_OK, "ok");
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
