package dev.fenceline.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Fires {@link IdleStateEvent} while nothing was read, written or taken by the client within the
 * timeout. One write of a large response can last longer than that.
 */
final class IdleDetector extends IdleStateHandler {
  private static final int CHECKS_PER_TIMEOUT = 24;

  private final long timeoutMs;
  private long idleCheckCount;

  IdleDetector(Duration timeout) {
    super(0, 0, timeout.toNanos() / CHECKS_PER_TIMEOUT, TimeUnit.NANOSECONDS);
    timeoutMs = timeout.toMillis();
  }

  Duration getTimeout() {
    return Duration.ofMillis(timeoutMs);
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    idleCheckCount = event.isFirst() ? 1 : idleCheckCount + 1;
    if (idleCheckCount >= CHECKS_PER_TIMEOUT
        && ResponseMonitor.getStallMs((EpollSocketChannel) context.channel()) >= timeoutMs) {
      context.fireUserEventTriggered(event);
    }
  }
}
