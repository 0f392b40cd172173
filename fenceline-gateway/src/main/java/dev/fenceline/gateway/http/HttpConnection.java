package dev.fenceline.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection, one at a time and in order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  private final Router router;
  private final ArrayDeque<Supplier<CompletableFuture<Response>>> waitingRequests =
      new ArrayDeque<>();
  private boolean isServing;
  private boolean isAwaitingHandler;

  HttpConnection(Router router) {
    this.router = router;
  }

  static FullHttpResponse encodeResponse(Response.Complete response) {
    var encoded =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    encoded
        .headers()
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
    response.headers().forEach(encoded.headers()::set);
    HttpUtil.setContentLength(encoded, encoded.content().readableBytes());
    return encoded;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    waitingRequests.add(prepareRequest(message));
    if (isServing) {
      // A pipelining client waits in its socket buffer, not in this queue.
      context.channel().config().setAutoRead(false);
    } else {
      serveNextRequest(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && !isAwaitingHandler) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing an HTTP connection", cause);
    context.close();
  }

  private Supplier<CompletableFuture<Response>> prepareRequest(FullHttpRequest message) {
    String error;
    if (message.decoderResult().isFailure()) {
      error = "malformed HTTP request: " + message.decoderResult().cause().getMessage();
    } else {
      try {
        var request = new Request(message);
        return () -> router.routeRequest(request);
      } catch (IllegalArgumentException exception) {
        error = String.valueOf(exception.getMessage());
      }
    }
    Response response =
        Problem.fromCode("INVALID_ARGUMENT", error).toResponse().withHeader("Connection", "close");
    return () -> CompletableFuture.completedFuture(response);
  }

  private void serveNextRequest(ChannelHandlerContext context) {
    var request = waitingRequests.poll();
    isServing = request != null;
    if (request == null || !context.channel().isActive()) {
      context.channel().config().setAutoRead(true);
      return;
    }
    isAwaitingHandler = true;
    request.get().thenAcceptAsync(response -> writeResponse(context, response), context.executor());
  }

  private void writeResponse(ChannelHandlerContext context, Response response) {
    isAwaitingHandler = false;
    switch (response) {
      case Response.Complete complete ->
          context
              .writeAndFlush(encodeResponse(complete))
              .addListener(future -> serveNextRequest(context));
      case Response.Events events -> {
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
            .set(HttpHeaderNames.CONTENT_TYPE, "text/event-stream")
            .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
        HttpUtil.setTransferEncodingChunked(head, true);
        context.writeAndFlush(head);
        events.producer().accept(new EventStream(context.channel()));
      }
    }
  }
}
