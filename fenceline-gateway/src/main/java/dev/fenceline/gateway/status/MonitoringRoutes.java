package dev.fenceline.gateway.status;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.http.Tokens.Access;
import dev.fenceline.protocol.Quorums;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves /livez, /readyz and /metrics. None of them sends a request to a replica. */
public final class MonitoringRoutes {
  private static final PrometheusTextFormatWriter WRITER = PrometheusTextFormatWriter.create();

  private final ClusterOperations operations;
  private final PrometheusRegistry registry;
  private final Gauge activeReplicas;

  public MonitoringRoutes(ClusterOperations operations, PrometheusRegistry registry) {
    this.operations = operations;
    this.registry = registry;
    activeReplicas =
        Gauge.builder()
            .name("fenceline_gateway_active_replicas")
            .help("Connected, active replicas of each group that the gateway has used.")
            .labelNames("group")
            .register(registry);
  }

  public void addRoutes(Router router) {
    router.addPublicRoute("/livez", _ -> CompletableFuture.completedFuture(createText(200, "ok")));
    router.addPublicRoute(
        "/readyz",
        _ ->
            router.isDraining()
                ? CompletableFuture.completedFuture(createText(503, "the gateway is stopping"))
                : operations.countActiveReplicas().thenApply(this::formatReadiness));
    router.addRoute(
        "GET",
        "/metrics",
        Access.METRICS,
        _ -> operations.countActiveReplicas().thenApply(this::formatMetrics));
  }

  /** One group suffices, since its outage would otherwise take every gateway out of service. */
  private Response formatReadiness(Map<Integer, Integer> countsByGroup) {
    return countsByGroup.values().stream().anyMatch(count -> count >= Quorums.QUORUM)
        ? createText(200, "ok")
        : createText(503, "no group has " + Quorums.QUORUM + " connected, active replicas");
  }

  private Response formatMetrics(Map<Integer, Integer> countsByGroup) {
    countsByGroup.forEach(
        (group, count) -> activeReplicas.labelValues(group.toString()).set((double) count));
    var output = new ByteArrayOutputStream();
    try {
      WRITER.write(output, registry.scrape());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Response.ofBytes(200, WRITER.getContentType(), output.toByteArray());
  }

  private static Response createText(int status, String text) {
    return Response.ofBytes(status, "text/plain", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
