package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Removes one of two shards under protocol version 4, where no group records that without a hold.
 */
class UnmarkedRemovalTest extends RecoveryTestBase {
  private static final Principal STANDBY = Principal.ofConsumer(1);

  UnmarkedRemovalTest() {
    super(
        new EngineCluster(
            ProtocolVersion.V4,
            Map.of(
                STANDBY,
                new ClusterConfig.Member(
                    ByteString.EMPTY, "localhost", 2, 0, Set.of(), List.of(0)))));
  }

  @BeforeEach
  void removeShard() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getMemberBuilder().setPrincipal(STANDBY.encode());
    cluster.publishChange(change, 0);
    cluster.awaitMembership(0);
  }

  @Test
  void asksForTheRecordOfTheRemovedShard() throws IOException {
    restoreGroup(0, 1);

    assertRefused(List.of(), "--accept-loss 0:consumer-1");
  }

  @Test
  void acceptsABackupFromAfterTheUpgrade() throws IOException {
    cluster.finalizeUpgrade();
    cluster.awaitMembership(0);
    restoreGroup(0, getSequence(0));

    resumeGroups(List.of());

    assertThat(readBalance(0)).isOne();
  }
}
