package dev.fenceline.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MonitoringServerTest implements MonitoringServer.Reporter<String> {
  private static final String OTHER_HOST = "127.0.0.2";

  private final List<Thread> collectingThreads = new CopyOnWriteArrayList<>();
  private MonitoringServer<String> server;
  private InetSocketAddress address;

  @BeforeEach
  void startServer() throws IOException {
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) socket.getLocalSocketAddress();
    }
    server =
        MonitoringServer.start(
            address,
            new MetricsAccess(Optional.of("Bearer secret")),
            () -> CompletableFuture.completedFuture(""),
            this);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void collectsMetricsOnNoThreadThatReplicasShare() throws IOException {
    assertThat(sendRequest("127.0.0.1", "/metrics", "")).startsWith("HTTP/1.1 200");
    assertThat(collectingThreads).isNotEmpty().noneMatch(Thread::isVirtual);
  }

  @Test
  void refusesAScrapeWithoutCredentials() throws IOException {
    for (String token : List.of("", "secre", "secrets")) {
      assertThat(sendRequest(OTHER_HOST, "/metrics", token)).startsWith("HTTP/1.1 401");
    }
    assertThat(collectingThreads).isEmpty();
    assertThat(sendRequest(OTHER_HOST, "/metrics", "secret")).startsWith("HTTP/1.1 200");
  }

  @Test
  void namesTheCauseOfUnreadinessOnlyWithCredentials() throws IOException {
    assertThat(sendRequest(OTHER_HOST, "/readyz", ""))
        .startsWith("HTTP/1.1 503")
        .doesNotContain("disk");
    assertThat(sendRequest(OTHER_HOST, "/readyz", "secret")).contains("disk");
  }

  private String sendRequest(String source, String path, String token) throws IOException {
    try (var socket =
        new Socket(address.getAddress(), address.getPort(), InetAddress.ofLiteral(source), 0)) {
      String header = token.isEmpty() ? "" : "Authorization: Bearer " + token + "\r\n";
      socket
          .getOutputStream()
          .write(
              ("GET " + path + " HTTP/1.0\r\n" + header + "\r\n")
                  .getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    }
  }

  @Override
  public MetricSnapshots collectMetrics(@Nullable String status) {
    collectingThreads.add(Thread.currentThread());
    return MetricSnapshots.of();
  }

  @Override
  public @Nullable String describeUnreadiness(String status) {
    return "the disk is full";
  }
}
