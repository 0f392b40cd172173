package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NormalPathTests {
  @Test
  void commitsUnderLoadWithoutLeaderChange() {
    TestGroup group = TestGroup.createWarm(Map.of());
    group.runLoad(10 * SECOND, MILLISECOND);
    group.commitRequest(20 * MILLISECOND);
    group.waitUntilAllActive();
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void spacesBlocksAndCostsFollowerEightMessagesAndOneSyncPerBlock() {
    TestGroup group =
        TestGroup.createWarm(
            Map.of(Setting.MAX_BLOCK_INTERVAL_US, 3_200L, Setting.DIRECT_CONFIRMATIONS, 1L));
    TestReplica follower = group.getReplica(3);
    TestReplica leader = group.getReplica(0);
    long firstSequence = group.checker.getCommittedSequence();
    follower.sentMessageCount = 0;
    follower.disk.syncCount = 0;
    follower.keyring.verificationCount = 0;
    leader.disk.syncCount = 0;
    leader.keyring.verificationCount = 0;

    group.runLoad(2 * SECOND, MILLISECOND);

    int blockCount = (int) (group.checker.getCommittedSequence() - firstSequence);
    int checkpointCount = blockCount / 8;
    assertThat(blockCount).isBetween(615, 630);
    // Two votes for the leader, and a confirmation for each peer.
    assertThat(follower.sentMessageCount).isBetween(8 * blockCount - 8, 8 * blockCount + 20);
    assertThat(follower.disk.syncCount - checkpointCount).isBetween(blockCount - 2, blockCount + 5);
    assertThat(leader.disk.syncCount - checkpointCount).isBetween(blockCount - 2, blockCount + 5);
    assertThat(follower.keyring.verificationCount).isLessThanOrEqualTo(10 * blockCount);
    assertThat(leader.keyring.verificationCount).isLessThanOrEqualTo(8 * (blockCount + 2));
  }

  @Test
  void sendsPrepareVoteBeforeVerifyingProofInSameMessage() {
    TestGroup group = TestGroup.createWarm(Map.of());
    TestReplica follower = group.getReplica(3);
    group.scheduleLoad(SECOND, MILLISECOND, 1);
    group.runFor(SECOND / 2);
    List<Long> commitDistances = new ArrayList<>();
    group.filter =
        (senderIndex, _, message) -> {
          if (senderIndex == follower.index && message.getPrepareVotesCount() > 0) {
            commitDistances.add(
                message.getPrepareVotes(0).getSequence()
                    - follower.application.committed.getSequence());
          }
          return message;
        };
    group.runFor(SECOND / 4);
    assertThat(commitDistances).isNotEmpty().containsOnly(2L);
  }

  @Test
  void spacesCommitProofsAndSendsLastOneWhenIdle() {
    TestGroup group =
        TestGroup.createWarm(
            Map.of(
                Setting.COMMIT_PROOF_INTERVAL_US, 20_000L, Setting.MAX_BLOCK_INTERVAL_US, 8_000L));
    TestReplica follower = group.getReplica(3);
    long firstSequence = group.checker.getCommittedSequence();
    follower.keyring.verificationCount = 0;

    group.runLoad(15 * SECOND, MILLISECOND);
    group.runFor(40 * MILLISECOND);

    int blockCount = (int) (group.checker.getCommittedSequence() - firstSequence);
    assertThat(follower.keyring.verificationCount).isLessThan(6 * blockCount);
    assertThat(follower.application.committed.getSequence())
        .isEqualTo(group.checker.getCommittedSequence());
    assertThat(group.getHighestEpoch()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "0, 1"})
  void overlapsPhasesOfSuccessiveBlocksWhenRoundIsLongerThanInterval(
      long directConfirmations, int messagesPerBlock) {
    TestGroup group =
        TestGroup.createWarm(
            Map.of(
                Setting.MAX_BLOCK_INTERVAL_US,
                0L,
                Setting.DIRECT_CONFIRMATIONS,
                directConfirmations));
    TestReplica follower = group.getReplica(3);
    TestReplica leader = group.getReplica(0);
    long firstSequence = group.checker.getCommittedSequence();
    follower.sentMessageCount = 0;
    follower.disk.syncCount = 0;
    leader.disk.syncCount = 0;

    group.runLoad(SECOND, MILLISECOND / 4);

    int blockCount = (int) (group.checker.getCommittedSequence() - firstSequence);
    int checkpointCount = blockCount / 8;
    assertThat(blockCount).isGreaterThan(500);
    assertThat(follower.sentMessageCount)
        .isBetween(messagesPerBlock * blockCount, messagesPerBlock * blockCount + 20);
    assertThat(follower.disk.syncCount - checkpointCount).isBetween(blockCount, blockCount + 5);
    assertThat(leader.disk.syncCount - checkpointCount).isBetween(blockCount, blockCount + 5);
  }

  @Test
  void proposesAtOnceWhenIdleAndNeverEmptyBlocks() {
    TestGroup group = TestGroup.createWarm(Map.of(Setting.MAX_BLOCK_INTERVAL_US, 20_000L));
    long sequence = group.checker.getCommittedSequence();
    group.runFor(30 * SECOND);
    assertThat(group.checker.getCommittedSequence()).isEqualTo(sequence);
    assertThat(group.commitRequest(SECOND)).isLessThan(4 * MILLISECOND);
  }

  @Test
  void stopsPacingOnceRequestsArriveOneAtATime() {
    TestGroup group = TestGroup.createWarm(Map.of());
    group.runLoad(SECOND, MILLISECOND);
    List<Long> latencies = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      latencies.add(group.commitRequest(SECOND));
      // The commit votes reach the leader, and its reply reaches the client.
      group.runFor(MILLISECOND);
    }
    assertThat(latencies.get(3)).isGreaterThan(8 * MILLISECOND);
    assertThat(latencies.subList(10, 30)).allMatch(nanos -> nanos < 4 * MILLISECOND);
  }

  @Test
  void takesALastingDelayForDistanceButNoShortOne() {
    TestGroup group = TestGroup.createWarm(Map.of());
    Consensus leader = group.getReplica(0).node;
    group.latencyNanos = 15 * MILLISECOND;
    group.runFor(2 * SECOND);
    assertThat(leader.getQuorumRoundTripNanos()).isLessThan(12 * MILLISECOND);

    group.runFor(20 * SECOND);
    assertThat(leader.getQuorumRoundTripNanos()).isBetween(24 * MILLISECOND, 36 * MILLISECOND);
  }

  @Test
  void keepsFirstLeaderWhenReplicasStartSecondsApart() {
    TestGroup group = new TestGroup(1, Map.of());
    for (TestReplica replica : group.replicas.reversed()) {
      replica.start();
      group.runFor(3 * SECOND);
    }
    group.commitRequest(SECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void fetchesMissingAttachmentsFromLeader() {
    TestGroup group = TestGroup.createWarm(Map.of());
    group.getReplica(0).application.addRequest(-1);
    group.waitUntil("the request commits", () -> group.checker.isCommitted(-1), 10 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void ignoresTwoSlowFollowers() {
    TestGroup group = TestGroup.createWarm(Map.of());
    group.getReplica(1).pause();
    group.extraDelayNanos[2] = SECOND;
    group.runLoad(3 * SECOND, 20 * MILLISECOND);
    assertThat(group.commitRequest(SECOND)).isLessThan(8 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void settlesOnLeaderWhenRoundTripsExceedBaseTimeout() {
    TestGroup group = TestGroup.createWarm(Map.of());
    group.latencyNanos = 300 * MILLISECOND;
    group.runLoad(15 * SECOND, 50 * MILLISECOND);
    group.replicas.forEach(replica -> replica.application.epochCauses.clear());
    group.runLoad(30 * SECOND, 50 * MILLISECOND);
    group.commitRequest(4 * SECOND);
    // If the jump in latency has deposed the preferred member, the leadership returns to it once.
    for (TestReplica replica : group.replicas) {
      assertThat(replica.application.epochCauses)
          .hasSizeLessThanOrEqualTo(1)
          .isSubsetOf("a preferred member is available", "the leader hands over");
    }
  }
}
