package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.PeerStatus;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Byzantine members that use the choice of leaders to stop commits or to force leader changes. */
final class LeaderCollusionTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());

  @BeforeEach
  void waitUntilMembersAreWarm() {
    group.runFor(40 * SECOND);
  }

  @Test
  void commitsWhenLiarsHandOverToEachOtherDuringBackoffOfAllHonestMembers() {
    // Replica 6 requests a rejoin from the followers only, which deposes each leader before it.
    group.filter =
        (senderIndex, recipientIndex, message) ->
            senderIndex == 6 && recipientIndex != group.getLeaderIndex()
                ? rewriteStatus(message, status -> status.setRequestsHandover(true))
                : message;
    group.waitUntilLeaderIs(6, 120 * SECOND);
    alternateLeadership(0, 6, (_, _, message) -> message);
    assertThat(group.commitRequest(5 * SECOND)).isLessThan(250 * MILLISECOND);
  }

  @Test
  void commitsWhenLiarsNameEachOtherBetweenTwoHonestChoices() {
    // Replicas 1 and 2 prefer replica 1, and replicas 4 to 6 prefer replica 4.
    TestGroup.MessageFilter splitViews =
        (senderIndex, recipientIndex, message) ->
            (senderIndex < 3) == (recipientIndex < 3)
                ? message
                : rewriteStatus(message, status -> status.setOffersToLead(false));
    group.filter = splitViews;
    group.extraDelayNanos[6] = 2 * MILLISECOND;
    group.runFor(2 * SECOND);
    alternateLeadership(0, 3, splitViews);
    group.commitRequest(5 * SECOND);
    assertThat(group.getReplica(1).application.enteredEpochCount).isLessThanOrEqualTo(3);
  }

  @RepeatedTest(40)
  void commitsWithRandomLiarsAndViews(RepetitionInfo repetition) {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    int firstIndex = random.nextInt(Quorums.GROUP_SIZE);
    int secondIndex = (firstIndex + random.nextInt(1, Quorums.GROUP_SIZE)) % Quorums.GROUP_SIZE;
    while (group.getLeaderIndex() != firstIndex) {
      group.replicas.forEach(replica -> replica.node.suspectLeader("a transient fault"));
      group.runFor(SECOND);
    }
    long offerMask = random.nextLong();
    TestGroup.MessageFilter splitViews =
        (senderIndex, recipientIndex, message) ->
            ((offerMask >> (senderIndex * Quorums.GROUP_SIZE + recipientIndex)) & 1) == 1
                ? message
                : rewriteStatus(message, status -> status.setOffersToLead(false));
    group.filter = splitViews;
    group.runFor(2 * SECOND);
    ToyApplication application = group.getReplica(firstIndex).application;
    int epochCount = application.enteredEpochCount;
    alternateLeadership(firstIndex, secondIndex, splitViews);
    group.commitRequest(SECOND);
    assertThat(application.enteredEpochCount - epochCount).isLessThanOrEqualTo(5);
  }

  @Test
  void renewsNoEpochWithoutCommit() {
    group.filter =
        (senderIndex, _, message) -> senderIndex == 0 && message.hasProposal() ? null : message;
    // A faulty coordinator extends each timeout beyond the epoch age that a renewal needs.
    for (int step = 0; step < 600; step++) {
      group.events.schedule(
          step * 100L * MILLISECOND,
          () -> {
            for (TestReplica replica : group.replicas) {
              replica.node.recordClientBytes(Principal.ofCoordinator(0), 4_000_000);
            }
          });
    }
    for (long seconds : new long[] {0, 1, 3, 7, 15}) {
      group.events.schedule(seconds * 1_050 * MILLISECOND, () -> requestRejoin(6));
    }
    assertThat(group.commitRequest(60 * SECOND)).isLessThan(2 * SECOND);
  }

  @Test
  void extendsBackoffOfLiarThatClaimsToBeColdDuringItsReturn() {
    group.getReplica(0).restartOn(group.getReplica(0).disk);
    group.waitUntilLeaderIs(1, SECOND);
    group.runFor(SECOND);
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (recipientIndex == 0 && message.getSuspectSkipCount() == 5) {
            injectStatus(0, group.getReplica(senderIndex), PeerStatus.newBuilder());
          }
          return senderIndex == 0 && message.hasProposal() ? null : message;
        };
    group.runFor(900 * SECOND);
    assertThat(group.getHighestEpoch() / Quorums.GROUP_SIZE).as("return count").isBetween(1L, 3L);
  }

  @Test
  void stopsReturnsToLiarThatOffersToLeadToMinority() {
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (senderIndex == 0 && !message.getSuspectSignature().isEmpty()) {
            return TestKeyring.addSuspect(0, message, 0);
          }
          return senderIndex == 0 && recipientIndex > 2
              ? rewriteStatus(message, status -> status.setOffersToLead(false))
              : message;
        };
    group.getReplica(0).restartOn(group.getReplica(0).disk);
    group.runFor(100 * SECOND);
    long epoch = group.getHighestEpoch();
    group.runFor(380 * SECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(epoch);
    assertThat(group.getLeaderIndex()).isEqualTo(1);
  }

  /** Makes two liars propose nothing, and name each other in every epoch that either leads. */
  private void alternateLeadership(int firstIndex, int secondIndex, TestGroup.MessageFilter base) {
    group.filter =
        (senderIndex, recipientIndex, original) -> {
          ConsensusMessage message = base.filterMessage(senderIndex, recipientIndex, original);
          int leaderIndex = Quorums.getLeaderIndex(message.getEpoch());
          if ((senderIndex != firstIndex && senderIndex != secondIndex)
              || (leaderIndex != firstIndex && leaderIndex != secondIndex)) {
            return message;
          }
          int targetIndex = leaderIndex == firstIndex ? secondIndex : firstIndex;
          return TestKeyring.addSuspect(
              senderIndex,
              message.toBuilder().clearProposal().build(),
              Math.floorMod(targetIndex - leaderIndex - 1, Quorums.GROUP_SIZE));
        };
    long epoch = group.getHighestEpoch();
    for (TestReplica peer : group.replicas) {
      for (int liarIndex : new int[] {firstIndex, secondIndex}) {
        if (peer.index != liarIndex) {
          group.getReplica(liarIndex).node.onPeerConnected(peer.index);
        }
      }
    }
    group.waitUntil("the epoch ends", () -> group.getHighestEpoch() > epoch, SECOND);
  }

  private void requestRejoin(int senderIndex) {
    for (TestReplica recipient : group.replicas) {
      injectStatus(senderIndex, recipient, PeerStatus.newBuilder().setRequestsHandover(true));
    }
  }

  private static void injectStatus(
      int senderIndex, TestReplica recipient, PeerStatus.Builder status) {
    recipient.injectMessage(
        senderIndex,
        ConsensusMessage.newBuilder().setEpoch(recipient.node.getEpoch()).setStatus(status));
  }

  private static ConsensusMessage rewriteStatus(
      ConsensusMessage message, UnaryOperator<PeerStatus.Builder> rewrite) {
    return message.hasStatus()
        ? message.toBuilder().setStatus(rewrite.apply(message.getStatus().toBuilder())).build()
        : message;
  }
}
