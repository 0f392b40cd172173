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
import dev.fenceline.client.delivery.Position;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.Json;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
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
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EffectSubscriptionTest {
  private static final byte[] REQUEST = "GET /events HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1);
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;

  /** The BPF instruction {@code ret #0}. */
  private static final long DROP_INSTRUCTION = 6;

  private record Block(List<DeliveredBranch> listBranches) implements DeliveredBlock {
    @Override
    public long getSequence() {
      return 1;
    }

    @Override
    public Position getPosition() {
      return Position.createStart(0);
    }

    @Override
    public long getRestartEpoch() {
      return 0;
    }

    @Override
    public byte[] encodeBlock() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int getRepeatedResultCount() {
      return 0;
    }
  }

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final CompletableFuture<EffectSubscription> subscription = new CompletableFuture<>();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    var router = new Router("token", new PrometheusRegistry());
    var events =
        new Response.Events(output -> subscription.complete(new EffectSubscription("T01", output)));
    router.addPublicRoute("/events", _ -> CompletableFuture.completedFuture(events));
    server =
        new HttpServer(
            eventLoops.next(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            router,
            () -> 0);
  }

  @AfterEach
  void stopServer() {
    server.close();
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void writesALargeBlockAsOneEventInBoundedChunks() throws IOException {
    int branchCount = 1000;
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      socket.getOutputStream().write(REQUEST);
      Thread.ofVirtual().start(() -> subscription.join().sendDelivery(createDelivery(branchCount)));
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      input.lines().takeWhile(header -> !header.isEmpty()).forEach(_ -> {});

      var event = new StringBuilder();
      while (event.indexOf("\n\n", event.length() - 2) < 0) {
        int chunkBytes = Integer.parseInt(input.readLine(), 16);
        assertThat(chunkBytes).isLessThan(100_000);
        for (int index = 0; index < chunkBytes; index++) {
          event.append((char) input.read());
        }
        input.readLine();
      }

      byte[] data = event.substring(event.indexOf("data: ") + 6).getBytes(ISO_8859_1);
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
    subscription.join().sendDelivery(createDelivery(1));
    assertThat(getBlockedTime()).isZero();

    dropIncomingPackets(reader);
    subscription.join().sendDelivery(createDelivery(1));

    await().atMost(Duration.ofMinutes(1)).until(() -> getBlockedTime().toSeconds() >= 1);
  }

  private Duration getBlockedTime() throws Exception {
    return eventLoops.submit(subscription.join()::getBlockedTime).get();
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

  private static Delivery createDelivery(int branchCount) {
    var command = new Effect.ExternalCommand("T01/quay/crane", "\u001d".repeat(1000));
    var branch =
        new DeliveredBranch(
            new DecisionId("T01/quay", 0, "call"),
            BranchId.parseHex("0".repeat(64)),
            1,
            List.of(new DeliveredEffect(command, 1, 0)));
    return new Delivery(
        List.of(new Block(Collections.nCopies(branchCount, branch))), Position.createStart(0));
  }
}
