package dev.fenceline.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @Test
  void writesAnExactFormOfEachIntegerThatADoubleCannotHold() {
    JsonNode value =
        parseText("{'a':9007199254740991,'b':9007199254740992,'c':[{'d':-9223372036854775808}]}");

    assertThat(Json.formatLine(value).replace('"', '\''))
        .isEqualTo(
            "{'a':9007199254740991,'b':9007199254740992,'b_exact':'9007199254740992',"
                + "'c':[{'d':-9223372036854775808,'d_exact':'-9223372036854775808'}]}");
    assertThat(Json.formatIndented(value)).contains("\"b_exact\" : \"9007199254740992\"");
    assertThat(Json.parseValue(Json.formatBytes(value))).isEqualTo(value);
  }

  /** With a search for each removed field, this takes minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void mergesTheExactFormsOfALargeObjectInLinearTime() {
    String text =
        IntStream.range(0, 400_000)
            .mapToObj(
                index -> index < 200_000 ? "'a" + index + "':0" : "'b" + index + "_exact':'1'")
            .collect(Collectors.joining(",", "{", "}"));

    JsonNode value = parseText(text);

    assertThat(value.size()).isEqualTo(400_000);
    assertThat(value.get("b399999").asLong()).isOne();
  }

  @Test
  void mergesEachExactFormIntoItsOwnObject() {
    assertThat(parseText("{'a_exact':'1','b':[{'c_exact':'2'}],'d':{'a_exact':'3'},'e_exact':'4'}"))
        .hasToString("{'b':[{'c':2}],'d':{'a':3},'a':1,'e':4}".replace('\'', '"'));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'amount':9223372036854775807}",
        "{'amount':'9223372036854775807'}",
        "{'amount_exact':'9223372036854775807'}",
        "{'amount':9223372036854776000,'amount_exact':'9223372036854775807'}"
      })
  void readsEachExactForm(String text) {
    assertThat(new JsonFields(parseText(text)).checkNames(List.of("amount")).getLong("amount"))
        .isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'9223372036854775808'",
        "'1.000'",
        "'1,000'",
        "'010'",
        "''",
        "' 1'",
        "1.5",
        "5,'amount_exact':'9007199254740993'",
        "'7','amount_exact':'0'"
      })
  void refusesAnInexactOrAmbiguousInteger(String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JsonFields(parseText("{'amount':" + value + "}")).getLong("amount"))
        .withMessageContaining("amount");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1896076800",
        "'1896076800'",
        "'2030-01-31T08:00:00Z'",
        "'2030-01-31 08:00:00Z'",
        "'2030-01-31 09:00:00+01'",
        "'2030-01-31T13:30:00+0530'",
        "'2030-01-31t04:30-03:30'"
      })
  void readsEachSpellingOfATime(String value) {
    assertThat(
            EffectJson.parseIsoTime(new JsonFields(parseText("{'start':" + value + "}")), "start"))
        .isEqualTo(1_896_076_800);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2030-01-31T08:00:00",
        "2030-02-30T08:00:00Z",
        "20300131",
        "2030-01-31T08:00:00 01:00"
      })
  void refusesAnAmbiguousOrInvalidTime(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                EffectJson.parseIsoTime(
                    new JsonFields(parseText("{'start':'" + text + "'}")), "start"))
        .withMessageContaining(text);
  }

  private static JsonNode parseText(String text) {
    return Json.parseValue(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }
}
