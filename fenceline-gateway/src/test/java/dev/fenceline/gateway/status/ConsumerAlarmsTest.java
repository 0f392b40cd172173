package dev.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsumerAlarmsTest {
  private ConsumerAlarms alarms;
  private OptionalLong heldSequence = OptionalLong.empty();
  private int activeCount = Quorums.GROUP_SIZE;
  private Optional<LedgerStatus> ledger = Optional.of(LedgerStatus.getDefaultInstance());

  @BeforeEach
  void createAlarms(@TempDir Path root) throws IOException {
    alarms =
        new ConsumerAlarms(
            new Membership(
                new ClusterGenerator(
                        ClusterLayout.createLocal(1, 1, 1, 1, 7000).withApplicationConsumers(1, 1),
                        Map.of())
                    .writeTo(root)
                    .getConfig()));
  }

  @Test
  void reportsALedgerShardThatStopsAnswering() {
    assertThat(pollGroup(0, 5, 4)).isEmpty();
    ledger = Optional.empty();
    assertThat(pollGroup(2, 5, 5))
        .singleElement()
        .asString()
        .contains("consumer-0 does not answer");
  }

  @Test
  void reportsAnApplicationConsumerOnlyWhileCommitsStayUnacknowledged() {
    assertThat(pollGroup(0, 5, 4)).isEmpty();
    assertThat(pollGroup(2, 5, 5)).isEmpty();
    assertThat(pollGroup(100, 5, 5)).isEmpty();
    assertThat(pollGroup(102, 6, 5)).isEmpty();
    assertThat(pollGroup(133, 6, 5))
        .singleElement()
        .asString()
        .contains("consumer-1 has not acknowledged");
    assertThat(pollGroup(135, 6, 6)).isEmpty();
  }

  @Test
  void reportsCommitsThatWereUnacknowledgedBeforeTheFirstPoll() {
    assertThat(pollGroup(0, 20, 0)).isEmpty();
    assertThat(pollGroup(31, 20, 0)).singleElement().asString().contains("consumer-1 has not");
  }

  @Test
  void blamesNoConsumerWhileTheGroupCannotOrderItsAcknowledgement() {
    assertThat(pollGroup(0, 5, 5)).isEmpty();
    assertThat(pollGroup(2, 6, 5)).isEmpty();
    activeCount = Quorums.QUORUM - 1;
    assertThat(pollGroup(40, 6, 5)).isEmpty();
    activeCount = Quorums.GROUP_SIZE;
    assertThat(pollGroup(42, 6, 5)).isEmpty();
  }

  @Test
  void awaitsNoBlockThatARestoreHasDropped() {
    assertThat(pollGroup(0, 20, 19)).isEmpty();
    assertThat(pollGroup(100, 10, 10)).isEmpty();
  }

  @Test
  void raisesAnAlarmForCommitsThatARemovedShardHasNotDelivered() {
    heldSequence = OptionalLong.of(5);
    assertThat(pollGroup(0, 5, 5)).isEmpty();
    assertThat(pollGroup(2, 6, 6)).singleElement().asString().contains("after sequence=5");
    assertThat(alarms.getLateGroups()).containsExactly(0);
    heldSequence = OptionalLong.empty();
    assertThat(pollGroup(4, 6, 6)).isEmpty();
  }

  /** Each block of the group holds one commit. */
  private List<String> pollGroup(int timeSeconds, long sequence, long acknowledgedSequence) {
    ReplicaStatus.Builder builder =
        ReplicaStatus.newBuilder()
            .setState(ReplicaState.ACTIVE)
            .setCommittedSequence(sequence)
            .setCommittedDecisionCount(sequence)
            .setLastAppliedSequence(sequence)
            .addConsumers(ConsumerPosition.newBuilder().setAcknowledgedSequence(sequence))
            .addConsumers(
                ConsumerPosition.newBuilder()
                    .setConsumer(1)
                    .setAcknowledgedSequence(acknowledgedSequence));
    heldSequence.ifPresent(builder::setHeldSequence);
    ReplicaStatus status = builder.build();
    List<GroupReport> reports =
        List.of(
            new GroupReport(
                0,
                TimeUnit.SECONDS.toNanos(timeSeconds),
                IntStream.range(0, Quorums.GROUP_SIZE)
                    .mapToObj(index -> Optional.of(status).filter(_ -> index < activeCount))
                    .toList(),
                ledger,
                ledger.isEmpty()));
    return alarms.updateAlarms(reports);
  }
}
