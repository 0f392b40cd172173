package dev.fenceline.client.delivery;

import dev.fenceline.protocol.Names;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Where the effects after a snapshot begin. A stream is not in timestamp order, so a watch reads
 * from the positions and drops the commits that the snapshot includes. Save it as {@link
 * #toString}, and load it with {@link #parseText}.
 *
 * @param timestamp the snapshot's commit timestamp
 * @param positions one for each group of the snapshot, in ascending order of the groups
 */
public record SnapshotCursor(long timestamp, List<Position> positions) {
  public SnapshotCursor {
    positions = positions.stream().sorted(Comparator.comparingInt(Position::getGroup)).toList();
    if (timestamp <= 0
        || positions.isEmpty()
        || positions.stream().map(Position::getGroup).distinct().count() != positions.size()) {
      throw new IllegalArgumentException(
          "a snapshot's cursor needs a positive timestamp and one position for each of its groups");
    }
  }

  /** Parses {@code position,...@timestamp}. */
  public static SnapshotCursor parseText(String text) {
    String[] fields = text.split("@", -1);
    if (fields.length != 2 || !fields[1].matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "cursor " + Names.quote(text) + " is not of the form position,...@timestamp");
    }
    return new SnapshotCursor(
        Long.parseLong(fields[1]),
        Arrays.stream(fields[0].split(",", -1)).map(Position::parseText).toList());
  }

  /** Throws {@link IllegalArgumentException} if the cursor lacks {@code group}. */
  public Position getPosition(int group) {
    return positions.stream()
        .filter(position -> position.getGroup() == group)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cursor lacks group=" + group));
  }

  /** Returns this cursor with a later position in one group. */
  public SnapshotCursor withPosition(Position next) {
    return new SnapshotCursor(
        timestamp,
        positions.stream()
            .map(position -> position.getGroup() == next.getGroup() ? next : position)
            .toList());
  }

  public boolean includesCommit(long commitTimestamp) {
    return commitTimestamp <= timestamp;
  }

  /**
   * Throws {@link DeliveryException.Code#SNAPSHOT_EXPIRED} if a restore lies between the cursor and
   * {@code block}. It may have lost commits of the snapshot, even after the position.
   */
  public void checkBlock(int group, DeliveredBlock block) {
    if (block.getRestartEpoch() > getPosition(group).getEpoch()) {
      throw createExpiry(group);
    }
  }

  /** Returns the failure of a watch whose {@code group} was restored. */
  public DeliveryException createExpiry(int group) {
    return new DeliveryException(
        DeliveryException.Code.SNAPSHOT_EXPIRED,
        group,
        "the group was restored from a backup after snapshot_timestamp=%d; open a new snapshot"
            .formatted(timestamp));
  }

  @Override
  public String toString() {
    return positions.stream().map(Position::toString).collect(Collectors.joining(","))
        + "@"
        + timestamp;
  }
}
