package dev.fenceline.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.IntNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the compact trees of {@link Json#parseValue} with Jackson's default trees. */
class CompactTreeTest {
  private static final ObjectMapper REFERENCE_MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private static final byte[] DOCUMENT =
      """
      {"a":["ab","bb","ab","","é\\u00e9",{"a":1.50,"b":null}],"b":"ab","c":true,
       "d":{"a":"ba","b":[]},"e":-7,"f":"ab","g":"aa","h":{}} \
      """
          .getBytes(UTF_8);

  @Test
  void returnsTheSameTreeOrErrorForEachPrefixAndEachChangedByte() throws IOException {
    for (int index = 0; index < DOCUMENT.length; index++) {
      assertSameResult(Arrays.copyOf(DOCUMENT, index));
      for (byte replacement : "abg1{}[]:,\"\\ \né".getBytes(UTF_8)) {
        byte[] content = DOCUMENT.clone();
        content[index] = replacement;
        assertSameResult(content);
      }
    }
  }

  @Test
  void sharesARepeatedString() {
    JsonNode tree = Json.parseValue("[\"call\",\"berth\",\"call\"]".getBytes(UTF_8));

    assertThat(tree.get(2).textValue()).isSameAs(tree.get(0).textValue());
  }

  @Test
  void keepsFieldsInTheOrderOfALinkedHashMap() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      Map<String, JsonNode> actual = new FieldMap();
      Map<String, JsonNode> expected = new LinkedHashMap<>();
      for (int step = 0; step < 40; step++) {
        String name = "field-" + random.nextInt(10);
        JsonNode value = new IntNode(step);
        if (random.nextInt(3) == 0) {
          assertThat(actual.remove(name)).isEqualTo(expected.remove(name));
        } else {
          assertThat(actual.put(name, value)).isEqualTo(expected.put(name, value));
        }
        assertThat(actual).containsExactlyEntriesOf(expected);
      }
    }
  }

  private static void assertSameResult(byte[] content) throws IOException {
    try {
      JsonNode expected = REFERENCE_MAPPER.readTree(content);
      assertThat(Json.parseValue(content)).isEqualTo(expected).hasToString(expected.toString());
    } catch (JsonProcessingException exception) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Json.parseValue(content))
          .withMessage("malformed JSON: " + exception.getOriginalMessage());
    }
  }
}
