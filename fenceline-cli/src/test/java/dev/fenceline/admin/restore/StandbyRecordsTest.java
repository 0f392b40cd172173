package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Outage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The acceptance of a group whose two shards have different records. */
class StandbyRecordsTest extends RecoveryTestBase {
  /** Adds a second shard, of group 0. */
  private static final class StandbyCluster extends EngineCluster {
    static final Principal STANDBY = Principal.ofConsumer(1);

    final LedgerStatus.Builder standbyStatus = LedgerStatus.newBuilder();
    List<BlockResults> standbyRecord = List.of();
    long standbyFirstSequence;
    boolean isStandbyDown;

    StandbyCluster() {
      super(
          ProtocolVersion.LATEST,
          Map.of(
              STANDBY,
              new ClusterConfig.Member(ByteString.EMPTY, "localhost", 2, 0, Set.of(), List.of(0))));
    }

    void recordStandbyBlocks() {
      standbyRecord = List.copyOf(groups.get(0).blocks);
    }

    @Override
    public LedgerStatus readLedgerStatus(Principal shard, int group) throws IOException {
      if (!shard.equals(STANDBY)) {
        return super.readLedgerStatus(shard, group);
      }
      if (isStandbyDown) {
        throw new IOException("timeout");
      }
      return createStatus(group, standbyRecord, standbyStatus);
    }

    @Override
    public LedgerRecordPage readRecordPage(Principal shard, int group, LedgerRecordQuery query)
        throws IOException {
      if (!shard.equals(STANDBY)) {
        return super.readRecordPage(shard, group, query);
      }
      LedgerRecordQuery retained =
          query.toBuilder()
              .setFromSequence(Math.max(query.getFromSequence(), standbyFirstSequence))
              .build();
      return createPage(group, standbyRecord, retained).toBuilder()
          .setFirstRetainedSequence(standbyFirstSequence)
          .build();
    }
  }

  private final StandbyCluster shards;
  private boolean discardsUndelivered;

  StandbyRecordsTest() {
    super(new StandbyCluster());
    shards = (StandbyCluster) cluster;
  }

  @ParameterizedTest
  @CsvSource({
    "lost_disk, its recovery is unfinished",
    "old_copy, group=0 has not confirmed the shard's position",
    "stream_error, its delivery has stopped"
  })
  void refusesAShorterRecordThatMayBeIncomplete(String fault, String expectedCause)
      throws IOException {
    commitLine();
    cluster.recordBlocks(0);
    commitLine();
    loseGroups(0);
    switch (fault) {
      case "lost_disk" ->
          shards
              .standbyStatus
              .addRecoveriesBuilder()
              .setSkipsCommands(true)
              .setHasLostEntries(true);
      case "old_copy" -> shards.standbyStatus.setIsPositionUnverified(true);
      default -> shards.standbyStatus.setStreamError("POSITION_ACKNOWLEDGED");
    }

    assertRefused(List.of(), "UNREACHABLE: consumer-1: " + expectedCause);

    cluster.acceptsLosses = true;
    resumeGroups(List.of());
    assertThat(readBalance(0)).isOne();
  }

  @Test
  void readsThePrefixThatTheLongestRecordLacksFromTheOtherShard() throws IOException {
    commitLine();
    shards.standbyFirstSequence = getSequence(0) + 1L;
    commitLine();
    cluster.recordBlocks(0);
    commitLine();
    shards.recordStandbyBlocks();
    loseGroups(0);

    resumeGroups(List.of());

    assertThat(readBalance(0)).isEqualTo(3);
  }

  @Test
  void refusesAGapBetweenTheTwoRecords() throws IOException {
    commitLine();
    cluster.recordBlocks(0);
    commitLine();
    shards.standbyFirstSequence = getSequence(0) + 1L;
    commitLine();
    shards.recordStandbyBlocks();
    loseGroups(0);

    assertRefused(List.of(), "its record is pruned");
  }

  @Test
  void refusesARecordThatEndsInAnUnfinishedImportBesideAnEarlierOne() throws IOException {
    commitLine();
    cluster.recordBlocks(0);
    loseGroups(0);
    resumeGroups(List.of());
    shards.standbyRecord = List.copyOf(cluster.groups.get(0).blocks.subList(0, 1));
    loseGroups(0);

    assertRefused(List.of(), "ends in the unfinished import");

    signShardEntry(false);
    cluster.acceptsLosses = true;
    resumeGroups(List.of());
    assertThat(readBalance(0)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheOutagesOfTheLongestJournalThatIsRead(boolean isIgnored) throws IOException {
    commitLine();
    cluster.recordBlocks(0);
    cluster.ledgerStatus.addOutagesBuilder().setResource("T01/z0/crane").setIsDown(true);
    commitLine();
    shards.recordStandbyBlocks();
    shards.standbyStatus.addOutagesBuilder().setResource("T01/z0/gate").setIsDown(true);
    loseGroups(0);
    shards.isStandbyDown = true;
    assertRefused(List.of(), "UNREACHABLE: consumer-1: its record was not read");

    shards.isStandbyDown = false;
    if (isIgnored) {
      signShardEntry(false);
    }
    cluster.acceptsLosses = isIgnored;
    resumeGroups(List.of());

    assertThat(EngineGroup.streamResults(cluster.groups.get(0).blocks))
        .flatMap(result -> result.getRestore().getRestoredOutages().getOutages().getOutagesList())
        .map(Outage::getResource)
        .containsExactly(isIgnored ? "T01/z0/crane" : "T01/z0/gate");
  }

  @CartesianTest
  void refusesARecordThatEndsBeforeTheRemovalOfAnotherShard(
      @Values(booleans = {false, true}) boolean isRemovedBeforeFailure,
      @Values(booleans = {false, true}) boolean isDiscarded)
      throws IOException {
    discardsUndelivered = isDiscarded;
    commitLine();
    int keptSequence = getSequence(0);
    cluster.recordBlocks(0);
    commitLine();
    signShardEntry(false);
    if (isRemovedBeforeFailure) {
      cluster.awaitMembership(0);
    }
    restoreGroup(0, keptSequence);

    assertRefused(List.of(), "UNREACHABLE: consumer-1: membership generation=1 has removed");

    cluster.acceptsLosses = true;
    resumeGroups(List.of());
    assertThat(readBalance(0)).isOne();
  }

  @CartesianTest
  void acceptsARemovalThatTheBackupOrTheRecordReaches(
      @Values(booleans = {false, true}) boolean isInBackup,
      @Values(booleans = {false, true}) boolean isDiscarded)
      throws IOException {
    discardsUndelivered = isDiscarded;
    commitLine();
    int earlierSequence = getSequence(0);
    signShardEntry(false);
    cluster.awaitMembership(0);
    if (!isInBackup) {
      cluster.recordBlocks(0);
    }
    restoreGroup(0, isInBackup ? getSequence(0) : earlierSequence);

    resumeGroups(List.of());

    assertThat(readBalance(0)).isOne();
  }

  @Test
  void readsTheRecordOfARemovedShardThatIsAddedAgain() throws IOException {
    commitLine();
    int keptSequence = getSequence(0);
    cluster.recordBlocks(0);
    commitLine();
    shards.recordStandbyBlocks();
    restoreGroup(0, keptSequence);
    signShardEntry(false);
    assertRefused(List.of(), "UNREACHABLE: consumer-1");

    signShardEntry(true);
    resumeGroups(List.of());

    assertThat(readBalance(0)).isEqualTo(2);
  }

  @Test
  void waivesNoShardThatDoesNotAnswer() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    shards.recordStandbyBlocks();
    loseGroups(0);
    shards.isStandbyDown = true;

    EngineCluster.Acceptance refused =
        cluster.acceptRestores(
            directory, List.of(), Set.of("0:consumer-0", "0:consumer-1", "0:external-service"));

    assertThat(refused.hasResumed()).isFalse();
    assertThat(refused.listWaiverIds()).isEmpty();
    shards.isStandbyDown = false;
    resumeGroups(List.of());
    assertKeepsWinner(run);
  }

  @Test
  void waivesOneSourceOfOneGroup() throws IOException {
    commitLine();
    loseGroups(0, 1);
    cluster.ledgerStatus.setIsPositionUnverified(true);
    shards.standbyStatus.setIsPositionUnverified(true);

    EngineCluster.Acceptance refused = cluster.acceptRestores(directory, List.of());

    List<String> waiverIds = refused.listWaiverIds();
    assertThat(waiverIds)
        .containsExactlyInAnyOrder("0:consumer-0", "0:consumer-1", "1:consumer-0", "1:consumer-1");
    assertThat(refused.summary().lines().filter(line -> line.contains("--accept-loss")))
        .allMatch(
            line ->
                line.contains("second winner")
                    && line.contains("run again")
                    && line.contains("outage"));
    for (String omitted : waiverIds) {
      Set<String> others = new HashSet<>(waiverIds);
      others.remove(omitted);
      assertThat(cluster.acceptRestores(directory, List.of(), others).listWaiverIds())
          .containsExactly(omitted);
      assertThat(cluster.getLog().listRestores(0)).isEmpty();
    }
    assertThat(cluster.acceptRestores(directory, List.of(), Set.copyOf(waiverIds)).hasResumed())
        .isTrue();
  }

  /** Signs the removal of the second shard, as {@code member revoke} does, or its addition. */
  private void signShardEntry(boolean isAdded) throws IOException {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    MemberChange.Builder member =
        change.getMemberBuilder().setPrincipal(StandbyCluster.STANDBY.encode());
    if (isAdded) {
      member.getEntryBuilder().setHost("localhost").setPort(2).addGroups(0);
    } else {
      member
          .setHoldsUndeliveredBlocks(!discardsUndelivered)
          .setDiscardsUndeliveredBlocks(discardsUndelivered);
    }
    cluster.publishChange(change, cluster.getVerifier().getConfig().log().getRecoveryGeneration());
  }

  private void commitLine() {
    planner.commitEffects(0, false, createLine(0));
  }
}
