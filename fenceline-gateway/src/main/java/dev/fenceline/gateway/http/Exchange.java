package dev.fenceline.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response. The body is buffered only after the router has accepted the head.
 * Any other body is read and discarded, since closing with unread input could reset the connection
 * before the client reads the refusal. Use it on the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Exchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);
  private static final int BODY_TIMEOUT_SECONDS = 30;

  /** Lets a call's own timeout fire first, whose message names its cause. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofMillis(500);

  private record Upload(Router.Call call, RequestBody body, Future<?> timeout) {}

  private final SocketChannel channel;
  private final Router router;
  private final Drain drain;
  private final BufferBudget.Reservation reservation;
  private final BufferBudget.Reservation fileReservation;
  private final Runnable onFinish;
  private final boolean isHeadMethod;
  private final boolean isHttp10;
  private final boolean isRepeated;
  private boolean isKeepAlive;
  private boolean isContinueExpected;
  private @Nullable Upload upload;
  private @Nullable Request runningRequest;
  private boolean isRequestRead;

  private boolean isResponseWritten;

  /** {@code onFinish} runs once the connection is ready for another request. */
  Exchange(
      SocketChannel channel,
      HttpRequest head,
      Router router,
      Drain drain,
      BufferBudget memoryBudget,
      BufferBudget fileBudget,
      Runnable onFinish) {
    this.channel = channel;
    this.router = router;
    this.drain = drain;
    this.reservation = memoryBudget.createReservation();
    this.fileReservation = fileBudget.createReservation();
    this.onFinish = onFinish;
    isHeadMethod = head.method().equals(HttpMethod.HEAD);
    isHttp10 = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    isRepeated = Request.isRepeated(head.headers());
    isKeepAlive = HttpUtil.isKeepAlive(head);
    isContinueExpected = HttpUtil.is100ContinueExpected(head);
  }

  /** Takes the head, and then each part of the body. */
  void readMessage(HttpObject message) {
    boolean isMalformed = message.decoderResult().isFailure();
    isKeepAlive &= !isMalformed;
    isRequestRead = isMalformed || message instanceof LastHttpContent;
    if (upload == null && !(message instanceof HttpRequest)) {
      finishIfComplete();
      return;
    }
    try {
      if (isMalformed) {
        throw new IllegalArgumentException(
            "malformed HTTP request: " + message.decoderResult().cause().getMessage());
      } else if (upload == null) {
        readHead((HttpRequest) message);
      } else {
        readContent(upload, (HttpContent) message);
      }
    } catch (Problem | IllegalArgumentException exception) {
      isKeepAlive &= exception instanceof Problem;
      discardBody();
      writeResponse(Problem.fromFailure(exception).toResponse(isRepeated));
    }
  }

  boolean isHandlerRunning() {
    return runningRequest != null;
  }

  /** Ends the work for a client that has gone. */
  void onDisconnected() {
    discardBody();
    if (runningRequest != null) {
      runningRequest.cancelCalls("the client has closed the connection");
    }
  }

  /** Frees an incomplete body. */
  private void discardBody() {
    if (upload != null) {
      upload.timeout().cancel(false);
      upload = null;
      reservation.release();
    }
  }

  private void readHead(HttpRequest head) {
    Router.Call call = router.routeRequest(new Request(head));
    reservation.owner = call.request().tokenName;
    fileReservation.owner = call.request().tokenName;
    if (!call.needsBody()) {
      runHandler(call);
      return;
    }
    upload =
        new Upload(
            call,
            new RequestBody(
                reservation, HttpUtil.getContentLength(head, 0L), this::refuseStalledBody),
            channel
                .eventLoop()
                .schedule(this::refuseSlowBody, BODY_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    if (isContinueExpected) {
      isContinueExpected = false;
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void readContent(Upload current, HttpContent content) {
    current.body().appendBytes(content.content());
    if (isRequestRead) {
      // The reservation lasts until the response, since the handler holds what it parses.
      current.timeout().cancel(false);
      upload = null;
      current.call().request().setBody(current.body().takeBytes());
      runHandler(current.call());
    }
  }

  private void refuseStalledBody() {
    discardBody();
    writeResponse(BufferBudget.createRefusal().toResponse(isRepeated));
  }

  private void refuseSlowBody() {
    discardBody();
    isKeepAlive = false;
    writeResponse(
        new Problem(
                408,
                "BODY_TIMEOUT",
                "the body did not arrive within " + BODY_TIMEOUT_SECONDS + " s")
            .toResponse(isRepeated));
  }

  private void runHandler(Router.Call call) {
    boolean isReadOnly = !call.needsBody();
    Request request = call.request();
    runningRequest = request;
    CompletableFuture<Response> pending = router.runCall(call);
    Duration timeout = request.getTimeout();
    if (timeout != null) {
      Future<?> timer =
          channel
              .eventLoop()
              .schedule(
                  () ->
                      request.cancelCalls(
                          "the request's steps have timed out after " + timeout.toMillis() + " ms"),
                  timeout.plus(TIMEOUT_MARGIN).toNanos(),
                  TimeUnit.NANOSECONDS);
      pending.thenRun(() -> timer.cancel(false));
    }
    pending.thenAcceptAsync(response -> onResponse(response, isReadOnly), channel.eventLoop());
  }

  private void onResponse(Response response, boolean isReadOnly) {
    runningRequest = null;
    reservation.release();
    switch (response) {
      case Response.Events events -> startEvents(events);
      case Response.Complete complete -> {
        if (reservation.tryResize(complete.body().remaining())) {
          writeReservedResponse(complete);
        } else if (isReadOnly) {
          writeResponse(BufferBudget.createRefusal().toResponse(isRepeated));
        } else {
          // A refusal would claim that the request had no effect.
          channel.close();
        }
      }
    }
  }

  /** A large body moves to a file once half of the memory for bodies is in use. */
  private void writeReservedResponse(Response.Complete response) {
    if (isHeadMethod
        || !reservation.exceedsHalfOfBudget()
        || !fileReservation.tryResize(response.body().remaining())) {
      writeResponse(response);
      return;
    }
    ResponseFiles.writeFile(response.body(), channel.pipeline().get(SslHandler.class) != null)
        .whenCompleteAsync(
            (file, failure) -> {
              if (failure == null) {
                reservation.release();
                writeResponse(response, file, fileReservation);
              } else {
                LOGGER.warn("A response stays in memory: {}", failure.getMessage());
                fileReservation.release();
                writeResponse(response);
              }
            },
            channel.eventLoop());
  }

  private void writeResponse(Response.Complete response) {
    ByteBuf body = isHeadMethod ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body());
    writeResponse(response, body, reservation);
  }

  /** {@code body} is a buffer or a file, and {@code share} counts it. */
  private void writeResponse(
      Response.Complete response, Object body, BufferBudget.Reservation share) {
    // Without 100 Continue, the next bytes may be either the body or another request.
    isKeepAlive &= isRequestRead || !isContinueExpected;
    isKeepAlive &= !router.isDraining();
    var encoded =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    addCommonHeaders(encoded);
    response.headers().forEach(encoded.headers()::set);
    HttpUtil.setContentLength(encoded, response.body().remaining());
    ChannelFuture write;
    if (body instanceof ByteBuf bytes) {
      write =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(
                  encoded.protocolVersion(),
                  encoded.status(),
                  bytes,
                  encoded.headers(),
                  EmptyHttpHeaders.INSTANCE));
    } else {
      channel.write(encoded);
      channel.write(body);
      write = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
    }
    if (!write.isDone()) {
      ResponseMonitor.monitorWrite(write, share, this::cancelResponse);
    }
    write.addListener(
        _ -> {
          share.release();
          isResponseWritten = true;
          drain.removeExchange(this);
          if (!isKeepAlive) {
            closeOutput();
          }
          finishIfComplete();
        });
  }

  /** TLS requires a {@code close_notify} first, which {@code shutdownOutput} does not send. */
  private void closeOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      channel.shutdownOutput();
    } else {
      tls.closeOutbound().addListener(_ -> channel.shutdownOutput());
    }
  }

  private void cancelResponse() {
    isKeepAlive = false;
    reservation.release();
    fileReservation.release();
    channel.close();
  }

  private void startEvents(Response.Events events) {
    drain.removeExchange(this);
    isKeepAlive = false;
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    addCommonHeaders(head);
    head.headers().set(HttpHeaderNames.CONTENT_TYPE, "text/event-stream");
    // By default, nginx holds a response back until its buffer is full.
    head.headers().set("x-accel-buffering", "no");
    HttpUtil.setTransferEncodingChunked(head, !isHttp10);
    EventConnection.moveConnection(
        channel,
        events.eventLoop(),
        () -> {
          channel.writeAndFlush(head);
          if (isHeadMethod) {
            // The producer still runs, to release what its handler acquired.
            channel.close();
          }
          events.producer().accept(new EventStream(channel, events.eventLoop()));
        });
  }

  private void addCommonHeaders(HttpResponse response) {
    response
        .headers()
        .set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())))
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
    HttpUtil.setKeepAlive(response, isKeepAlive);
    if (isHttp10 && isKeepAlive) {
      // Otherwise the client may wait for the end of the connection.
      response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
  }

  private void finishIfComplete() {
    if (isRequestRead && isResponseWritten) {
      if (isKeepAlive) {
        onFinish.run();
      } else {
        channel.close();
      }
    }
  }
}
