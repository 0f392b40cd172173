package dev.fenceline.admin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipLockTest {
  @Test
  void ignoresAGroupWithOneReplicaDownAndTwoFalseRefusals() {
    assertThat(OperatorSession.hasLock(List.of(createStatuses(4, 2), createStatuses(7, 0))))
        .isTrue();
  }

  @Test
  void needsFiveGrantsInOneGroup() {
    assertThat(OperatorSession.hasLock(List.of(createStatuses(5, 2)))).isTrue();
    assertThat(OperatorSession.hasLock(List.of(createStatuses(4, 2), createStatuses(4, 1))))
        .isFalse();
  }

  @Test
  void waitsForARivalThatHoldsThreeReplicasOfAnyGroup() {
    assertThat(OperatorSession.hasLock(List.of(createStatuses(4, 3), createStatuses(7, 0))))
        .isFalse();
  }

  private static Map<Integer, ReplicaStatus> createStatuses(int grantCount, int refusalCount) {
    return IntStream.range(0, grantCount + refusalCount)
        .boxed()
        .collect(
            Collectors.toMap(
                index -> index,
                index ->
                    ReplicaStatus.newBuilder().setHasMembershipLock(index < grantCount).build()));
  }
}
