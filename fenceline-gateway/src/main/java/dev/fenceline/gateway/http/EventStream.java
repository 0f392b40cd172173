package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The body of a response with server-sent events. Any one thread may write to it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class EventStream {
  /** Linux retransmits after 0.2, 0.6 and 1.4 s at the earliest. */
  private static final int MAX_UNANSWERED_RETRANSMISSIONS = 3;

  private final Channel channel;
  private ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();
  private boolean isInEvent;

  EventStream(Channel channel) {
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
    pendingBytes.writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public void endEvent() {
    appendData("\n\n");
    isInEvent = false;
  }

  public int getPendingByteCount() {
    return pendingBytes.size();
  }

  /**
   * Sends the queued bytes. Runs {@code onWritten}, on the socket's thread, once they have left.
   */
  public void flush(Runnable onWritten) {
    byte[] bytes = pendingBytes.toByteArray();
    pendingBytes = new ByteArrayOutputStream();
    channel
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)))
        .addListener(future -> onWritten.run());
  }

  /**
   * Returns whether the reader's host has stopped acknowledging. Call it on the socket's thread.
   */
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
    flush(
        () ->
            channel
                .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                .addListener(ChannelFutureListener.CLOSE));
  }

  /** Closes the connection, and discards the events that have not left. */
  public void abortConnection() {
    channel.close();
  }

  /** Runs {@code listener}, on the socket's thread, once the connection is closed. */
  public void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(future -> listener.run());
  }
}
