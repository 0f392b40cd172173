package dev.fenceline.gateway.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that a gateway accepts. */
public record Tokens(List<Token> entries) {
  /** Each level includes those before it. */
  public enum Access {
    METRICS,
    READ,
    WRITE
  }

  /** {@code name} appears in metrics and errors, and {@code secret} nowhere. */
  public record Token(String name, Access access, String secret) {
    @Override
    public String toString() {
      return name;
    }
  }

  public static final String DEFAULT_NAME = "default";

  /** Returns only the coordinator's own token. */
  public static Tokens ofDefault(String secret) {
    return new Tokens(List.of(new Token(DEFAULT_NAME, Access.WRITE, secret)));
  }

  /** The duration does not depend on how much of a secret matches. */
  public @Nullable Token findToken(String secret) {
    byte[] bytes = secret.getBytes(StandardCharsets.UTF_8);
    for (Token token : entries) {
      if (MessageDigest.isEqual(bytes, token.secret().getBytes(StandardCharsets.UTF_8))) {
        return token;
      }
    }
    return null;
  }
}
