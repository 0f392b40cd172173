package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ReasonCode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Validates names and text. Each check throws {@link IllegalArgumentException}. */
public final class Names {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;

  /** The order of resource names in UTF-8 that the store and every listing have. */
  public static final Comparator<byte[]> SCAN_ORDER =
      (first, second) ->
          first.length == second.length
              ? Arrays.compareUnsigned(first, second)
              : first.length - second.length;

  private Names() {}

  /** Checks the form {@code terminal/zone/name}. */
  public static void checkResource(String resource) {
    checkPath(ReasonCode.FIELD_RESOURCE, resource, 3, ReasonCode.FORM_OF_RESOURCE);
  }

  /** Checks the form {@code terminal/zone}. */
  public static void checkZone(String zone) {
    checkPath(ReasonCode.FIELD_HOME, zone, 2, ReasonCode.FORM_OF_ZONE);
  }

  /** Checks that {@code text} is well-formed Unicode of an allowed length in UTF-8. */
  public static void checkText(String field, String text, int minimumBytes, int maximumBytes) {
    Reason problem = findTextProblem(text, minimumBytes, maximumBytes);
    if (problem != null) {
      throw new IllegalArgumentException(field + " " + problem.formatText());
    }
  }

  public static void checkDecisionName(String name) {
    checkName(ReasonCode.FIELD_DECISION_NAME, name);
  }

  private static void checkName(ReasonCode field, String name) {
    Reason problem = findTextProblem(name, 1, Limits.MAX_NAME_BYTES);
    if (problem != null) {
      throw new InvalidInputException(ReasonCode.FIELD_INVALID, field, problem);
    }
  }

  private static @Nullable Reason findTextProblem(String text, int minimumBytes, int maximumBytes) {
    // String.getBytes would substitute "?" for an unpaired surrogate.
    int byteCount = 0;
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return Reason.create(ReasonCode.TEXT_HAS_SURROGATE, index);
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    return byteCount < minimumBytes || byteCount > maximumBytes
        ? Reason.create(ReasonCode.TEXT_LENGTH_OUT_OF_RANGE, byteCount, minimumBytes, maximumBytes)
        : null;
  }

  /** Returns the first segment of a zone or resource. */
  public static String getTerminal(String zoneOrResource) {
    int separator = zoneOrResource.indexOf('/');
    if (separator < 0) {
      throw new InvalidInputException(ReasonCode.PATH_WITHOUT_ZONE, zoneOrResource);
    }
    return zoneOrResource.substring(0, separator);
  }

  /** Quotes untrusted text for a message or log line, truncated and with controls escaped. */
  public static String quote(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    text.codePoints()
        .limit(Limits.MAX_NAME_BYTES)
        .forEach(
            codePoint -> {
              if (Character.isISOControl(codePoint) || codePoint == '"' || codePoint == '\\') {
                quoted.append("\\u").append(HexFormat.of().toHexDigits((char) codePoint));
              } else {
                quoted.appendCodePoint(codePoint);
              }
            });
    return quoted.append('"').toString();
  }

  /**
   * Returns whether {@code text} has only ASCII letters, digits and punctuation other than "?", as
   * most names do. It reads 8 at a time, since a client checks about 250 names for each decision.
   */
  static boolean isGraphicAscii(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
    long flags = 0;
    if (bytes.length < Long.BYTES) {
      for (byte character : bytes) {
        flags |= flagOtherBytes(Byte.toUnsignedLong(character) * LOW_BITS);
      }
    } else {
      for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
        flags |=
            flagOtherBytes((long) LONGS.get(bytes, Math.min(offset, bytes.length - Long.BYTES)));
      }
    }
    return flags == 0;
  }

  /**
   * Returns 0 if each byte of {@code word} is from "!" to "~" and is not "?", which the encoder
   * substitutes for a character above U+00FF. No valid byte borrows from or carries into the next.
   */
  private static long flagOtherBytes(long word) {
    long flags =
        word | (word + LOW_BITS) | (word - '!' * LOW_BITS) | ((word ^ ('?' * LOW_BITS)) - LOW_BITS);
    return flags & (LOW_BITS << 7);
  }

  /** Returns 0 if a segment is empty. */
  private static int countSegments(String path) {
    int segmentCount = 1;
    int start = 0;
    for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', start)) {
      if (end == start) {
        return 0;
      }
      segmentCount++;
      start = end + 1;
    }
    return start == path.length() ? 0 : segmentCount;
  }

  private static void checkPath(
      ReasonCode field, String path, int expectedSegmentCount, ReasonCode form) {
    boolean isGraphicAscii = isGraphicAscii(path);
    if (!isGraphicAscii || path.isEmpty() || path.length() > Limits.MAX_NAME_BYTES) {
      checkName(field, path);
    }
    if (countSegments(path) != expectedSegmentCount
        || (!isGraphicAscii && path.chars().anyMatch(Character::isISOControl))) {
      throw new InvalidInputException(ReasonCode.PATH_MALFORMED, field, path, form);
    }
  }
}
