package dev.fenceline.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.ReplicaStatus;
import org.junit.jupiter.api.Test;

class WarmUpGroupTest {
  @Test
  void commitsAFencedAttemptAfterEachHandover() {
    ReplicaStatus status = WarmUpGroup.runHandovers();
    assertThat(status.getEpoch()).isEqualTo(2);
    assertThat(status.getStaleEpochCount()).isEqualTo(2);
  }
}
