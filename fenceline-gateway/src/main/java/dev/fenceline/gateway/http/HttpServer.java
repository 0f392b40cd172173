package dev.fenceline.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server on a given event loop, so that a request needs no thread hand-off. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements AutoCloseable {
  public static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MAX_CONNECTIONS = 4_096;
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** One read takes a typical launch, whose body then needs one array and one system call. */
  private static final int MIN_READ_BYTES = 16 << 10;

  static final int MAX_READ_BYTES = 64 << 10;

  private final Drain drain = new Drain();
  private final BufferBudget memoryBudget;
  private final BufferBudget fileBudget;
  private final IntSupplier maxCursorBytes;
  private final Supplier<@Nullable SslContext> tlsContext;
  private final Duration idleTimeout;
  private final EventLoopGroup handshakeLoops =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http-handshakes", true), EpollIoHandler.newFactory());
  private final Channel listener;

  /** The connection of an event stream closes on another thread. */
  private final AtomicInteger connectionCount = new AtomicInteger();

  /**
   * Binds {@code address}. Call it off the loop.
   *
   * @param maxCursorBytes is added to the limits of a new connection's request line and headers
   * @param tlsContext returns the context for a new connection, or null for plain HTTP
   */
  public HttpServer(
      EventLoop eventLoop,
      InetSocketAddress address,
      Router router,
      IntSupplier maxCursorBytes,
      Supplier<@Nullable SslContext> tlsContext)
      throws IOException {
    this(
        eventLoop,
        address,
        router,
        maxCursorBytes,
        tlsContext,
        System::nanoTime,
        IDLE_TIMEOUT,
        BufferBudget.MAX_FILE_BYTES);
  }

  HttpServer(
      EventLoop eventLoop,
      InetSocketAddress address,
      Router router,
      IntSupplier maxCursorBytes,
      Supplier<@Nullable SslContext> tlsContext,
      LongSupplier monotonicNanos,
      Duration idleTimeout,
      int maxFileBytes)
      throws IOException {
    this.memoryBudget = new BufferBudget(BufferBudget.MAX_BYTES, monotonicNanos);
    this.fileBudget = new BufferBudget(maxFileBytes, monotonicNanos);
    this.maxCursorBytes = maxCursorBytes;
    this.tlsContext = tlsContext;
    this.idleTimeout = idleTimeout;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop, handshakeLoops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel, eventLoop, router);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      handshakeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      throw new IOException(
          "the gateway cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
    listener = binding.channel();
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /**
   * Waits until every request other than an event stream has its response, for at most {@code
   * timeout}.
   */
  public void awaitResponses(Duration timeout) {
    CompletableFuture.completedFuture(drain)
        .thenComposeAsync(Drain::startDraining, listener.eventLoop())
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Stops accepting connections. The open ones end with the event loop. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    handshakeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void acceptConnection(SocketChannel channel, EventLoop eventLoop, Router router) {
    if (connectionCount.get() >= MAX_CONNECTIONS) {
      channel.close();
      return;
    }
    connectionCount.incrementAndGet();
    channel.closeFuture().addListener(future -> connectionCount.decrementAndGet());
    Handshake.startHandshake(
        channel, tlsContext.get(), eventLoop, () -> addHttpHandlers(channel, router));
  }

  private void addHttpHandlers(SocketChannel channel, Router router) {
    if (channel.pipeline().get(SslHandler.class) != null) {
      channel.pipeline().addLast(new ChunkedWriteHandler());
    }
    var decoder = new SerialRequestDecoder(maxCursorBytes.getAsInt());
    channel
        .pipeline()
        .addLast(
            new IdleDetector(idleTimeout),
            decoder,
            new HttpResponseEncoder(),
            new HttpConnection(channel, decoder, router, drain, memoryBudget, fileBudget));
  }
}
