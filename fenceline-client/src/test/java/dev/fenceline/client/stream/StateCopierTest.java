package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.wire.GroupTimeAnswer;
import org.junit.jupiter.api.Test;

class StateCopierTest {
  @Test
  void refusesOnlyARestoredGroupWithoutABound() {
    GroupTimeAnswer.Builder time = GroupTimeAnswer.newBuilder().setTimestamp(9);
    assertThat(StateCopier.getMaxRestoredTimestamp(0, time.build())).isZero();

    time.setRestartEpoch(1_000);
    assertThatThrownBy(() -> StateCopier.getMaxRestoredTimestamp(0, time.build()))
        .hasMessageContaining("a reservation from before the group's restore is unsettled");

    time.setMaxRestoredTimestamp(5);
    assertThat(StateCopier.getMaxRestoredTimestamp(0, time.build())).isEqualTo(5);
  }
}
