package dev.fenceline.protocol.json;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.Names;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Typed access to the fields of one JSON object. A null counts as absent. Each method throws an
 * {@link IllegalArgumentException} that names the field.
 */
public final class JsonFields {
  private static final Pattern DECIMAL_INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,18}");

  private final JsonNode object;

  public JsonFields(JsonNode object) {
    if (!object.isObject()) {
      throw new IllegalArgumentException("expected a JSON object, found " + describeValue(object));
    }
    this.object = object;
  }

  /** Rejects any field that is not in {@code allowedNames}. */
  public JsonFields checkNames(List<String> allowedNames) {
    object.forEachEntry(
        (name, value) -> {
          if (!allowedNames.contains(name)) {
            throw new IllegalArgumentException(
                "unknown field %s; expected %s"
                    .formatted(Names.quote(name), String.join(", ", allowedNames)));
          }
        });
    return this;
  }

  public boolean hasField(String name) {
    return object.hasNonNull(name);
  }

  public JsonNode getValue(String name) {
    JsonNode value = object.get(name);
    if (value == null || value.isNull()) {
      throw new IllegalArgumentException("field " + name + " is missing");
    }
    return value;
  }

  public String getText(String name) {
    return getValue(name, JsonNode::isTextual, "a string").textValue();
  }

  public String getText(String name, String defaultValue) {
    return hasField(name) ? getText(name) : defaultValue;
  }

  /**
   * Accepts {@code 7200.0} and the string {@code "7200"}, but no fraction and no value outside 64
   * bits.
   */
  public long getLong(String name) {
    JsonNode value =
        getValue(name, each -> isLong(each) || isLongString(each), "a signed 64-bit integer");
    return value.isTextual() ? Long.parseLong(value.textValue()) : value.longValue();
  }

  public long getLong(String name, long defaultValue) {
    return hasField(name) ? getLong(name) : defaultValue;
  }

  public int getInt(String name) {
    return getValue(name, value -> isLong(value) && value.canConvertToInt(), "a 32-bit integer")
        .intValue();
  }

  public double getDouble(String name) {
    return getValue(name, JsonNode::isNumber, "a number").doubleValue();
  }

  public boolean getBoolean(String name) {
    return getValue(name, JsonNode::isBoolean, "true or false").booleanValue();
  }

  /** Parses each element of an array. An error names the element's index. */
  public <T> List<T> getList(String name, Function<JsonNode, T> parser) {
    JsonNode array = getValue(name, JsonNode::isArray, "an array");
    List<T> elements = new ArrayList<>(array.size());
    for (JsonNode element : array) {
      try {
        elements.add(parser.apply(element));
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            name + "[" + elements.size() + "]: " + exception.getMessage(), exception);
      }
    }
    return elements;
  }

  private JsonNode getValue(String name, Predicate<JsonNode> isValid, String expected) {
    JsonNode value = getValue(name);
    if (!isValid.test(value)) {
      throw new IllegalArgumentException(
          "field %s must be %s, found %s".formatted(name, expected, describeValue(value)));
    }
    return value;
  }

  static boolean isLongString(JsonNode value) {
    return value.isTextual()
        && DECIMAL_INTEGER.matcher(value.textValue()).matches()
        && new BigInteger(value.textValue()).bitLength() < Long.SIZE;
  }

  private static boolean isLong(JsonNode value) {
    return value.isNumber() && value.canConvertToLong() && value.canConvertToExactIntegral();
  }

  private static String describeValue(JsonNode value) {
    if (value.isTextual()) {
      return "the string " + Names.quote(value.textValue());
    }
    if (value.isContainerNode()) {
      return value.isArray() ? "an array" : "an object";
    }
    return value.isMissingNode() ? "no value" : value.toString();
  }
}
