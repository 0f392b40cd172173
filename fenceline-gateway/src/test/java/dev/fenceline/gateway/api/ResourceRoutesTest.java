package dev.fenceline.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.http.Tokens;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A page whose formatting blocks replaces the CPU time of hundreds of full pages. */
class ResourceRoutesTest {
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final CompletableFuture<Void> formattingStart = new CompletableFuture<>();
  private final CompletableFuture<Void> formattingEnd = new CompletableFuture<>();
  private HttpServer server;

  @BeforeEach
  void startServer(@TempDir Path root) throws IOException {
    var generator = new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of());
    var router = new Router(() -> Tokens.ofDefault("token"), () -> 0, new PrometheusRegistry());
    new ResourceRoutes(createClient(generator.writeTo(root).getConfig())).addRoutes(router);
    router.addPublicRoute(
        "/livez",
        _ -> CompletableFuture.completedFuture(Response.ofBytes(200, "text/plain", new byte[0])));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new HttpServer(eventLoops.next(), address, router, () -> 0, () -> null);
  }

  @AfterEach
  void stopServer() {
    formattingEnd.complete(null);
    server.close();
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void answersAnotherRequestAfterItHasFormattedAHistoryPage() throws Exception {
    formattingEnd.complete(null);
    assertAnswersSecondRequest(/* timeoutMs= */ 20_000);
  }

  @Test
  void answersAnotherRequestWhileItFormatsAHistoryPage() throws Exception {
    assertAnswersSecondRequest(/* timeoutMs= */ 1_000);
  }

  private void assertAnswersSecondRequest(int timeoutMs) throws Exception {
    try (Socket history = sendRequest("/v1/resources/T01/quay/berth/history", 20_000)) {
      formattingStart.get(20, TimeUnit.SECONDS);
      try (Socket probe = sendRequest("/livez", timeoutMs)) {
        assertStatusOk(probe);
      }
      formattingEnd.complete(null);
      assertStatusOk(history);
    }
  }

  private static void assertStatusOk(Socket socket) throws IOException {
    assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 200");
  }

  private Socket sendRequest(String path, int timeoutMs) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort());
    socket.setSoTimeout(timeoutMs);
    String request = "GET " + path + " HTTP/1.1\r\nAuthorization: Bearer token\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  /** Like the gateway's client, it completes its reads on the event loop of the HTTP server. */
  private FencelineClient createClient(ClusterConfig config) {
    return (FencelineClient)
        Proxy.newProxyInstance(
            FencelineClient.class.getClassLoader(),
            new Class<?>[] {FencelineClient.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getConfig" -> config;
                  case "readHistory" -> CompletableFuture.supplyAsync(this::createPage, eventLoops);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private HistoryPage createPage() {
    var entries =
        new AbstractList<HistoryPage.Entry>() {
          @Override
          public HistoryPage.Entry get(int index) {
            formattingStart.complete(null);
            formattingEnd.join();
            var branchId = new BranchId(ByteString.copyFrom(new byte[32]));
            return new HistoryPage.Entry(
                1, new DecisionId("T01/quay", 0, "call"), branchId, 1, List.of());
          }

          @Override
          public int size() {
            return 1;
          }
        };
    return new HistoryPage("T01/quay/berth", entries, false, 0, Optional.empty());
  }
}
