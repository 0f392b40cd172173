package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that loses its disk must not vote below an epoch for which it has reported. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class ForgottenSignatureTests {
  private final boolean sealsVotes;
  private final TestGroup group;
  private final TestReplica follower;

  ForgottenSignatureTests(boolean sealsVotes) {
    this.sealsVotes = sealsVotes;
    group = TestGroup.createWarm(sealsVotes);
    follower = group.getReplica(6);
  }

  @Test
  void staysWithinOneEpochOfStalledDisks() {
    group.replicas.subList(0, 6).forEach(replica -> replica.stallDisk(3 * SECOND));
    group.submitRequest(1);
    group.runFor(2_900 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isEqualTo(1);

    group.replicas.forEach(replica -> replica.losePower(0));
    follower.disk = TestDisk.createWiped();
    group.replicas.forEach(TestReplica::start);
    group.waitUntilAllActive();
    group.commitRequest(SECOND);
  }

  /** The faulty leader of epoch 1 shows its proof to the follower and to some peers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void learnsEveryReportedEpochAfterRollback(int informedPeerCount) {
    TestDisk oldDisk = follower.disk.createCopy();
    int firstInformedIndex = follower.index - informedPeerCount;
    AtomicBoolean hasReported = new AtomicBoolean();
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (senderIndex == follower.index && message.hasReport()) {
            hasReported.set(true);
          }
          return message.getEpoch() > 0 && recipientIndex < firstInformedIndex ? null : message;
        };
    EpochProof proof = TestKeyring.proveEpoch1(0, 1, 2, 3, 4);
    // The leader confirms the epoch falsely.
    group.checker.onEpochSynced(1, 1);
    for (TestReplica replica : group.replicas.subList(firstInformedIndex, 7)) {
      replica.injectMessage(
          1, ConsensusMessage.newBuilder().setEpoch(1).setEpochProof(proof).setConfirmsEpoch(true));
    }
    group.runFor(20 * MILLISECOND);
    assertThat(hasReported.get()).isEqualTo(informedPeerCount == 3);

    // Only the peers that are still in epoch 0, or claim to be, answer the follower's probe.
    group.links = (sender, _) -> sender.index < firstInformedIndex || sender == follower;
    follower.restartOn(oldDisk);
    group.runFor(200 * MILLISECOND);
    assertThat(follower.node.getEpoch()).isZero();
    assertThat(follower.isActive()).isNotEqualTo(hasReported.get());

    group.healNetwork();
    group.waitUntilAllActive();
    group.commitRequest(5 * SECOND);
  }

  /** It may have reported for any epoch that the suspects of epoch 0 can name. */
  @Test
  void doesNotRejoinInEpochThatSuspectsCouldHaveSkipped() {
    TestReplica wiped = group.getReplica(3);
    group.filter = (_, _, message) -> message.getStatus().getRequestsHandover() ? null : message;
    wiped.restartOn(TestDisk.createWiped());
    group.runFor(SECOND);
    for (int count = 0; count < 5; count++) {
      group.getReplica(group.getLeaderIndex()).node.startHandover();
      group.runLoad(SECOND, 10 * MILLISECOND);
    }
    assertThat(wiped.application.committed.getEpoch()).isEqualTo(6);
    assertThat(wiped.isActive()).isFalse();

    group.healNetwork();
    group.waitUntilAllActive();
    assertThat(group.getHighestEpoch()).isEqualTo(13);
  }

  @Test
  void countsNoStatusOfWipedPeerAfterRestart() {
    group.links = (sender, _) -> sender.index >= 2;
    group.getReplica(5).restartOn(TestDisk.createWiped());
    follower.restartOn(follower.disk);
    group.runFor(5 * SECOND);
    assertThat(follower.isActive()).isFalse();

    group.healNetwork();
    group.waitUntilAllActive();
  }

  /**
   * Replica 4 forgets a block for which 4 commit votes may exist. Only after it has committed in a
   * later epoch does replica 1 become the second liar, and offer the fifth vote.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void certifiesNoDroppedBlockAfterRollbackAndLaterLiar(boolean hasFifthCertificateHolder) {
    new LaterLiarSchedule(group, sealsVotes)
        .runSchedule(hasFifthCertificateHolder, SECOND, () -> {});
  }

  /** With one honest vote, the 2 liars and 2 keys that are retired later would be a quorum. */
  @Test
  void castsNoHonestCommitVoteForDroppedBlock() {
    List<TestReplica> twins = List.of(group.createTwin(0), group.createTwin(1));
    List<TestReplica> oldSide = Stream.of(0, 1, 5, 6).map(group::getReplica).toList();
    long sequence = group.checker.getCommittedSequence();
    group.checker.faultyIndexes.addAll(List.of(0, 1));
    group.filter =
        (_, recipientIndex, message) ->
            message.getPrepareCertificate().getBlock().getSequence() > sequence
                    && message.getEpoch() == 0
                    && recipientIndex >= 2
                    && recipientIndex <= 4
                ? null
                : message;
    group.getReplica(0).application.addRequest(-1);
    group.runFor(150 * MILLISECOND);
    assertThat(oldSide)
        .allMatch(replica -> replica.application.getExecutedHead().getSequence() == sequence + 1);
    ByteString receipt = follower.application.getExecutedHead().toByteString();

    oldSide.forEach(TestReplica::pause);
    group.links = (sender, recipient) -> oldSide.contains(sender) == oldSide.contains(recipient);
    Stream.of(2, 3, 4).map(group::getReplica).forEach(replica -> replica.restartOn(replica.disk));
    twins.forEach(TestReplica::start);
    group.commitRequest(10 * SECOND);

    assertThat(group.checker.isCommitted(-1)).isFalse();
    assertThat(group.checker.getReadableVoters(receipt).stream()).doesNotContain(2, 3, 4, 5, 6);
  }
}
