package dev.fenceline.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;

/** An HTTP/1.1 server on a given event loop, so that a request needs no thread hand-off. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements AutoCloseable {
  public static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MAX_CONNECTIONS = 4_096;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  private final Channel listener;
  private int connectionCount;

  /** Binds {@code address}. Call it off the loop. */
  public HttpServer(EventLoop eventLoop, InetSocketAddress address, Router router)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel, router);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "the gateway cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
    listener = binding.channel();
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Stops accepting connections. The open ones end with the event loop. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
  }

  private void acceptConnection(SocketChannel channel, Router router) {
    if (connectionCount >= MAX_CONNECTIONS) {
      channel.close();
      return;
    }
    connectionCount++;
    channel.closeFuture().addListener(future -> connectionCount--);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new BodyAggregator(),
            new HttpConnection(router));
  }

  /** Reports an oversized body as a problem. The base class then discards the rest of it. */
  private static final class BodyAggregator extends HttpObjectAggregator {
    BodyAggregator() {
      super(MAX_BODY_BYTES);
    }

    @Override
    protected Object newContinueResponse(
        HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
      Object response = super.newContinueResponse(start, maxContentLength, pipeline);
      return response != null && HttpUtil.getContentLength(start, 0L) > maxContentLength
          ? createRefusal()
          : response;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage message) {
      context.writeAndFlush(createRefusal());
    }

    private static FullHttpResponse createRefusal() {
      return HttpConnection.encodeResponse(
          new Problem(
                  413,
                  "BODY_TOO_LARGE",
                  "the body exceeds the limit of " + MAX_BODY_BYTES + " bytes")
              .toResponse());
    }
  }
}
