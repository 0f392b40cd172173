package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The body of a response with server-sent events. Any one thread may write to it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class EventStream {
  private final Channel channel;
  private final StringBuilder pendingText = new StringBuilder();

  EventStream(Channel channel) {
    this.channel = channel;
  }

  /** Queues an event. {@code id} and {@code type} must not contain a line break. */
  public void addEvent(String type, @Nullable String id, JsonNode data) {
    pendingText.append("event: ").append(type).append('\n');
    if (id != null) {
      pendingText.append("id: ").append(id).append('\n');
    }
    pendingText.append("data: ").append(Json.formatLine(data)).append("\n\n");
  }

  /**
   * Sends the queued events. Runs {@code onWritten}, on the socket's thread, once they have left.
   */
  public void flush(Runnable onWritten) {
    byte[] bytes = pendingText.toString().getBytes(StandardCharsets.UTF_8);
    pendingText.setLength(0);
    channel
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)))
        .addListener(future -> onWritten.run());
  }

  /** Sends {@code problem} as an {@code error} event, and closes the connection. */
  public void closeWithProblem(Problem problem) {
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
