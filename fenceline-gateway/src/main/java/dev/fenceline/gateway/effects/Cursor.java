package dev.fenceline.gateway.effects;

import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Names;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The text form of a position in several groups: {@code group:sequence} pairs, with commas. */
final class Cursor {
  private static final Pattern PAIR = Pattern.compile("([0-9]{1,5}):([0-9]{1,18})");

  private Cursor() {}

  static String formatCursor(Map<Integer, Long> sequences) {
    return sequences.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + entry.getValue())
        .collect(Collectors.joining(","));
  }

  /** Parses {@code now}, {@code start} or a cursor that names exactly {@code groups}. */
  static Map<Integer, StreamPosition> parseCursor(String text, Set<Integer> groups) {
    Map<Integer, StreamPosition> positions = new TreeMap<>();
    if (text.equals("now") || text.equals("start")) {
      groups.forEach(
          group ->
              positions.put(
                  group, text.equals("now") ? StreamPosition.HEAD : StreamPosition.START));
      return positions;
    }
    for (String pair : text.split(",", -1)) {
      Matcher matcher = PAIR.matcher(pair);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "cursor " + Names.quote(text) + " must be now, start or the id of an event");
      }
      positions.put(
          Integer.parseInt(matcher.group(1)),
          StreamPosition.afterSequence(Long.parseLong(matcher.group(2))));
    }
    if (!positions.keySet().equals(groups)) {
      throw new IllegalArgumentException(
          "the cursor names the groups %s, but the terminal has the groups %s"
              .formatted(positions.keySet(), groups));
    }
    return positions;
  }
}
