package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The answer to one request. */
public sealed interface Response {
  /** A response whose whole body is known. */
  record Complete(int status, Map<String, String> headers, ByteBuffer body) implements Response {
    public Complete withHeader(String name, String value) {
      Map<String, String> newHeaders = new LinkedHashMap<>(headers);
      newHeaders.put(name, value);
      return new Complete(status, newHeaders, body);
    }
  }

  /**
   * Server-sent events. {@code producer} gets the stream once the connection has moved to {@code
   * eventLoop}.
   */
  record Events(EventLoop eventLoop, Consumer<EventStream> producer) implements Response {}

  static Complete ofBytes(int status, String contentType, byte[] body) {
    return new Complete(status, Map.of("Content-Type", contentType), ByteBuffer.wrap(body));
  }

  static Complete ofJson(int status, JsonNode body) {
    return ofJson(status, "application/json", body);
  }

  static Complete ofJson(int status, String contentType, JsonNode body) {
    return ofBytes(status, contentType, Json.formatBytes(body));
  }
}
