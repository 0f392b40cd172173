package dev.fenceline.gateway.effects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.client.delivery.ZoneRecordPage;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.http.Tokens;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.Json;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchHubTest {
  private static final byte[] REQUEST = "GET /events HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1);
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;

  /** The BPF instruction {@code ret #0}. */
  private static final long DROP_INSTRUCTION = 6;

  private record Block(Position getPosition, List<DeliveredBranch> listBranches)
      implements DeliveredBlock {
    @Override
    public List<ZoneRecordPage> listZoneRecords() {
      return List.of();
    }

    @Override
    public List<ZoneMoveEvent> listZoneMoves() {
      return List.of();
    }

    @Override
    public long getSequence() {
      return getPosition.getSequence();
    }

    @Override
    public long getRestartEpoch() {
      return 0;
    }

    @Override
    public byte[] encodeBlock() {
      return new byte[0];
    }

    @Override
    public int getRepeatedResultCount() {
      return 0;
    }
  }

  private static final class SingleGroup implements GroupSelection {
    @Override
    public CompletableFuture<List<Position>> readHeads(
        IntFunction<CompletableFuture<Position>> readHead) {
      return readHead.apply(0).thenApply(List::of);
    }

    @Override
    public List<Position> pollNewGroups() {
      return List.of();
    }

    @Override
    public boolean isBeforeSeal(List<ZoneMoveEvent> events, List<Position> positions) {
      return false;
    }
  }

  /** Delivers {@link #blocks} from its start, and waits for more. */
  private final class FakeSubscription implements Subscription {
    final CompletableFuture<Void> termination = new CompletableFuture<>();
    final long startSequence;
    volatile Position position;

    FakeSubscription(Position start) {
      startSequence = start.getSequence();
      position = start;
    }

    void deliverBlocks(DeliveryHandler handler) {
      try {
        while (!termination.isDone()) {
          if (position.getSequence() < blocks.size()) {
            Block block = blocks.get((int) position.getSequence());
            handler.handleDelivery(new Delivery(List.of(block), block.getPosition()));
            position = block.getPosition();
          } else {
            LockSupport.parkNanos(1_000_000);
          }
        }
      } catch (Exception exception) {
        termination.completeExceptionally(exception);
      }
    }

    @Override
    public Position getPosition() {
      return position;
    }

    @Override
    public CompletableFuture<Void> getTermination() {
      return termination;
    }

    @Override
    public CompletableFuture<Long> getVerifiedRestartEpoch() {
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<Void> getStartConfirmation() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public DeliveryStatus getStatus() {
      return new DeliveryStatus(Duration.ZERO, Optional.empty(), OptionalInt.empty());
    }

    @Override
    public void cancel() {
      termination.complete(null);
    }
  }

  private final class FakeUpstream implements Upstream {
    @Override
    public CompletableFuture<Subscription> subscribe(Position start, DeliveryHandler handler) {
      var subscription = new FakeSubscription(start);
      subscriptions.add(subscription);
      Thread.startVirtualThread(() -> subscription.deliverBlocks(handler));
      return CompletableFuture.completedFuture(subscription);
    }

    @Override
    public CompletableFuture<Position> readHead(int group) {
      return CompletableFuture.completedFuture(new Position(group, blocks.size(), 0, ""));
    }
  }

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
  private final EventLoop serverLoop = eventLoops.next();
  private final WatchHub hub = new WatchHub(eventLoops.next(), new FakeUpstream());
  private final List<Block> blocks = new CopyOnWriteArrayList<>();
  private final List<FakeSubscription> subscriptions = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    var router = new Router(() -> Tokens.ofDefault("token"), () -> 0, new PrometheusRegistry());
    router.addPublicRoute(
        "/events",
        request -> {
          requestCount.incrementAndGet();
          return hub.openWatch(
              Cursor.parseCursor(
                  request.parseQuery().getText("cursor", "start"),
                  List.of(0),
                  Map.of(),
                  _ -> false),
              new EffectFilter("", null),
              new SingleGroup());
        });
    server =
        new HttpServer(
            serverLoop,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            router,
            () -> 0,
            () -> null);
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    hub.endWatches(Problem.createStopping()).join();
    server.close();
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void writesALargeBlockAsOneEventInBoundedChunks() throws IOException {
    int branchCount = 1000;
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      socket.getOutputStream().write(REQUEST);
      appendBlocks(1, branchCount);
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      input.lines().takeWhile(header -> !header.isEmpty()).forEach(_ -> {});

      var event = new StringBuilder();
      while (event.indexOf("]}\n\n", event.length() - 4) < 0) {
        int chunkBytes = Integer.parseInt(input.readLine(), 16);
        assertThat(chunkBytes).isLessThan(100_000);
        for (int index = 0; index < chunkBytes; index++) {
          event.append((char) input.read());
        }
        input.readLine();
      }

      byte[] data = event.substring(event.lastIndexOf("data: ") + 6).getBytes(ISO_8859_1);
      assertThat(Json.parseValue(data).get("branches")).hasSize(branchCount);
    }
  }

  @Test
  void countsAnUnreachableReaderAsBlockedAlthoughItsWritesComplete() throws Exception {
    Channel reader =
        new Bootstrap()
            .group(eventLoops)
            .channel(EpollSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(server.getAddress())
            .sync()
            .channel();
    reader.writeAndFlush(Unpooled.wrappedBuffer(REQUEST)).sync();
    appendBlocks(1, 1);
    waitUntil(() -> hub.getWatchCount() == 1);
    for (int count = 1; count < WatchHub.MAX_WATCHES; count++) {
      assertThat(openReader("now").readLine()).startsWith("HTTP/1.1 200");
    }
    assertThat(openReader("now").readLine()).startsWith("HTTP/1.1 429");

    dropIncomingPackets(reader);
    appendBlocks(1, 1);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> openReader("now").readLine().startsWith("HTTP/1.1 200"));
    assertThat(openReader("now").readLine()).startsWith("HTTP/1.1 429");
  }

  /** The blocks exceed what a feed keeps, and the stopped reader is within an event. */
  @Test
  void servesAReaderBesideAStoppedOneThatLaterGetsEveryEvent() throws IOException {
    BufferedReader stopped = openReader("start");
    BufferedReader current = openReader("start");
    waitUntil(() -> hub.getWatchCount() == 2);
    appendBlocks(150, 100);

    assertEvents(current, 1, 150, 100);
    assertThat(subscriptions).hasSize(1);
    assertEvents(stopped, 1, 150, 100);
    assertThat(subscriptions).hasSizeGreaterThan(1);

    waitUntil(() -> hub.getFeedCount() == 1);
    appendBlocks(1, 1);
    assertEvents(current, 151, 151, 1);
    assertEvents(stopped, 151, 151, 1);
  }

  @Test
  void catchesUpAReaderBesideMoreStoppedOnesThanTheGroupHasFeeds() throws Exception {
    appendBlocks(400, 50);
    BufferedReader current = openReader("now");
    // Without the response, the next reader can get the first subscription.
    assertThat(current.readLine()).startsWith("HTTP/1.1 200");
    // At this age, only its lead keeps the first feed from being replaced.
    Thread.sleep(GroupFeeds.TIME_SLICE);
    for (int index = 19; index > 0; index--) {
      assertThat(openReader("0:" + 20 * index).readLine()).startsWith("HTTP/1.1 200");
      assertThat(hub.getFeedCount()).isLessThanOrEqualTo(8);
    }

    assertEvents(openReader("start"), 1, 400, 50);
    assertThat(subscriptions.getFirst().termination).isNotDone();

    // Two feeds are now at the head. Either may get the next block first, and absorb the other.
    appendBlocks(1, 1);
    assertEvents(current, 401, 401, 1);
    assertThat(subscriptions)
        .filteredOn(subscription -> subscription.startSequence >= 400)
        .containsExactly(subscriptions.getFirst());
  }

  @Test
  void resumesManyPositionsFromFewSubscriptions() throws IOException {
    appendBlocks(300, 1);
    Map<Integer, BufferedReader> readers = new TreeMap<>();
    // Each tick may open a feed, so none runs until all requests have arrived.
    var arrival = new CompletableFuture<Void>();
    hub.getEventLoop().execute(arrival::join);
    try {
      for (int sequence = 299; sequence >= 0; sequence--) {
        readers.put(sequence, openReader("0:" + sequence * 7 % 300));
        waitUntil(() -> requestCount.get() == readers.size());
      }
    } finally {
      arrival.complete(null);
    }

    for (var entry : readers.entrySet()) {
      assertEvents(entry.getValue(), entry.getKey() * 7 % 300 + 1, 300, 1);
    }
    assertThat(subscriptions).hasSizeLessThan(40);
    waitUntil(() -> hub.getFeedCount() == 1);
  }

  @Test
  void cancelsTheSubscriptionAfterItsLastReader() throws IOException {
    assertThat(openReader("now").readLine()).startsWith("HTTP/1.1 200");

    sockets.getFirst().close();

    waitUntil(() -> subscriptions.getFirst().termination.isDone() && hub.getWatchCount() == 0);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(1)).until(condition);
  }

  /** HTTP/1.0 has no chunks. */
  private BufferedReader openReader(String cursor) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort());
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    String request = "GET /events?cursor=" + cursor + " HTTP/1.0\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
  }

  private static void assertEvents(
      BufferedReader reader, int firstSequence, int lastSequence, int branchCount)
      throws IOException {
    for (int sequence = firstSequence; sequence <= lastSequence; ) {
      if (reader.readLine().equals("event: effects")) {
        assertThat(reader.readLine()).isEqualTo("id: 0:" + sequence++);
        byte[] data = reader.readLine().substring("data: ".length()).getBytes(ISO_8859_1);
        assertThat(Json.parseValue(data).get("branches")).hasSize(branchCount);
      }
    }
  }

  private static void dropIncomingPackets(Channel channel) {
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocateFrom(ValueLayout.JAVA_LONG, DROP_INSTRUCTION).address();
      ByteBuffer program = ByteBuffer.allocateDirect(16).order(ByteOrder.nativeOrder());
      program.putLong(1).putLong(address).flip();
      var option = new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, 16);
      assertThat(channel.config().setOption(option, program)).isTrue();
    }
  }

  private void appendBlocks(int blockCount, int branchCount) {
    var command = new Effect.ExternalCommand("T01/quay/crane", "\u001d".repeat(1000));
    var branch =
        new DeliveredBranch(
            new DecisionId("T01/quay", 0, "call"),
            BranchId.parseHex("0".repeat(64)),
            1,
            List.of(new DeliveredEffect(command, 1, 0)));
    for (int count = 0; count < blockCount; count++) {
      var position = new Position(0, blocks.size() + 1L, 0, "");
      blocks.add(new Block(position, Collections.nCopies(branchCount, branch)));
    }
  }
}
