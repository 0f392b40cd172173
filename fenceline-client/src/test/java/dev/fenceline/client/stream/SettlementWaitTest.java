package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.ReplicaStatus;
import org.junit.jupiter.api.Test;

final class SettlementWaitTest {
  private final SettlementWait wait = new SettlementWait();

  @Test
  void needsThreeReplicasForAWaitAndForItsGroup() {
    for (long nowNanos : new long[] {0, 100}) {
      addStatus(0, 7, 9, nowNanos);
      addStatus(1, 7, 9, nowNanos);
      addStatus(2, 8 + nowNanos, 1, nowNanos);
    }
    assertThat(wait.computeWaitNanos()).isZero();

    addStatus(2, 108, 1, 130);
    assertThat(wait.computeWaitNanos()).isEqualTo(30);
    assertThat(wait.findAwaitedGroup()).isEmpty();

    addStatus(3, 108, 1, 130);
    addStatus(4, 108, 1, 130);
    assertThat(wait.findAwaitedGroup()).hasValue(1);
  }

  @Test
  void forgetsAReplicaThatHasStoppedAnswering() {
    for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
      addStatus(replicaIndex, 7, 1, 0);
      addStatus(replicaIndex, 7, 1, 100 + replicaIndex);
    }
    assertThat(wait.computeWaitNanos()).isEqualTo(100);

    wait.discardReportsBefore(101);

    assertThat(wait.computeWaitNanos()).isZero();
  }

  private void addStatus(int replicaIndex, long timestamp, int awaitedGroup, long nowNanos) {
    ReplicaStatus.Builder status = ReplicaStatus.newBuilder();
    status.getSettlementBuilder().setOldestUnsettledTimestamp(timestamp);
    status.addWaitingReservationsBuilder().setAwaitedGroup(awaitedGroup);
    wait.addStatus(replicaIndex, status.build(), nowNanos);
  }
}
