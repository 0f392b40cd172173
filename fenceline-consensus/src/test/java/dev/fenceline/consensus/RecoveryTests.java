package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Proposal;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoveryTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());
  private final TestReplica follower = group.getReplica(4);

  @Test
  void commitsAgainWithoutTrafficWhenNoReplicaLoggedProof() {
    group.commitRequest(SECOND);
    long sequence = group.checker.getCommittedSequence();
    group.replicas.forEach(replica -> replica.losePower(0));
    group.replicas.forEach(TestReplica::start);
    assertThat(group.replicas)
        .allMatch(replica -> replica.application.committed.getSequence() < sequence);

    group.waitUntilAllActive();

    assertThat(group.replicas)
        .allMatch(replica -> replica.application.committed.getSequence() >= sequence);
  }

  @Test
  void loadsItsOwnCertifiedBlockAfterRebuildingItsState() {
    TestGroup pruning = TestGroup.createWarm(Map.of(Setting.RETAINED_LOG_BYTES, 0L));
    List<TestReplica> running = pruning.replicas.subList(0, 5);
    TestReplica rebuilt = running.getLast();
    pruning.replicas.subList(5, 7).forEach(TestReplica::kill);
    pruning.commitRequest(SECOND);
    pruning.runFor(100 * MILLISECOND);
    long committedSequence = pruning.checker.getCommittedSequence();
    running.subList(0, 4).forEach(replica -> replica.stallDisk(100 * MILLISECOND));
    pruning.submitRequest(1);
    pruning.runFor(50 * MILLISECOND);
    assertThat(rebuilt.application.getExecutedHead().getSequence())
        .isEqualTo(committedSequence + 1);
    running.forEach(replica -> replica.losePower(0));
    rebuilt.disk.checkpoint = Receipt.getDefaultInstance();

    running.forEach(TestReplica::start);

    pruning.commitRequest(20 * SECOND);
    assertThat(rebuilt.application.snapshotCount).isPositive();
  }

  @Test
  void resumesFromCheckpointsAloneAfterRestore() {
    TestGroup restored = new TestGroup(2, Map.of());
    Receipt checkpoint = follower.disk.checkpoint;
    restored.checker.adoptBase(checkpoint);
    restored.replicas.forEach(replica -> replica.disk.checkpoint = checkpoint);
    restored.replicas.forEach(TestReplica::start);
    restored.commitRequest(SECOND);
    assertThat(restored.checker.getCommittedBlock(checkpoint.getSequence() + 1).getParentHash())
        .isEqualTo(checkpoint.getBlockHash());
  }

  @Test
  void neverSignsRivalAfterPowerLoss() {
    List<ConsensusMessage> votes = proposeRivalAfterPowerLosses(1);
    assertThat(votes).hasSizeGreaterThan(1).containsOnly(votes.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neverSignsRivalOfUnsyncedVote(int powerLossCount) {
    group.commitRequest(SECOND);
    group.waitUntilAllActive();
    assertThat(proposeRivalAfterPowerLosses(powerLossCount)).hasSize(1);
  }

  /** Returns the follower's prepare votes, the first of which precedes the power losses. */
  private List<ConsensusMessage> proposeRivalAfterPowerLosses(int powerLossCount) {
    List<ConsensusMessage> votes = new ArrayList<>();
    group.filter =
        (senderIndex, _, message) -> {
          if (senderIndex == follower.index && message.getPrepareVotesCount() > 0) {
            votes.add(message);
          }
          return message.getPrepareVotesCount() > 0 ? null : message;
        };
    Receipt parent = follower.application.committed;
    group.submitRequest(1);
    group.waitUntil("the follower votes", () -> !votes.isEmpty(), SECOND);
    for (int count = 0; count < powerLossCount; count++) {
      follower.losePower(0);
      follower.start();
      group.waitUntil("the follower is active", follower::isActive, SECOND);
    }

    Block rival =
        Block.newBuilder()
            .setSequence(parent.getSequence() + 1)
            .setParentHash(parent.getBlockHash())
            .setTimeMs(follower.getWallClockMillis())
            .build();
    follower.injectMessage(
        0,
        ConsensusMessage.newBuilder()
            .setProposal(
                Proposal.newBuilder()
                    .setData(BlockData.newBuilder().setBlock(rival.toByteString()))));
    group.runFor(200 * MILLISECOND);
    return votes;
  }

  @Test
  void votesAtOnceAfterRestartInIdleGroup() {
    for (TestReplica replica : group.replicas.subList(1, group.replicas.size())) {
      replica.losePower(0);
      replica.start();
      group.waitUntilAllActive();
    }
    assertThat(group.commitRequest(SECOND)).isLessThan(8 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void commitsInLaterEpochWhenThreeReplicasAreUnderTheirCeilings() {
    group.commitRequest(SECOND);
    for (TestReplica replica : group.replicas.subList(4, 7)) {
      replica.losePower(0);
      replica.start();
    }
    group.waitUntilAllActive();
    group.commitRequest(2 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void staysInactiveWithoutFourFreshStatuses() {
    group.links = (sender, _) -> sender.index >= 3;
    follower.restartOn(follower.disk);
    group.runFor(5 * SECOND);
    assertThat(follower.isActive()).isFalse();
    group.links = (sender, _) -> sender.index >= 2;
    group.waitUntil("the follower is active", follower::isActive, SECOND);
  }

  @Test
  void rejoinsAfterWipeOnlyInLaterEpoch() {
    follower.restartOn(TestDisk.createWiped());
    group.runFor(MILLISECOND);
    follower.restartOn(follower.disk);
    group.waitUntil("the follower is active", follower::isActive, 2 * SECOND);
    assertThat(follower.application.committed.getEpoch()).isEqualTo(7);
    assertThat(follower.disk.mayHaveLostRecords).isFalse();
  }

  @Test
  void detectsRolledBackDiskOfSlowFollower() {
    TestDisk oldDisk = follower.disk.createCopy();
    // Its votes come too late to be in any certificate.
    group.extraDelayNanos[follower.index] = 20 * MILLISECOND;
    group.runLoad(2 * SECOND, 20 * MILLISECOND);
    follower.restartOn(oldDisk);
    group.waitUntil("the marker is set", () -> oldDisk.mayHaveLostRecords, SECOND);
    group.waitUntil("the follower is active", follower::isActive, 2 * SECOND);
    assertThat(follower.application.committed.getEpoch()).isEqualTo(7);
  }

  @Test
  void limitsRateOfHandoverRequests() {
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == 6 && message.hasStatus()
                ? message.toBuilder()
                    .setStatus(message.getStatus().toBuilder().setRequestsHandover(true))
                    .build()
                : message;
    group.runFor(300 * SECOND);
    assertThat(group.getReplica(3).application.enteredEpochCount).isBetween(1, 10);
  }

  @Test
  void catchesUpUnderLoadDespiteLyingSource() {
    follower.kill();
    group.runLoad(5 * SECOND, MILLISECOND);
    group.filter =
        (senderIndex, _, message) ->
            senderIndex <= 1 && message.hasPage() ? falsifyPage(message) : message;
    group.scheduleLoad(3 * SECOND, MILLISECOND, 1);
    follower.start();
    group.runFor(2 * SECOND);
    assertThat(follower.isActive()).isTrue();
    assertThat(follower.application.committed.getSequence())
        .isGreaterThan(group.checker.getCommittedSequence() - 4);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void ignoresFalseEpochAndHeightWhileRecovering() {
    Receipt falseHead =
        follower.application.committed.toBuilder().setEpoch(99).setSequence(1L << 40).build();
    CommitProof falseProof =
        CommitProof.newBuilder()
            .addReceipts(falseHead.toByteString())
            .addAllSignatures(follower.application.latestProof.getSignaturesList())
            .build();
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == 1
                ? message.toBuilder().setEpoch(99).setCommitProof(falseProof).build()
                : message;
    follower.restartOn(follower.disk);
    group.waitUntil("the follower is active", follower::isActive, SECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void installsSnapshotWhenPeersDiscardedBlocks() {
    TestGroup truncating = TestGroup.createWarm(Map.of(Setting.RETAINED_LOG_BYTES, 0L));
    TestReplica lagging = truncating.getReplica(4);
    lagging.kill();
    truncating.runLoad(SECOND, 5 * MILLISECOND);
    lagging.start();
    truncating.waitUntilAllActive();
    assertThat(lagging.application.snapshotCount).isEqualTo(1);
    assertThat(truncating.getReplica(0).disk.records).hasSizeLessThan(50);
  }

  @Test
  void followsPeersWhenLeaderLeavesItOut() {
    group.links = (sender, recipient) -> sender.index != 0 || recipient.index != follower.index;
    group.runLoad(5 * SECOND, 5 * MILLISECOND);
    assertThat(follower.application.committed.getSequence())
        .isGreaterThan(group.checker.getCommittedSequence() - 20);
    assertThat(group.getHighestEpoch()).isZero();
  }

  private static ConsensusMessage falsifyPage(ConsensusMessage message) {
    ConsensusMessage.Builder falsified = message.toBuilder();
    for (BlockData.Builder data : falsified.getPageBuilder().getBlocksBuilderList()) {
      data.setBlock(data.getBlock().concat(Block.newBuilder().setTimeMs(1).build().toByteString()));
    }
    return falsified.build();
  }
}
