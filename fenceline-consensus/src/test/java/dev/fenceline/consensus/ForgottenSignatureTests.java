package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that loses its disk must not vote below an epoch for which it has reported. */
final class ForgottenSignatureTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());
  private final TestReplica follower = group.getReplica(6);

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
    EpochProof proof =
        EpochProof.newBuilder()
            .setEpoch(1)
            .addAllSuspects(
                TestKeyring.signAs(
                    Keyring.Domain.SUSPECT, ConsensusEncoding.encodeSuspect(0, 0), 0, 1, 2, 3, 4))
            .build();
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
}
