package dev.fenceline.gateway.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Reports the progress of a response to its reservation. It asks the kernel when it last sent data,
 * since a write sees a steady reader only once for each third of the send buffer.
 */
final class ResponseMonitor {
  /** Long enough for a slow reader to reopen its receive window. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(50);

  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private ResponseMonitor() {}

  /**
   * Returns for how long the client has taken no data. A client that does not read gets none, and
   * an unreachable one gets retransmissions but acknowledges nothing.
   */
  static long getStallMs(EpollSocketChannel channel) {
    EpollTcpInfo info = channel.tcpInfo();
    return Math.max(info.lastDataSent(), info.lastAckRecv());
  }

  /** {@code cancelResponse} runs if {@code write} has stalled and another body needs its share. */
  static void monitorWrite(
      ChannelFuture write, BufferBudget.Reservation reservation, Runnable cancelResponse) {
    var channel = (EpollSocketChannel) write.channel();
    long intervalMs = SAMPLE_INTERVAL.toMillis();
    reservation.reportProgress(STALL_TIMEOUT, cancelResponse);
    // The samples overlap, so a late one misses nothing. The first interval only fills the buffers.
    Future<?> sampling =
        channel
            .eventLoop()
            .scheduleAtFixedRate(
                () -> {
                  if (getStallMs(channel) <= 2 * intervalMs) {
                    reservation.reportProgress(STALL_TIMEOUT, cancelResponse);
                  }
                },
                3 * intervalMs,
                intervalMs,
                TimeUnit.MILLISECONDS);
    var _ = write.addListener(_ -> sampling.cancel(false));
  }
}
