package dev.fenceline.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundInvoker;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Objects;

/**
 * A decoder that pauses between requests. Pipelined requests then wait in the socket buffer, except
 * for the bytes of one read.
 */
final class SerialRequestDecoder extends HttpRequestDecoder {
  private boolean isPaused;

  SerialRequestDecoder(int maxCursorBytes) {
    super(
        DEFAULT_MAX_INITIAL_LINE_LENGTH + maxCursorBytes,
        DEFAULT_MAX_HEADER_SIZE + maxCursorBytes,
        HttpServer.MAX_READ_BYTES);
  }

  void pauseDecoding() {
    isPaused = true;
  }

  void resumeDecoding(Channel channel) {
    // The caller may be running inside decode, which is not reentrant.
    channel
        .eventLoop()
        .execute(
            () -> {
              isPaused = false;
              // The TLS handler would drop an empty buffer.
              ChannelInboundInvoker source =
                  Objects.requireNonNullElse(
                      channel.pipeline().context(SslHandler.class), channel.pipeline());
              // The idle timeout does not run until a read is complete.
              source.fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
              channel.config().setAutoRead(!isPaused || actualReadableBytes() == 0);
            });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (isPaused) {
      context.channel().config().setAutoRead(false);
    } else {
      super.decode(context, input, output);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // After a read that yields no message, the base class requests another.
    if (!isPaused) {
      super.channelReadComplete(context);
    }
  }
}
