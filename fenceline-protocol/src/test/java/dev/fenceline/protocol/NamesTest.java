package dev.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NamesTest {
  @ParameterizedTest
  @ValueSource(strings = {"e\ud83d", "\udc80e", "?\ud83d", "\u00e4\ud83d", "\ude00\ud83d"})
  void rejectsAnUnpairedSurrogate(String text) {
    assertThatThrownBy(() -> Names.checkText("memo", text, 0, 10))
        .hasMessageContaining("unpaired surrogate");
    assertThatThrownBy(() -> Names.checkResource("a/b/" + text))
        .hasMessageContaining("unpaired surrogate");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 17})
  void classifiesEveryCharacterAtEveryIndex(int length) {
    int[] expected = IntStream.rangeClosed('!', '~').filter(value -> value != '?').toArray();
    for (int index = 0; index < length; index++) {
      String prefix = "!".repeat(index);
      String suffix = "~".repeat(length - index - 1);
      int[] accepted =
          IntStream.rangeClosed(0, Character.MAX_VALUE)
              .filter(value -> Names.isGraphicAscii(prefix + (char) value + suffix))
              .toArray();
      assertThat(accepted).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a/b", "/b/c", "a//c", "a/b/", "a/b/c/", "a/b/c/d", "a/b/\u0085", "a/b/\u007f"})
  void rejectsAMalformedResource(String resource) {
    assertThatThrownBy(() -> Names.checkResource(resource))
        .hasMessageContaining("must have the form");
  }
}
