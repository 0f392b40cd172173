package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.protocol.Names;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a watch starts. Its text is each group's {@link Position}, with commas, or a {@link
 * SnapshotCursor}.
 *
 * @param positions one for each of {@code groups}, or none for the groups' heads
 */
record Cursor(List<Integer> groups, List<Position> positions, @Nullable SnapshotCursor snapshot) {
  /** A group, a sequence, an epoch, a hash in hexadecimal, and 4 percent-encoded separators. */
  static final int MAX_BYTES_PER_GROUP = 5 + 18 + 18 + 64 + 4 * 3;

  static String formatCursor(List<Position> positions, @Nullable SnapshotCursor snapshot) {
    return snapshot == null
        ? positions.stream().map(Position::toString).collect(Collectors.joining(","))
        : new SnapshotCursor(snapshot.timestamp(), positions).toString();
  }

  static boolean isOfSnapshot(String text) {
    return text.contains("@");
  }

  /**
   * A snapshot's cursor may name other groups than {@code groups}, of which those that {@code
   * isNeeded} selects count too. Another cursor may precede the groups that have an entry in {@code
   * laterStarts}.
   */
  static Cursor parseCursor(
      String text,
      List<Integer> groups,
      Map<Integer, Position> laterStarts,
      IntPredicate isNeeded) {
    if (text.equals("now")) {
      return new Cursor(groups, List.of(), null);
    }
    if (text.equals("start")) {
      return new Cursor(groups, groups.stream().map(Position::createStart).toList(), null);
    }
    SnapshotCursor snapshot;
    Stream<Position> named;
    try {
      snapshot = isOfSnapshot(text) ? SnapshotCursor.parseText(text) : null;
      named =
          snapshot == null
              ? Arrays.stream(text.split(",", -1)).map(Position::parseText).toList().stream()
              : snapshot.positions().stream()
                  .filter(
                      each -> groups.contains(each.getGroup()) || isNeeded.test(each.getGroup()));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "cursor %s must be now, start, the id of an event or the cursor of a snapshot"
              .formatted(Names.quote(text)),
          exception);
    }
    List<Position> positions = new ArrayList<>(named.toList());
    for (int group : groups) {
      if (snapshot == null
          && laterStarts.containsKey(group)
          && positions.stream().noneMatch(position -> position.getGroup() == group)) {
        positions.add(laterStarts.get(group));
      }
    }
    positions.sort(Comparator.comparingInt(Position::getGroup));
    List<Integer> namedGroups = positions.stream().map(Position::getGroup).toList();
    if (snapshot == null ? !namedGroups.equals(groups) : namedGroups.isEmpty()) {
      throw new IllegalArgumentException(
          "the cursor %s, but the selection has the groups %s"
              .formatted(
                  snapshot == null ? "names the groups " + namedGroups : "is of other groups",
                  groups));
    }
    return new Cursor(namedGroups, positions, snapshot);
  }

  /**
   * Returns whether {@code text} could be valid after a change has extended {@code groups}. An
   * event id keeps every earlier group, and a snapshot has only the current ones.
   */
  static boolean mayFollowChange(String text, List<Integer> groups) {
    try {
      List<Integer> named =
          (isOfSnapshot(text)
                  ? SnapshotCursor.parseText(text).positions().stream()
                  : Arrays.stream(text.split(",", -1)).map(Position::parseText))
              .map(Position::getGroup)
              .toList();
      return !groups.containsAll(named) && (isOfSnapshot(text) || named.containsAll(groups));
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
