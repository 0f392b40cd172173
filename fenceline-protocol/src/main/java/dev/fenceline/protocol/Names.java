package dev.fenceline.protocol;

import java.util.HexFormat;

/** Validates names and text. Each check throws {@link IllegalArgumentException}. */
public final class Names {
  private Names() {}

  /** Checks the form {@code terminal/zone/name}. */
  public static void checkResource(String resource) {
    checkPath("resource", resource, 3, "terminal/zone/name");
  }

  /** Checks the form {@code terminal/zone}. */
  public static void checkZone(String zone) {
    checkPath("home", zone, 2, "terminal/zone");
  }

  /** Checks that {@code text} is well-formed Unicode of an allowed length in UTF-8. */
  public static void checkText(String field, String text, int minimumBytes, int maximumBytes) {
    int byteCount = 0;
    while (byteCount < text.length() && text.charAt(byteCount) < 0x80) {
      byteCount++;
    }
    for (int index = byteCount; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(field + " has an unpaired surrogate at index " + index);
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    if (byteCount < minimumBytes || byteCount > maximumBytes) {
      throw new IllegalArgumentException(
          "%s has %s bytes; expected %s to %s"
              .formatted(field, byteCount, minimumBytes, maximumBytes));
    }
  }

  /** Returns the first segment of a zone or resource. */
  public static String getTerminal(String zoneOrResource) {
    int separator = zoneOrResource.indexOf('/');
    if (separator < 0) {
      throw new IllegalArgumentException(
          quote(zoneOrResource) + " does not start with terminal/zone");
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

  private static void checkPath(String field, String path, int expectedSegmentCount, String form) {
    int segmentCount = 1;
    char previous = '/';
    boolean isValid = true;
    boolean isAscii = true;
    for (int index = 0; index < path.length(); index++) {
      char character = path.charAt(index);
      if (character == '/') {
        segmentCount++;
        isValid &= previous != '/';
      } else if (character < ' ' || character > '~') {
        isAscii = false;
        isValid &= !Character.isISOControl(character);
      }
      previous = character;
    }
    if (!isAscii || path.isEmpty() || path.length() > Limits.MAX_NAME_BYTES) {
      checkText(field, path, 1, Limits.MAX_NAME_BYTES);
    }
    if (!isValid || previous == '/' || segmentCount != expectedSegmentCount) {
      throw new IllegalArgumentException(
          "%s %s must have the form %s, without control characters"
              .formatted(field, quote(path), form));
    }
  }
}
