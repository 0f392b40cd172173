package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LeaderChoiceTests {
  private TestGroup group = TestGroup.createWarm(Map.of());

  @Test
  void returnsToPreferredMemberOnceItIsWarm() {
    restartReplica(0);
    group.runFor(25 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
    group.runFor(15 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(7);
    assertThat(group.commitRequest(SECOND)).isLessThan(10 * MILLISECOND);
  }

  @Test
  void waitsForCompilationBeforeReturnFromLongRunningLeader() {
    group.runFor(300 * SECOND);
    restartReplica(0);
    assertThat(group.waitUntilLeaderIs(0, 130 * SECOND)).isGreaterThan(120 * SECOND);
  }

  @Test
  void delaysEachFurtherReturnToLeaderThatCrashes() {
    List<Long> returnSeconds = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      restartReplica(0);
      returnSeconds.add(group.waitUntilLeaderIs(0, 600 * SECOND) / SECOND / 10 * 10);
      group.runFor(SECOND);
    }
    assertThat(returnSeconds).containsExactly(30L, 120L, 480L);
  }

  @Test
  void delaysReturnToLeaderThatWasDeposedWhileRunning() {
    group.runFor(40 * SECOND);
    group.replicas.subList(4, 7).forEach(follower -> follower.node.suspectLeader("censorship"));
    group.waitUntilLeaderIs(1, SECOND);
    assertThat(group.waitUntilLeaderIs(0, 600 * SECOND)).isGreaterThan(480 * SECOND);
  }

  @Test
  void startsNoReturnToAMemberThatOnlyItsFollowersHaveInBackoff() {
    group.runFor(40 * SECOND);
    group.replicas.subList(4, 7).forEach(follower -> follower.node.suspectLeader("censorship"));
    group.waitUntilLeaderIs(1, SECOND);
    group.getReplica(1).node.startHandover();
    group.waitUntilLeaderIs(2, 10 * SECOND);
    // Replica 3 forgets the backoff of replica 0, and then becomes the leader.
    restartReplica(3);
    group.runFor(40 * SECOND);
    group.getReplica(2).kill();
    group.waitUntilLeaderIs(3, SECOND);

    long epoch = group.getHighestEpoch();
    group.runFor(200 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(epoch);
    group.waitUntilLeaderIs(0, 300 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(7);
  }

  @Test
  void keepsRequestedHandoverForTenMinutes() {
    group.getReplica(0).node.startHandover();
    group.waitUntilLeaderIs(1, SECOND);
    checkReturnAfterOffer(600 * SECOND, 100 * MILLISECOND);
  }

  @Test
  void resumesUnderPreferredMemberAfterPowerLossOfAll() {
    restartReplica(0);
    group.replicas.forEach(replica -> replica.losePower(0));
    group.replicas.stream().filter(replica -> replica.index != 1).forEach(TestReplica::start);
    group.commitRequest(SECOND);
    group.runFor(60 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(7);
  }

  @Test
  void handsOverToAnotherMemberAfterFollowersRestartInIdleGroup() {
    for (TestReplica follower : group.replicas.subList(1, 7)) {
      follower.restartOn(follower.disk);
      group.runFor(2 * SECOND);
    }
    group.getReplica(0).node.startHandover();
    group.runFor(SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void deposesSlowLeaderWhoseAccompliceRequestsRenewals() {
    group.extraDelayNanos[0] = 40 * MILLISECOND;
    group.filter =
        (senderIndex, _, message) -> {
          ConsensusMessage.Builder forged = message.toBuilder();
          if (message.hasStatus()) {
            // The leader ignores its slow link.
            forged
                .getStatusBuilder()
                .setRequestsHandover(senderIndex == 6)
                .setQuorumRoundTripNanos(SECOND);
          }
          return forged.build();
        };
    group.scheduleLoad(15 * SECOND, 20 * MILLISECOND, 1);
    assertThat(group.waitUntilLeaderIs(1, 15 * SECOND)).isGreaterThan(5 * SECOND);
  }

  @Test
  void keepsFirstLeaderWhoseFollowersStartLate() {
    group = new TestGroup(1, Map.of());
    group.getReplica(0).start();
    group.runFor(6 * SECOND);
    group.extraDelayNanos[0] = 200 * MILLISECOND;
    group.replicas.subList(1, 7).forEach(TestReplica::start);
    group.runFor(100 * MILLISECOND);
    group.healNetwork();
    group.runFor(10 * SECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void skipsColdSuccessorAndSharedHosts() {
    group = new TestGroup(1, Map.of(), Set.of(2, 3));
    group.replicas.forEach(TestReplica::start);
    group.runFor(40 * SECOND);
    restartReplica(1);
    group.getReplica(0).kill();
    assertThat(group.commitRequest(SECOND)).isLessThan(15 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(4);
  }

  @Test
  void keepsTimeoutAfterSkippedEpochs() {
    restartReplica(0);
    group.filter =
        (senderIndex, _, message) -> senderIndex == 0 && message.hasProposal() ? null : message;
    group.waitUntilLeaderIs(0, 40 * SECOND);
    assertThat(group.commitRequest(60 * SECOND)).isLessThan(500 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void ignoresTargetThatLeaderAndAccompliceName(int skipCount) {
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == 0 || senderIndex == 5
                ? renameTarget(senderIndex, message, skipCount)
                : message;
    group.getReplica(0).node.startHandover();
    group.runFor(SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void fallsBackToNextEpochWhenNoTargetHasQuorum() {
    group.runFor(40 * SECOND);
    restartReplica(1);
    group.filter =
        (senderIndex, recipientIndex, message) ->
            message.getSuspectSkipCount() == 0
                ? message
                : renameTarget(senderIndex, message, senderIndex);
    group.getReplica(0).kill();
    assertThat(group.commitRequest(SECOND)).isLessThan(150 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void leavesSlowLinkAndReturnsOnlyAfterItsRepair() {
    group.extraDelayNanos[0] = 15 * MILLISECOND;
    group.runLoad(10 * SECOND, 10 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
    group.runFor(120 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
    group.healNetwork();
    // A new round trip takes one status in each direction.
    checkReturnAfterOffer(SECOND, SECOND);
  }

  @Test
  void keepsLeaderDespiteFalseRoundTripsOfTwoLiars() {
    group.latencyNanos = 15 * MILLISECOND;
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (senderIndex > 2 || senderIndex == 0 || !message.hasStatus()) {
            return message;
          }
          ConsensusMessage.Builder forged = message.toBuilder();
          long offsetNanos = recipientIndex == 0 ? -SECOND : SECOND;
          forged
              .getStatusBuilder()
              .setQuorumRoundTripNanos(Long.MIN_VALUE)
              .setEchoedClockNanos(message.getStatus().getEchoedClockNanos() + offsetNanos);
          return forged.build();
        };
    group.runFor(120 * SECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void keepsLeaderWhoseQuorumLiarsDelayWithOneSlowFollower() {
    group.extraDelayNanos[6] = 30 * MILLISECOND;
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (senderIndex > 2 || recipientIndex != 0 || !message.hasStatus()) {
            return message;
          }
          ConsensusMessage.Builder forged = message.toBuilder();
          forged
              .getStatusBuilder()
              .setEchoedClockNanos(message.getStatus().getEchoedClockNanos() - SECOND);
          return forged.build();
        };
    group.runFor(60 * SECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void replacesPausedBusyLeaderWithinQuarterSecond() {
    group.runLoad(7 * SECOND, 10 * MILLISECOND);
    group.getReplica(0).pause();
    assertThat(group.commitRequest(SECOND)).isBetween(150 * MILLISECOND, 220 * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"400000, 1", "4000000, 0"})
  void keepsSlowLeaderOnlyUnderHeavyClientLoad(long bytesPerSecond, long expectedEpoch) {
    group.extraDelayNanos[0] = 60 * MILLISECOND;
    // The delay stands for the leader's queue, so the round trips must not expose it.
    group.filter =
        (_, _, message) ->
            message.hasStatus()
                ? message.toBuilder()
                    .setStatus(message.getStatus().toBuilder().clearEchoedClockNanos())
                    .build()
                : message;
    for (int step = 0; step < 150; step++) {
      group.replicas.forEach(
          replica ->
              replica.node.recordClientBytes(Principal.ofCoordinator(0), bytesPerSecond / 10));
      group.runLoad(100 * MILLISECOND, 10 * MILLISECOND);
    }
    assertThat(group.getHighestEpoch()).isEqualTo(expectedEpoch);
  }

  @Test
  void keepsSaturatedLeaderThatIsSilentForOneSecond() {
    group.replicas.forEach(
        replica -> replica.node.recordClientBytes(Principal.ofCoordinator(0), 8_000_000));
    group.runLoad(SECOND, 10 * MILLISECOND);
    group.getReplica(0).pause();
    group.runFor(SECOND);
    assertThat(group.getHighestEpoch()).isZero();
    group.waitUntilLeaderIs(1, SECOND);
  }

  @Test
  void keepsBusyLeaderWhoseStallsGrowGradually() {
    group.runLoad(7 * SECOND, 10 * MILLISECOND);
    for (int step = 1; step <= 20; step++) {
      group.getReplica(0).pause();
      group.runLoad(Math.min(step * 20, 240) * MILLISECOND, 10 * MILLISECOND);
      group.getReplica(0).resume();
      group.runLoad(500 * MILLISECOND, 10 * MILLISECOND);
    }
    assertThat(group.getHighestEpoch()).isZero();
  }

  /** Checks that replica 0 leads 123 s after the offer that it makes in {@code offerDelayNanos}. */
  private void checkReturnAfterOffer(long offerDelayNanos, long toleranceNanos) {
    long expectedNanos = offerDelayNanos + 123 * SECOND;
    assertThat(group.waitUntilLeaderIs(0, expectedNanos + toleranceNanos))
        .isGreaterThan(expectedNanos - toleranceNanos);
  }

  private void restartReplica(int index) {
    group.getReplica(index).kill();
    group.runFor(100 * MILLISECOND);
    group.getReplica(index).start();
    group.runLoad(SECOND, 5 * MILLISECOND);
  }

  private static ConsensusMessage renameTarget(
      int signerIndex, ConsensusMessage message, int skipCount) {
    return message.getSuspectSignature().isEmpty()
        ? message
        : TestKeyring.addSuspect(signerIndex, message, skipCount);
  }
}
