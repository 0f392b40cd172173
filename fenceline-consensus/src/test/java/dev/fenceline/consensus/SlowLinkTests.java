package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeouts cover the links and disks that every quorum needs, and no others. */
final class SlowLinkTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());

  @ParameterizedTest
  @CsvSource({"3, 4, 150", "3, 4, 300", "3, 4, 1000", "0, 4, 300", "0, 4, 1000"})
  void keepsLeaderWithTwoReplicasDownAndOneSlowLink(
      int firstIndex, int secondIndex, long delayMillis) {
    group.getReplica(5).kill();
    group.getReplica(6).kill();
    delayLink(firstIndex, secondIndex, delayMillis);
    assertLeaderBecomesStable();
  }

  @Test
  void keepsLeaderWithTwoReplicasPausedAndOneSlowLink() {
    group.getReplica(5).pause();
    group.getReplica(6).pause();
    delayLink(3, 4, 600);
    assertLeaderBecomesStable();
  }

  @Test
  void keepsLeaderWithOneReplicaDownAndThreeMutuallyDistantFollowers() {
    group.getReplica(6).kill();
    delayLink(3, 4, 600);
    delayLink(3, 5, 600);
    delayLink(4, 5, 600);
    assertLeaderBecomesStable();
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 600})
  void keepsLeaderWithTwoReplicasDownAndOneDistantFollower(long delayMillis) {
    group.getReplica(5).kill();
    group.getReplica(6).kill();
    for (int index = 0; index < 4; index++) {
      delayLink(index, 4, delayMillis);
    }
    assertLeaderBecomesStable();
  }

  @Test
  void keepsLeaderWithANonvotingMemberAndOneDistantFollower() {
    group.getReplica(6).kill();
    group.dropVotesOf(5);
    for (int index : List.of(0, 1, 2, 3, 5)) {
      delayLink(index, 4, 600);
    }
    assertLeaderBecomesStable();
  }

  @ParameterizedTest
  @CsvSource({"4, 300", "4, 1200", "0, 1200"})
  void keepsLeaderWithTwoReplicasDownAndOneSlowDisk(int slowIndex, long syncMillis) {
    group.getReplica(5).kill();
    group.getReplica(6).kill();
    group.extraSyncNanos[slowIndex] = syncMillis * MILLISECOND;
    assertLeaderBecomesStable("the leader hands over", "a preferred member is available");
  }

  @Test
  void keepsLeaderWithThreeSlowDisks() {
    Arrays.fill(group.extraSyncNanos, 4, 7, 1200 * MILLISECOND);
    assertLeaderBecomesStable("the leader hands over", "a preferred member is available");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesSlowLeaderThatFalsifiesRoundTripsWithAnAccomplice(boolean isAccompliceDown) {
    group.filter =
        (senderIndex, _, message) ->
            (senderIndex == 0 || senderIndex == 6) && message.hasStatus()
                ? message.toBuilder()
                    .setStatus(
                        message.getStatus().toBuilder()
                            .setQuorumRoundTripNanos(Long.MAX_VALUE)
                            .setVotingRoundTripNanos(Long.MAX_VALUE)
                            .setSyncLatencyNanos(Long.MAX_VALUE)
                            .setEchoedClockNanos(
                                message.getStatus().getEchoedClockNanos() - SECOND))
                    .build()
                : message;
    if (isAccompliceDown) {
      group.getReplica(6).kill();
    }
    group.runFor(3 * SECOND);
    assertThat(group.getHighestEpoch()).isZero();

    group.extraDelayNanos[0] = 100 * MILLISECOND;
    group.runLoad(4 * SECOND, 5 * MILLISECOND);

    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  private void delayLink(int firstIndex, int secondIndex, long delayMillis) {
    group.linkDelayNanos[firstIndex][secondIndex] = delayMillis * MILLISECOND;
    group.linkDelayNanos[secondIndex][firstIndex] = delayMillis * MILLISECOND;
  }

  private void assertLeaderBecomesStable() {
    // A return to the preferred leader may rotate through the epochs of paused replicas.
    assertLeaderBecomesStable("the leader hands over", "the leader is silent");
  }

  private void assertLeaderBecomesStable(String... allowedCauses) {
    group.runLoad(10 * SECOND, 100 * MILLISECOND);
    group.commitRequest(20 * SECOND);
    List<String> causes = group.getReplica(2).application.epochCauses;
    causes.clear();

    group.runLoad(40 * SECOND, 100 * MILLISECOND);
    assertThat(causes).isSubsetOf(allowedCauses);
    long epoch = group.getHighestEpoch();

    group.runLoad(60 * SECOND, 100 * MILLISECOND);
    group.commitRequest(10 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(epoch);
  }
}
