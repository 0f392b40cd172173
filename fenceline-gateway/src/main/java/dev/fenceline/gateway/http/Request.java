package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One HTTP request. Malformed parts cause {@link IllegalArgumentException}. */
public final class Request {
  private static final int MAX_QUERY_PARAMETERS = 64;
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,20}");
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("(?i)^https?://[^/?#]*/?");

  private final String method;
  private final QueryStringDecoder target;
  private final HttpHeaders headers;
  private byte[] body = {};

  /** Empty until the router has found the token. */
  String tokenName = "";

  /** Completes once the request has timed out, or its client has gone. */
  private final CompletableFuture<Problem> cancellation = new CompletableFuture<>();

  private @Nullable Duration timeout;

  Request(HttpRequest request) {
    if (!StandardCharsets.US_ASCII.newEncoder().canEncode(request.uri())) {
      throw new IllegalArgumentException(
          "the request target has non-ASCII bytes; percent-encode them");
    }
    checkEscapes(request.uri());
    method = request.method().name();
    target =
        new QueryStringDecoder(
            SCHEME_AND_AUTHORITY.matcher(request.uri()).replaceFirst("/"),
            StandardCharsets.UTF_8,
            true,
            MAX_QUERY_PARAMETERS,
            true);
    headers = request.headers();
  }

  void setBody(byte[] body) {
    this.body = body;
  }

  /**
   * Limits the calls of {@link #trackCall} together. Call it before the handler has any effect,
   * since it throws if a proxy must repeat the request with a longer timeout.
   */
  public void setTimeout(Duration newTimeout) {
    checkProxyTimeout(newTimeout);
    timeout = newTimeout;
  }

  /** Like {@link #setTimeout}, for one call that observes {@code callTimeout} by itself. */
  public void checkProxyTimeout(Duration callTimeout) {
    ProxyRouting.checkTimeout(getHeader(ProxyRouting.HOP_HEADER), callTimeout);
  }

  /**
   * Fails {@code call} once the request has timed out or its client has gone. Pass the future that
   * the client has returned, and no dependent one. Any thread may call this.
   */
  public <T> CompletableFuture<T> trackCall(CompletableFuture<T> call) {
    var _ = cancellation.thenAccept(call::completeExceptionally);
    return call;
  }

  @Nullable Duration getTimeout() {
    return timeout;
  }

  void cancelCalls(String cause) {
    cancellation.complete(Problem.fromCode("UNAVAILABLE", cause));
  }

  public String getMethod() {
    return method;
  }

  /** Returns the path, still percent-encoded. */
  public String getRawPath() {
    return target.rawPath();
  }

  /** Returns the decoded segments of the path from {@code start} to {@code end}, with slashes. */
  public String getPathSegments(int start, int end) {
    List<String> segments = List.of(getRawPath().split("/", -1)).subList(start + 1, end + 1);
    return new QueryStringDecoder(String.join("/", segments)).path();
  }

  public @Nullable String getHeader(String name) {
    return headers.get(name);
  }

  /** Returns whether an earlier copy of the request may have taken effect, or may still do so. */
  public boolean isRepeated() {
    return isRepeated(headers);
  }

  static boolean isRepeated(HttpHeaders headers) {
    return headers.contains("Fenceline-Repeated");
  }

  public int getBodyByteCount() {
    return body.length;
  }

  /** Searches the unparsed body for the ASCII string {@code text}. */
  public boolean containsInBody(String text) {
    return new String(body, StandardCharsets.ISO_8859_1).contains(text);
  }

  public JsonFields parseBody() {
    return new JsonFields(Json.parseRequest(body));
  }

  /** Returns the query as a JSON object, with numbers for the integers in {@code numericNames}. */
  public JsonFields parseQuery(String... numericNames) {
    ObjectNode query = Json.MAPPER.createObjectNode();
    target
        .parameters()
        .forEach(
            (name, values) -> {
              if (values.size() > 1) {
                throw new IllegalArgumentException(
                    "the query repeats the parameter " + Names.quote(name));
              }
              String value = values.getFirst();
              if (Arrays.asList(numericNames).contains(name) && INTEGER.matcher(value).matches()) {
                query.put(name, new BigInteger(value));
              } else {
                query.put(name, value);
              }
            });
    return new JsonFields(query);
  }

  /** The decoder replaces invalid UTF-8, which would give different names one spelling. */
  private static void checkEscapes(String uri) {
    byte[] bytes =
        QueryStringDecoder.decodeComponent(uri, StandardCharsets.ISO_8859_1)
            .getBytes(StandardCharsets.ISO_8859_1);
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)) {
      throw new IllegalArgumentException(
          "the percent-encoded bytes of the request target are not valid UTF-8");
    }
  }
}
