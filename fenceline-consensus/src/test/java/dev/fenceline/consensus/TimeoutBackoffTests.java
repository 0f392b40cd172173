package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Timeouts that 3 leaders have missed grow, whatever the members claim, and shrink again. */
final class TimeoutBackoffTests {
  private static final long MAX_HEALTHY_TIMEOUT_NANOS = 400 * MILLISECOND;

  private final TestGroup group = TestGroup.createWarm(Map.of());

  /** Each change follows the backoff's lifetime, or is a return to a preferred leader. */
  @ParameterizedTest
  @CsvSource({
    "15, 0", "40, 0", "100, 0", "300, 0", "900, 0", "0, 60", "0, 1200", "0, 2500", "0, 6000"
  })
  void rarelyChangesLeaderBehindANonvotingMember(long delayMillis, long syncMillis) {
    hideSlowFollower(delayMillis, syncMillis);
    group.runLoad(100 * SECOND, 200 * MILLISECOND);
    List<String> causes = group.getReplica(2).application.epochCauses;
    causes.clear();

    for (int count = 0; count < 60; count++) {
      group.runLoad(10 * SECOND, 200 * MILLISECOND);
    }

    assertThat(causes).hasSizeLessThanOrEqualTo(8);
    group.commitRequest(5 * SECOND + 8 * (delayMillis + syncMillis) * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "2, 1"})
  void commitsWhileAQuorumNeedsSyncsOfHalfAMinute(int killedCount, int slowCount) {
    group.replicas.subList(1, 1 + killedCount).forEach(TestReplica::kill);
    Arrays.fill(group.extraSyncNanos, 7 - slowCount, 7, 30 * SECOND);
    for (int count = 0; count < 3; count++) {
      group.commitRequest(900 * SECOND);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The disk that a nonvoting member hides cannot be told from a liar's claim",
      withExceptions = AssertionError.class)
  void commitsBehindANonvotingMemberWhileOneDiskTakes20Seconds() {
    hideSlowFollower(0, 20_000);
    TestGroup.MessageFilter voteFilter = group.filter;
    // As a leader, it would vote for its own blocks.
    group.filter =
        (senderIndex, recipientIndex, message) ->
            senderIndex == 5 && message.hasProposal()
                ? null
                : voteFilter.filterMessage(senderIndex, recipientIndex, message);
    for (int count = 0; count < 3; count++) {
      group.commitRequest(300 * SECOND);
    }
  }

  /** Two faulty leaders can each use the timeout for a first block and for a request. */
  @Test
  void boundsTheTimeoutAfterAnOutageDespiteClaimsOfSlowDisks() {
    group.filter =
        (senderIndex, _, message) -> {
          ConsensusMessage.Builder filtered = message.toBuilder().clearPrepareVotes();
          if (senderIndex <= 1 && message.hasStatus()) {
            filtered
                .getStatusBuilder()
                .setSyncLatencyNanos(Long.MAX_VALUE)
                .setVotingRoundTripNanos(Long.MAX_VALUE);
          }
          return filtered.build();
        };
    group.runLoad(300 * SECOND, SECOND);

    assertThat(4 * getMedianTimeoutNanos()).isBetween(32 * SECOND, 50 * SECOND);
  }

  @Test
  void commitsSoonAfterAnOutageWithOneMemberDownDespiteAClaimOfASlowDisk() {
    group.getReplica(6).kill();
    boolean[] dropsProposals = {true};
    group.filter =
        (senderIndex, _, message) -> {
          ConsensusMessage.Builder filtered = message.toBuilder();
          if (dropsProposals[0]) {
            filtered.clearProposal();
          }
          if (senderIndex == 5) {
            filtered.clearProposal().clearPrepareVotes().clearCommitVotes();
          }
          if (senderIndex == 5 && message.hasStatus()) {
            filtered.getStatusBuilder().setSyncLatencyNanos(Long.MAX_VALUE);
          }
          return filtered.build();
        };
    group.runLoad(500 * SECOND, SECOND);

    dropsProposals[0] = false;

    group.commitRequest(30 * SECOND);
  }

  @Test
  void restoresTheTimeoutAfterTheLinkRecovers() {
    raiseBackoff();
    group.healNetwork();
    group.runLoad(140 * SECOND, 100 * MILLISECOND);
    assertThat(getMedianTimeoutNanos()).isLessThan(MAX_HEALTHY_TIMEOUT_NANOS);

    long epoch = group.getHighestEpoch();
    group.extraDelayNanos[group.getLeaderIndex()] = 100 * MILLISECOND;
    group.runLoad(4 * SECOND, 5 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isGreaterThan(epoch);
  }

  @Test
  void replacesPausedLeaderAsSoonAsWithoutABackoff() {
    raiseBackoff();
    group.healNetwork();
    group.getReplica(6).start();
    group.runFor(4 * SECOND);
    assertThat(getMedianTimeoutNanos()).isGreaterThan(2 * SECOND);

    group.getReplica(group.getLeaderIndex()).pause();

    assertThat(group.commitRequest(SECOND)).isLessThan(450 * MILLISECOND);
  }

  @Test
  void deposesALeaderThatExploitsTheBackoffWithinItsLifetime() {
    raiseBackoff();
    group.healNetwork();
    int faultyIndex = group.getLeaderIndex();
    // It delays its blocks, and conceals that from every estimate and from its own candidacy.
    group.extraDelayNanos[faultyIndex] = 300 * MILLISECOND;
    group.getReplica(6).start();
    group.filter =
        (_, recipientIndex, message) ->
            recipientIndex == faultyIndex && message.hasStatus()
                ? message.toBuilder()
                    .setStatus(message.getStatus().toBuilder().clearOffersToLead())
                    .build()
                : message;
    group.runLoad(60 * SECOND, 100 * MILLISECOND);
    assertThat(group.getLeaderIndex()).isEqualTo(faultyIndex);

    group.runLoad(120 * SECOND, 100 * MILLISECOND);

    assertThat(group.getLeaderIndex()).isNotEqualTo(faultyIndex);
  }

  @Test
  void startsNoBackoffForTwoFaultyLeadersAndRequestedHandovers() {
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (senderIndex <= 1 && message.hasProposal()) {
            return null;
          }
          return senderIndex == 0 && recipientIndex != group.getLeaderIndex() && message.hasStatus()
              ? message.toBuilder()
                  .setStatus(message.getStatus().toBuilder().setRequestsHandover(true))
                  .build()
              : message;
        };
    for (int count = 0; count < 30; count++) {
      group.runLoad(SECOND, 100 * MILLISECOND);
      assertThat(getMedianTimeoutNanos()).isLessThan(4 * MAX_HEALTHY_TIMEOUT_NANOS);
    }
    assertThat(group.getReplica(6).application.enteredEpochCount).isGreaterThan(4);
    assertThat(getMedianTimeoutNanos()).isLessThan(MAX_HEALTHY_TIMEOUT_NANOS);
  }

  @Test
  void restoresTheTimeoutOfAnIdleGroupAfterItsDisksRecover() {
    Arrays.fill(group.extraSyncNanos, 100 * MILLISECOND);
    group.runLoad(5 * SECOND, 100 * MILLISECOND);
    group.runFor(30 * SECOND);
    assertThat(getMedianTimeoutNanos()).isGreaterThan(2 * MAX_HEALTHY_TIMEOUT_NANOS);

    Arrays.fill(group.extraSyncNanos, 0);
    group.runFor(15 * SECOND);

    assertThat(getMedianTimeoutNanos()).isLessThan(MAX_HEALTHY_TIMEOUT_NANOS);
    int syncCount = group.getReplica(3).disk.syncCount;
    group.runFor(15 * SECOND);
    assertThat(group.getReplica(3).disk.syncCount).isEqualTo(syncCount);
  }

  @Test
  void restoresTheTimeoutOfAnIdleGroupAfterSyncsOf10Seconds() {
    Arrays.fill(group.extraSyncNanos, 10 * SECOND);
    group.commitRequest(600 * SECOND);
    group.runFor(20 * SECOND);
    assertThat(getMedianTimeoutNanos()).isGreaterThan(60 * SECOND);

    Arrays.fill(group.extraSyncNanos, 0);
    group.runFor(20 * SECOND);

    assertThat(getMedianTimeoutNanos()).isLessThanOrEqualTo(12 * SECOND);
  }

  @Test
  void givesAFirstBlockNoBackoffThatExpiredInAnIdleGroup() {
    raiseBackoff();
    group.healNetwork();
    group.getReplica(6).start();
    group.runFor(240 * SECOND);
    group.filter = (_, _, message) -> message.hasProposal() ? null : message;
    long epoch = group.getHighestEpoch();
    group.getReplica(group.getLeaderIndex()).kill();
    group.waitUntil("the leader changes", () -> group.getHighestEpoch() > epoch, SECOND);
    int stallingIndex = group.getLeaderIndex();

    group.waitUntil(
        "the stalling leader is deposed",
        () -> group.getLeaderIndex() != stallingIndex,
        2 * SECOND);
  }

  @Test
  void startsNoBackoffForSuspicionsWithoutATimeout() {
    for (int count = 0; count < 6; count++) {
      group.replicas.forEach(replica -> replica.node.suspectLeader("no results"));
      group.runLoad(2 * SECOND, 100 * MILLISECOND);
    }

    assertThat(group.getReplica(6).application.enteredEpochCount).isGreaterThan(4);
    assertThat(getMedianTimeoutNanos()).isLessThan(MAX_HEALTHY_TIMEOUT_NANOS);
  }

  @Test
  void startsABackoffAfterThreeLeadersWithPersistentlySlowRequests() {
    for (int count = 0; count < 3; count++) {
      assertThat(getMedianTimeoutNanos()).isLessThan(MAX_HEALTHY_TIMEOUT_NANOS);
      int leaderIndex = group.getLeaderIndex();
      for (int step = 0; step < 120 && group.getLeaderIndex() == leaderIndex; step++) {
        group.replicas.forEach(replica -> replica.node.recordRequestLatency(200 * MILLISECOND));
        group.runFor(100 * MILLISECOND);
      }
      assertThat(group.getLeaderIndex()).isNotEqualTo(leaderIndex);
      group.commitRequest(SECOND);
      group.runFor(100 * MILLISECOND);
    }

    assertThat(getMedianTimeoutNanos()).isGreaterThan(MAX_HEALTHY_TIMEOUT_NANOS);
  }

  @Test
  void replacesLeaderThatPausesBeforeItsAttachmentsWithinTheBackoffMaximum() {
    assertThat(measurePauseBeforeAttachmentsNanos()).isLessThan(13 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "A follower cannot tell a paused leader from attachments in transit",
      withExceptions = AssertionError.class)
  void replacesLeaderThatPausesBeforeItsAttachmentsAsSoonAsWithoutABackoff() {
    assertThat(measurePauseBeforeAttachmentsNanos()).isLessThan(SECOND);
  }

  /** Returns the time until a leader is replaced that pauses when it is asked for attachments. */
  private long measurePauseBeforeAttachmentsNanos() {
    raiseBackoff();
    group.healNetwork();
    group.getReplica(6).start();
    group.runFor(4 * SECOND);
    TestReplica leader = group.getReplica(group.getLeaderIndex());
    group.filter =
        (_, _, message) -> {
          if (message.getRequestedAttachmentSequence() > 0) {
            leader.pause();
          }
          return message;
        };
    leader.application.addRequest(-1);
    return group.waitUntil(
        "the leader changes", () -> group.getLeaderIndex() != leader.index, 60 * SECOND);
  }

  private void raiseBackoff() {
    hideSlowFollower(600, 0);
    group.runLoad(30 * SECOND, 100 * MILLISECOND);
    assertThat(getMedianTimeoutNanos()).isGreaterThan(2 * SECOND);
  }

  /** Makes every quorum need replica 4, while replica 5 claims to be a prompt voter. */
  private void hideSlowFollower(long delayMillis, long syncMillis) {
    group.getReplica(6).kill();
    group.dropVotesOf(5);
    for (int index = 0; index < 6; index++) {
      group.linkDelayNanos[index][4] = delayMillis * MILLISECOND;
      group.linkDelayNanos[4][index] = delayMillis * MILLISECOND;
    }
    group.extraSyncNanos[4] = syncMillis * MILLISECOND;
  }

  private long getMedianTimeoutNanos() {
    long[] timeoutNanos =
        group.replicas.stream()
            .filter(TestReplica::isRunning)
            .mapToLong(replica -> replica.node.getRequestTimeoutNanos())
            .sorted()
            .toArray();
    return timeoutNanos[timeoutNanos.length / 2];
  }
}
