package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The rules by which a reader of several groups follows a zone from one stream to another. */
public final class MovedZoneStreams {
  /** A watch would omit effects with its prefix, unless the reader's configuration is outdated. */
  public static final class UncoveredPrefixException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private UncoveredPrefixException(String message) {
      super(message);
    }
  }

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
    if (hasWholeZone(prefix)) {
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
    List<ZoneMove> moves = listMoves(config.getShardMap(), prefix);
    for (ZoneMove move : moves) {
      Position source = positions.get(move.source());
      if (source != null
          && mayFollowSnapshot(config, move, cursor)
          && !hasJoinedAfterSeal(config, moves, move, source)) {
        positions.putIfAbsent(move.target(), getTargetStart(config, move));
      }
    }
    return new SnapshotCursor(cursor.timestamp(), List.copyOf(positions.values()));
  }

  /**
   * Returns whether only a later move can have made the reader follow the source of {@code move}. A
   * reader that follows it earlier adds the target before it passes the freeze.
   */
  private static boolean hasJoinedAfterSeal(
      ClusterConfig config, List<ZoneMove> moves, ZoneMove move, Position source) {
    ZoneSeal seal = config.log().findZoneSeal(move.id());
    return seal != null
        && !new Position(move.source(), seal.getSequence(), seal.getEpoch(), "").isAfter(source)
        && moves.stream().anyMatch(each -> each.id() > move.id() && each.target() == move.source());
  }

  /**
   * Throws {@link UncoveredPrefixException} if a group that {@code cursor} lacks can have an effect
   * with {@code prefix} after its snapshot. An empty prefix selects only the cursor's groups.
   */
  public static void checkCoverage(
      ClusterConfig config, Principal reader, SnapshotCursor cursor, String prefix) {
    if (prefix.isEmpty()) {
      return;
    }
    Set<Integer> missingGroups = new TreeSet<>();
    for (String terminal : config.terminals().keySet()) {
      if ((reader.role() != Principal.Role.COORDINATOR || config.isGranted(reader, terminal))
          && (terminal.startsWith(prefix) || prefix.startsWith(terminal + "/"))) {
        missingGroups.addAll(collectOwnersAtSnapshot(config, cursor, terminal, prefix));
      }
    }
    cursor.positions().forEach(position -> missingGroups.remove(position.getGroup()));
    if (!missingGroups.isEmpty()) {
      throw new UncoveredPrefixException(
          "prefix %s also selects the groups %s, which the snapshot's cursor lacks; open a snapshot of that prefix, or pass no prefix for all effects of the cursor's groups"
              .formatted(Names.quote(prefix), missingGroups));
    }
  }

  /** Returns the groups that could hold a name of {@code terminal} with {@code prefix}. */
  private static Set<Integer> collectOwnersAtSnapshot(
      ClusterConfig config, SnapshotCursor cursor, String terminal, String prefix) {
    ShardMap original = config.getShardMap().truncateTo(0);
    Set<Integer> owners =
        new TreeSet<>(
            hasWholeZone(prefix)
                ? List.of(original.getGroup(prefix))
                : original.listGroups(terminal));
    for (ZoneMove move : listMoves(config.getShardMap(), prefix)) {
      // The snapshot can follow a seal that the membership log lacks so far.
      boolean precedesSnapshot =
          move.state() == ZoneMove.State.OPEN
              ? cursor.positions().stream().anyMatch(each -> each.getGroup() == move.target())
              : move.state() == ZoneMove.State.COMPLETED
                  && !mayFollowSnapshot(config, move, cursor);
      if (precedesSnapshot
          && move.getTerminal().equals(terminal)
          && owners.contains(move.source())) {
        if (hasWholeZone(prefix) || move.selectsAllZones()) {
          owners.remove(move.source());
        }
        owners.add(move.target());
      }
    }
    return owners;
  }

  private static boolean mayFollowSnapshot(
      ClusterConfig config, ZoneMove move, SnapshotCursor cursor) {
    ZoneSeal seal = config.log().findZoneSeal(move.id());
    return seal == null
        ? move.state() == ZoneMove.State.OPEN
        : seal.getTimestamp() >= cursor.timestamp();
  }

  private static boolean hasWholeZone(String prefix) {
    return prefix.indexOf('/') != prefix.lastIndexOf('/');
  }

  /**
   * Returns whether a block with {@code events} must wait, because it activates a zone whose
   * earlier versions the reader has yet to take from the source. {@code positions} follow the moves
   * up to the membership {@code generation}, so any step of a later move waits too.
   */
  public static boolean isBeforeSeal(
      List<ZoneMoveEvent> events, List<Position> positions, int generation) {
    for (ZoneMoveEvent event : events) {
      Position seal = event.seal().orElse(null);
      if (event.moveId() > generation
          || (seal != null
              && positions.stream()
                  .anyMatch(each -> each.getGroup() == seal.getGroup() && seal.isAfter(each)))) {
        return true;
      }
    }
    return false;
  }
}
