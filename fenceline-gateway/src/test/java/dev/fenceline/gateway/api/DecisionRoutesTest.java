package dev.fenceline.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.FencelineException;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.http.Tokens;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every body is malformed, so status 400 shows that the gateway has parsed it. */
class DecisionRoutesTest {
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private volatile boolean isOverloaded;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    var router = new Router(() -> Tokens.ofDefault("token"), () -> 0, new PrometheusRegistry());
    new DecisionRoutes(null, this::checkCapacity, null, new ManualScheduler(), null)
        .addRoutes(router);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new HttpServer(eventLoops.next(), address, router, () -> 0, () -> null);
  }

  @AfterEach
  void stopServer() {
    server.close();
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource({"launch, branches, 429", "commit, branches, 429", "commit, branch_ids, 400"})
  void refusesOnlyNewDecisionsBeforeItParsesThem(String route, String field, int expectedStatus)
      throws IOException {
    String body = "{\"" + field + "\": [";
    assertThat(postBody(route, body)).isEqualTo("HTTP/1.1 400");
    isOverloaded = true;
    assertThat(postBody(route, body)).isEqualTo("HTTP/1.1 " + expectedStatus);
  }

  private void checkCapacity() {
    if (isOverloaded) {
      throw new FencelineException(FencelineException.Code.RESOURCE_EXHAUSTED, "overloaded");
    }
  }

  /** Returns the response's protocol and status. */
  private String postBody(String route, String body) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      socket.setSoTimeout(20_000);
      String request =
          "POST /v1/decisions/%s HTTP/1.1\r\nAuthorization: Bearer token\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(route, body.length(), body);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
    }
  }
}
