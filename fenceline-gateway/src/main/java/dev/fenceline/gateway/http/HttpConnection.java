package dev.fenceline.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection, one at a time and in order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  private final SocketChannel channel;
  private final SerialRequestDecoder decoder;
  private final Router router;
  private final Drain drain;
  private final BufferBudget memoryBudget;
  private final BufferBudget fileBudget;
  private @Nullable Exchange exchange;

  HttpConnection(
      SocketChannel channel,
      SerialRequestDecoder decoder,
      Router router,
      Drain drain,
      BufferBudget memoryBudget,
      BufferBudget fileBudget) {
    this.channel = channel;
    this.decoder = decoder;
    this.router = router;
    this.drain = drain;
    this.memoryBudget = memoryBudget;
    this.fileBudget = fileBudget;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof LastHttpContent) {
      decoder.pauseDecoding();
    }
    if (message instanceof HttpRequest head) {
      exchange =
          new Exchange(
              channel, head, router, drain, memoryBudget, fileBudget, this::readNextRequest);
      drain.addExchange(exchange);
    }
    if (exchange != null) {
      exchange.readMessage(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.onDisconnected();
      drain.removeExchange(exchange);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && (exchange == null || !exchange.isHandlerRunning())) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing an HTTP connection", cause);
    context.close();
  }

  private void readNextRequest() {
    exchange = null;
    decoder.resumeDecoding(channel);
  }
}
