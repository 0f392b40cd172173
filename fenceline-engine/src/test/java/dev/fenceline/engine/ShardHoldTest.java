package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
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
import org.junit.jupiter.api.Test;

/** Group 1 loses a shard that has acknowledged nothing, while its other consumer is current. */
class ShardHoldTest {
  private final TestCluster cluster =
      new TestCluster(
          Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L, Setting.RETENTION_SECONDS, 60L), 1);
  private final TestGroup group = cluster.getGroup(1);
  private ClusterConfig config = cluster.config;

  @Test
  void keepsTheUndeliveredBlocksUntilTheNextShardAcknowledgesThem() {
    removeShard(true);
    assertThat(readPrunedSequenceAfter(10)).isZero();

    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getMemberBuilder()
        .setPrincipal(Principal.ofConsumer(0).encode())
        .getEntryBuilder()
        .setPort(1)
        .addGroups(1);
    applyChange(change);
    assertThat(readPrunedSequenceAfter(1)).isZero();
    group.acknowledgeBlocks(0);
    assertThat(readPrunedSequenceAfter(1)).isPositive();
  }

  @Test
  void endsTheHoldAfterAnHourWithoutAShard() {
    removeShard(true);
    assertThat(readPrunedSequenceAfter(55)).isZero();
    assertThat(readPrunedSequenceAfter(10)).isPositive();
  }

  @Test
  void prunesAtOnceWithoutAHold() {
    removeShard(false);
    assertThat(readPrunedSequenceAfter(10)).isPositive();
  }

  private void removeShard(boolean holdsBlocks) {
    group.hasConfig = true;
    group.executeBlock(List.of());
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
