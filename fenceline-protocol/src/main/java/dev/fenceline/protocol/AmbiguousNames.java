package dev.fenceline.protocol;

import java.text.Normalizer;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds what makes a name look like another name with different bytes. Only clients may use this
 * class: normalization depends on the JDK's Unicode version, and stored names can be ambiguous.
 */
public final class AmbiguousNames {
  private static final String SPACES =
      "\\x{a0}\\x{1680}\\x{2000}-\\x{200a}\\x{2028}\\x{2029}\\x{202f}\\x{205f}\\x{3000}";

  /**
   * Unicode's Default_Ignorable_Code_Point, the blank Braille pattern, the null notehead and the
   * specials.
   */
  private static final String INVISIBLES =
      "\\x{ad}\\x{34f}\\x{61c}\\x{115f}\\x{1160}\\x{17b4}\\x{17b5}\\x{180b}-\\x{180f}"
          + "\\x{200b}-\\x{200f}\\x{202a}-\\x{202e}\\x{2060}-\\x{206f}\\x{2800}\\x{3164}"
          + "\\x{fe00}-\\x{fe0f}\\x{feff}\\x{ffa0}\\x{fff0}-\\x{fffc}\\x{fffe}\\x{ffff}"
          + "\\x{1bca0}-\\x{1bca3}\\x{1d159}\\x{1d173}-\\x{1d17a}\\x{e0000}-\\x{e0fff}";

  private static final String VIRAMAS =
      "\\x{94d}\\x{9cd}\\x{a4d}\\x{acd}\\x{b4d}\\x{bcd}\\x{c4d}\\x{ccd}\\x{d4d}\\x{dca}";

  /** The Arabic letters that join the following letter. */
  private static final String DUAL_JOINING_LETTERS =
      "\\x{626}\\x{628}\\x{62a}-\\x{62e}\\x{633}-\\x{63f}\\x{641}-\\x{647}\\x{649}\\x{64a}"
          + "\\x{679}-\\x{687}\\x{69a}-\\x{6bf}\\x{6c1}\\x{6c2}\\x{6cc}\\x{6ce}\\x{6d0}\\x{6d1}";

  /** The positions in which U+200C and U+200D change the shape of Indic or Persian letters. */
  private static final String VISIBLE_JOINER =
      "(?<=[%s])[\\x{200c}\\x{200d}][\\x{900}-\\x{dff}]|(?<=[%s])\\x{200c}[\\x{622}-\\x{64a}\\x{671}-\\x{6d3}]"
          .formatted(VIRAMAS, DUAL_JOINING_LETTERS);

  /** Group {@code index + 1} matches a character that {@code CAUSES[index]} describes. */
  private static final Pattern AMBIGUOUS_CHARACTER =
      Pattern.compile(
          "([\\x00-\\x1f\\x7f-\\x9f])|([%s])|(?!%s)([%s])|(\\x{fffd})|([\\x{2010}\\x{2011}\\x{fb00}-\\x{fb06}])"
              .formatted(SPACES, VISIBLE_JOINER, INVISIBLES));

  private static final String[] CAUSES = {
    "a control character",
    "a non-ASCII space",
    "an invisible character",
    "the replacement for undecodable bytes",
    "a typographic form of ASCII text"
  };

  private AmbiguousNames() {}

  /** Describes the ambiguity of a decision name or a holder, if it has one. */
  public static Optional<String> describeName(String field, String name) {
    return describeAmbiguity(field, name, false);
  }

  /** Describes the ambiguity of a zone or a resource, each segment of which is a name. */
  public static Optional<String> describePath(String field, String path) {
    return describeAmbiguity(field, path, true);
  }

  private static Optional<String> describeAmbiguity(String field, String name, boolean isPath) {
    return Names.isGraphicAscii(name)
        ? Optional.empty()
        : describeSpaces(field, name, isPath).or(() -> describeUnicode(field, name));
  }

  private static Optional<String> describeSpaces(String field, String name, boolean isPath) {
    for (int index = name.indexOf(' '); index >= 0; index = name.indexOf(' ', index + 1)) {
      if (index == 0 || (isPath && name.charAt(index - 1) == '/')) {
        return formatCause(field, name, index, "a leading space");
      } else if (index == name.length() - 1 || (isPath && name.charAt(index + 1) == '/')) {
        return formatCause(field, name, index, "a trailing space");
      }
    }
    return Optional.empty();
  }

  private static Optional<String> describeUnicode(String field, String name) {
    Matcher matcher = AMBIGUOUS_CHARACTER.matcher(name);
    if (matcher.find()) {
      int causeIndex = 0;
      while (matcher.start(causeIndex + 1) < 0) {
        causeIndex++;
      }
      return formatCause(field, name, matcher.start(), CAUSES[causeIndex]);
    }
    if (Normalizer.isNormalized(name, Normalizer.Form.NFC)) {
      return Optional.empty();
    }
    int prefixLength = name.length();
    do {
      prefixLength = name.offsetByCodePoints(prefixLength, -1);
    } while (!Normalizer.isNormalized(name.substring(0, prefixLength), Normalizer.Form.NFC));
    return formatCause(field, name, prefixLength, "not in Unicode normalization form NFC");
  }

  private static Optional<String> formatCause(
      String field, String name, int charIndex, String cause) {
    return Optional.of(
        "%s %s is ambiguous: U+%04X at index %d is %s"
            .formatted(
                field,
                Names.quote(name),
                name.codePointAt(charIndex),
                name.codePointCount(0, charIndex),
                cause));
  }
}
