package dev.fenceline.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's TLS handshake on the loop that has accepted it, and then moves it to the
 * loop of the requests. A burst of handshakes thus delays no commit.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Handshake extends ChannelInboundHandlerAdapter {
  private static final int TIMEOUT_SECONDS = 10;

  private final SocketChannel channel;
  private final EventLoop requestLoop;
  private final Runnable addHttpHandlers;
  private final Future<?> timeout;

  /** The request bytes that have arrived with the end of the handshake. */
  private final ArrayDeque<ByteBuf> earlyBytes = new ArrayDeque<>();

  private boolean isRefused;

  private Handshake(SocketChannel channel, EventLoop requestLoop, Runnable addHttpHandlers) {
    this.channel = channel;
    this.requestLoop = requestLoop;
    this.addHttpHandlers = addHttpHandlers;
    timeout =
        channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** {@code addHttpHandlers} runs on {@code requestLoop}. Without {@code tls} it moves at once. */
  static void startHandshake(
      SocketChannel channel,
      @Nullable SslContext tls,
      EventLoop requestLoop,
      Runnable addHttpHandlers) {
    var handshake = new Handshake(channel, requestLoop, addHttpHandlers);
    if (tls == null) {
      channel.pipeline().addLast(handshake);
      handshake.moveConnection();
      return;
    }
    channel
        .pipeline()
        .addLast(
            new OptionalSslHandler(tls) {
              @Override
              protected @Nullable ChannelHandler newNonSslHandler(ChannelHandlerContext context) {
                handshake.refusePlainHttp();
                return null;
              }
            },
            handshake);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isRefused) {
      ((ByteBuf) message).release();
    } else {
      earlyBytes.add((ByteBuf) message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      moveConnection();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeout.cancel(false);
    while (!earlyBytes.isEmpty()) {
      context.fireChannelRead(earlyBytes.poll());
    }
    context.fireChannelReadComplete();
  }

  private void moveConnection() {
    timeout.cancel(false);
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(_ -> requestLoop.register(channel).addListener(this::startRequests));
  }

  private void startRequests(Future<?> registration) {
    if (registration.isSuccess() && channel.isActive()) {
      addHttpHandlers.run();
      channel.config().setAutoRead(true);
      channel.pipeline().remove(this);
    } else {
      earlyBytes.forEach(ByteBuf::release);
      earlyBytes.clear();
    }
  }

  /** Reads on until the client closes, since unread input could reset the connection. */
  private void refusePlainHttp() {
    isRefused = true;
    String body =
        new Problem(400, "TLS_REQUIRED", "this port serves only HTTPS; use an https:// URL")
            .formatJson()
            .toString();
    String response =
        "HTTP/1.1 400 Bad Request\r\nContent-Type: application/problem+json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
            .formatted(body.length(), body);
    channel
        .writeAndFlush(Unpooled.copiedBuffer(response, StandardCharsets.US_ASCII))
        .addListener(_ -> channel.shutdownOutput());
  }
}
