package dev.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.fenceline.protocol.effect.Effect;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputRulesTest {
  private static final String BERTH = "T01/quay/berth";
  private static final String AMBIGUOUS_BERTH = BERTH + " ";

  @ParameterizedTest
  @CsvSource({
    "' a', U+0020 at index 0 is a leading space",
    "'a ', U+0020 at index 1 is a trailing space",
    "'a\tb', U+0009 at index 1 is a control character",
    "a\u00a0b, U+00A0 at index 1 is a non-ASCII space",
    "𠮷\u3000田, U+3000 at index 1 is a non-ASCII space",
    "a\u200bb, U+200B at index 1 is an invisible character",
    "a\u200cb, U+200C at index 1 is an invisible character",
    "\u062f\u200c\u0647, U+200C at index 1 is an invisible character",
    "\u0647\u200c, U+200C at index 1 is an invisible character",
    "a\ufeff, U+FEFF at index 1 is an invisible character",
    "a\ud834\udd59, U+1D159 at index 1 is an invisible character",
    "a\udb40\udc41, U+E0041 at index 1 is an invisible character",
    "fee-\ufffd, U+FFFD at index 4 is the replacement for undecodable bytes",
    "\ufb01nance, U+FB01 at index 0 is a typographic form of ASCII text",
    "Malmo\u0308-1, U+0308 at index 5 is not in Unicode normalization form NFC",
    "\u212bland, U+212B at index 0 is not in Unicode normalization form NFC",
    "\u1107\u116e, U+116E at index 1 is not in Unicode normalization form NFC"
  })
  void namesTheCodePointAndItsIndex(String name, String expectedCause) {
    assertThat(AmbiguousNames.describeName("holder", name).orElseThrow())
        .startsWith("holder ")
        .endsWith(expectedCause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MSC Anna / voyage 7",
        "Malmö",
        "Hải Phòng",
        "Причал-3",
        "Πειραιάς",
        "洋山港",
        "第１バース",
        "부산항",
        "ميناء جبل علي",
        "חיפה",
        "मुंबई",
        "ท่าน้ำ",
        "🚢",
        "\u0627\u0633\u06a9\u0644\u0647\u200c\u0647\u0627",
        "\u0dc1\u0dca\u200d\u0dbb\u0dd3"
      })
  void acceptsNamesInAnyScript(String name) {
    assertThat(AmbiguousNames.describeName("holder", name)).isEmpty();
  }

  @Test
  void findsEverySpaceThatTheJdkKnows() {
    assertThat(IntStream.rangeClosed('!', Character.MAX_CODE_POINT).filter(Character::isSpaceChar))
        .isNotEmpty()
        .allMatch(
            space ->
                InputRules.describeResource("T/z/a" + Character.toString(space) + "b").isPresent());
  }

  @Test
  void checksEachSegmentOfAPath() {
    assertThat(InputRules.describeResource("T01/quay /berth").orElseThrow())
        .endsWith("index 8 is a trailing space");
    assertThat(InputRules.describeResource("T01/quay/ berth").orElseThrow())
        .endsWith("index 9 is a leading space");
    assertThat(InputRules.describeResource("T01/north quay/berth 1")).isEmpty();
  }

  @Test
  void acceptsALeaseUntilTheEndOfTheYear9999() {
    long end = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond() + 1;
    assertAccepted(new Effect.AcquireLease(BERTH, 0, end, "call"));
    assertRefused("not milliseconds", new Effect.AcquireLease(BERTH, 0, end + 1, "call"));
  }

  @Test
  void acceptsAnAmbiguousNameOnlyInEffectsThatNeedItStored() {
    var line = new Effect.PostLedgerLine(AMBIGUOUS_BERTH, -5, 0, "");
    var storedVersion = new Effect.ExpectVersion(AMBIGUOUS_BERTH, 3);
    assertAccepted(new Effect.ReleaseLease(AMBIGUOUS_BERTH, 1_896_076_800_000L, "call "));
    assertAccepted(line, storedVersion);
    assertRefused("U+0020", line);
    assertRefused("U+0020", line, new Effect.ExpectVersion(BERTH, 3));
    assertRefused("U+0020", new Effect.ExpectVersion(AMBIGUOUS_BERTH, 0));
    assertRefused("U+0020", storedVersion, new Effect.AcquireLease(AMBIGUOUS_BERTH, 0, 1, "call"));
    assertRefused("U+0020", storedVersion, new Effect.ExternalCommand(AMBIGUOUS_BERTH, "move"));
    assertRefused("holder", new Effect.AcquireLease(BERTH, 0, 1, "call "));
  }

  private static void assertAccepted(Effect... effects) {
    assertThatCode(() -> checkBranch(List.of(effects))).doesNotThrowAnyException();
  }

  private static void assertRefused(String expectedMessage, Effect... effects) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkBranch(List.of(effects)))
        .withMessageContaining(expectedMessage);
  }

  private static void checkBranch(List<Effect> branch) {
    branch.forEach(effect -> InputRules.checkEffect(effect, branch));
  }
}
