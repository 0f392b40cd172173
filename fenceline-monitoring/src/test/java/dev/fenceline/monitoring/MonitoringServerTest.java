package dev.fenceline.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MonitoringServerTest implements MonitoringServer.Reporter<String> {
  private final List<Thread> collectingThreads = new CopyOnWriteArrayList<>();
  private MonitoringServer<String> server;
  private int statusCode;

  @BeforeEach
  void scrapeWithoutCredentials() throws IOException {
    InetSocketAddress address;
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) socket.getLocalSocketAddress();
    }
    server = MonitoringServer.start(address, () -> CompletableFuture.completedFuture(""), this);
    var connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + address.getPort() + "/metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    statusCode = connection.getResponseCode();
    connection.disconnect();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void collectsMetricsOnNoThreadThatReplicasShare() {
    assertThat(statusCode).isEqualTo(200);
    assertThat(collectingThreads).isNotEmpty().noneMatch(Thread::isVirtual);
  }

  @Test
  @ExpectedToFail(
      value = "The metrics port has no authentication",
      withExceptions = AssertionError.class)
  void refusesAScrapeWithoutCredentials() {
    assertThat(statusCode).isEqualTo(401);
  }

  @Override
  public MetricSnapshots collectMetrics(@Nullable String status) {
    collectingThreads.add(Thread.currentThread());
    return MetricSnapshots.of();
  }

  @Override
  public @Nullable String describeUnreadiness(String status) {
    return null;
  }
}
