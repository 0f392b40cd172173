package dev.fenceline.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.timeout.IdleStateEvent;
import java.time.Duration;

/** Replaces the request handling of a connection that carries an event stream until it closes. */
@SuppressWarnings("FutureReturnValueIgnored")
final class EventConnection extends SimpleChannelInboundHandler<Object> {
  /** Otherwise the kernel would hold megabytes for each reader that has stopped. */
  private static final long MAX_UNSENT_BYTES = 64 << 10;

  private EventConnection() {}

  /**
   * Call it on the channel's loop. {@code onMoved} runs on {@code target}, also if it has closed.
   */
  static void moveConnection(Channel channel, EventLoop target, Runnable onMoved) {
    if (!channel.isActive()) {
      target.execute(onMoved);
      return;
    }
    ChannelPipeline pipeline = channel.pipeline();
    Duration idleTimeout = pipeline.remove(IdleDetector.class).getTimeout();
    pipeline.replace(HttpConnection.class, null, new EventConnection());
    pipeline.remove(SerialRequestDecoder.class);
    channel.config().setAutoRead(true);
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    channel
        .deregister()
        .addListener(
            _ ->
                target
                    .register(channel)
                    .addListener(
                        _ -> {
                          pipeline.addFirst(new IdleDetector(idleTimeout));
                          target.execute(onMoved);
                        }));
  }

  /** Reading only detects the end of the connection. */
  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {}

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
