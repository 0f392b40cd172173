package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ReasonCode;
import java.text.Normalizer;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds what makes a name look like another name with different bytes. Stored names can be
 * ambiguous. Certified results depend on {@link #describeNewResource}, so a change of its
 * characters needs a rules version.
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

  private static final ReasonCode[] CAUSES = {
    ReasonCode.CHARACTER_CONTROL,
    ReasonCode.CHARACTER_NON_ASCII_SPACE,
    ReasonCode.CHARACTER_INVISIBLE,
    ReasonCode.CHARACTER_REPLACEMENT,
    ReasonCode.CHARACTER_TYPOGRAPHIC
  };

  /**
   * The Greek, Cyrillic and Armenian letters with the shape of an ASCII letter, and the blocks of
   * Cherokee, Coptic, Lisu and mathematical letters.
   */
  private static final String HOMOGLYPHS =
      "\\x{37f}\\x{391}\\x{392}\\x{395}-\\x{397}\\x{399}\\x{39a}\\x{39c}\\x{39d}\\x{39f}\\x{3a1}"
          + "\\x{3a4}\\x{3a5}\\x{3a7}\\x{3bd}\\x{3bf}\\x{3f2}\\x{3f3}\\x{3f9}"
          + "\\x{405}\\x{406}\\x{408}\\x{410}\\x{412}\\x{415}\\x{41a}\\x{41c}-\\x{41e}\\x{420}-\\x{423}"
          + "\\x{425}\\x{430}\\x{435}\\x{43e}\\x{440}\\x{441}\\x{443}\\x{445}\\x{455}\\x{456}\\x{458}"
          + "\\x{474}\\x{475}\\x{4ae}\\x{4af}\\x{4bb}\\x{4c0}\\x{4cf}\\x{501}\\x{51a}-\\x{51d}"
          + "\\x{54d}\\x{54f}\\x{555}\\x{570}\\x{578}\\x{57d}\\x{581}\\x{585}"
          + "\\x{13a0}-\\x{13ff}\\x{ab70}-\\x{abbf}\\x{2c80}-\\x{2cff}\\x{a4d0}-\\x{a4ff}"
          + "\\x{1d400}-\\x{1d7ff}";

  private static final Pattern HOMOGLYPH_IN_LATIN_WORD =
      Pattern.compile("(?<=[A-Za-z])[%1$s]|[%1$s](?=[A-Za-z])".formatted(HOMOGLYPHS));

  /**
   * Ranges that Unicode 16, and so JDK 25, has fully assigned. Unicode never changes the
   * normalization of assigned characters, so every later JDK agrees on a run of them.
   */
  private static final Pattern ASSIGNED_RUN =
      Pattern.compile(
          "[\\x{20}-\\x{377}\\x{37a}-\\x{37f}\\x{384}-\\x{38a}\\x{38c}\\x{38e}-\\x{3a1}\\x{3a3}-\\x{52f}"
              + "\\x{600}-\\x{6ff}\\x{900}-\\x{97f}\\x{1100}-\\x{11ff}\\x{1e00}-\\x{1eff}"
              + "\\x{1f5f}-\\x{1f7d}\\x{2100}-\\x{214f}\\x{3041}-\\x{3096}\\x{3099}-\\x{30ff}"
              + "\\x{ac00}-\\x{d7a3}\\x{f900}-\\x{fa6d}]+");

  private AmbiguousNames() {}

  /**
   * Describes why replicas create no resource with this name. Unlike the other methods, it does not
   * depend on the JDK's Unicode version.
   */
  public static Optional<Reason> describeNewResource(String resource) {
    return Names.isGraphicAscii(resource)
        ? Optional.empty()
        : findOuterSpace(resource, true)
            .or(() -> findAmbiguousCharacter(resource))
            .or(() -> findHomoglyph(resource))
            .or(() -> findUnnormalizedRun(resource))
            .map(
                problem ->
                    Reason.create(
                        ReasonCode.FIELD_INVALID, ReasonCode.FIELD_NEW_RESOURCE, problem));
  }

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
        : findOuterSpace(name, isPath)
            .or(() -> findAmbiguousCharacter(name))
            .or(() -> findUnnormalizedCharacter(name, 0, name.length()))
            .map(problem -> field + " " + problem.formatText());
  }

  private static Optional<Reason> findOuterSpace(String name, boolean isPath) {
    for (int index = name.indexOf(' '); index >= 0; index = name.indexOf(' ', index + 1)) {
      if (index == 0 || (isPath && name.charAt(index - 1) == '/')) {
        return createReason(name, index, ReasonCode.CHARACTER_LEADING_SPACE);
      } else if (index == name.length() - 1 || (isPath && name.charAt(index + 1) == '/')) {
        return createReason(name, index, ReasonCode.CHARACTER_TRAILING_SPACE);
      }
    }
    return Optional.empty();
  }

  private static Optional<Reason> findAmbiguousCharacter(String name) {
    Matcher matcher = AMBIGUOUS_CHARACTER.matcher(name);
    if (matcher.find()) {
      int causeIndex = 0;
      while (matcher.start(causeIndex + 1) < 0) {
        causeIndex++;
      }
      return createReason(name, matcher.start(), CAUSES[causeIndex]);
    }
    return Optional.empty();
  }

  /** Skips the terminal, which the cluster file declares. */
  private static Optional<Reason> findHomoglyph(String resource) {
    Matcher matcher = HOMOGLYPH_IN_LATIN_WORD.matcher(resource);
    return matcher.find(resource.indexOf('/') + 1)
        ? createReason(resource, matcher.start(), ReasonCode.CHARACTER_HOMOGLYPH)
        : Optional.empty();
  }

  private static Optional<Reason> findUnnormalizedRun(String name) {
    return ASSIGNED_RUN
        .matcher(name)
        .results()
        .flatMap(run -> findUnnormalizedCharacter(name, run.start(), run.end()).stream())
        .findFirst();
  }

  private static Optional<Reason> findUnnormalizedCharacter(
      String name, int startIndex, int endIndex) {
    int prefixEndIndex = endIndex;
    while (!Normalizer.isNormalized(
        name.substring(startIndex, prefixEndIndex), Normalizer.Form.NFC)) {
      prefixEndIndex = name.offsetByCodePoints(prefixEndIndex, -1);
    }
    return prefixEndIndex == endIndex
        ? Optional.empty()
        : createReason(name, prefixEndIndex, ReasonCode.CHARACTER_NOT_NORMALIZED);
  }

  private static Optional<Reason> createReason(String name, int charIndex, ReasonCode cause) {
    return Optional.of(
        Reason.create(
            ReasonCode.NAME_AMBIGUOUS,
            name,
            name.codePointAt(charIndex),
            name.codePointCount(0, charIndex),
            cause));
  }
}
