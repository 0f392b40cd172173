package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.PrepareCertificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LeaderChangeTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());

  @Test
  void keepsALeaderWhileEverySyncTakesOverASecond() {
    TestGroup slow = TestGroup.createWarm(Map.of());
    slow.syncNanos = 1200 * MILLISECOND;
    for (int count = 0; count < 5; count++) {
      slow.commitRequest(60 * SECOND);
    }
    List<String> causes = slow.getReplica(6).application.epochCauses;
    causes.clear();

    for (int count = 0; count < 20; count++) {
      slow.commitRequest(10 * SECOND);
    }

    // The return to the preferred leader is the only change.
    assertThat(causes).isSubsetOf("the leader hands over").hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void commitsWhileEverySyncOutlastsTheLongestTimeout() {
    TestGroup slow = TestGroup.createWarm(Map.of());
    slow.syncNanos = 10 * SECOND;
    for (int count = 0; count < 3; count++) {
      slow.commitRequest(300 * SECOND);
    }
  }

  @Test
  void repeatsNoBlockOfAnEarlierEpochAsAProposal() {
    TestGroup changed = TestGroup.createWarm(Map.of());
    long oldSequence = changed.checker.getCommittedSequence();
    changed.getReplica(0).kill();
    changed.commitRequest(5 * SECOND);
    changed.runFor(SECOND);
    long newSequence = changed.checker.getCommittedSequence();
    List<Long> proposedSequences = new ArrayList<>();
    changed.filter =
        (_, _, message) -> {
          if (message.hasProposal()) {
            proposedSequences.add(parseSequence(message.getProposal().getData().getBlock()));
          }
          return message;
        };

    for (long sequence : List.of(oldSequence, newSequence)) {
      changed
          .getReplica(changed.getLeaderIndex())
          .injectMessage(
              6,
              ConsensusMessage.newBuilder()
                  .setEpoch(changed.getHighestEpoch())
                  .setRequestedAttachmentSequence(sequence));
    }
    changed.runFor(SECOND);

    assertThat(proposedSequences).containsExactly(newSequence);
  }

  private static long parseSequence(ByteString block) {
    try {
      return HashedBlock.parseBlock(block).block().getSequence();
    } catch (InvalidMessageException exception) {
      throw new AssertionError(exception);
    }
  }

  @Test
  void skipsKilledLeaderAndDisconnectedSuccessor() {
    group.getReplica(1).kill();
    group.getReplica(0).kill();
    assertThat(group.commitRequest(SECOND)).isLessThan(15 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(2);
  }

  @Test
  void skipsSuccessorThatIsFarBehind() {
    group.links = (_, recipient) -> recipient.index != 1;
    group.runLoad(2 * SECOND, MILLISECOND);
    group.healNetwork();
    group.filter = (_, _, message) -> message.hasPage() ? null : message;
    group.getReplica(0).kill();
    assertThat(group.commitRequest(SECOND)).isLessThan(15 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(2);
  }

  @Test
  void replacesPausedLeader() {
    group.getReplica(0).pause();
    assertThat(group.commitRequest(SECOND)).isLessThan(450 * MILLISECOND);
    group.getReplica(0).resume();
    group.waitUntilAllActive();
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void handsOverUnderLoadWithoutRollback() {
    group.scheduleLoad(SECOND, MILLISECOND, 1);
    group.runFor(500 * MILLISECOND);
    group.getReplica(0).node.startHandover();
    assertThat(group.commitRequest(SECOND)).isLessThan(20 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
    assertThat(group.replicas).allMatch(replica -> replica.application.rollbackCount == 0);
  }

  @Test
  void replacesLeaderThatIsSlowButWithinTimeout() {
    group.extraDelayNanos[0] = 100 * MILLISECOND;
    group.runLoad(4 * SECOND, 5 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void keepsLeaderWhenAllReplicasStallTogether() {
    group.scheduleLoad(3 * SECOND, 5 * MILLISECOND, 1);
    group.runFor(100 * MILLISECOND);
    group.replicas.forEach(TestReplica::pause);
    group.runFor(2 * SECOND);
    group.replicas.subList(1, 7).forEach(TestReplica::resume);
    group.runFor(50 * MILLISECOND);
    group.getReplica(0).resume();
    group.runFor(2 * SECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void letsUnrelatedSuspectsExpire() {
    for (TestReplica follower : group.replicas.subList(1, 7)) {
      follower.node.suspectLeader("transient");
      group.runFor(SECOND);
    }
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void resumesAfterSuspectsWereLostWhileLinksWereDown() {
    group.links = (sender, recipient) -> sender.index != 0 && recipient.index == 0;
    group.runLoad(5 * SECOND, 50 * MILLISECOND);
    group.healNetwork();
    assertThat(group.commitRequest(5 * SECOND)).isLessThan(SECOND);
  }

  @Test
  void resumesAfterLongLossOfQuorum() {
    List<TestReplica> killed = List.copyOf(group.replicas.subList(0, 3));
    killed.forEach(TestReplica::kill);
    long request = group.submitRequest(1);
    group.runFor(300 * SECOND);
    assertThat(group.checker.isCommitted(request)).isFalse();
    killed.getLast().start();
    assertThat(group.commitRequest(5 * SECOND)).isLessThan(SECOND);
  }

  @Test
  void carriesCertifiedBlockDespiteForgedHigherReport() {
    long sequence = group.checker.getCommittedSequence() + 1;
    ConsensusMessage forgery = createForgedReport(sequence + 5);
    group.filter =
        (senderIndex, _, message) -> {
          if (senderIndex == 6 && message.getEpoch() == 1) {
            return forgery;
          }
          return message.getEpoch() == 0 && message.getCommitVotesCount() > 0 ? null : message;
        };
    group.getReplica(0).application.addRequest(-1);
    group.waitUntil("5 replicas commit-vote", () -> group.checker.isCommitted(-1), SECOND);
    group.getReplica(0).kill();

    group.commitRequest(SECOND);

    assertThat(group.getHighestEpoch()).isEqualTo(1);
    assertThat(group.checker.getCommittedBlock(sequence).getEpoch()).isZero();
    assertThat(group.checker.getCommittedBlock(sequence + 1).getEpoch()).isEqualTo(1);
  }

  @Test
  void rollsBackBlockWhoseCertificateOnlyOldLeaderHolds() {
    TestReplica oldLeader = group.getReplica(0);
    long sequence = group.checker.getCommittedSequence() + 1;
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == 0 && message.hasPrepareCertificate() ? null : message;
    oldLeader.application.addRequest(-1);
    group.waitUntil(
        "the next epoch commits",
        () -> group.checker.getCommittedSequence() == sequence,
        2 * SECOND);
    group.waitUntilAllActive();
    assertThat(oldLeader.application.rollbackCount).isEqualTo(1);
    assertThat(group.checker.isCommitted(-1)).isFalse();
  }

  @Test
  void continuesWhenLeaderClockJumpsAheadAndBack() {
    TestReplica skewed = group.getReplica(0);
    for (long offsetMillis : new long[] {3_600_000, -3_600_000}) {
      skewed.wallClockOffsetMillis = offsetMillis;
      group.commitRequest(SECOND);
      group.waitUntilAllActive();
      assertThat(group.checker.getCommittedBlock(group.checker.getCommittedSequence()).getTimeMs())
          .isBetween(
              group.getReplica(1).getWallClockMillis() - 2_000,
              group.getReplica(1).getWallClockMillis());
    }
    assertThat(group.getHighestEpoch()).isEqualTo(1);
  }

  @Test
  void continuesWhenAllClocksJumpBack() {
    group.replicas.forEach(replica -> replica.wallClockOffsetMillis = -7_200_000);
    assertThat(group.commitRequest(SECOND)).isLessThan(4 * MILLISECOND);
  }

  /** Returns replica 6's report of a rival block, with a certificate that only it has signed. */
  private static ConsensusMessage createForgedReport(long sequence) {
    BlockId rival = new Rank(0, sequence).toBlockId(ByteString.copyFrom(new byte[Digests.SIZE]));
    ByteString vote = ConsensusEncoding.encodePrepareVote(0, rival);
    EpochReport.Builder report =
        EpochReport.newBuilder().setReplicaIndex(6).setCertifiedSequence(sequence);
    ByteString statement = ConsensusEncoding.encodeReport(0, 1, report.build());
    return ConsensusMessage.newBuilder()
        .setEpoch(1)
        .setReport(
            report.setSignature(
                TestKeyring.computeSignature(6, Keyring.Domain.EPOCH_REPORT, statement)))
        .setPrepareCertificate(
            PrepareCertificate.newBuilder()
                .setBlock(rival)
                .addAllSignatures(TestKeyring.signAs(Keyring.Domain.PREPARE, vote, 6, 6, 6, 6, 6)))
        .build();
  }
}
