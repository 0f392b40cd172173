package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.ResourceState;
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

  @Test
  void failsAnApplicationsCopyBeforeItFillsTheHeap() {
    CopyStore.Resource resource = new HeapCopyStore(1_000).openResource("T01/z0/berth");
    resource.putLease(new ResourceState.Lease(0, 1, "h".repeat(128)));

    assertThatThrownBy(() -> resource.putLease(new ResourceState.Lease(1, 2, "h".repeat(128))))
        .hasCauseInstanceOf(OutOfMemoryError.class);
  }
}
