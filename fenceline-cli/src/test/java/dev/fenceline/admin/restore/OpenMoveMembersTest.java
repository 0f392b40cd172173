package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The members change while a move is open. */
final class OpenMoveMembersTest extends MovedZoneTestBase {
  OpenMoveMembersTest() {
    super(ProtocolVersion.LATEST);
  }

  @Test
  void sealsOnlyOnceAnApplicationOfTheSourceHasTheTarget() throws IOException {
    replaceShardWithApplication();
    ZoneMove move =
        mover.startMove(
            ZoneMoveStart.newBuilder().setSelector(ZONE).setSource(0).setTarget(1).build());
    assignGroups(List.of(0));

    assertThatThrownBy(() -> mover.finishMove(move))
        .hasMessageContaining("still serves")
        .hasMessageContaining("consumes group=0 but not group=1");

    assignGroups(List.of(0, 1));
    assertThat(mover.finishMove(move).move().state()).isEqualTo(ZoneMove.State.COMPLETED);
  }

  private void assignGroups(List<Integer> groups) throws IOException {
    var application = new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), groups);
    cluster.publishChange(
        MembershipChanges.createMemberChange(access.getConfig(), EngineCluster.LEDGER, application),
        0);
    List.of(0, 1, 2).forEach(cluster::awaitMembership);
  }
}
