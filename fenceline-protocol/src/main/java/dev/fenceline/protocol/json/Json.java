package dev.fenceline.protocol.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;

/** The shared strict parser: it rejects duplicate keys and trailing content. */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private Json() {}

  /** Throws {@link IllegalArgumentException} if {@code content} is not one JSON value. */
  public static JsonNode parseValue(byte[] content) {
    try {
      return MAPPER.readTree(content);
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(
          "malformed JSON: " + exception.getOriginalMessage(), exception);
    } catch (IOException exception) {
      throw new IllegalArgumentException("malformed JSON: " + exception.getMessage(), exception);
    }
  }
}
