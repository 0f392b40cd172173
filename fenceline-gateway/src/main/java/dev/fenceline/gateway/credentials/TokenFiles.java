package dev.fenceline.gateway.credentials;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.gateway.http.Tokens;
import dev.fenceline.gateway.http.Tokens.Access;
import dev.fenceline.gateway.http.Tokens.Token;
import dev.fenceline.protocol.json.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Parses the coordinator's token and the file of named tokens. No error quotes a secret. */
final class TokenFiles {
  private static final int MIN_SECRET_LENGTH = 16;
  private static final int GENERATED_SECRET_LENGTH = 64;
  private static final Map<String, Access> ACCESS_BY_NAME =
      Map.of("metrics", Access.METRICS, "read", Access.READ, "write", Access.WRITE);

  private TokenFiles() {}

  /** A part of a token is valid too, so with {@code isReload} the text must show its end. */
  static Token parseDefaultToken(String text, boolean isReload) {
    if (isReload && !text.endsWith("\n") && text.length() != GENERATED_SECRET_LENGTH) {
      throw new IllegalArgumentException(
          "the token may be incomplete: it lacks a final newline, and has %d characters instead of %d"
              .formatted(text.length(), GENERATED_SECRET_LENGTH));
    }
    return createToken(Tokens.DEFAULT_NAME, Access.WRITE, text.strip());
  }

  /** The format is JSON because no prefix of a JSON object is valid. */
  static List<Token> parseNamedTokens(String text) {
    JsonNode root = parseJson(text);
    if (!root.isObject()) {
      throw new IllegalArgumentException(
          "expected a JSON object, as in {\"NAME\": {\"access\": \"read\", \"token\": \"SECRET\"}}");
    }
    List<Token> tokens = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : root.properties()) {
      Token token = parseEntry(entry.getKey(), entry.getValue());
      for (Token earlier : tokens) {
        if (earlier.secret().equals(token.secret())) {
          throw new IllegalArgumentException(
              "the tokens %s and %s are equal".formatted(earlier, token));
        }
      }
      tokens.add(token);
    }
    return tokens;
  }

  /** If a named token equals the default one, the lower access applies. */
  static Tokens combineTokens(Token defaultToken, List<Token> namedTokens) {
    List<Token> tokens = new ArrayList<>(namedTokens);
    tokens.add(defaultToken);
    tokens.sort(Comparator.comparing(Token::access));
    return new Tokens(List.copyOf(tokens));
  }

  private static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER
          .reader()
          .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text);
    } catch (JsonProcessingException exception) {
      // The parser's message may quote a secret.
      JsonLocation location = exception.getLocation();
      throw new IllegalArgumentException(
          "the JSON is incomplete, is malformed or repeats a name"
              + (location == null ? "" : " at line " + location.getLineNr()));
    }
  }

  private static Token parseEntry(String name, JsonNode entry) {
    if (!name.matches("[A-Za-z0-9._-]{1,64}") || name.equals(Tokens.DEFAULT_NAME)) {
      throw new IllegalArgumentException(
          "a token's name must have 1 to 64 letters, digits or any of `._-`, and must not be `default`");
    }
    Access access = ACCESS_BY_NAME.get(entry.path("access").asText());
    if (access == null || !entry.path("token").isTextual() || entry.size() != 2) {
      throw new IllegalArgumentException(
          name + " must have exactly the fields `token` and `access` (write, read or metrics)");
    }
    return createToken(name, access, entry.path("token").asText());
  }

  private static Token createToken(String name, Access access, String secret) {
    if (secret.length() < MIN_SECRET_LENGTH || !secret.matches("[!-~]+")) {
      throw new IllegalArgumentException(
          "the token must have at least %d visible ASCII characters and no others (name=%s)"
              .formatted(MIN_SECRET_LENGTH, name));
    }
    return new Token(name, access, secret);
  }
}
