package dev.fenceline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.protocol.wire.ZoneResource;
import dev.fenceline.protocol.wire.ZoneSeal;
import dev.fenceline.testkit.fixture.SampleBranch;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * After the two bookings, the account's zone moves from group 1 to group 0 with a balance of 40.
 */
final class MovedZoneCheckTest extends CheckTestBase {
  private ClusterConfig moved = config;

  @Test
  void passesVersionsThatContinueInTheTarget() throws Exception {
    moveZone(2, 40);
    commitLine(-40, 3);
    assertThat(checkMovedCluster().getViolations()).isEmpty();
  }

  @Test
  void failsP4OnAMoveThatLosesAVersion() throws Exception {
    moveZone(1, 100);
    commitLine(1, 2);
    assertViolates(checkMovedCluster(), Promise.P4, "it follows version=2");
  }

  @Test
  void failsP4OnAMoveThatRaisesABalance() throws Exception {
    moveZone(2, 100);
    commitLine(-100, 3);
    assertViolates(checkMovedCluster(), Promise.P4, "amount=-100 on balance=40");
  }

  @Test
  void failsP4OnVersionsThatTheTargetAppliesOutOfOrder() throws Exception {
    moveZone(2, 40);
    commitLine(1, 4);
    commitLine(1, 3);
    assertViolates(checkMovedCluster(), Promise.P4, "version=3 after version=4 in one stream");
  }

  @Test
  void refusesAnOpenMove() {
    startMove();
    assertThatThrownBy(this::checkMovedCluster).hasMessageContaining("has not ended");
  }

  private void moveZone(long version, long balance) {
    startMove();
    ZoneResource.Builder copy =
        ZoneResource.newBuilder().setResource(account).setVersion(version).setBalance(balance);
    ZonePage.Builder page =
        ZonePage.newBuilder()
            .setRecords(ZoneRecords.newBuilder().addResources(copy).build().toByteString());
    home.appendBlock(
        Result.newBuilder()
            .setZoneMove(ZoneMoveStatus.newBuilder().setMoveId(1).setImportedPage(page))
            .build());
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveEnd(
                ZoneMoveEnd.newBuilder()
                    .setMoveId(1)
                    .setSeal(ZoneSeal.newBuilder().setTimestamp(2500))));
  }

  private void startMove() {
    String zone = account.substring(0, account.lastIndexOf('/'));
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(ZoneMoveStart.newBuilder().setSelector(zone).setSource(1)));
  }

  private void applyChange(MembershipChange.Builder change) {
    change
        .setGeneration(moved.getGeneration() + 1)
        .setParentDigest(moved.log().computeHeadDigest());
    moved =
        MembershipChanges.applyChanges(
            moved,
            List.of(SignedChange.newBuilder().setChange(change.build().toByteString()).build()));
  }

  private void commitLine(long amount, long version) {
    DecisionKey decision = first.decision().toBuilder().setName("run1-line-" + version).build();
    var branch =
        new SampleBranch(
            moved, decision, List.of(new Effect.PostLedgerLine(account, amount, 0, "")));
    calls.add(
        createCommit(branch, 0, 20, commitAtHome(branch, 1000 * Math.max(3, version), version)));
  }

  private CheckReport checkMovedCluster() throws IOException, InterruptedException {
    var groups = new RecordedCluster(moved, List.of(home, remote));
    return SummaryMerger.mergeSummaries(
        List.of(Checker.checkShard(moved, groups, List.of(writeHistory(calls)), OPTIONS, _ -> {})));
  }
}
