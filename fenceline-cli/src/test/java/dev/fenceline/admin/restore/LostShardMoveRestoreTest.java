package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.ProtocolVersion;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loses the source of a move together with its ledger shard. */
class LostShardMoveRestoreTest extends MovedZoneTestBase {
  LostShardMoveRestoreTest() {
    super(ProtocolVersion.LATEST);
  }

  @Test
  void keepsTheWinnersWhoseEffectsOnlyTheTargetHas() throws IOException {
    List.of(0, 1, 2).forEach(cluster::appendBlock);
    Planner.Run run = commitInOtherZone(createLine(0));
    moveZone(0, 1);
    restoreGroup(0, 0);
    cluster.isLedgerRemoved = true;
    cluster.acceptsLosses = true;

    assertThat(resumeGroups(List.of()).summary()).doesNotContain(":move-");

    assertKeepsWinner(run);
    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isOne();
  }
}
