package dev.fenceline.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.gateway.credentials.TestCertificates;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP framing and memory limits, over raw loopback sockets. */
class HttpServerTest {
  private static final String POST = "POST /echo HTTP/1.1\r\nAuthorization: Bearer token\r\n";
  private static final String LARGEST_UPLOAD =
      POST + "Expect: 100-continue\r\nContent-Length: " + HttpServer.MAX_BODY_BYTES + "\r\n\r\n";
  private static final Duration SHORT_IDLE_TIMEOUT = Duration.ofSeconds(6);
  private static final ChannelOption<Integer> IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
  private static final String UPLOAD_END = "{\"value\":1}";
  private static final String LAST_REQUEST = "GET /livez HTTP/1.1\r\nConnection: close\r\n\r\n";

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private final CompletableFuture<Response> pendingResponse = new CompletableFuture<>();
  private HttpServer server;
  private volatile int unreachableGroupCount;
  private volatile @Nullable SslContext tlsContext;
  private SocketFactory socketFactory = SocketFactory.getDefault();

  @BeforeEach
  void startServer() throws IOException {
    // Without files, two large responses reach the limits.
    startServer(HttpServer.IDLE_TIMEOUT, /* maxFileBytes= */ 0);
  }

  private void startServer(Duration idleTimeout, int maxFileBytes) throws IOException {
    var router =
        new Router(
            () -> Tokens.ofDefault("token"), () -> unreachableGroupCount, new PrometheusRegistry());
    router.addPublicRoute("/livez", _ -> createResponse("alive".getBytes(US_ASCII)));
    router.addPublicRoute("/large", _ -> createResponse(new byte[BufferBudget.MAX_BYTES * 2 / 5]));
    router.addRoute(
        "GET", "/private-large", _ -> createResponse(new byte[BufferBudget.MAX_BYTES * 2 / 5]));
    router.addPublicRoute("/pending", _ -> pendingResponse);
    router.addPublicRoute("/tracked", request -> request.trackCall(pendingResponse));
    router.addPublicRoute(
        "/steps",
        request -> {
          request.setTimeout(Duration.ofMillis(1));
          return request
              .trackCall(new CompletableFuture<>())
              .exceptionally(_ -> null)
              .thenCompose(_ -> request.trackCall(pendingResponse));
        });
    router.addRoute(
        "GET",
        "/wait",
        request -> {
          request.checkProxyTimeout(
              Duration.ofSeconds(request.parseQuery("seconds").getLong("seconds", 1)));
          return createResponse(new byte[0]);
        });
    router.addRoute(
        "GET",
        "/events",
        _ -> CompletableFuture.completedFuture(new Response.Events(eventLoops.next(), _ -> {})));
    router.addRoute(
        "POST",
        "/echo",
        request ->
            CompletableFuture.completedFuture(
                Response.ofJson(200, request.parseBody().getValue("value"))));
    server =
        new HttpServer(
            eventLoops.next(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            router,
            () -> 0,
            () -> tlsContext,
            nanos::get,
            idleTimeout,
            maxFileBytes);
  }

  @AfterEach
  void stopServer() throws IOException {
    closeSockets();
    server.close();
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void sendsEventsWithoutChunksToAnHttp10Client() throws IOException {
    pendingResponse.complete(
        new Response.Events(
            eventLoops.next(),
            output -> output.closeWithProblem(Problem.fromCode("UNAVAILABLE", "stopping"))));
    Socket socket = sendText("GET /pending HTTP/1.0\r\n\r\n");

    assertThat(readHead(socket))
        .contains("connection: close", "x-accel-buffering: no")
        .doesNotContain("chunked");
    assertThat(readToEnd(socket)).startsWith("event: error\n").endsWith("}\n\n");
  }

  @Test
  void endsTheCallOfAClientThatHasGone() throws IOException {
    Socket socket = sendText("GET /tracked HTTP/1.1\r\n\r\n");
    // A connection that ends before its request is read starts no call.
    await().until(() -> pendingResponse.getNumberOfDependents() > 0);

    socket.close();

    await().until(pendingResponse::isCompletedExceptionally);
  }

  @Test
  void givesAllCallsOfARequestOneTimeout() throws IOException {
    assertThat(readToEnd(sendText("GET /steps HTTP/1.0\r\n\r\n")))
        .startsWith("HTTP/1.1 503")
        .contains("timed out after 1 ms");
  }

  @ParameterizedTest
  @CsvSource({
    "first, 0, 10,",
    "first, 2, 10, @second",
    "second 2, 1, 10,",
    "second 2, 2, 10, @last",
    "last, 2, 10,",
    "first, 0, 11, @wait_42s",
    "last, 2, 41, @wait_612s",
    "wait, 2, 600,"
  })
  void redirectsAProxysRequest(String hop, int groupCount, int seconds, @Nullable String location)
      throws IOException {
    unreachableGroupCount = groupCount;
    String request =
        "GET /wait?seconds=" + seconds + " HTTP/1.1\r\nAuthorization: Bearer token\r\n";

    assertThat(readHead(sendText(request + "Fenceline-Hop: " + hop + "\r\n\r\n")))
        .contains(location == null ? "HTTP/1.1 200" : "X-Accel-Redirect: " + location);
    assertThat(readHead(sendText(request + "\r\n"))).startsWith("HTTP/1.1 200");
  }

  /** The server acts as each gateway in turn. A hop has the count of groups, and not their ids. */
  @Test
  void returnsARequestToTheFirstGatewayIfTheSecondLacksAnyOneGroupToo() throws IOException {
    unreachableGroupCount = 1;
    String request =
        "GET /wait HTTP/1.1\r\nAuthorization: Bearer token\r\nFenceline-Hop: %s\r\n\r\n";

    assertThat(readHead(sendText(request.formatted("first"))))
        .contains("X-Accel-Redirect: @second", "Fenceline-Hop: second 1\r\n");
    assertThat(readHead(sendText(request.formatted("second 1"))))
        .contains("X-Accel-Redirect: @last");
  }

  @Test
  void endsAProxysStreamOnceAGroupIsUnreachable() throws IOException {
    Socket socket =
        sendText(
            "GET /events HTTP/1.1\r\nAuthorization: Bearer token\r\nFenceline-Hop: first\r\n\r\n");
    assertThat(readHead(socket)).startsWith("HTTP/1.1 200");

    unreachableGroupCount = 1;

    assertThat(readToEnd(socket)).isEmpty();
  }

  @Test
  void refusesPlainHttpOnATlsPortWithItsCause(@TempDir Path directory) throws Exception {
    tlsContext = TestCertificates.createContext(directory);

    assertThat(readToEnd(sendText(createChunkedRequest(1 << 20))))
        .startsWith("HTTP/1.1 400")
        .contains("only HTTPS");
  }

  @Test
  void confirmsKeepAliveToAnHttp10Client() throws IOException {
    assertThat(readHead(sendText("GET /livez HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")))
        .contains("connection: keep-alive");
    assertThat(readToEnd(sendText("GET /livez HTTP/1.0\r\n\r\n"))).contains("connection: close");
  }

  @Test
  void refusesAMissingTokenBeforeTheBodyArrives() throws IOException {
    Socket socket = sendText("POST /echo HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n");
    assertThat(readHead(socket)).startsWith("HTTP/1.1 401");

    socket.getOutputStream().write(("x".repeat(1_000_000) + LAST_REQUEST).getBytes(US_ASCII));
    assertThat(readToEnd(socket)).endsWith("alive");
  }

  @Test
  void deliversARefusalToAClientThatFirstWritesItsWholeBody() throws IOException {
    String head = "POST /echo HTTP/1.1\r\nConnection: close\r\nContent-Length: 16000000\r\n\r\n";

    assertThat(readToEnd(sendText(head + "x".repeat(16_000_000)))).startsWith("HTTP/1.1 401");
  }

  @Test
  void sendsNoContinueWithoutTheToken() throws IOException {
    assertThat(readToEnd(sendText(LARGEST_UPLOAD.replace("token", "wrong"))))
        .startsWith("HTTP/1.1 401")
        .contains("connection: close");
  }

  @Test
  void boundsAllRequestBodiesAndStillServesSmallOnes() throws IOException {
    fillBudget();
    assertThat(readHead(sendText(LARGEST_UPLOAD)))
        .startsWith("HTTP/1.1 429")
        .contains("Retry-After");
    assertThat(readHead(sendText(createChunkedRequest(1 << 20)))).startsWith("HTTP/1.1 429");
    assertThat(readHead(sendText(createChunkedRequest(1 << 10)))).startsWith("HTTP/1.1 200");

    closeSockets();
    await().until(() -> readHead(sendText(LARGEST_UPLOAD)).startsWith("HTTP/1.1 100"));
  }

  @Test
  void releasesTheBudgetOfEachAnsweredRequest() throws IOException {
    String requests = createChunkedRequest(3 << 20).repeat(20);

    assertThat(readToEnd(sendText(requests + LAST_REQUEST)).split("HTTP/1.1 200", -1)).hasSize(22);
  }

  @Test
  void takesSpaceFromTheTokenThatHoldsTheMost() throws IOException {
    // The requests without a token have one share.
    for (int count = 0; count < 2; count++) {
      assertThat(readHead(sendText("GET /large HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
    }
    String request = "GET /private-large HTTP/1.1\r\nAuthorization: Bearer token\r\n\r\n";

    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 429");
  }

  @Test
  void boundsUnreadResponses() throws IOException {
    String request = "GET /large HTTP/1.1\r\n\r\n";
    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 429");

    closeSockets();
    await().until(() -> readHead(sendText(request)).startsWith("HTTP/1.1 200"));
  }

  @Test
  void keepsAResponseWhoseReaderPausesWhileTheBudgetIsFull() throws IOException {
    String request = "GET /large HTTP/1.1\r\nConnection: close\r\n\r\n";
    List<Socket> readers = List.of(sendText(request), sendText(request));
    for (Socket reader : readers) {
      assertThat(readHead(reader)).startsWith("HTTP/1.1 200");
    }

    for (int count = 0; count < 3; count++) {
      nanos.addAndGet(BufferBudget.STALL_TIMEOUT.toNanos());
      assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 429");
    }
    for (Socket reader : readers) {
      assertThat(readToEnd(reader).length()).isEqualTo(BufferBudget.MAX_BYTES * 2 / 5);
    }
  }

  @Test
  void servesALargeResponseBesideOnesThatAreUnreadForAMinute() throws IOException {
    String request = "GET /large HTTP/1.1\r\n\r\n";
    readHead(sendText(request));
    readHead(sendText(request));
    nanos.addAndGet(TimeUnit.MINUTES.toNanos(1));

    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
  }

  /** The reader takes too few bytes for the kernel to accept another write. */
  @Test
  void cancelsAnUnreadResponseButNotAnOlderOneWithASlowReader() throws IOException {
    String request = "GET /large HTTP/1.1\r\nConnection: close\r\n\r\n";
    int bodyBytes = BufferBudget.MAX_BYTES * 2 / 5;
    Socket slowReader = sendText(request);
    readHead(slowReader);
    Socket idleReader = sendText(request);
    readHead(idleReader);
    waitForTimers(ResponseMonitor.SAMPLE_INTERVAL.multipliedBy(4));
    nanos.addAndGet(ResponseMonitor.STALL_TIMEOUT.toNanos());
    int byteCount = 0;
    for (int count = 0; count < 6; count++) {
      byteCount += slowReader.getInputStream().readNBytes(64 << 10).length;
      waitForTimers(ResponseMonitor.SAMPLE_INTERVAL.dividedBy(2));
    }

    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 429");
    assertThat(byteCount + readToEnd(slowReader).length()).isEqualTo(bodyBytes);
    assertThat(readToEnd(idleReader).length()).isLessThan(bodyBytes);
  }

  /** The kernel retransmits about 6 s after the first loss, between the two waits. */
  @Test
  void countsNoRetransmissionToAnUnreachableReaderAsProgress() throws IOException {
    startUnreachableReader();
    startUnreachableReader();
    waitForTimers(ResponseMonitor.SAMPLE_INTERVAL.multipliedBy(4));
    nanos.addAndGet(ResponseMonitor.STALL_TIMEOUT.toNanos());
    waitForTimers(ResponseMonitor.SAMPLE_INTERVAL.multipliedBy(5));

    assertThat(readHead(sendText("GET /large HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void servesALargeResponseBesideOnesThatAreUnreadForHalfAMinute() throws IOException {
    server.close();
    startServer(HttpServer.IDLE_TIMEOUT, BufferBudget.MAX_FILE_BYTES);
    String request = "GET /large HTTP/1.1\r\n\r\n";
    readHead(sendText(request));
    readHead(sendText(request));
    nanos.addAndGet(TimeUnit.SECONDS.toNanos(30));

    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
  }

  @Test
  void sendsWholeResponsesFromFilesAndKeepsMemoryForUploads() throws IOException {
    checkResponsesFromFiles();
  }

  private void checkResponsesFromFiles() throws IOException {
    server.close();
    startServer(HttpServer.IDLE_TIMEOUT, BufferBudget.MAX_FILE_BYTES);
    byte[] body = new byte[8 << 20];
    new Random(1).nextBytes(body);
    pendingResponse.complete(Response.ofBytes(200, "text/plain", body));
    List<Socket> readers = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      readers.add(sendText("GET /pending HTTP/1.1\r\n\r\n" + LAST_REQUEST));
      assertThat(readHead(readers.getLast())).startsWith("HTTP/1.1 200");
    }

    assertThat(readHead(sendText(createChunkedRequest(3 << 20)))).startsWith("HTTP/1.1 200");
    assertThat(countResponseFiles()).isEqualTo(16);
    readers.removeLast().close();
    for (Socket reader : readers) {
      assertThat(Arrays.mismatch(reader.getInputStream().readNBytes(body.length), body))
          .isEqualTo(-1);
      assertThat(readToEnd(reader)).endsWith("alive");
    }
    await().until(() -> countResponseFiles() == 0);
  }

  @Test
  void sendsResponsesFromFilesAndPipelinedOnesOverTls(@TempDir Path directory) throws Exception {
    enableTls(directory);

    checkResponsesFromFiles();
  }

  private void enableTls(Path directory) throws IOException, InterruptedException {
    tlsContext = TestCertificates.createContext(directory);
    var clientContext =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("tls.crt").toFile())
                .build();
    socketFactory = clientContext.context().getSocketFactory();
  }

  @Test
  void completesAHandshakeWhileTheRequestThreadIsBusy(@TempDir Path directory) throws Exception {
    enableTls(directory);
    var release = new CompletableFuture<Void>();
    try (var socket =
        (SSLSocket)
            socketFactory.createSocket(
                InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      // Connections are accepted in order, so the server has accepted the first after this answer.
      readToEnd(sendText(LAST_REQUEST));
      var isBusy = new CompletableFuture<Void>();
      eventLoops.execute(
          () -> {
            isBusy.complete(null);
            release.join();
          });
      isBusy.join();
      socket.setSoTimeout(2_000);

      socket.startHandshake();
    } finally {
      release.complete(null);
    }
  }

  /** OpenSSL, unlike the JDK, fails at an end of the connection without {@code close_notify}. */
  @ParameterizedTest
  @ValueSource(strings = {"-tls1_2", "-tls1_3"})
  void endsATlsResponseWithCloseNotify(String version, @TempDir Path directory) throws Exception {
    tlsContext = TestCertificates.createContext(directory);
    Process client =
        new ProcessBuilder(
                "openssl",
                "s_client",
                "-quiet",
                "-msg",
                version,
                "-connect",
                "127.0.0.1:" + server.getAddress().getPort())
            .redirectErrorStream(true)
            .redirectInput(Files.writeString(directory.resolve("request"), LAST_REQUEST).toFile())
            .start();

    assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
        .contains("alive")
        .containsPattern("<<< .* close_notify");
  }

  @Test
  void boundsResponseFilesAndCancelsAStalledOne() throws IOException {
    server.close();
    startServer(HttpServer.IDLE_TIMEOUT, /* maxFileBytes= */ BufferBudget.MAX_BYTES / 2);
    String request = "GET /large HTTP/1.1\r\n\r\n";
    readHead(sendText(request));
    Socket fileReader = sendText(request);
    readHead(fileReader);
    waitForTimers(Duration.ZERO);
    nanos.addAndGet(ResponseMonitor.STALL_TIMEOUT.toNanos());

    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
    assertThat(readToEnd(fileReader).length()).isLessThan(BufferBudget.MAX_BYTES * 2 / 5);
    assertThat(readHead(sendText(request))).startsWith("HTTP/1.1 200");
    assertThat(countResponseFiles()).isOne();
  }

  @Test
  void closesIdleConnectionsButNotASlowReaderOrARunningRequest() throws IOException {
    server.close();
    startServer(SHORT_IDLE_TIMEOUT, /* maxFileBytes= */ 0);
    String request = "GET /large HTTP/1.1\r\nConnection: close\r\n\r\n";
    int bodyBytes = BufferBudget.MAX_BYTES * 2 / 5;
    Socket silent = sendText("");
    Socket answered = sendText("GET /livez HTTP/1.1\r\n\r\n");
    Socket running = sendText(LAST_REQUEST.replace("livez", "pending"));
    Socket idleReader = sendText(request);
    readHead(idleReader);
    Socket slowReader = sendText(request);
    readHead(slowReader);

    int byteCount = 0;
    for (int count = 0; count < 40; count++) {
      byteCount += slowReader.getInputStream().readNBytes(256 << 10).length;
      waitForTimers(SHORT_IDLE_TIMEOUT.dividedBy(24));
    }

    assertThat(byteCount + readToEnd(slowReader).length()).isEqualTo(bodyBytes);
    assertThat(readToEnd(idleReader).length()).isLessThan(bodyBytes);
    assertThat(readToEnd(silent)).isEmpty();
    assertThat(readToEnd(answered)).endsWith("alive");
    pendingResponse.complete(Response.ofBytes(200, "text/plain", new byte[0]));
    assertThat(readToEnd(running)).startsWith("HTTP/1.1 200");
  }

  @Test
  void answersAPipelinedOversizedRequestInOrder() throws IOException {
    int length = HttpServer.MAX_BODY_BYTES + 1;
    String requests =
        createChunkedRequest(1)
            + (POST + "Content-Length: " + length + "\r\n\r\n" + " ".repeat(length))
            + createChunkedRequest(length)
            + LAST_REQUEST;

    assertThat(readToEnd(sendText(requests)))
        .startsWith("HTTP/1.1 200")
        .containsSubsequence("HTTP/1.1 413", "HTTP/1.1 413", "alive");
  }

  @Test
  void answersPipelinedRequestsThatSpanManyReads() throws IOException {
    String requests =
        ("GET /livez HTTP/1.1\r\nPadding: " + "x".repeat(1000) + "\r\n\r\n").repeat(200);

    assertThat(readToEnd(sendText(requests + LAST_REQUEST)).split("alive", -1)).hasSize(202);
  }

  @Test
  void answersHeadWithTheHeadersOfGet() throws IOException {
    Socket socket = sendText("HEAD /livez HTTP/1.1\r\n\r\n" + LAST_REQUEST);

    assertThat(readHead(socket))
        .startsWith("HTTP/1.1 200")
        .contains("content-length: 5")
        .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
    assertThat(readToEnd(socket)).startsWith("HTTP/1.1 200");
  }

  @Test
  void acceptsAnAbsoluteTarget() throws IOException {
    assertThat(readHead(sendText("GET http://localhost:7030/livez?a=b HTTP/1.1\r\n\r\n")))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void servesALargeRequestBesideStalledUploads() throws IOException {
    for (int count = 0; count < BufferBudget.MAX_BYTES / HttpServer.MAX_BODY_BYTES; count++) {
      readHead(sendText(LARGEST_UPLOAD));
    }

    assertThat(readHead(sendText(createChunkedRequest(1 << 20)))).startsWith("HTTP/1.1 200");
  }

  @Test
  void cancelsOnlyAsManyUploadsThatStallNearTheirEndAsANewBodyNeeds() throws IOException {
    List<Socket> uploads = fillBudget();
    nanos.addAndGet(BufferBudget.STALL_TIMEOUT.toNanos());
    for (Socket upload : uploads) {
      upload.getOutputStream().write(' ');
    }

    assertThat(readHead(sendText(createChunkedRequest(1 << 20)))).startsWith("HTTP/1.1 200");

    List<String> statusLines = new ArrayList<>();
    for (Socket upload : uploads) {
      upload.getOutputStream().write(UPLOAD_END.getBytes(US_ASCII));
      statusLines.add(readHead(upload).substring(0, 12));
    }
    assertThat(statusLines).containsOnly("HTTP/1.1 200", "HTTP/1.1 429");
    assertThat(statusLines).containsOnlyOnce("HTTP/1.1 429");
  }

  /** Returns the largest uploads that fit, each without one byte and {@link #UPLOAD_END}. */
  private List<Socket> fillBudget() throws IOException {
    byte[] padding =
        " ".repeat(HttpServer.MAX_BODY_BYTES - 1 - UPLOAD_END.length()).getBytes(US_ASCII);
    List<Socket> uploads = new ArrayList<>();
    for (int count = 0; count < BufferBudget.MAX_BYTES / HttpServer.MAX_BODY_BYTES; count++) {
      Socket upload = sendText(LARGEST_UPLOAD);
      assertThat(readHead(upload)).startsWith("HTTP/1.1 100");
      upload.getOutputStream().write(padding);
      uploads.add(upload);
    }
    String probe = POST + "Expect: 100-continue\r\nContent-Length: 600000\r\n\r\n";
    await().until(() -> readHead(sendText(probe)).startsWith("HTTP/1.1 429"));
    return uploads;
  }

  private static CompletableFuture<Response> createResponse(byte[] body) {
    return CompletableFuture.completedFuture(Response.ofBytes(200, "text/plain", body));
  }

  private static String createChunkedRequest(int paddingLength) {
    String body = " ".repeat(paddingLength) + "{\"value\":1}";
    return POST
        + "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);
  }

  private Socket sendText(String text) throws IOException {
    Socket socket =
        socketFactory.createSocket(InetAddress.getLoopbackAddress(), server.getAddress().getPort());
    sockets.add(socket);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  /** Requests a large response, and from its first bytes on drops each packet of the server. */
  private void startUnreachableReader() {
    CompletableFuture<Void> firstRead = new CompletableFuture<>();
    Channel channel =
        new Bootstrap()
            .group(eventLoops)
            .channel(EpollSocketChannel.class)
            .handler(
                new SimpleChannelInboundHandler<ByteBuf>() {
                  @Override
                  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                    context.channel().config().setOption(IP_MINTTL, 255);
                    firstRead.complete(null);
                  }
                })
            .connect(server.getAddress())
            .syncUninterruptibly()
            .channel();
    channel
        .writeAndFlush(Unpooled.copiedBuffer("GET /large HTTP/1.1\r\n\r\n", US_ASCII))
        .syncUninterruptibly();
    await().until(firstRead::isDone);
  }

  /** Returns once the server has run each timer that is due within {@code delay}. */
  private void waitForTimers(Duration delay) {
    eventLoops.schedule(() -> {}, delay.toNanos(), TimeUnit.NANOSECONDS).syncUninterruptibly();
  }

  private static int countResponseFiles() throws IOException {
    int count = 0;
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          count +=
              Files.readSymbolicLink(descriptor).toString().contains("fenceline-response-") ? 1 : 0;
        } catch (NoSuchFileException exception) {
          // The descriptor was closed after the listing.
        }
      }
    }
    return count;
  }

  private void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static String readHead(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the byte after %s", head).isNotNegative();
      head.append((char) next);
    }
    return head.toString();
  }

  private static String readToEnd(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
