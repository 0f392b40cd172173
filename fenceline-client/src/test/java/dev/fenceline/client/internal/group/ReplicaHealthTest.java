package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.doubles.ManualScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReplicaHealthTest {
  @Test
  void limitsTheEffectOfOneStallOnTheLatency() {
    var health = new ReplicaHealth(new Ticker(new ManualScheduler()), List.of());
    for (int count = 0; count < 100; count++) {
      health.recordLatency(Timing.toNanos(5));
    }
    health.recordLatency(Timing.toNanos(5000));
    assertThat(health.getLatencyNanos()).isStrictlyBetween(Timing.toNanos(5), Timing.toNanos(15));
  }
}
