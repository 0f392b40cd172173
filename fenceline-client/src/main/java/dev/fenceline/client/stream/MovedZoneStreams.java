package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The rules by which a reader of several groups follows a zone from one stream to another. */
public final class MovedZoneStreams {
  private MovedZoneStreams() {}

  /** Returns a position of the target that precedes the move. */
  public static Position getTargetStart(ClusterConfig config, ZoneMove move) {
    String text =
        MembershipLog.parseChange(Objects.requireNonNull(config.log().findChange(move.id())))
            .getZoneMoveStart()
            .getTargetPosition();
    return text.isEmpty() ? Position.createStart(move.target()) : Position.parseText(text);
  }

  /** Lists the moves, in any state, that can transfer a resource with {@code prefix}. */
  public static List<ZoneMove> listMoves(ShardMap shardMap, String prefix) {
    if (prefix.indexOf('/') != prefix.lastIndexOf('/')) {
      return shardMap.terminals().containsKey(Names.getTerminal(prefix))
          ? shardMap.listMoves(prefix)
          : List.of();
    }
    return shardMap.moves().stream()
        .filter(
            move ->
                move.selector().startsWith(prefix)
                    || (move.selectsAllZones() && prefix.startsWith(move.getTerminal() + "/")))
        .toList();
  }

  /**
   * Adds the target of each move that takes a zone out of the cursor's groups after its snapshot.
   */
  public static SnapshotCursor addTargets(
      ClusterConfig config, SnapshotCursor cursor, String prefix) {
    Map<Integer, Position> positions = new TreeMap<>();
    cursor.positions().forEach(position -> positions.put(position.getGroup(), position));
    for (ZoneMove move : listMoves(config.getShardMap(), prefix)) {
      ZoneSeal seal = config.log().findZoneSeal(move.id());
      boolean isLater =
          seal == null
              ? move.state() == ZoneMove.State.OPEN
              : seal.getTimestamp() >= cursor.timestamp();
      if (isLater && positions.containsKey(move.source())) {
        positions.putIfAbsent(move.target(), getTargetStart(config, move));
      }
    }
    return new SnapshotCursor(cursor.timestamp(), List.copyOf(positions.values()));
  }

  /**
   * Returns whether a block with {@code events} must wait, because it activates a zone whose
   * earlier versions the reader has yet to take from the source.
   */
  public static boolean isBeforeSeal(List<ZoneMoveEvent> events, List<Position> positions) {
    return events.stream()
        .flatMap(event -> event.seal().stream())
        .anyMatch(
            seal ->
                positions.stream()
                    .anyMatch(
                        position ->
                            position.getGroup() == seal.getGroup() && seal.isAfter(position)));
  }
}
