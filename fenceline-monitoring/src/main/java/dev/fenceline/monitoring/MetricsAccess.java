package dev.fenceline.monitoring;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Optional;

/**
 * Decides who may read a metrics port: its own host, and whoever has the token.
 *
 * @param authorization the value of the header {@code Authorization} that has the token
 */
public record MetricsAccess(Optional<String> authorization) {
  public static final String TOKEN_FILE_VARIABLE = "FENCELINE_METRICS_TOKEN_FILE";

  private static final int MIN_TOKEN_LENGTH = 16;

  public static MetricsAccess readEnvironment() throws IOException {
    String file = System.getenv().getOrDefault(TOKEN_FILE_VARIABLE, "");
    if (file.isEmpty()) {
      return new MetricsAccess(Optional.empty());
    }
    String token = Files.readString(Path.of(file), StandardCharsets.ISO_8859_1).strip();
    if (!token.matches("[!-~]{" + MIN_TOKEN_LENGTH + ",}")) {
      throw new IOException(
          "%s=%s must hold at least %d visible ASCII characters, and no others"
              .formatted(TOKEN_FILE_VARIABLE, file, MIN_TOKEN_LENGTH));
    }
    return new MetricsAccess(Optional.of("Bearer " + token));
  }

  boolean isAuthorized(HttpExchange exchange) {
    InetAddress peer = exchange.getRemoteAddress().getAddress();
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return peer.equals(exchange.getLocalAddress().getAddress())
        || peer.equals(InetAddress.getLoopbackAddress())
        || (header != null
            && authorization.isPresent()
            && MessageDigest.isEqual(
                header.getBytes(StandardCharsets.UTF_8),
                authorization.get().getBytes(StandardCharsets.UTF_8)));
  }
}
