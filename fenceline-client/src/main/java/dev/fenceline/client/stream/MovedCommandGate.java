package dev.fenceline.client.stream;

import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds a moved resource's commands in the target until the source's are finished. Only a move that
 * began before protocol version 5 needs it: a later seal has waited for those commands.
 */
final class MovedCommandGate {
  private final Environment environment;
  private final Map<Integer, FailoverState> statesByGroup = new HashMap<>();
  private final Map<Integer, ZoneSeal> sealsByMoveId = new HashMap<>();
  private final Map<Integer, ProtocolVersion> versionsByMoveId = new HashMap<>();

  MovedCommandGate(Environment environment) {
    this.environment = environment;
  }

  void recordState(int group, FailoverState state) {
    statesByGroup.put(group, state);
  }

  /** A target's stream has the seal before the membership log does. */
  void recordSeals(StreamBlock block) {
    ZoneResults.listStatuses(block.results()).stream()
        .filter(ZoneMoveStatus::hasSeal)
        .forEach(status -> sealsByMoveId.put(status.getMoveId(), status.getSeal()));
  }

  /** Returns whether {@code group} may start the command of a commit on {@code resource}. */
  boolean isOpen(int group, String resource, long commitTimestamp) {
    ClusterConfig config = environment.config();
    if (config.log().listZoneMoves().isEmpty()) {
      return true;
    }
    ClusterConfig.Member self = config.members().get(environment.keyring().getPrincipal());
    for (ZoneMove move : config.getShardMap().listMoves(resource)) {
      if (move.source() == group
          || move.state() == ZoneMove.State.CANCELLED
          || self == null
          || !self.consumedGroups().contains(move.source())
          || config.log().isExcluded(move.source())
          || hasSealWaited(config, move)) {
        continue;
      }
      ZoneSeal seal = sealsByMoveId.computeIfAbsent(move.id(), config.log()::findZoneSeal);
      if (seal == null
          ? move.target() == group
          : seal.getTimestamp() < commitTimestamp && !isFinished(move, seal)) {
        return false;
      }
    }
    return true;
  }

  private boolean hasSealWaited(ClusterConfig config, ZoneMove move) {
    return versionsByMoveId
        .computeIfAbsent(move.id(), id -> config.log().truncateTo(id).getProtocolVersion())
        .sealsAfterFinishedCommands();
  }

  private boolean isFinished(ZoneMove move, ZoneSeal seal) {
    FailoverState source = statesByGroup.get(move.source());
    return source != null
        && (source.getRestartEpoch() > seal.getEpoch()
            || CommandCursors.getCoveredSequence(source.getFinishedCursor()) >= seal.getSequence());
  }
}
