package dev.fenceline.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.http.Tokens;
import dev.fenceline.gateway.status.BranchLog;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.runtime.Environment;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecisionRoutesTest {
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private volatile boolean isOverloaded;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    startServer(null);
  }

  private void startServer(@Nullable FencelineClient client) throws IOException {
    var router = new Router(() -> Tokens.ofDefault("token"), () -> 0, new PrometheusRegistry());
    new DecisionRoutes(
            client, this::checkCapacity, null, new ManualScheduler(), new BranchLog(null))
        .addRoutes(router);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new HttpServer(eventLoops.next(), address, router, () -> 0, () -> null);
  }

  @AfterEach
  void stopServer() {
    server.close();
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Every body is malformed, so status 400 shows that the gateway has parsed it. */
  @ParameterizedTest
  @CsvSource({"launch, branches, 429", "commit, branches, 429", "commit, branch_ids, 400"})
  void refusesOnlyNewDecisionsBeforeItParsesThem(String route, String field, int expectedStatus)
      throws IOException {
    String body = "{\"" + field + "\": [";
    assertThat(postBody(route, body)).isEqualTo("HTTP/1.1 400");
    isOverloaded = true;
    assertThat(postBody(route, body)).isEqualTo("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void abortsALaunchWithoutAnotherAdmission(@TempDir Path root) throws IOException {
    var scheduler = new ManualScheduler();
    var generator = new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of());
    FencelineClient client =
        ClientEndpoint.create(
            new Environment(
                generator.writeTo(root).getConfig(),
                new DigestKeyring(Principal.ofCoordinator(0)),
                scheduler,
                RecordingConnection::new,
                new Random(1)),
            ClientOptions.DEFAULTS);
    var launched = new CompletableFuture<Void>();
    var overloadedClient =
        (FencelineClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FencelineClient.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("abort")) {
                    throw new FencelineException(
                        FencelineException.Code.RESOURCE_EXHAUSTED, "overloaded");
                  }
                  if (method.getName().equals("launch")) {
                    launched.complete(null);
                  }
                  return method.invoke(client, arguments);
                });
    server.close();
    startServer(overloadedClient);
    String decision = "{\"home\":\"T01/quay\",\"name\":\"call\"";
    assertThat(postBody("abort", decision + "}")).isEqualTo("HTTP/1.1 429");
    String effect = "{\"op\":\"post_ledger_line\",\"resource\":\"T01/quay/a\",\"amount\":1}";
    try (Socket _ =
        sendPost("launch", decision + ",\"branches\":[{\"effects\":[" + effect + "]}]}")) {
      launched.join();
      try (Socket abort = sendPost("abort", decision + "}")) {
        // No replica answers, so an admitted abort ends at its timeout.
        await()
            .until(
                () -> {
                  eventLoops.submit(() -> scheduler.advance(1_000)).sync();
                  return abort.getInputStream().available() > 0;
                });
        assertThat(readStatus(abort)).isEqualTo("HTTP/1.1 504");
      }
    }
  }

  private void checkCapacity() {
    if (isOverloaded) {
      throw new FencelineException(FencelineException.Code.RESOURCE_EXHAUSTED, "overloaded");
    }
  }

  /** Returns the response's protocol and status. */
  private String postBody(String route, String body) throws IOException {
    try (Socket socket = sendPost(route, body)) {
      return readStatus(socket);
    }
  }

  private Socket sendPost(String route, String body) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort());
    socket.setSoTimeout(20_000);
    String request =
        "POST /v1/decisions/%s HTTP/1.1\r\nAuthorization: Bearer token\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(route, body.length(), body);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
  }
}
