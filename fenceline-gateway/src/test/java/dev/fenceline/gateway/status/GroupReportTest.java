package dev.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupReportTest {
  @ParameterizedTest
  @CsvSource({"2, HEALTHY", "3, RESTORE_PENDING"})
  void believesAPendingRestoreFromThreeReplicas(int reportCount, GroupReport.Health expected) {
    List<Optional<ReplicaStatus>> replicas = new ArrayList<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      ReplicaStatus.Builder status = ReplicaStatus.newBuilder().setState(ReplicaState.ACTIVE);
      if (index < reportCount) {
        status.getPendingRestoreBuilder().setRestartEpoch(1000);
      }
      replicas.add(Optional.of(status.build()));
    }
    assertThat(new GroupReport(0, 0, replicas, Optional.empty()).getHealth(false))
        .isEqualTo(expected);
  }
}
