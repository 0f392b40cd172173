package dev.fenceline.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupStatusesTest {
  private static final int GENERATION = 10;

  private int pollCount;

  /** Each poll takes 1 s, and the first {@code advancingCount} replicas apply one change in it. */
  @ParameterizedTest
  @CsvSource({"7,true,10", "5,true,10", "4,false,4", "0,false,4"})
  void extendsTheTimeoutOnlyWhileFiveReplicasApplyChanges(
      int advancingCount, boolean expectedIsApplied, int expectedPollCount) {
    boolean isApplied =
        GroupStatuses.waitUntilApplied(
            () -> readStatuses(advancingCount),
            () -> GENERATION,
            Duration.ofSeconds(3),
            () -> Duration.ofSeconds(pollCount).toNanos());

    assertThat(isApplied).isEqualTo(expectedIsApplied);
    assertThat(pollCount).isEqualTo(expectedPollCount);
  }

  private Map<Integer, ReplicaStatus> readStatuses(int advancingCount) {
    pollCount++;
    Map<Integer, ReplicaStatus> statuses = new HashMap<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      int generation = index < advancingCount ? pollCount : 0;
      statuses.put(index, ReplicaStatus.newBuilder().setConfigGeneration(generation).build());
    }
    return statuses;
  }
}
