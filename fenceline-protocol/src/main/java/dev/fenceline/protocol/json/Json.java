package dev.fenceline.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * Parses and formats JSON, with {@link ExactIntegers}. It rejects duplicate keys and trailing
 * content.
 */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /**
   * It finds a duplicate key in the tree, which saves the parser a set of names for each object.
   */
  private static final ObjectMapper TREE_MAPPER =
      createTreeMapper(StreamReadConstraints.DEFAULT_MAX_TOKEN_COUNT);

  /** The largest legal request has under 100,000 tokens, and each takes up to 70 bytes of heap. */
  private static final ObjectMapper REQUEST_MAPPER = createTreeMapper(200_000);

  private static final ObjectWriter EXACT_WRITER =
      new JsonMapper(
              JsonFactory.builder()
                  .addDecorator((factory, output) -> ExactIntegers.wrapGenerator(output))
                  .build())
          .writer();

  private static final class CompactNodeFactory extends JsonNodeFactory {
    private static final long serialVersionUID = 1;

    @Override
    public ObjectNode objectNode() {
      return new ObjectNode(this, new FieldMap());
    }
  }

  private static final class TextSharingFactory extends JsonFactory {
    private static final long serialVersionUID = 1;

    @Override
    public JsonParser createParser(byte[] content) throws IOException {
      return new TextSharingParser(super.createParser(content));
    }
  }

  private Json() {}

  private static ObjectMapper createTreeMapper(long maxTokenCount) {
    return JsonMapper.builder(
            new TextSharingFactory()
                .setStreamReadConstraints(
                    StreamReadConstraints.builder().maxTokenCount(maxTokenCount).build()))
        .nodeFactory(new CompactNodeFactory())
        .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .build();
  }

  /** Returns {@code value} as one line of UTF-8. */
  public static byte[] formatBytes(JsonNode value) {
    return formatLine(value).getBytes(StandardCharsets.UTF_8);
  }

  public static String formatLine(JsonNode value) {
    return formatValue(EXACT_WRITER, value);
  }

  public static String formatIndented(JsonNode value) {
    return formatValue(EXACT_WRITER.withDefaultPrettyPrinter(), value);
  }

  /** Throws {@link IllegalArgumentException} if {@code content} is not one JSON value. */
  public static JsonNode parseValue(byte[] content) {
    return parseTree(TREE_MAPPER, content);
  }

  /** Like {@link #parseValue}, with a limit on the tokens, for content from the network. */
  public static JsonNode parseRequest(byte[] content) {
    return parseTree(REQUEST_MAPPER, content);
  }

  private static JsonNode parseTree(ObjectMapper mapper, byte[] content) {
    try {
      JsonNode value = mapper.readTree(content);
      ExactIntegers.mergeExactForms(value);
      return value;
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(
          "malformed JSON: " + exception.getOriginalMessage(), exception);
    } catch (IOException exception) {
      throw new IllegalArgumentException("malformed JSON: " + exception.getMessage(), exception);
    }
  }

  private static String formatValue(ObjectWriter writer, JsonNode value) {
    try {
      return writer.writeValueAsString(value);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
