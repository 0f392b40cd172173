package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Names;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The text form of a position in several groups: each group's {@link Position}, with commas. */
final class Cursor {
  /** A group, a sequence, an epoch, a hash in hexadecimal, and 4 percent-encoded separators. */
  static final int MAX_BYTES_PER_GROUP = 5 + 18 + 18 + 64 + 4 * 3;

  private Cursor() {}

  static String formatCursor(Collection<Position> positions) {
    return positions.stream().map(Position::toString).collect(Collectors.joining(","));
  }

  /** Parses {@code start} or a cursor that names exactly {@code groups}. {@code now} is empty. */
  static Optional<List<Position>> parseCursor(String text, List<Integer> groups) {
    if (text.equals("now")) {
      return Optional.empty();
    }
    if (text.equals("start")) {
      return Optional.of(groups.stream().map(Position::createStart).toList());
    }
    List<Position> positions;
    try {
      positions = Arrays.stream(text.split(",", -1)).map(Position::parseText).toList();
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "cursor " + Names.quote(text) + " must be now, start or the id of an event", exception);
    }
    List<Integer> namedGroups = positions.stream().map(Position::getGroup).sorted().toList();
    if (!namedGroups.equals(groups)) {
      throw new IllegalArgumentException(
          "the cursor names the groups %s, but the terminal has the groups %s"
              .formatted(namedGroups, groups));
    }
    return Optional.of(positions);
  }
}
