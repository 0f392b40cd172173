package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Moves {@code T01/z0} between the groups of an {@link EngineCluster}. */
abstract class MovedZoneTestBase extends RecoveryTestBase {
  static final String ZONE = "T01/z0";

  final EngineZoneMoveAccess access = new EngineZoneMoveAccess(cluster);
  final ZoneMover mover = access.createMover();

  /** Another zone of group 0. */
  final String otherZone =
      IntStream.range(0, 100)
          .mapToObj(index -> "T01/office-" + index)
          .filter(zone -> cluster.config.getGroup(zone) == 0)
          .findFirst()
          .orElseThrow();

  MovedZoneTestBase(ProtocolVersion version) {
    super(new EngineCluster(version));
  }

  void replaceShardWithApplication() throws IOException {
    List.of(0, 1, 2).forEach(cluster::appendBlock);
    var application =
        new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of(0, 1, 2));
    cluster.publishChange(
        MembershipChanges.createMemberChange(cluster.config, EngineCluster.LEDGER, application), 0);
    List.of(0, 1, 2).forEach(cluster::awaitMembership);
  }

  Planner.Run commitInOtherZone(Effect... effects) {
    DecisionKey decision =
        DecisionKey.newBuilder()
            .setHome(otherZone)
            .setDate(cluster.timeMs / 60_000 * 60)
            .setName("fee-" + planner.runs.size())
            .build();
    Planner.Run run = planner.startAttempt(decision, false, List.of(List.of(effects)));
    planner.deliverMessages(_ -> true);
    return requireCommit(run);
  }

  ZoneMove moveZone(int source, int target) throws IOException {
    ZoneMoveStart start =
        ZoneMoveStart.newBuilder().setSelector(ZONE).setSource(source).setTarget(target).build();
    return mover.finishMove(mover.startMove(start)).move();
  }

  void purgeCopy(ZoneMove move) throws IOException {
    mover.purgeCopy(
        move,
        List.of(
            new BackupManifest(
                1, "", move.target(), 0, "", 0, 0, Long.MAX_VALUE, Map.of(), List.of())));
  }

  Answer readResource(int group, String resource) {
    Query.Builder query = Query.newBuilder();
    query.getResourceBuilder().setResource(resource);
    return cluster.groups.get(group).readAnswer(query);
  }
}
