package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 1 loses a shard that has acknowledged nothing, while its other consumer is current. */
class ShardHoldTest {
  private TestCluster cluster;
  private TestGroup group;
  private ClusterConfig config;

  @BeforeEach
  void createCluster() {
    createCluster(ProtocolVersion.LATEST);
  }

  @Test
  void keepsTheUndeliveredBlocksUntilTheNextShardAcknowledgesThem() {
    removeShard(true);
    assertThat(readPrunedSequenceAfter(10)).isZero();

    addShard(0);
    assertThat(readPrunedSequenceAfter(1)).isZero();
    group.acknowledgeBlocks(0);
    assertThat(readPrunedSequenceAfter(1)).isPositive();
  }

  @Test
  void keepsTheHoldWithoutATimeout() {
    removeShard(true);
    assertThat(readPrunedSequenceAfter(130)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsNothingWhileAStandbyRemains(boolean isRemovedBeforeSwitch) {
    createCluster(isRemovedBeforeSwitch ? ProtocolVersion.V4 : ProtocolVersion.LATEST);
    addShard(2);
    removeShard(true);
    if (isRemovedBeforeSwitch) {
      applyChange(MembershipChanges.createVersionChange(ProtocolVersion.V5));
    }

    assertThat(group.engine.getHeldSequence()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void endsTheHoldAfterAnHourUnderVersion4() {
    createCluster(ProtocolVersion.V4);
    removeShard(true);
    assertThat(readPrunedSequenceAfter(55)).isZero();
    assertThat(readPrunedSequenceAfter(10)).isPositive();
  }

  @Test
  void prunesAtOnceWithoutAHold() {
    removeShard(false);
    assertThat(readPrunedSequenceAfter(10)).isPositive();
  }

  private void createCluster(ProtocolVersion version) {
    cluster =
        new TestCluster(
            Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L, Setting.RETENTION_SECONDS, 60L),
            1,
            version);
    config = cluster.config;
    group = cluster.getGroup(1);
    group.hasConfig = true;
    group.executeBlock(List.of());
  }

  private void addShard(int index) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getMemberBuilder()
        .setPrincipal(Principal.ofConsumer(index).encode())
        .getEntryBuilder()
        .setPort(1)
        .addGroups(1);
    applyChange(change);
  }

  private void removeShard(boolean holdsBlocks) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getMemberBuilder()
        .setPrincipal(Principal.ofConsumer(0).encode())
        .setHoldsUndeliveredBlocks(holdsBlocks);
    applyChange(change);
  }

  private void applyChange(MembershipChange.Builder change) {
    SignedChange signed =
        MembershipChanges.signChange(config, new DigestKeyring(Principal.OPERATOR), change);
    config = MembershipChanges.applyChanges(config, List.of(signed));
    List<Request> requests = List.of(Request.newBuilder().setMembershipChange(signed).build());
    var keyring = new DigestKeyring(Principal.ofReplica(1, 0));
    group.executeBlock(
        List.of(
            ParsedBatch.parseBatch(
                config, 1, Batches.signBatch(keyring, 1, requests, 0, null).batch())));
  }

  private long readPrunedSequenceAfter(int minuteCount) {
    for (int minute = 0; minute < minuteCount; minute++) {
      cluster.timeMs += 60_000;
      group.acknowledgeBlocks(1);
    }
    return group.engine.getPrunedSequence();
  }
}
