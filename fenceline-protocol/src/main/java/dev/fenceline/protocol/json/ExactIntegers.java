package dev.fenceline.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ContainerNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The exact form of an integer that a double cannot hold: a field {@code NAME} with such a value is
 * followed by {@code NAME_exact}, with the same value as a decimal string.
 */
public final class ExactIntegers {
  private static final String SUFFIX = "_exact";
  private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  private ExactIntegers() {}

  /** Returns a generator that adds the exact forms to what it writes to {@code output}. */
  public static JsonGenerator wrapGenerator(JsonGenerator output) {
    return new JsonGeneratorDelegate(output, false) {
      @Override
      public void writeNumber(long value) throws IOException {
        super.writeNumber(value);
        if ((value > MAX_SAFE_INTEGER || value < -MAX_SAFE_INTEGER)
            && getOutputContext().inObject()) {
          writeStringField(getOutputContext().getCurrentName() + SUFFIX, Long.toString(value));
        }
      }
    };
  }

  /**
   * Moves each exact form in {@code tree} into its field, which a program may have rounded. Throws
   * {@link IllegalArgumentException} if the two differ by more than that rounding.
   */
  static void mergeExactForms(JsonNode tree) {
    new Merger().mergeTree(tree);
  }

  /** Visits a whole tree without an allocation for each object. */
  private static final class Merger implements BiConsumer<String, JsonNode> {
    /** The exact forms in the objects from the root to the current one. */
    private final List<String> exactNames = new ArrayList<>();

    void mergeTree(JsonNode tree) {
      if (tree.isArray()) {
        for (int index = 0; index < tree.size(); index++) {
          mergeTree(tree.get(index));
        }
      } else if (tree instanceof ObjectNode object) {
        int firstIndex = exactNames.size();
        object.forEachEntry(this);
        if (exactNames.size() > firstIndex) {
          List<String> ownNames = exactNames.subList(firstIndex, exactNames.size());
          ownNames.forEach(exactName -> mergeField(object, exactName));
          ownNames.clear();
        }
      }
    }

    @Override
    public void accept(String name, JsonNode value) {
      if (value instanceof ContainerNode<?> child) {
        mergeTree(child);
      } else if (name.endsWith(SUFFIX) && value.isTextual()) {
        exactNames.add(name);
      }
    }
  }

  private static void mergeField(ObjectNode object, String exactName) {
    String name = exactName.substring(0, exactName.length() - SUFFIX.length());
    long value = new JsonFields(object).getLong(exactName);
    if (object.has(name) && object.get(name).asDouble(Double.NaN) != (double) value) {
      throw new IllegalArgumentException(
          "the fields %s and %s have different values"
              .formatted(Names.quote(name), Names.quote(exactName)));
    }
    object.put(name, value).remove(exactName);
  }
}
