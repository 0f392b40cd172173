package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/** The body of a response with server-sent events. Use it on its event loop. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class EventStream {
  /** Linux retransmits after 0.2, 0.6 and 1.4 s at the earliest. */
  private static final int MAX_UNANSWERED_RETRANSMISSIONS = 3;

  private final Channel channel;
  private final EventLoop eventLoop;
  private @Nullable ByteBuf pendingBytes;
  private boolean isInEvent;

  EventStream(Channel channel, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.channel = channel;
  }

  /** Queues an event. {@code id} and {@code type} must not contain a line break. */
  public void addEvent(String type, @Nullable String id, JsonNode data) {
    beginEvent(type, id);
    appendData(Json.formatLine(data));
    endEvent();
  }

  /** Starts an event whose data follows in pieces, between which the caller may flush. */
  public void beginEvent(String type, @Nullable String id) {
    isInEvent = true;
    appendData("event: " + type + (id == null ? "" : "\nid: " + id) + "\ndata: ");
  }

  public void appendData(String text) {
    ByteBufUtil.writeUtf8(getBuffer(), text);
  }

  public void appendData(byte[] utf8) {
    getBuffer().writeBytes(utf8);
  }

  public void endEvent() {
    appendData("\n\n");
    isInEvent = false;
  }

  public int getPendingByteCount() {
    return pendingBytes == null ? 0 : pendingBytes.readableBytes();
  }

  /** Sends the queued bytes. The future completes once the kernel has them. */
  public ChannelFuture flush() {
    ByteBuf bytes = pendingBytes;
    pendingBytes = null;
    return bytes == null
        ? channel.newSucceededFuture()
        : channel.writeAndFlush(new DefaultHttpContent(bytes));
  }

  /** Returns whether the reader's host has stopped acknowledging. */
  public boolean isReaderUnreachable() {
    if (!channel.isActive()) {
      return true;
    }
    EpollTcpInfo info = ((EpollSocketChannel) channel).tcpInfo();
    return info.retransmits() + info.probes() >= MAX_UNANSWERED_RETRANSMISSIONS;
  }

  /** Sends {@code problem} as an {@code error} event, and closes the connection. */
  public void closeWithProblem(Problem problem) {
    if (isInEvent) {
      // The next blank line would make the reader accept the truncated event and its id.
      abortConnection();
      return;
    }
    addEvent("error", null, problem.formatJson());
    flush();
    channel
        .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
        .addListener(ChannelFutureListener.CLOSE);
  }

  /** Closes the connection, and discards the events that have not left. */
  public void abortConnection() {
    ReferenceCountUtil.release(pendingBytes);
    pendingBytes = null;
    channel.close();
  }

  /** Runs {@code listener} once the connection is closed. */
  public void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(future -> eventLoop.execute(listener));
  }

  private ByteBuf getBuffer() {
    if (pendingBytes == null) {
      pendingBytes = channel.alloc().directBuffer();
    }
    return pendingBytes;
  }
}
