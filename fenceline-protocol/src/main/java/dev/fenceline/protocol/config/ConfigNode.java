package dev.fenceline.protocol.config;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A JSON value that knows its key and line, so that each error can name them. */
final class ConfigNode {
  private final Path file;
  private final int line;
  private final String key;
  private final JsonToken token;
  private final String text;
  private final List<ConfigNode> children = new ArrayList<>(0);

  private ConfigNode(Path file, String key, JsonParser parser) throws IOException {
    this.file = file;
    this.key = key;
    line = parser.currentTokenLocation().getLineNr();
    token = parser.currentToken();
    text = parser.getText();
    while (token.isStructStart() && !parser.nextToken().isStructEnd()) {
      String childKey = key;
      if (token == JsonToken.START_OBJECT) {
        childKey = parser.currentName();
        parser.nextToken();
      }
      children.add(new ConfigNode(file, childKey, parser));
    }
  }

  static ConfigNode parseFile(Path file) throws IOException {
    return parseContent(file, Files.readAllBytes(file));
  }

  static ConfigNode parseContent(Path file, byte[] content) throws IOException {
    try (JsonParser parser = new JsonFactory().createParser(content)) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      if (parser.nextToken() == null) {
        throw new ConfigException(file, 1, "the file is empty");
      }
      var root = new ConfigNode(file, "the file", parser);
      if (parser.nextToken() != null) {
        throw new ConfigException(
            file,
            parser.currentTokenLocation().getLineNr(),
            "unexpected text after the end of the JSON document");
      }
      return root;
    } catch (JsonProcessingException exception) {
      int line = exception.getLocation() == null ? 1 : exception.getLocation().getLineNr();
      throw new ConfigException(file, line, exception.getOriginalMessage());
    }
  }

  String getKey() {
    return key;
  }

  ConfigException createError(String message) {
    return new ConfigException(file, line, message);
  }

  /** Runs {@code parser}, and adds this value's line to its error. */
  <T> T parseWith(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (ConfigException exception) {
      throw exception;
    } catch (IllegalArgumentException exception) {
      throw createError(String.valueOf(exception.getMessage()));
    }
  }

  void checkKeys(String... allowedKeys) {
    List<String> allowed = List.of(allowedKeys);
    for (ConfigNode field : getFields()) {
      if (!allowed.contains(field.key)) {
        throw field.createError(
            "unknown key " + Names.quote(field.key) + "; expected one of " + allowed);
      }
    }
  }

  Optional<ConfigNode> findField(String name) {
    for (ConfigNode field : getFields()) {
      if (field.key.equals(name)) {
        return Optional.of(field);
      }
    }
    return Optional.empty();
  }

  ConfigNode getField(String name) {
    return findField(name).orElseThrow(() -> createError("missing key \"" + name + "\""));
  }

  List<ConfigNode> getFields() {
    checkToken(JsonToken.START_OBJECT, "an object");
    return children;
  }

  List<ConfigNode> getElements() {
    checkToken(JsonToken.START_ARRAY, "an array");
    return children;
  }

  String getString() {
    checkToken(JsonToken.VALUE_STRING, "a string");
    return text;
  }

  long getLong() {
    checkToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException exception) {
      throw createError(key + "=" + text + " does not fit in 64 bits");
    }
  }

  int getInt(int minimum, int maximum) {
    long value = getLong();
    if (value < minimum || value > maximum) {
      throw createError(key + "=" + value + " is outside the range " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  ByteString getHex(int byteCount) {
    if (getString().length() != 2 * byteCount || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw createError(key + " must have " + 2 * byteCount + " hexadecimal digits");
    }
    return ByteString.fromHex(text);
  }

  private void checkToken(JsonToken expected, String description) {
    if (token != expected) {
      throw createError("expected " + description + " in " + key + ", found " + Names.quote(text));
    }
  }
}
