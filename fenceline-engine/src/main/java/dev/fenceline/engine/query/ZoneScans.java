package dev.fenceline.engine.query;

import dev.fenceline.engine.access.ZoneOwnership;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.ScanSelection;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import java.util.Objects;
import java.util.function.Predicate;

/** Checks that a snapshot's routing gives the state at its timestamp, although zones move. */
final class ZoneScans {
  private ZoneScans() {}

  /** Returns the test for the resources that the snapshot reads from this group, or throws. */
  static Predicate<String> selectResources(GroupState state, ScanQuery query)
      throws RefusalException {
    if (!state.ownership.hasMoves()) {
      return _ -> true;
    }
    ShardMap shardMap = state.ownership.getShardMap();
    long version = Integer.toUnsignedLong(query.getShardMapVersion());
    int completedCount = 0;
    boolean hasLeft = false;
    for (ZoneMove move : shardMap.moves()) {
      boolean isRouted = completedCount < version;
      completedCount += move.state() == ZoneMove.State.COMPLETED ? 1 : 0;
      if ((move.source() != state.group && move.target() != state.group)
          || !overlapsSelection(move, query.getSelection())) {
        continue;
      }
      if (isRouted && move.state() != ZoneMove.State.CANCELLED) {
        checkRoutedMove(state, query, move);
      } else if (move.source() == state.group && move.state() == ZoneMove.State.COMPLETED) {
        long sealTimestamp = Objects.requireNonNull(state.ownership.findSeal(move)).getTimestamp();
        if (query.getTimestamp() == 0 || query.getTimestamp() > sealTimestamp) {
          throw ZoneOwnership.createMovedRefusal(move, move.selector());
        }
        hasLeft = true;
      }
      if (hasLeft && state.zoneMoves.getRow(move).hasClearCursor()) {
        throw createExpiry(query, move);
      }
    }
    ShardMap routing = shardMap.truncateTo((int) Math.min(version, completedCount));
    return name -> routing.getGroup(name) == state.group;
  }

  private static void checkRoutedMove(GroupState state, ScanQuery query, ZoneMove move)
      throws RefusalException {
    ZoneMoveRowOrBuilder row = state.zoneMoves.getRow(move);
    boolean isTarget = move.target() == state.group;
    if (move.state() == ZoneMove.State.OPEN || (isTarget && !row.hasSeal())) {
      throw ZoneOwnership.createMovingRefusal(move, move.selector());
    }
    if (isTarget
        && query.getTimestamp() != 0
        && (query.getSequence() < row.getActivationSequence()
            || query.getTimestamp() < row.getSeal().getTimestamp())) {
      throw createExpiry(query, move);
    }
  }

  private static boolean overlapsSelection(ZoneMove move, ScanSelection selection) {
    String prefix = selection.getPrefix();
    return prefix.isEmpty()
        ? selection.getResourcesList().stream().anyMatch(move::matchesName)
        : prefix.startsWith(move.getResourcePrefix())
            || move.getResourcePrefix().startsWith(prefix);
  }

  private static RefusalException createExpiry(ScanQuery query, ZoneMove move) {
    return ResourceScan.createExpiry(query, move.selector() + " has moved since");
  }
}
