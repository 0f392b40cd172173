package dev.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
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
    assertThat(new GroupReport(0, 0, replicas, Optional.empty(), false).getHealth(false, false))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1, true, false, 0, DEGRADED",
    "3, true, false, 0, NO_QUORUM",
    "2, false, true, 0, DEGRADED",
    "3, false, true, 0, DISK_FULL",
    "1, false, false, 9, DEGRADED"
  })
  void isHealthyOnlyIfEveryActiveReplicaIsReady(
      int unreadyCount,
      boolean isStalled,
      boolean isDiskNearlyFull,
      long missingBlockCount,
      GroupReport.Health expected) {
    ReplicaStatus ready = ReplicaStatus.newBuilder().setState(ReplicaState.ACTIVE).build();
    ReplicaStatus unready =
        ready.toBuilder()
            .setIsStalled(isStalled)
            .setIsDiskNearlyFull(isDiskNearlyFull)
            .setMissingHistoryBlockCount(missingBlockCount)
            .build();
    List<Optional<ReplicaStatus>> replicas =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(index -> Optional.of(index < unreadyCount ? unready : ready))
            .toList();

    assertThat(new GroupReport(0, 0, replicas, Optional.empty(), false).getHealth(false, false))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, false, no working quorum", "4, false, no working quorum", "5, true, nearly full"})
  void raisesAnAlarmForAGroupThatCannotCommit(
      int answerCount, boolean isOneDiskFull, String expectedAlarm) {
    List<Optional<ReplicaStatus>> replicas = new ArrayList<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      ReplicaStatus status =
          ReplicaStatus.newBuilder()
              .setState(ReplicaState.ACTIVE)
              .setIsDiskNearlyFull(isOneDiskFull && index == 0)
              .build();
      replicas.add(index < answerCount ? Optional.of(status) : Optional.empty());
    }
    assertThat(new GroupReport(0, 0, replicas, Optional.empty(), false).listAlarms(false))
        .singleElement()
        .asString()
        .contains(expectedAlarm);
  }

  @ParameterizedTest
  @CsvSource({"5, 9.0", "4, null"})
  void reportsNoLatencyWithoutAQuorum(int activeCount, String expected, @TempDir Path root)
      throws IOException {
    ClusterConfig config =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of())
            .writeTo(root)
            .getConfig();
    var forks =
        new ForkDetector(
            new CertificateVerifier(config, Ed25519Keyring.createVerifier(config)), _ -> {});
    ReplicaStatus status =
        ReplicaStatus.newBuilder().setState(ReplicaState.ACTIVE).setOrderLatencyP99Us(9000).build();
    List<Optional<ReplicaStatus>> replicas =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(index -> Optional.of(status).filter(_ -> index < activeCount))
            .toList();
    List<GroupReport> reports = List.of(new GroupReport(0, 0, replicas, Optional.empty(), false));

    assertThat(
            StatusJson.formatStatus(config, reports, List.of(), forks, Set.of())
                .at("/groups/0/order_latency_p99_ms"))
        .hasToString(expected);
  }
}
